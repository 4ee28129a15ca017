"""`pip install --upgrade` replaces every earlier release."""

import re
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]


def test_version_exceeds_every_earlier_release():
    version = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]["version"]
    changelog = (REPOSITORY / "CHANGELOG.md").read_text(encoding="utf-8")
    newest, *earlier = re.findall(r"^## (\d[\w.]+)", changelog, re.MULTILINE)

    def parse_release(text):
        return [int(part) for part in text.split(".")[:3]]

    assert newest == version
    assert parse_release(version) > max(map(parse_release, earlier))
