"""Turns an s3:// table into a local copy, which the readers then treat like any other table."""

import hashlib
import os
from pathlib import Path

import msgspec

from duotrain.data.preparation.child_process import run_in_child
from duotrain.errors import DataError


class DownloadRequest(msgspec.Struct, frozen=True):
    """Copy the object or prefix `location`, which is BUCKET/KEY, to `directory`/BUCKET/KEY."""

    location: str
    directory: str

    @property
    def url(self) -> str:
        return f"s3://{self.location}"


def is_s3_path(path: Path) -> bool:
    """Return whether `path` was written as an s3:// URL. `Path` drops the second slash."""
    return bool(path.parts) and path.parts[0].lower() == "s3:"


def fetch_tables(
    data_path: Path, validation_path: Path | None, cache_directory: Path
) -> tuple[Path, Path | None]:
    """Return a silo's tables as local paths. A table in S3 is downloaded if it has changed."""
    return (
        _fetch_table(data_path, cache_directory),
        None if validation_path is None else _fetch_table(validation_path, cache_directory),
    )


def _fetch_table(path: Path, cache_directory: Path) -> Path:
    if not is_s3_path(path):
        return path
    location = "/".join(parts := path.parts[1:])
    # The URL is not quoted, because it may hold a secret key.
    if not parts or ".." in parts or "?" in location or not {"@", ":"}.isdisjoint(parts[0]):
        raise DataError(
            "an S3 URL must have the form s3://BUCKET/KEY, without '..', a query, a port or "
            "credentials; set AWS_ENDPOINT_URL and the AWS credentials in the environment"
        )
    directory = cache_directory / "s3" / hashlib.sha256(os.fsencode(location)).hexdigest()[:16]
    request = DownloadRequest(location, str(directory))
    run_in_child("duotrain.data.preparation.s3_download", request, request.url)
    return directory / location
