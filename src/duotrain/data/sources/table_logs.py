"""Refuses Parquet files of which only a commit log tells whether their rows are current."""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import takewhile
from pathlib import Path, PurePath

import msgspec

from duotrain.errors import DataError

DIRECTORY_MARKER_SUFFIX = "_$folder$"  # Hadoop names an empty object so, for a directory.
_UUID = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
_FORMAT_BY_LOG_NAME = {"_delta_log": "Delta Lake", ".hoodie": "Hudi"}
# These directory names are common, so a file in the directory must confirm the format.
_FORMAT_BY_LOG_FILE = {
    ("metadata", rf"(v[0-9]+|([0-9]+-)?{_UUID})(\.gz)?\.metadata\.json(\.gz)?"): "Iceberg",
    # A snapshot ID counts from 1, so eight digits are a date.
    ("snapshot", "snapshot-[1-9][0-9]{0,6}"): "Paimon",
}
# The files of a log that have fixed names, so that a reader finds them without a listing.
_FIXED_PATHS_BY_MARKER = {
    # Delta Lake deletes its first commit only after a checkpoint.
    "_delta_log": (f"_delta_log/{0:020}.json", "_delta_log/_last_checkpoint"),
    ".hoodie": (".hoodie/hoodie.properties",),
    "metadata/v1.metadata.json": ("metadata/v1.metadata.json", "metadata/version-hint.text"),
    "snapshot/snapshot-1": ("snapshot/snapshot-1", "snapshot/LATEST"),
}
_ICEBERG_FOOTER_KEY = b"iceberg.schema"
# These names identify the format even in a copy that lacks the log.
_FORMAT_BY_ENTRY_PATTERN = {
    re.compile(r"(base|(delete_)?delta_0[0-9]{6})_0[0-9]{6}(_v?[0-9]+)*"): "Hive ACID",
    re.compile(rf"{_UUID}(-[0-9]+)*_[0-9]+-[0-9]+-[0-9]+_[0-9]{{14,17}}\.parquet"): "Hudi",
    re.compile(r"ducklake-[0-9a-f-]{36}.*\.parquet|.+\.ducklake\.files"): "DuckLake",
}
_WRITER_STATE_NAMES = ("_temporary", "_spark_metadata")
_TRANSACTION_ID = re.compile(r"-tid-([0-9]+)-")


class _Commit(msgspec.Struct):
    """The content of a `_committed_ID` file from Databricks."""

    removed: list[str] = []


def check_entries(directory: Path, entries: Sequence[Path], table_path: Path) -> None:
    """Raise DataError if the `entries` of one directory of a table can hold stale rows."""
    _check_table_root(directory, table_path)
    _check_writer_state(directory)
    for entry in entries:
        _check_entry_name(entry, table_path)
    _check_transactions(directory, {entry.name for entry in entries})


def check_ancestors(path: Path) -> None:
    """Raise DataError if `path`, or the target of this link, lies in a table that has a log."""
    target = Path(os.path.realpath(path))
    _check_entry_name(target, path)
    partitioned_directories = list_partitioned_directories(target) if target.is_dir() else []
    for directory in target.parents:
        _check_entry_name(directory, path)
        _check_table_root(directory, path)
        if directory in partitioned_directories:
            _check_writer_state(directory)


def list_partitioned_directories(directory: PurePath) -> list[PurePath]:
    """Return the ancestors of which `directory` is a partition, or a partition's partition."""
    partitions = takewhile(lambda each: "=" in each.name, [directory, *directory.parents])
    return [partition.parent for partition in partitions]


def find_log_markers(list_paths: Callable[[str], list[str]], is_partitioned: bool) -> Iterator[str]:
    """Yield the relative paths in one directory for which `check_ancestors` can refuse a table.

    `list_paths` returns the relative paths that start with a prefix, up to their next slash.
    `is_partitioned` tells whether the table is a partition of this directory.
    """
    for name in *_FORMAT_BY_LOG_NAME, *(_WRITER_STATE_NAMES if is_partitioned else ()):
        if not {name, f"{name}/", name + DIRECTORY_MARKER_SUFFIX}.isdisjoint(list_paths(name)):
            yield name
    for name, pattern in _FORMAT_BY_LOG_FILE:
        paths = list_paths(f"{name}/")
        if entries := [path for path in paths if re.fullmatch(f"{name}/(?:{pattern})", path)]:
            yield min(entries)


def probe_log_markers(has_file: Callable[[str], bool]) -> Iterator[str]:
    """Yield the markers of `find_log_markers` for a directory that cannot be listed."""
    for marker, paths in _FIXED_PATHS_BY_MARKER.items():
        if any(map(has_file, paths)):
            yield marker


def check_iceberg_footers(files: Iterable[Path], table_url: str) -> None:
    """Raise DataError if Iceberg wrote one of `files`. A catalog's log has no fixed name."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    for file in files:
        with suppress(OSError, pa.ArrowException):  # It is no part, or its reader reports it.
            if _ICEBERG_FOOTER_KEY in (pq.read_metadata(file).metadata or {}):
                raise _create_format_error(table_url, "Iceberg", f"the footer of {file.name}")


def _has_entry(directory: Path, name: str) -> bool:
    return (directory / name).exists() or (directory / (name + DIRECTORY_MARKER_SUFFIX)).exists()


def _check_table_root(directory: Path, table_path: Path) -> None:
    """Raise DataError if `directory`, which overlaps with `table_path`, has a table's log."""
    for name, format_name in _FORMAT_BY_LOG_NAME.items():
        if _has_entry(directory, name):
            raise _create_format_error(table_path, format_name, directory / name)
    for (name, pattern), format_name in _FORMAT_BY_LOG_FILE.items():
        entries = (directory / name).glob("*") if (directory / name).is_dir() else ()
        if any(re.fullmatch(pattern, entry.name) and entry.is_file() for entry in entries):
            raise _create_format_error(table_path, format_name, directory / name)


def _check_entry_name(entry: Path, table_path: Path) -> None:
    for pattern, format_name in _FORMAT_BY_ENTRY_PATTERN.items():
        if pattern.fullmatch(entry.name):
            raise _create_format_error(table_path, format_name, entry)


def _check_writer_state(directory: Path) -> None:
    for name in _WRITER_STATE_NAMES:
        if _has_entry(directory, name):
            raise DataError(
                f"{directory}: {name} shows that the part files can be incomplete or uncommitted; "
                "export the table with a batch job, and let the export finish"
            )


def _check_transactions(directory: Path, names: set[str]) -> None:
    """Databricks hides the files of failed and overwritten transactions; other readers do not."""
    remedy = "let the write finish and run VACUUM, or export the table to an empty directory"
    for name in sorted(names):
        if name.startswith("_committed_"):
            if stale_names := names.intersection(_read_commit(directory / name).removed):
                raise DataError(
                    f"{directory / min(stale_names)}: {name} lists this part file as removed; "
                    f"{remedy}"
                )
        elif not name.startswith((".", "_")) and (match := _TRANSACTION_ID.search(name)):
            start_name, commit_name = f"_started_{match[1]}", f"_committed_{match[1]}"
            if start_name in names and commit_name not in names:
                raise DataError(
                    f"{directory / name}: the part file is uncommitted, because {start_name} has "
                    f"no {commit_name}; {remedy}"
                )


def _read_commit(path: Path) -> _Commit:
    try:
        return msgspec.json.decode(path.read_bytes() or b"{}", type=_Commit)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise DataError(
            f"{path}: cannot read the commit marker ({error}); copy the directory again"
        ) from error


def _create_format_error(table_path: Path | str, format_name: str, marker: Path | str) -> DataError:
    return DataError(
        f"{table_path}: {marker} shows that this belongs to a table in the {format_name} "
        "format, whose files also hold superseded or uncommitted rows; read the table with its "
        "own engine, and export the rows as plain Parquet to a directory outside it"
    )
