"""The tests in docs/known-issues.md are exactly the tests that are expected to fail."""

import ast
import re
from pathlib import Path

TEST_DIRECTORY = Path(__file__).parents[2]


def test_known_issues_name_each_expected_failure():
    page = (TEST_DIRECTORY.parent / "docs" / "known-issues.md").read_text(encoding="utf-8")
    listed_names = set(re.findall(r"`(test_\w+)`", page))
    expected_names = {
        node.name
        for path in TEST_DIRECTORY.rglob("test_*.py")
        for node in ast.parse(path.read_text(encoding="utf-8")).body
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
        and re.search("xfail|mark_open_bug", " ".join(map(ast.unparse, node.decorator_list)))
    }
    assert listed_names == expected_names
