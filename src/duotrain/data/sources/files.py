"""Finds the tables of a data directory and notices when one changes.

A table is a Parquet file, a CSV file, or a directory of Parquet part files. An entry that could
hold data and is none of these is an error, because skipping it would train without a bank.
"""

import os
import re
import zlib
from collections.abc import Iterator
from pathlib import Path

from duotrain.data.sources.copies import check_copied_tables
from duotrain.data.sources.silo_names import COPY_STEM, check_part_names, check_silo_names
from duotrain.data.sources.table_logs import check_ancestors, check_entries
from duotrain.errors import DataError

PARQUET_SUFFIXES = (".parquet", ".parq", ".pq", ".pqt")
CSV_SUFFIXES = (".csv", ".tsv")
CODEC_BY_SUFFIX = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
S3_DIRECTORY_NAME = "s3"  # In a cache directory. It has one directory per copy.
CHECKSUM_FILE_NAME = ".checksums.json"  # At the root of an S3 copy. No bucket has such a name.
OPTIONS_SUFFIX = ".toml"
SUPPORTED_FORMS = ".parquet, .csv, .csv.gz or a directory of Parquet part files"

# One entry per file: its size, times and inode, and a hash of its name.
TableSignature = tuple[tuple[int, ...], ...]

_VALIDATION_NAME = "validation"
# Hidden entries, and the lock files of spreadsheets, can have a data file's suffix.
_HIDDEN_PREFIXES = (".", "~$")
_NON_DATA_NAME = re.compile(r"lost\+found|__macosx|__pycache__", re.IGNORECASE)
_NON_DATA_FILE_NAME = re.compile(
    r"(readme|license|notice)(\.txt)?|(notes|requirements)\.txt|(make|docker)file|thumbs\.db"
    r"|_success|_(common_)?metadata|_(started|committed)_.*|.*_\$folder\$|(md5|sha[0-9]+)sums"
    r"|nohup\.out|[0-9a-f]{16}(\..+)?\.(scan|rows)|(.*\.)?manifest|.*zone\.identifier"
    # JSON and XML can also hold rows, so their names must say that they describe the data.
    r"|(.*[._-])?(schema|meta(data)?|manifest|config|settings|datapackage|info|stats|summary"
    r"|report|result|metrics|status|profile|evidence|check)\.(json|xml)"
    r"|.*\.(md|rst|pdf|docx?|pptx|rtf|html?|css|js|png|jpe?g|gif|svg|log(\.[0-9]+)?|toml|ya?ml|ini"
    r"|cfg|conf|env|lock|py|whl|ipynb|r|sas|scala|java|jar|sh|bat|ps1|sql|hql|ddl|xsd|avsc|dvc|crc"
    r"|md5|sha[0-9]+(sum)?|sig|asc|done|ok|ctl|pem|crt|key|pub|safetensors|onnx)",
    re.IGNORECASE,
)
# These mark a file as complete or signed, but are also appended to a processed or encrypted one.
_MARKER_SUFFIXES = (".done", ".ok", ".asc")
# A run directory, a node's state directory, and a Python environment.
_NON_DATA_DIRECTORY_MARKERS = frozenset(
    {"local.lock", "state.lock", "fingerprints.v1.log", "pyvenv.cfg"}
)
# What remains of an export without its part files.
_EMPTY_EXPORT_ENTRY = re.compile(
    r"\..*|_(?!_).*|readme.*|.*(manifest|sums|\.(done|ok|ctl|log|crc|md5|sha[0-9]+|sig|asc))",
    re.IGNORECASE,
)
_EXPORT_MARKER = re.compile(
    r"_success|_(common_)?metadata|_(started|committed)_.*|(.*\.)?manifest",
    re.IGNORECASE,
)
_SCRIPT_NAME = re.compile(r".*\.(py|ipynb|r|sas|scala|java|js|sh|bat|ps1)", re.IGNORECASE)
_AUXILIARY_DIRECTORY_NAME = re.compile(
    "docs?|documentation|logs?|scripts|notebooks|queries|configs?|schemas?", re.IGNORECASE
)
# As in pandas' `df.parquet.gzip`, these name the codec of the pages inside the file.
_PARQUET_CODEC_SUFFIXES = (".gzip", ".snappy", ".zstd", ".br")
_PARQUET_MAGIC = b"PAR1"
# Hive and Trino write part files without a suffix. Spark appends a counter, and pandas a codec.
_OPTIONAL_PART_SUFFIX = re.compile(r"(\.(c[0-9]{3}|snappy|gz|gzip|zstd?|lz4|br))?", re.IGNORECASE)
# Spark, Hive and Arrow skip these names. `_day=1` is a partition.
_UNDERSCORE_NAME = re.compile(r"_(?!\w*=).*", re.DOTALL)
_STAGING_NAME = re.compile(r"_(\w*_)?(te?mp|staging|scratch)(?![a-z])", re.IGNORECASE)


def find_silo_files(data_directory: Path, *, is_new_run: bool = True) -> dict[str, Path]:
    """Return each silo's table, sorted by name. The name is the table's without its suffixes.

    An existing run cannot rename its silos, so only a new run refuses doubtful names and copies.
    Nor can it skip a silo, so it ignores the directories that have no Parquet or CSV file.
    """
    tables = _list_tables(data_directory, is_new_run=is_new_run)
    if is_new_run:
        check_silo_names(tables)
    if not tables:
        raise DataError(f"{data_directory}: no data file; add one .parquet or .csv file per silo")
    validation_tables = _list_validation_tables(data_directory, is_new_run=is_new_run)
    for name, path in validation_tables.items():
        if name not in tables:
            names = ", ".join(map(repr, list(tables)[:10])) + (", ..." if len(tables) > 10 else "")
            raise DataError(
                f"{path}: the validation file matches no silo ({names}); "
                "give it the name of its silo's training file, or remove it"
            )
    if is_new_run:
        items = *tables.items(), *validation_tables.items()
        check_copied_tables((name, path, list_table_files(path)) for name, path in items)
    return tables


def find_validation_file(
    data_directory: Path, name: str, *, is_new_run: bool = True
) -> Path | None:
    return _list_validation_tables(data_directory, name, is_new_run).get(name)


def is_csv_file(path: Path) -> bool:
    return _remove_codec_suffix(path).suffix.lower() in CSV_SUFFIXES and not path.is_dir()


def is_parquet_table(path: Path) -> bool:
    return _remove_codec_suffix(path).suffix.lower() in PARQUET_SUFFIXES or path.is_dir()


def list_table_files(path: Path) -> list[Path]:
    """Return the file itself, or a directory's part files by path, with numbers in their order."""
    if not path.is_dir():
        return [path]
    parts = []
    for file in _walk_files(path):
        if _is_part_file(file):
            parts.append(file)
        elif file.suffix or _get_status(file).st_size:
            raise DataError(
                f"{file}: the directory {path.name} is read as one table, and this is not a "
                f"Parquet part file; export the table as {SUPPORTED_FORMS}, or move this file"
            )
    if not parts:
        raise DataError(f"{path}: the directory has no Parquet part file; add them or remove it")
    _check_copies(parts)
    return sorted(parts, key=lambda part: (_split_numbers(str(part.relative_to(path))), part))


def get_table_size(path: Path) -> int:
    """Return the number of bytes that the table takes on disk."""
    return sum(_get_status(file).st_size for file in list_table_files(path))


def get_file_signature(path: Path) -> TableSignature:
    """Return metadata that changes on every write or rename. A program cannot set ctime back."""
    signature = []
    for file in list_table_files(path):
        name_hash = zlib.crc32(os.fsencode(file.relative_to(path)))
        signature.append((*_get_file_version(_get_status(file)), name_hash))
    return tuple(signature)


def check_opened_file(
    path: Path, descriptor: int, signature: TableSignature | None, part_index: int = 0
) -> None:
    """A link or a parent directory can lead to another file only while `path` is being opened."""
    if signature is not None and (
        part_index >= len(signature)
        or signature[part_index][:-1] != _get_file_version(os.fstat(descriptor))
    ):
        raise create_change_error(path)


def create_change_error(path: Path) -> DataError:
    return DataError(
        f"{path}: the file changed while it was in use; start again once it is complete"
    )


def create_read_error(path: Path, error: Exception) -> DataError:
    cause = getattr(error, "strerror", None) or " ".join(str(error).split())[:200]
    remedy = "give the path of one complete Parquet or CSV file"
    if "more than 64 bits" in cause:  # Polars writes this type, which the Arrow format lacks.
        remedy = "drop each Int128 or UInt128 column, declared or not, or cast it to another type"
    return DataError(f"{path}: cannot read the data file ({cause}); {remedy}")


def _list_validation_tables(
    data_directory: Path, prefix: str = "", is_new_run: bool = True
) -> dict[str, Path]:
    directory = data_directory / _VALIDATION_NAME
    return _list_tables(directory, prefix, is_new_run) if os.path.lexists(directory) else {}


def _list_tables(directory: Path, prefix: str = "", is_new_run: bool = True) -> dict[str, Path]:
    tables: dict[str, Path] = {}
    entries = _list_entries(directory, prefix)
    check_entries(directory, entries, directory)
    for path in entries:
        if path.name == _VALIDATION_NAME or _is_ignored(path):
            continue
        if (name := _get_table_name(path, is_new_run)) is None:
            continue
        if name in tables:
            raise DataError(
                f"{directory}: {tables[name].name} and {path.name} both name silo {name!r}; "
                "keep one of them"
            )
        tables[name] = path
    for name, path in tables.items():
        if not path.is_dir():
            continue
        if path.name.lower() == _VALIDATION_NAME:
            raise DataError(f"{path}: name the directory {_VALIDATION_NAME!r}, in lower case")
        check_part_names(path, list_table_files(path), name, tables.keys() - {name})
    return dict(sorted(tables.items()))


def _get_table_name(path: Path, is_new_run: bool) -> str | None:
    """Return None for a directory that holds something else than data, such as a run."""
    if not path.is_dir():
        if is_csv_file(path) or is_parquet_table(path):
            return _remove_codec_suffix(path).stem
        raise DataError(
            f"{path}: this could be a silo's data, but its file type is not supported; save it "
            f"as {SUPPORTED_FORMS}, or move it out of the data directory"
        )
    if path.suffix.lower() in PARQUET_SUFFIXES:
        return path.stem
    names = [entry.name for entry in _list_entries(path)]
    files = _iterate_export_files(path, set())
    if not is_new_run or _AUXILIARY_DIRECTORY_NAME.fullmatch(path.name):
        is_table = any(is_csv_file(file) or _is_part_file(file) for file in files)
    else:
        is_empty = all(map(_EMPTY_EXPORT_ENTRY.fullmatch, names))
        is_table = is_empty or _has_export_marker(names) or any(files)
    return path.name if is_table else None


def _has_export_marker(names: list[str]) -> bool:
    """Beside a script, `manifest.json` describes that script's project and not an export."""
    has_manifest = "manifest.json" in map(str.lower, names)
    has_script = any(map(_SCRIPT_NAME.fullmatch, names))
    return (has_manifest and not has_script) or any(map(_EXPORT_MARKER.fullmatch, names))


def _iterate_export_files(path: Path, visited_directories: set[str]) -> Iterator[Path]:
    """Yield the files that could be data. A staged file shows a bank's unfinished export."""
    if not path.is_dir():
        yield path
        return
    if (target := os.path.realpath(path)) in visited_directories:
        return
    visited_directories.add(target)
    entries = _list_entries(path)
    if any(entry.name in _NON_DATA_DIRECTORY_MARKERS for entry in entries):
        entries = [entry for entry in entries if "=" in entry.name or _is_part_file(entry)]
    for entry in entries:
        if not _is_ignored(entry):
            yield from _iterate_export_files(entry, visited_directories)


def _walk_files(table_path: Path) -> Iterator[Path]:
    """Yield the files that are neither hidden nor staged. A link may not repeat another entry."""
    paths_by_target: dict[Path, Path] = {}

    def visit_entry(path: Path, target: Path) -> Iterator[Path]:
        if paths_by_target.setdefault(target, path) is not path:
            raise DataError(
                f"{path}: a link makes this the same as {paths_by_target[target]}, so its rows "
                "would be read twice; remove the link"
            )
        if not path.is_dir():
            yield path
            return
        entries = _list_entries(path)
        check_entries(path, entries, table_path)
        for entry in entries:
            if _is_ignored(entry):
                continue
            if _UNDERSCORE_NAME.fullmatch(entry.name):
                _check_skipped_entry(entry)
                continue
            if is_link := entry.is_symlink():
                check_ancestors(entry)
            yield from visit_entry(
                entry, Path(os.path.realpath(entry)) if is_link else target / entry.name
            )

    return visit_entry(table_path, table_path.resolve())


def _check_skipped_entry(path: Path) -> None:
    """Only a writer's staging area may hold part files that are not read."""
    if not _STAGING_NAME.match(path.name) and any(map(_is_part_file, [path, *path.rglob("*")])):
        raise DataError(
            f"{path}: this holds rows, but Spark and pandas skip a name that starts with '_'; "
            "rename it if the rows belong to the table, or else move it out of the table"
        )


def _check_copies(parts: list[Path]) -> None:
    for part in parts:
        if (match := COPY_STEM.fullmatch(part.stem)) and part.with_stem(match[1]).exists():
            raise DataError(
                f"{part}: the name is that of a copy of {match[1]}{part.suffix}, whose rows would "
                "be read twice; remove the file, or rename it if it holds other rows"
            )


def _list_entries(directory: Path, prefix: str = "") -> list[Path]:
    try:
        return sorted(path for path in directory.iterdir() if path.name.startswith(prefix))
    except OSError as error:
        raise DataError(
            f"{directory}: cannot list the data directory ({error.strerror}); check the path"
        ) from error


def _is_ignored(path: Path) -> bool:
    return bool(
        path.name.startswith(_HIDDEN_PREFIXES)
        or _NON_DATA_NAME.fullmatch(path.name)
        or (
            _NON_DATA_FILE_NAME.fullmatch(path.name)
            and not path.is_dir()
            and not _is_renamed_table(path)
        )
    )


def _is_renamed_table(path: Path) -> bool:
    """Return whether a file like `b.csv.done` is the data itself, and not a marker beside it."""
    if path.suffix.lower() not in _MARKER_SUFFIXES or not path.is_file():
        return False
    if (original := path.with_suffix("")).exists() or not _get_status(path).st_size:
        return False
    return (
        is_csv_file(original)
        or is_parquet_table(original)
        or _read_prefix(path).startswith((_PARQUET_MAGIC, b"-----BEGIN PGP MESSAGE"))
    )


def _is_part_file(path: Path) -> bool:
    if not _OPTIONAL_PART_SUFFIX.fullmatch(path.suffix) or not path.is_file():
        return path.suffix.lower() in PARQUET_SUFFIXES
    return _read_prefix(path).startswith(_PARQUET_MAGIC)


def _read_prefix(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(32)
    except OSError as error:
        raise create_read_error(path, error) from error


def _remove_codec_suffix(path: Path) -> Path:
    if path.suffix.lower() in CODEC_BY_SUFFIX:
        return path.with_suffix("")
    has_parquet_stem = path.stem.lower().endswith(PARQUET_SUFFIXES)
    is_codec = path.suffix.lower() in _PARQUET_CODEC_SUFFIXES
    return path.with_suffix("") if has_parquet_stem and is_codec else path


def _split_numbers(text: str) -> list[str | int]:
    pieces = re.split("([0-9]+)", text)
    return [int(piece) if index % 2 else piece for index, piece in enumerate(pieces)]


def _get_file_version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino


def _get_status(path: Path) -> os.stat_result:
    try:
        return path.stat()
    except OSError as error:
        raise create_read_error(path, error) from error


def is_in_s3_copy(path: Path) -> bool:
    roots = (parent for parent in path.parents if parent.parent.name == S3_DIRECTORY_NAME)
    return any(os.access(root / CHECKSUM_FILE_NAME, os.F_OK) for root in roots)
