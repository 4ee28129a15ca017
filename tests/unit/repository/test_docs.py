"""The links, anchors, paths and tests that the Markdown pages name exist."""

import functools
import re
from collections import Counter
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[3]
MANUAL_PAGES = [
    REPOSITORY / "README.md",
    REPOSITORY / "checker" / "README.md",
    *sorted(REPOSITORY.glob("docs/*.md")),
]
JOURNAL_PAGES = sorted(REPOSITORY.glob("journal/**/*.md"))
SOURCE_DIRECTORY_NAMES = "src", "tests", "benchmarks", "checker", "deploy", "experiments"
SOURCE_PATH = re.compile(
    r"(?<![\w/.-])((?:[\w-]+/)+[\w@-]+\.(?:py|c|h|service|patch))\b(?:::(\w+))?"
)


def read_prose(path):
    """Return the page without its fenced code blocks."""
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text(encoding="utf-8"))


@functools.cache
def read_anchors(path):
    """Return the anchors that GitHub gives the headings. A repeated one gets -1, -2 and so on."""
    headings = re.findall(r"(?m)^#+ (.+)", re.sub(r"\[(.*?)\]\(.*?\)", r"\1", read_prose(path)))
    counts = Counter(re.sub(r"[^\w -]", "", each.lower()).replace(" ", "-") for each in headings)
    return {
        f"{name}-{index}" if index else name for name in counts for index in range(counts[name])
    }


def iterate_links(path):
    """Yield the target path and the anchor of each relative link."""
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path))):
        if "://" not in link:
            name, _, anchor = link.partition("#")
            yield (path.parent / name).resolve() if name else path, anchor


def find_broken_links(path):
    return [
        f"{path.name} links to {target}#{anchor}"
        for target, anchor in iterate_links(path)
        if not target.exists() or (anchor and anchor not in read_anchors(target))
    ]


@pytest.fixture(scope="module")
def source_paths():
    return [path for name in SOURCE_DIRECTORY_NAMES for path in (REPOSITORY / name).rglob("*.*")]


def test_links_and_anchors_exist():
    pages = [*MANUAL_PAGES, REPOSITORY / "CHANGELOG.md", *JOURNAL_PAGES]
    assert [message for page in pages for message in find_broken_links(page)] == []


def test_broken_link_detection(tmp_path):
    (tmp_path / "a.md").write_text("# A `b`, c\n# A b c\n```\n# Comment\n```\n")
    links = "a.md#a-b-c", "a.md#a-b-c-1", "#title", "a.md#comment", "#a-b-c", "missing.md"
    (page := tmp_path / "b.md").write_text("# Title\n" + "".join(f"[x]({x})" for x in links))
    targets = [message.rpartition("/")[2] for message in find_broken_links(page)]
    assert targets == ["a.md#comment", "b.md#a-b-c", "missing.md#"]


def test_source_paths_exist(source_paths):
    """A page may omit the leading directories of a path. The journal names paths of its time."""
    missing_names = []
    for page in [*MANUAL_PAGES, *REPOSITORY.glob("deploy/*")]:
        for name, test_name in SOURCE_PATH.findall(page.read_text(encoding="utf-8")):
            matches = [path for path in source_paths if path.as_posix().endswith(f"/{name}")]
            if not any(not test_name or f"def {test_name}(" in x.read_text() for x in matches):
                missing_names.append(f"{page.name} names {name} {test_name}")
    assert missing_names == []


def test_journal_index_lists_every_entry():
    """An entry in a subdirectory is listed if the index links to that directory."""
    index_path = REPOSITORY / "journal" / "README.md"
    targets = {index_path.resolve(), *(target for target, _ in iterate_links(index_path))}
    paths = [path.resolve() for path in JOURNAL_PAGES]
    assert [path.name for path in paths if not {path, path.parent} & targets] == []
