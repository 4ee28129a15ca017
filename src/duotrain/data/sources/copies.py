"""Refuses files that are copies of other files of a run, whose rows would count twice."""

import filecmp
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from duotrain.data.sources.silo_names import COPY_STEM
from duotrain.errors import DataError

# Smaller files, above all empty parts, can be equal by chance.
MIN_COPIED_ROW_COUNT, _MIN_CSV_BYTES = 20, 100
_SAMPLE_BYTES = 2**12
# `Berlin (2)` can be a value, so only equal bytes show that such a partition is a copy.
_NUMBERED_PARTITION = re.compile(r".*=.*\([0-9]+\)")


class TableContent(NamedTuple):
    """`silo_path` is the training table of the same silo."""

    path: str
    silo_path: str
    digest: bytes
    row_count: int


def check_copied_parts(table_path: Path, parts: Sequence[Path]) -> None:
    """Raise DataError if a directory or a part file of the table is a copy of another."""
    directories = {parent for part in parts for parent in part.relative_to(table_path).parents}
    for directory in sorted(directories):
        match = COPY_STEM.fullmatch(directory.name)
        is_value = _NUMBERED_PARTITION.fullmatch(directory.name)
        if match and not is_value and directory.parent / match[1] in directories:
            raise DataError(
                f"{table_path / directory}: the name is that of a copy of {match[1]}, whose rows "
                "would be read twice; remove the directory, or rename it if it holds other rows"
            )
    stem_by_partition = _find_partition_stems(directories)
    parts_by_partition: dict[tuple[str, ...], list[Path]] = {}
    for part in parts:
        parents = part.relative_to(table_path).parents
        stems = tuple(stem_by_partition[each] for each in parents if each in stem_by_partition)
        parts_by_partition.setdefault(stems, []).append(part)
    for group in parts_by_partition.values():
        for original, copy in _iterate_equal_files(group):
            if _read_shape(copy)[0] >= MIN_COPIED_ROW_COUNT:
                raise _create_copy_error(original, copy)


def _find_partition_stems(directories: Iterable[Path]) -> dict[Path, str]:
    """Map each partition to the shortest name of a partition that its name starts or ends with.

    A copy keeps its original's name and adds an affix in any language, as in `c=web - Kopie`.
    """
    name_by_partition = {
        each: match[1] if (match := COPY_STEM.fullmatch(each.name)) else each.name
        for each in directories
        if "=" in each.name
    }
    names = set(name_by_partition.values())

    def find_stem(name: str) -> str:
        # `day=10` does not extend `day=1`.
        ends = (end for end in range(1, len(name)) if not name[end - 1 : end + 1].isdigit())
        substrings = [*(name[:end] for end in ends), *(name[start:] for start in range(len(name)))]
        stem = min(filter(names.__contains__, substrings), key=len)
        return stem if stem == name else find_stem(stem)

    return {partition: find_stem(name) for partition, name in name_by_partition.items()}


def list_partition_names(relative_path: Path) -> list[str]:
    """Return a part's directories `name=value`. Equal rows in two partitions are no copies."""
    return [name for name in relative_path.parent.parts if "=" in name]


def check_copied_tables(tables: Iterable[tuple[str, Path, list[Path]]]) -> None:
    """Raise DataError if two silos have a file with the same bytes.

    Each table has its silo's name, its path and its files. A silo compares its own training and
    validation rows, whatever their formats.
    """
    table_by_file = {file: (name, path) for name, path, files in tables for file in files}
    for original, copy in _iterate_equal_files(table_by_file):
        (name, _), (other_name, path) = table_by_file[original], table_by_file[copy]
        if name == other_name:
            continue
        if not _read_ends(copy).startswith(b"PAR1"):
            is_large = copy.stat().st_size >= _MIN_CSV_BYTES
        else:
            row_count, column_count = _read_shape(copy)
            is_large = row_count * (column_count if copy == path else 1) >= MIN_COPIED_ROW_COUNT
        if is_large:
            raise _create_copy_error(original, copy)


def check_distinct_tables(tables: Iterable[TableContent]) -> None:
    """Raise DataError if two silos have tables with the same values, in whatever format."""
    table_by_digest: dict[bytes, TableContent] = {}
    for table in tables:
        original = table_by_digest.setdefault(table.digest, table)
        if original.silo_path != table.silo_path and table.row_count >= MIN_COPIED_ROW_COUNT:
            raise _create_copy_error(Path(original.path), Path(table.path))


def _create_copy_error(original: Path, copy: Path) -> DataError:
    return DataError(
        f"{copy}: the file is a copy of {original}, so its rows would count twice; "
        "remove one of them, or export the rows that belong there"
    )


def _iterate_equal_files(files: Iterable[Path]) -> Iterator[tuple[Path, Path]]:
    """Read only files of equal size, and those in full only if both their ends are equal."""
    files_by_size: dict[int, list[Path]] = {}
    with suppress(OSError):  # The file's reader reports it.
        for file in files:
            files_by_size.setdefault(file.stat().st_size, []).append(file)
        for group in filter(lambda group: len(group) > 1, files_by_size.values()):
            originals_by_sample: dict[int, list[Path]] = {}
            for file in group:
                originals = originals_by_sample.setdefault(hash(_read_ends(file)), [])
                equal_files = (each for each in originals if filecmp.cmp(each, file, shallow=False))
                if original := next(equal_files, None):
                    yield original, file
                else:
                    originals.append(file)


def _read_ends(path: Path) -> bytes:
    with path.open("rb") as file:
        prefix = file.read(_SAMPLE_BYTES)
        file.seek(max(0, file.seek(0, os.SEEK_END) - _SAMPLE_BYTES))
        return prefix + file.read()


def _read_shape(path: Path) -> tuple[int, int]:
    """Return the row and column counts, or zeros for a file whose reader will report an error."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    try:
        metadata = pq.read_metadata(path)
    except (OSError, pa.ArrowException):
        return 0, 0
    return metadata.num_rows, metadata.num_columns
