"""Only config/run_rules.py interprets the version numbers of a run."""

import ast
from pathlib import Path

PACKAGE = Path(__file__).parents[3] / "src" / "duotrain"


def compares_version_with_literal(node):
    """0 is no version: a record of the versions 1 and 2 stores it."""
    operands = [node.left, *node.comparators] if isinstance(node, ast.Compare) else []
    has_literal = any(isinstance(each, ast.Constant) and each.value for each in operands)
    texts = map(ast.unparse, operands)
    return has_literal and any("setup_version" in x or "category_version" in x for x in texts)


def test_other_modules_test_named_rules():
    paths = {
        path.relative_to(PACKAGE).as_posix()
        for path in PACKAGE.rglob("*.py")
        if any(map(compares_version_with_literal, ast.walk(ast.parse(path.read_text()))))
    }
    assert paths == {"config/run_rules.py"}
