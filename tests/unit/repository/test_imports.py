"""Imports point one way between and inside the packages, and every imported library is declared."""

import ast
import graphlib
import importlib.metadata
import re
import subprocess
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[3]
PACKAGE = REPOSITORY / "src" / "duotrain"
# A package or top-level module may import only those in later layers.
LAYERS = [
    {"__init__", "__main__"},
    {"cli"},
    {"api"},
    {"report"},
    {"agent", "audit"},
    {"launcher", "preflight", "inference"},
    {"verification"},
    {"inspection", "reference"},
    {"coordinator", "worker", "silo"},
    {"runtime"},
    {"monitoring"},
    {"protocol"},
    {"training"},
    {"model_file"},
    {"nn", "commit", "net"},
    {"data", "mpc"},
    {"config"},
    {"storage"},
    {"ring", "system"},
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


def read_import_graph(directory):
    """Map each module to the modules that it imports. A name is a tuple below `duotrain`."""
    paths = (path.relative_to(directory) for path in directory.rglob("*.py"))
    graph = {path.with_suffix("").parts: set() for path in paths}
    for path, (package_name, *parts) in iterate_imports(directory):
        if package_name == "duotrain":
            prefixes = [tuple(parts[:length]) for length in range(len(parts), 0, -1)]
            candidates = (each for prefix in prefixes for each in (prefix, (*prefix, "__init__")))
            graph[path.with_suffix("").parts].add(next(filter(graph.__contains__, candidates)))
    return graph


def iterate_dependencies(graph):
    """Yield (importer, imported). A module of `compatibility` counts as part of its importer."""
    for importer in graph:
        pending = [] if importer[0] == "compatibility" else list(graph[importer])
        visited = set(pending)
        while pending:
            if (imported := pending.pop())[0] == "compatibility":
                pending += graph[imported] - visited
                visited |= graph[imported]
            else:
                yield importer, imported


def find_cycle(graph):
    """Return a cycle among the modules, or among one package's modules and subpackages."""
    siblings = defaultdict(set)
    for importer, imported in iterate_dependencies(graph):
        for length in range(1, len(importer) + 1):
            if importer[:length] != imported[:length]:
                siblings[importer[:length]].add(imported[:length])
                break
    try:
        graphlib.TopologicalSorter(graph).prepare()
        graphlib.TopologicalSorter(siblings).prepare()
    except graphlib.CycleError as error:
        return [".".join(name) for name in reversed(error.args[1])]
    return []


@pytest.fixture(scope="module")
def import_graph():
    return read_import_graph(PACKAGE)


def test_imports_point_to_later_layers(import_graph):
    violations = [
        f"{'.'.join(importer)} imports {'.'.join(imported)}"
        for importer, imported in iterate_dependencies(import_graph)
        if importer[0] != imported[0] and LAYER_INDEXES[imported[0]] <= LAYER_INDEXES[importer[0]]
    ]
    assert violations == []


def test_imports_form_no_cycle(import_graph):
    cycle = find_cycle(import_graph)
    assert not cycle, " imports ".join(cycle)


@pytest.mark.parametrize(
    ("imports", "expected_names"),
    [
        ({"a/x": "a.y", "a/y": "a.x"}, {"a.x", "a.y"}),
        ({"a/b/x": "a.c.y", "a/c/y": "", "a/c/z": "a.b.x"}, {"a.b", "a.c"}),
        ({"a/x": "a.b.y", "a/b/y": "", "a/b/z": "a.x"}, {"a.x", "a.b"}),
        ({"a/x": "compatibility.y", "compatibility/y": "a.x"}, {"a.x", "compatibility.y"}),
        ({"a/x": "a.b.y", "a/b/y": "a.z", "a/z": ""}, set()),
    ],
)
def test_cycle_detection(tmp_path, imports, expected_names):
    for name, imported_name in imports.items():
        (path := tmp_path / f"{name}.py").parent.mkdir(parents=True, exist_ok=True)
        path.write_text(imported_name and f"def load(): from duotrain.{imported_name} import name")
    assert set(find_cycle(read_import_graph(tmp_path))) == expected_names


def test_architecture_page_lists_the_layers():
    page = (REPOSITORY / "docs" / "architecture.md").read_text(encoding="utf-8")
    table = page.partition("| In `src/duotrain` |")[2].partition("\n\n")[0]
    cells = [row.split("|")[1] for row in table.splitlines()[2:]]
    row_indexes = [LAYER_INDEXES[re.search(r"`(\w+)", cell)[1]] for cell in cells]
    assert row_indexes == sorted(row_indexes)
    assert set(re.findall(r"`(\w+)", "".join(cells))) == LAYER_INDEXES.keys() - LAYERS[0]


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
