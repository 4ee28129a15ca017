"""Copies a table from S3. Run as a module, it serves one DownloadRequest from stdin."""

import contextlib
import os
import re
import shutil
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath

import msgspec
import pyarrow as pa
from pyarrow import fs

from duotrain.data.preparation.cache import lock_cache_file, report_write_errors
from duotrain.data.preparation.child_process import serve_request
from duotrain.data.preparation.object_store import DownloadRequest
from duotrain.data.sources.table_logs import find_log_markers
from duotrain.errors import DataError
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, sync_path

CONNECT_TIMEOUT_SECONDS = 5
IDLE_TIMEOUT_SECONDS = 30
_READ_BYTES = 8 * 2**20
_THREAD_COUNT = 8
_HADOOP_MARKER_SUFFIX = "_$folder$"
_LISTING_FILE_NAME = ".listing.json"  # No bucket's name starts with a dot.
# Arrow raises OSError for every failure, with the AWS SDK's error type or HTTP status in its text.
_UNREACHABLE_PATTERN = re.compile(
    r"AWS Error (NETWORK_CONNECTION|SERVICE_UNAVAILABLE|SLOW_DOWN|THROTTLING|INTERNAL_FAILURE"
    r"|REQUEST_TIMEOUT|UNKNOWN \(HTTP status (429|5\d\d)\))"
)
_DENIED_PATTERN = re.compile(r"AWS Error (ACCESS_DENIED|INVALID_ACCESS_KEY_ID|SIGNATURE_DOES_NOT)")


class _Object(msgspec.Struct, frozen=True):
    """`version` is the ETag, which changes with the content even within one second."""

    location: str
    size_bytes: int
    version: str


class _Listing(msgspec.Struct, frozen=True):
    """`markers` are the entries of commit logs above the table. They are copied as empty files."""

    objects: list[_Object]
    markers: list[str]


class _RemoteTable:
    """Reads from S3. Every failure is a DataError that names its cause."""

    def __init__(self, request: DownloadRequest) -> None:
        self._location, self._url = request.location, request.url
        endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
        with self._translate_errors():
            self._file_system = fs.S3FileSystem(
                endpoint_override=endpoint or None,
                connect_timeout=CONNECT_TIMEOUT_SECONDS,
                request_timeout=IDLE_TIMEOUT_SECONDS,
            )

    def read_listing(self) -> _Listing:
        with self._translate_errors(), ThreadPoolExecutor(_THREAD_COUNT) as executor:
            objects = list(executor.map(self._describe_object, self._list_objects()))
            ancestors = PurePosixPath(self._location).parents[:-1]
            markers = executor.map(self._list_markers, ancestors)
            return _Listing(objects, [marker for group in markers for marker in group])

    def iterate_chunks(self, location: str) -> Iterator[bytes]:
        with self._translate_errors(), self._file_system.open_input_file(location) as source:
            while chunk := source.read(_READ_BYTES):
                yield chunk

    def _list_objects(self) -> list[str]:
        entries = [self._file_system.get_file_info(self._location)]
        try:
            selector = fs.FileSelector(self._location, allow_not_found=True, recursive=True)
            entries += self._file_system.get_file_info(selector)
        except OSError as error:
            if not (entries[0].is_file and _DENIED_PATTERN.search(str(error))):
                raise
        sizes = {entry.path: entry.size for entry in entries if entry.is_file}
        if not (locations := self._remove_directory_markers(sizes)):
            raise DataError(
                f"{self._url}: no object has this key or prefix; check the bucket's name, the key "
                "and AWS_ENDPOINT_URL"
            )
        for location in locations:
            if not {"", ".", ".."}.isdisjoint(location.split("/")):
                raise DataError(
                    f"{self._url}: the key {location!r} has an empty, '.' or '..' segment; "
                    "rename or remove that object"
                )
        return locations

    def _remove_directory_markers(self, sizes: dict[str, int]) -> list[str]:
        """Some writers mark a directory with an empty object whose key has no trailing slash."""
        prefixes = {str(parent) for path in sizes for parent in PurePosixPath(path).parents}
        if conflicts := sorted(path for path in prefixes if sizes.get(path)):
            raise DataError(
                f"{self._url}: the key {conflicts[0]!r} is both an object and a prefix; "
                "rename or remove that object"
            )
        return sorted(
            path
            for path, size_bytes in sizes.items()
            if size_bytes or not (path in prefixes or path.endswith(_HADOOP_MARKER_SUFFIX))
        )

    def _describe_object(self, location: str) -> _Object:
        with self._file_system.open_input_file(location) as source:
            metadata = source.metadata()
            version = metadata.get("ETag") or metadata.get("Last-Modified", b"")
            return _Object(location, source.size(), version.decode("latin-1"))

    def _list_markers(self, ancestor: PurePosixPath) -> list[str]:
        def list_names(name: str) -> list[str]:
            try:
                selector = fs.FileSelector(str(ancestor / name), allow_not_found=True)
                return [entry.base_name for entry in self._file_system.get_file_info(selector)]
            except OSError as error:
                if _DENIED_PATTERN.search(str(error)):  # A policy may allow only the table.
                    return []
                raise

        return [str(ancestor / marker) for marker in find_log_markers(list_names)]

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, pa.ArrowException) as error:
            cause = " ".join(str(error).rpartition("AWS Error ")[2].split())[:200]
            if _UNREACHABLE_PATTERN.search(str(error)):
                raise DataError(
                    f"{self._url}: the bucket is unreachable ({cause}); check the network, "
                    "AWS_ENDPOINT_URL and AWS_REGION"
                ).mark_transient() from None
            if _DENIED_PATTERN.search(str(error)):
                raise DataError(
                    f"{self._url}: access is denied ({cause}); set AWS credentials that have "
                    "s3:GetObject and s3:ListBucket for it"
                ) from None
            raise DataError(
                f"{self._url}: cannot read from S3 ({cause}); check the URL, AWS_REGION, "
                "AWS_ENDPOINT_URL and the credentials"
            ) from None


def download_table(request: DownloadRequest) -> None:
    """Replace the copy as a whole, so that no reader sees a part of a table or two versions."""
    table, directory = _RemoteTable(request), Path(request.directory)
    staging_directory = directory.with_suffix(".tmp")
    with lock_cache_file(directory), report_write_errors(directory):
        listing = table.read_listing()
        if _has_copy(directory, listing):
            return
        # The previous copy leaves its path first, because its removal is not atomic.
        _remove_directory(staging_directory)
        if directory.exists():
            directory.rename(staging_directory)
            _remove_directory(staging_directory)
        try:
            _write_copy(table, listing, staging_directory)
            if table.read_listing() != listing:
                raise DataError(
                    f"{request.url}: the objects changed during the download; start again once "
                    "the export is complete"
                )
            staging_directory.rename(directory)
        finally:
            _remove_directory(staging_directory)


def _has_copy(directory: Path, listing: _Listing) -> bool:
    try:
        stored_listing = (directory / _LISTING_FILE_NAME).read_bytes()
        return stored_listing == msgspec.json.encode(listing) and all(
            (directory / item.location).stat().st_size == item.size_bytes
            for item in listing.objects
        )
    except OSError:
        return False


def _write_copy(table: _RemoteTable, listing: _Listing, directory: Path) -> None:
    def write_file(name: str, chunks: Iterable[bytes]) -> None:
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            file.writelines(chunks)
        sync_path(path)

    directory.mkdir(PRIVATE_DIRECTORY_MODE)
    locations = [item.location for item in listing.objects]
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        list(executor.map(write_file, locations, map(table.iterate_chunks, locations)))
    for marker in listing.markers:
        if not (directory / marker).exists():
            write_file(marker, [])
    write_file(_LISTING_FILE_NAME, [msgspec.json.encode(listing)])


def _remove_directory(directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(directory)


if __name__ == "__main__":
    serve_request(DownloadRequest, download_table)
