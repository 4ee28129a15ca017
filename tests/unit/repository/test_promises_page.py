"""Checks that the promises page names only tests that exist."""

import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[3]


def test_each_promise_names_existing_tests():
    sections = (ROOT_DIRECTORY / "docs" / "promises.md").read_text().split("\n## ")[1:]
    assert [section[:2] for section in sections[:7]] == [f"P{number}" for number in range(1, 8)]
    for section in sections:
        node_ids = re.findall(r"`(tests/[\w/]+\.py)(?:::(\w+))?`", section)
        assert node_ids, section
        for path, function_name in node_ids:
            test_names = re.findall(r"def (test_\w+)\(", (ROOT_DIRECTORY / path).read_text())
            assert function_name in test_names if function_name else test_names, path
