"""Finds the data files of a directory and notices when one changes."""

from pathlib import Path

from duotrain.errors import DataError

PARQUET_SUFFIXES = (".parquet", ".pq")
CSV_SUFFIXES = (".csv", ".tsv")


def find_silo_files(data_directory: Path) -> dict[str, Path]:
    """Return each silo's file, sorted by name. The name is the file's stem."""
    files = _list_data_files(data_directory)
    if not files:
        raise DataError(f"{data_directory}: no data file; add one .parquet or .csv file per silo")
    return files


def find_validation_file(data_directory: Path, name: str) -> Path | None:
    directory = data_directory / "validation"
    return _list_data_files(directory).get(name) if directory.is_dir() else None


def _list_data_files(directory: Path) -> dict[str, Path]:
    try:
        paths = sorted(directory.iterdir())
    except OSError as error:
        raise DataError(
            f"{directory}: cannot list the data directory ({error.strerror}); check the path"
        ) from error
    files: dict[str, Path] = {}
    for path in paths:
        name, suffix = path.stem, path.suffix
        # Hidden files, and the lock files of spreadsheets, can have a data file's suffix.
        if suffix.lower() not in PARQUET_SUFFIXES + CSV_SUFFIXES or name.startswith((".", "~$")):
            continue
        if name in files:
            raise DataError(
                f"{directory}: {files[name].name} and {path.name} both name silo {name!r}; "
                "keep one of them"
            )
        files[name] = path
    return dict(sorted(files.items()))


def get_file_signature(path: Path) -> tuple[int, ...]:
    """Return metadata that changes on every write. A program cannot set ctime back."""
    try:
        status = path.stat()
    except OSError as error:
        raise create_read_error(path, error) from error
    return (status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)


def create_read_error(path: Path, error: Exception) -> DataError:
    cause = getattr(error, "strerror", None) or " ".join(str(error).split())[:200]
    return DataError(
        f"{path}: cannot read the data file ({cause}); give the path of one complete "
        "Parquet or CSV file"
    )
