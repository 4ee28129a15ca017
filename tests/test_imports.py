"""Imports point one way between the packages, and every imported library is declared."""

import ast
import importlib.metadata
import re
import subprocess
import sys
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]
PACKAGE = REPOSITORY / "src" / "duotrain"
# A package or top-level module may import only those in later layers.
LAYERS = [
    {"__init__", "__main__"},
    {"cli"},
    {"api"},
    {"report"},
    {"agent", "audit"},
    {"launcher", "preflight", "inference", "float_reference"},
    {"target_trial", "verification"},
    {"inspection", "reference"},
    {"coordinator", "worker", "silo"},
    {"runtime"},
    {"monitoring"},
    {"protocol"},
    {"training"},
    {"model_file"},
    {"tensor_file"},
    {"output_file"},
    {"nn", "commit", "net"},
    {"data", "mpc"},
    {"exact_math"},
    {"ring", "config"},
    {"backlog"},
    {"atomic_file", "concurrency", "file_locks", "resources"},
    {"internal_errors", "queued_streams"},
    {"exit_status"},
    {"errors"},
]
LAYER_INDEXES = {name: index for index, layer in enumerate(LAYERS) for name in layer}


def iterate_imports(directory):
    """Yield each source file with the parts of each name that it imports, in functions too."""
    for path in directory.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
            if isinstance(node, ast.Import | ast.ImportFrom):
                prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
                for alias in node.names:
                    yield path.relative_to(directory), (prefix + alias.name).split(".")


def normalize_requirement(requirement):
    return re.match(r"[\w-]+", requirement)[0].lower().replace("_", "-")


def test_imports_point_to_later_layers():
    """A module of `compatibility` belongs to the layer of each package that imports it."""
    imports = [(path, parts) for path, parts in iterate_imports(PACKAGE) if parts[0] == "duotrain"]
    pending = [(path, tuple(parts)) for path, parts in imports if path.parts[0] != "compatibility"]
    violations, visited = [], set()
    while pending:
        path, parts = pending.pop()
        importer = path.parts[0].removesuffix(".py")
        if parts[1] == "compatibility":
            visited.add((path, parts))
            module_path = Path(*parts[1:3]).with_suffix(".py")
            pending += {
                (path, tuple(each)) for key, each in imports if key == module_path
            } - visited
        elif parts[1] != importer and LAYER_INDEXES[parts[1]] <= LAYER_INDEXES[importer]:
            violations.append(f"{path} imports {'.'.join(parts)}")
    assert violations == []


def test_dependencies_are_the_imported_libraries():
    project = tomllib.loads((REPOSITORY / "pyproject.toml").read_text(encoding="utf-8"))["project"]
    declared = project["dependencies"] + project["optional-dependencies"]["torch"]
    directories = [PACKAGE, REPOSITORY / "checker"]
    modules = {parts[0] for directory in directories for _, parts in iterate_imports(directory)}
    modules -= {*sys.stdlib_module_names, *(directory.name for directory in directories)}
    distributions = importlib.metadata.packages_distributions()
    imported = {normalize_requirement(distributions[module][0]) for module in modules}
    assert imported == set(map(normalize_requirement, declared))


def test_big_endian_host_is_refused():
    program = "import sys; sys.byteorder = 'big'; import duotrain"
    result = subprocess.run(
        [sys.executable, "-c", program], capture_output=True, text=True, check=False
    )
    assert result.returncode != 0
    (line,) = result.stderr.splitlines()
    assert line.startswith("error: this host is big-endian")
