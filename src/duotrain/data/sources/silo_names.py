"""Refuses tables whose names show that they are held-out rows or copies, and not another bank."""

import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

from duotrain.errors import DataError

_HOLDOUT_WORDS = "test(?:s|ing)?|val(?:id(?:ate|ations?)?)?|h[oe]ld[ _-]?out|eval(?:uation)?"
_COPY_WORDS = "backups?|bak|old|orig(?:inal)?|archived?|copy|te?mp|staging"
_ROLE = rf"(?:{_HOLDOUT_WORDS}|{_COPY_WORDS})(?:[ _-]?(?:data|set))?"
_ROLE_NAME = re.compile(rf"(?:\w+=)?{_ROLE}|(?:{_COPY_WORDS})[0-9 ._-]+", re.IGNORECASE)
_DERIVED_NAME = re.compile(rf"(.+?)[ ._-]+{_ROLE}|{_ROLE}(?: of)?[ ._-]+(.+)", re.IGNORECASE)
_TRAINING_WORD = re.compile(r"[ ._-]+train(?:ing)?$|^train(?:ing)?[ ._-]+", re.IGNORECASE)
_HOLDOUT_PART_NAME = re.compile(rf"(?:\w+=)?(?:{_HOLDOUT_WORDS})(?:[._-].*)?", re.IGNORECASE)
_SPARK_PART_NAME = re.compile("part-[0-9]{5}-(?:tid-|[0-9a-f]{8}-)")
# The names that file managers and browsers give a second copy of a file.
COPY_STEM = re.compile(r"(.+?)( ?\([0-9]+\)|( -)? copy( [0-9]+)?| \(copy\))+", re.IGNORECASE)
_REMEDY = (
    "put validation rows into the directory 'validation' under their silo's name, and move other "
    "rows out of the data directory"
)


def check_silo_names(tables: dict[str, Path]) -> None:
    """Raise DataError for a name like `test`, or like `bank-a_old` beside `bank-a`."""
    base_names = {*tables, *(_TRAINING_WORD.sub("", name) for name in tables)}
    for name, path in tables.items():
        if name.startswith("_"):
            raise DataError(
                f"{path}: a name that starts with '_' marks an unfinished export; rename the table "
                "if it is a silo's, or move it out of the data directory"
            )
        if _SPARK_PART_NAME.match(name) and len(tables) > 1:
            raise DataError(
                f"{path}: this is a part file, so the data directory is one table; pass its parent "
                "directory, or name each file after its silo"
            )
        matches = filter(None, (pattern.fullmatch(name) for pattern in (_DERIVED_NAME, COPY_STEM)))
        if (len(tables) > 1 and _ROLE_NAME.fullmatch(name)) or any(
            (match[1] or match[2]) in base_names for match in matches
        ):
            raise DataError(
                f"{path}: the name suggests held-out rows or a copy, which would be trained on as "
                f"another silo; rename the table if it is a silo's. Otherwise {_REMEDY}"
            )


def check_part_names(
    path: Path, parts: Iterable[Path], name: str, other_names: Collection[str]
) -> None:
    """Raise DataError if the directory `path` has an entry that is named after another silo."""
    for part in parts:
        # Numbers also name years, months and parts.
        stems = (
            stem for stem in _iterate_stems(part.relative_to(path), name) if not stem.isdigit()
        )
        if any(stem in other_names for stem in (part.stem, *stems)):
            raise DataError(
                f"{path}: the directory holds files of other silos, such as "
                f"{part.relative_to(path)}; {_REMEDY}"
            )


def find_holdout_entry(path: Path, parts: Iterable[Path]) -> str | None:
    """Return a name like `split=test` that some, but not all, of the table's parts are under."""
    names = [
        next(filter(_HOLDOUT_PART_NAME.fullmatch, part.relative_to(path).parts), None)
        for part in parts
    ]
    return None if all(names) else next(filter(None, names), None)


def _iterate_stems(relative_path: Path, own_name: str) -> Iterator[str]:
    """Yield each component, with any number of its suffixes removed, down to own_name."""
    for name in relative_path.parts:
        min_length = len(own_name) if name.startswith(own_name) else 0
        while len(name) > min_length:
            yield name
            name = name.rpartition(".")[0]
