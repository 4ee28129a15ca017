"""Refuses a directory whose part files are not those that their writer has recorded."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from duotrain.errors import DataError


class _Manifest(msgspec.Struct):
    """Databricks' `_committed_ID` has `added` and `removed`, and Redshift's manifest `entries`."""

    added: set[str] = set()
    removed: set[str] = set()
    entries: list[dict[str, object]] = []


def check_manifests(table_path: Path, parts: Sequence[Path]) -> None:
    """Raise DataError if a directory of the table lacks a part, or has one of an earlier export."""
    parts_by_directory: dict[Path, list[Path]] = {}
    for part in parts:
        for parent in part.relative_to(table_path).parents:
            parts_by_directory.setdefault(table_path / parent, []).append(part)
    for directory, nested_parts in parts_by_directory.items():
        _check_summary_file(directory / "_metadata", nested_parts)
        _check_commits(directory)
        expected_count = len(_read_manifest(path := directory / "manifest").entries)
        # A later export of other partitions replaces this file, so further parts can be current.
        if expected_count > len(nested_parts):
            problem = f"{expected_count:,} part files, but the directory has {len(nested_parts):,}"
            raise _create_error(path, problem)


def _check_summary_file(path: Path, parts: Sequence[Path]) -> None:
    """Compare row counts, because the paths in `_metadata` are optional and have no fixed base."""
    with suppress(OSError, pa.ArrowException):  # It is absent, or a part's reader reports it.
        if not (expected_count := _count_rows(path)):  # It has only the schema.
            return
        if (row_count := sum(map(_count_rows, parts))) != expected_count:
            problem = f"{expected_count:,} rows, but the directory's parts have {row_count:,}"
            raise _create_error(path, problem)


def _check_commits(directory: Path) -> None:
    commits = {path: _read_manifest(path) for path in sorted(directory.glob("_committed_*"))}
    removed_names = {name for commit in commits.values() for name in commit.removed}
    for path, commit in commits.items():
        names = commit.added - removed_names
        missing_names = [name for name in names if not (directory / name).exists()]
        # A transaction without any part may be one that VACUUM has removed.
        if 0 < len(missing_names) < len(names):
            raise _create_error(path, f"the part file {min(missing_names)}, which is missing")


def _count_rows(path: Path) -> int:
    with path.open("rb") as file:
        metadata = pq.read_metadata(file)
    return sum(metadata.row_group(index).num_rows for index in range(metadata.num_row_groups))


def _read_manifest(path: Path) -> _Manifest:
    """Return an empty manifest for an absent file, or one of another format."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Manifest)
    except (OSError, ValueError, msgspec.DecodeError):
        return _Manifest()


def _create_error(path: Path, problem: str) -> DataError:
    return DataError(
        f"{path}: the file lists {problem}; copy or export the table again into an empty "
        f"directory, or remove {path.name} if the part files were changed on purpose"
    )
