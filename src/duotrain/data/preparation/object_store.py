"""Turns an s3:// table into a local copy, which the readers then treat like any other table."""

import itertools
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from duotrain.data.preparation.cache import lock_cache_file, report_write_errors
from duotrain.data.preparation.child_process import run_in_child
from duotrain.data.preparation.s3_copies import CopyStore
from duotrain.data.sources.files import S3_DIRECTORY_NAME
from duotrain.errors import DataError

TablePaths = tuple[Path, Path | None]
"""A silo's training table and validation table."""


class DownloadRequest(msgspec.Struct, frozen=True):
    """Copy the object or prefix `location`, which is BUCKET/KEY, to the CopyStore `directory`."""

    location: str
    directory: str
    user_directory: str | None = None
    is_listing_only: bool = False

    @property
    def url(self) -> str:
        return f"s3://{self.location}"


class StoredRun(NamedTuple):
    """`has_tables` tells whether the run began with these tables. It is None before the run."""

    state_directory: Path
    has_tables: Callable[[TablePaths], bool] | None


def is_s3_path(path: Path) -> bool:
    """Return whether `path` was written as an s3:// URL. `Path` drops the second slash."""
    return bool(path.parts) and path.parts[0].lower() == "s3:"


def fetch_tables(
    data_path: Path,
    validation_path: Path | None,
    cache_directory: Path,
    run: StoredRun | None = None,
    *,
    is_read_only: bool = False,
) -> TablePaths:
    """Return a silo's tables as local paths.

    A run that has begun keeps its copies, whatever the bucket holds. Otherwise a table in S3 is
    downloaded if it has changed. With `is_read_only`, `run` needs the same copies afterwards.
    """
    paths = [data_path] if validation_path is None else [data_path, validation_path]
    locations = {path: _parse_location(path) for path in paths if is_s3_path(path)}
    if not locations:
        return data_path, validation_path
    store = CopyStore(cache_directory / S3_DIRECTORY_NAME)
    user_directory = run.state_directory if run and not is_read_only else None

    def get_tables(directories: list[Path]) -> TablePaths:
        pairs = zip(locations.items(), directories, strict=True)
        copies = {path: directory / location for (path, location), directory in pairs}
        local_paths = [copies.get(path, path) for path in paths]
        return local_paths[0], None if validation_path is None else local_paths[1]

    def keep_only(directories: list[Path]) -> None:
        if user_directory:
            with lock_cache_file(store.directory), report_write_errors(store.directory):
                for directory in directories:
                    store.add_user(directory, user_directory)
                store.remove_user(user_directory, directories)
                if directories:
                    store.remove_unused_copies()

    if run and run.has_tables:
        candidates = (store.list_copies(each, run.state_directory) for each in locations.values())
        for copies in map(list, itertools.product(*candidates)):
            if run.has_tables(get_tables(copies)):
                keep_only(copies)
                for location, directory in zip(locations.values(), copies, strict=True):
                    _report_change(location, directory)
                return get_tables(copies)
    else:
        keep_only([])  # So the earlier version's space is free for the download.
    user_name = str(user_directory) if user_directory else None
    requests = (
        DownloadRequest(each, str(store.directory), user_name) for each in locations.values()
    )
    copies = [store.directory / _run_request(request) for request in requests]
    if not (run and run.has_tables):
        keep_only(copies)
    return get_tables(copies)


def _parse_location(path: Path) -> str:
    location = "/".join(parts := path.parts[1:])
    # The URL is not quoted, because it may hold a secret key.
    if not parts or ".." in parts or "?" in location or not {"@", ":"}.isdisjoint(parts[0]):
        raise DataError(
            "an S3 URL must have the form s3://BUCKET/KEY, without '..', a query, a port or "
            "credentials; set AWS_ENDPOINT_URL and the AWS credentials in the environment"
        )
    return location


def _report_change(location: str, directory: Path) -> None:
    request = DownloadRequest(location, str(directory.parent), is_listing_only=True)
    with suppress(DataError):  # The run does not need the bucket.
        if "-" in directory.name and _run_request(request) != directory.name:
            logging.getLogger(__name__).warning(
                "warning: %s has changed, but the run keeps the rows that it began with, in %s; "
                "to train on the new rows, start a new run with empty state directories",
                *(request.url, directory / location),
            )


def _run_request(request: DownloadRequest) -> str:
    return run_in_child("duotrain.data.preparation.s3_download", request, request.url)
