"""Copies a table from S3. Run as a module, it serves one DownloadRequest from stdin."""

import logging
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from blake3 import blake3

from duotrain.data.preparation.cache import lock_cache_file, report_write_errors
from duotrain.data.preparation.child_process import serve_request
from duotrain.data.preparation.object_store import DownloadRequest
from duotrain.data.preparation.s3_client import THREAD_COUNT, Listing, RemoteTable
from duotrain.data.preparation.s3_copies import CopyStore, compute_file_checksum, remove_directory
from duotrain.data.sources.files import CHECKSUM_FILE_NAME, OPTIONS_SUFFIX
from duotrain.data.sources.table_logs import check_iceberg_footers
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, sync_path

_ATTEMPT_COUNT = 3


def download_table(request: DownloadRequest) -> str:
    """Return the name of the copy of the table's current objects. No other copy changes.

    A copy appears as a whole, so that no reader sees a part of a table or two versions.
    """
    store = CopyStore(Path(request.directory))
    table = RemoteTable(request.location, 1 if request.is_listing_only else _ATTEMPT_COUNT)
    listing = table.read_listing()
    directory = store.get_copy_directory(request.location, msgspec.json.encode(listing))
    if request.is_listing_only:
        return directory.name
    if table.may_have_hidden_options:
        logging.getLogger(__name__).warning(
            "warning: the credentials cannot see whether %s%s exists, so no date format applies; "
            "allow s3:GetObject and s3:ListBucket for that key",
            *(request.url, OPTIONS_SUFFIX),
        )
    with lock_cache_file(store.directory), report_write_errors(directory):
        if request.user_directory:
            store.add_user(directory, Path(request.user_directory))
        if not _has_copy(directory, listing):
            store.remove_unused_copies(request.location)
            _replace_copy(table, listing, directory)
        if table.may_have_hidden_iceberg_log:
            check_iceberg_footers(
                (directory / item.location for item in listing.objects), table.url
            )
    return directory.name


def _has_copy(directory: Path, listing: Listing) -> bool:
    paths = [directory / item.location for item in listing.objects]
    try:
        expected = (directory / CHECKSUM_FILE_NAME).read_bytes()
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            checksums = list(executor.map(compute_file_checksum, paths))
    except OSError:
        return False
    names = *listing.directories, *listing.markers
    has_entries = all((directory / name).exists() for name in names)
    return has_entries and msgspec.json.encode(checksums) == expected


def _replace_copy(table: RemoteTable, listing: Listing, directory: Path) -> None:
    staging_directory = directory.with_suffix(".tmp")
    try:
        _write_copy(table, listing, staging_directory)
        if table.read_listing() != listing:
            raise table.create_change_error()
        remove_directory(directory)  # It is damaged, if it exists.
        staging_directory.rename(directory)
        sync_path(directory.parent)
    finally:
        remove_directory(staging_directory)


def _write_copy(table: RemoteTable, listing: Listing, directory: Path) -> None:
    def write_file(name: str, chunks: Iterable[bytes]) -> str:
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        hasher = blake3()
        with path.open("wb") as file:
            for chunk in chunks:
                file.write(chunk)
                hasher.update(chunk)
        sync_path(path)
        return hasher.hexdigest()

    directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True)
    for name in listing.directories:
        (directory / name).mkdir(parents=True, exist_ok=True)
    locations = [item.location for item in listing.objects]
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        contents = map(table.iterate_chunks, listing.objects)
        checksums = list(executor.map(write_file, locations, contents))
        for marker in listing.markers:
            if not (directory / marker).exists():
                write_file(marker, [])
        write_file(CHECKSUM_FILE_NAME, [msgspec.json.encode(checksums)])
        list(executor.map(sync_path, [directory, *filter(Path.is_dir, directory.rglob("*"))]))


if __name__ == "__main__":
    serve_request(DownloadRequest, download_table)
