"""Reads a table in S3 as the tree that it would be on a disk. Only a child process imports this.

botocore resolves the credentials, profile, endpoint, proxy and CA as for the AWS CLI.
"""

import contextlib
import os
import ssl
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import PurePosixPath
from typing import Any

import botocore.session
import msgspec
from botocore import UNSIGNED, exceptions
from botocore.config import Config
from botocore.httpsession import URLLib3SSLError

from duotrain.data.sources.files import OPTIONS_SUFFIX
from duotrain.data.sources.table_logs import (
    DIRECTORY_MARKER_SUFFIX,
    find_log_markers,
    list_partitioned_directories,
    probe_log_markers,
)
from duotrain.errors import DataError

CONNECT_TIMEOUT_SECONDS = 5
IDLE_TIMEOUT_SECONDS = 30
THREAD_COUNT = 8
_READ_BYTES = 2**20
# botocore does not translate a TLS error while it reads a body.
_CUT_ERRORS = exceptions.HTTPClientError, exceptions.IncompleteReadError, URLLib3SSLError
_TRANSIENT_ERRORS = (
    *_CUT_ERRORS,
    exceptions.ConnectionError,
    exceptions.FlexibleChecksumError,
    exceptions.CredentialRetrievalError,
)


class S3Object(msgspec.Struct, frozen=True, omit_defaults=True):
    """`location` is BUCKET/KEY. The `etag` changes with the content even within one second.

    `modification_time` replaces it if the server sends no ETag.
    """

    location: str
    size_bytes: int
    etag: str = ""
    modification_time: str = ""


class Listing(msgspec.Struct, frozen=True):
    """`objects` includes the table's options file. `directories` may have no object.

    `markers` are the entries of commit logs above the table. They are copied as empty files.
    """

    objects: list[S3Object]
    directories: list[str]
    markers: list[str]


class RemoteTable:
    """Every failure is a DataError that names its cause."""

    def __init__(self, location: str, attempt_count: int) -> None:
        self._location, self.url = location, f"s3://{location}"
        self._bucket = location.partition("/")[0]
        self.may_have_hidden_options = False
        """Whether the credentials can neither read nor list the key of the options file."""
        self.may_have_hidden_iceberg_log = False
        """Whether the table is in a prefix `data`, and the listing beside that is denied."""
        with self._translate_errors():
            self._client = _create_client(attempt_count)

    def read_listing(self) -> Listing:
        with self._translate_errors(), ThreadPoolExecutor(THREAD_COUNT) as executor:
            objects, directories = self._separate_directories(self._list_table())
            groups = executor.map(self._list_markers, PurePosixPath(self._location).parents[:-1])
            markers = [marker for group in groups for marker in group]
            return Listing([*objects, *self._find_options()], directories, markers)

    def iterate_chunks(self, item: S3Object) -> Iterator[bytes]:
        """Continue a cut response, for as long as each one makes progress."""
        options = {"Bucket": self._bucket, "Key": _get_key(item.location)}
        options |= {"IfMatch": item.etag} if item.etag else {}
        offset = 0
        with self._translate_errors():
            while offset < item.size_bytes:
                start, byte_range = offset, {"Range": f"bytes={offset}-"} if offset else {}
                response = self._client.get_object(**options, **byte_range)
                is_aligned = not start or f" {start}-" in response.get("ContentRange", "")
                with (
                    contextlib.closing(response["Body"]) as body,
                    contextlib.suppress(*_CUT_ERRORS),
                ):
                    for chunk in body.iter_chunks(_READ_BYTES) if is_aligned else ():
                        offset += len(chunk)
                        yield chunk
                # Without Content-Length, a closed connection looks like the end of the object.
                if not start < offset <= item.size_bytes:
                    sizes = {"actual_bytes": offset, "expected_bytes": item.size_bytes}
                    raise exceptions.IncompleteReadError(**sizes)

    def create_change_error(self) -> DataError:
        return DataError(
            f"{self.url}: the objects changed during the download; start again once the export "
            "is complete"
        )

    def _list_table(self) -> list[S3Object]:
        """A policy may allow only the object with this key, or only those below it."""
        denials: list[Exception] = []
        objects = []
        with _collect_denial(denials):
            objects += self._list_objects(f"{self._location}/")
        with _collect_denial(denials):
            objects += self._describe_object(self._location)
        if not objects and denials:
            raise denials[0]
        if not objects:
            raise self._create_absence_error()
        return objects

    def _find_options(self) -> list[S3Object]:
        """S3 denies the key of an absent object too, unless the whole bucket may be listed."""
        location, denials = self._location + OPTIONS_SUFFIX, list[Exception]()
        with _collect_denial(denials):
            return self._describe_object(location) if _get_key(self._location) else []
        with _collect_denial(denials):
            return [item for item in self._list_objects(location, "/") if item.location == location]
        self.may_have_hidden_options = True
        return []

    def _separate_directories(self, objects: list[S3Object]) -> tuple[list[S3Object], list[str]]:
        """Writers mark a directory with an empty object `d/`, `d` or `d_$folder$`."""
        directories = {item.location[:-1] for item in objects if item.location.endswith("/")}
        directories.update(
            item.location.removesuffix(DIRECTORY_MARKER_SUFFIX)
            for item in objects
            if item.location.endswith(DIRECTORY_MARKER_SUFFIX) and not item.size_bytes
        )
        for item in objects:
            if not {"", ".", ".."}.isdisjoint(item.location.removesuffix("/").split("/")):
                raise DataError(
                    f"{self.url}: the key {item.location!r} has an empty, '.' or '..' segment; "
                    "rename or remove that object"
                )
            directories.update(map(str, PurePosixPath(item.location).parents[:-1]))
        files = []
        for item in objects:
            if item.location in directories and item.size_bytes:
                raise DataError(
                    f"{self.url}: the key {item.location!r} is both an object and a prefix; "
                    "rename or remove that object"
                )
            name = item.location.removesuffix("/" if item.size_bytes else DIRECTORY_MARKER_SUFFIX)
            if name.removesuffix("/") not in directories:
                files.append(item)
        return files, sorted(directories)

    def _list_markers(self, ancestor: PurePosixPath) -> list[str]:
        denials: list[Exception] = []

        def list_names(prefix: str) -> list[str]:
            with _collect_denial(denials):  # A policy may allow only the table.
                objects = self._list_objects(f"{ancestor}/{prefix}", "/")
                return [item.location.removeprefix(f"{ancestor}/") for item in objects]
            return []

        def has_object(path: str) -> bool:
            with _collect_denial([]):
                return bool(self._describe_object(f"{ancestor}/{path}"))
            return False

        table_path = PurePosixPath(self._location)
        is_partitioned = ancestor in list_partitioned_directories(table_path)
        markers = list(find_log_markers(list_names, is_partitioned))
        if denials and not markers:  # s3:GetObject often covers more keys than s3:ListBucket.
            markers = list(probe_log_markers(has_object))
            if table_path.is_relative_to(ancestor / "data"):
                self.may_have_hidden_iceberg_log = True
        return [str(ancestor / marker) for marker in markers]

    def _list_objects(self, prefix: str, delimiter: str = "") -> list[S3Object]:
        """With a `delimiter`, a subdirectory is one empty object that ends with it."""
        options = {"Delimiter": delimiter} if delimiter else {}
        paginator, objects = self._client.get_paginator("list_objects_v2"), []
        for page in paginator.paginate(Bucket=self._bucket, Prefix=_get_key(prefix), **options):
            for each in page.get("Contents", ()):
                objects.append(_create_object(f"{self._bucket}/{each['Key']}", each["Size"], each))
            for each in page.get("CommonPrefixes", ()):
                objects.append(S3Object(f"{self._bucket}/{each['Prefix']}", 0))
        return objects

    def _describe_object(self, location: str) -> list[S3Object]:
        """Return the object, or none if it is absent."""
        if not (key := _get_key(location)):
            return []
        try:
            response = self._client.head_object(Bucket=self._bucket, Key=key)
        except exceptions.ClientError as error:
            if _get_codes(error)[0] == 404:
                return []
            raise
        return [_create_object(location, response["ContentLength"], response)]

    def _create_absence_error(self) -> DataError:
        return DataError(
            f"{self.url}: no object has this key or prefix; check the bucket's name, the key and "
            "AWS_ENDPOINT_URL"
        )

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        # An invalid endpoint gives a ValueError.
        except (exceptions.BotoCoreError, exceptions.ClientError, ValueError) as error:
            raise self._describe_error(error) from None

    def _describe_error(self, error: Exception) -> DataError:
        cause = " ".join(str(error).split())[:300]
        status_code, code = _get_codes(error)
        # A connection that is closed during the handshake says nothing about the certificate.
        if isinstance(error, exceptions.SSLError) and not ("EOF" in cause or "closed" in cause):
            return DataError(
                f"{self.url}: the endpoint's certificate is not accepted ({cause}); check "
                "AWS_ENDPOINT_URL, and set AWS_CA_BUNDLE to the file of its CA"
            )
        is_overloaded = status_code in (408, 429) or status_code >= 500 or code == "RequestTimeout"
        if is_overloaded or isinstance(error, _TRANSIENT_ERRORS):
            return DataError(
                f"{self.url}: the bucket is unreachable ({cause}); check the network, "
                "HTTPS_PROXY, AWS_ENDPOINT_URL and AWS_REGION"
            ).mark_transient()
        if code == "InvalidObjectState":
            return DataError(f"{self.url}: an object is archived ({cause}); restore it")
        if status_code in (401, 403):
            return DataError(
                f"{self.url}: access is denied ({cause}); set AWS credentials that have "
                f"s3:GetObject and s3:ListBucket for it and any {OPTIONS_SUFFIX} file beside it, "
                "and kms:Decrypt for their key"
            )
        if code == "NoSuchBucket":
            return self._create_absence_error()
        if status_code in (404, 412):
            return self.create_change_error()
        return DataError(
            f"{self.url}: cannot read from S3 ({cause}); check the URL, AWS_REGION, "
            "AWS_ENDPOINT_URL and the credentials"
        )


def _create_object(location: str, size_bytes: int, fields: dict[str, Any]) -> S3Object:
    etag = fields.get("ETag", "")
    return S3Object(location, size_bytes, etag, "" if etag else str(fields.get("LastModified")))


def _create_client(attempt_count: int) -> Any:
    session = botocore.session.Session()
    config = Config(
        connect_timeout=CONNECT_TIMEOUT_SECONDS,
        read_timeout=IDLE_TIMEOUT_SECONDS,
        retries={"mode": "standard", "total_max_attempts": attempt_count},
        signature_version=None if session.get_credentials() else UNSIGNED,
    )
    # botocore itself would ignore AWS_REGION, and use its own CAs instead of the system's.
    ca_path = session.get_config_variable("ca_bundle") or os.environ.get("REQUESTS_CA_BUNDLE")
    system_paths = ssl.get_default_verify_paths()
    return session.create_client(
        "s3",
        region_name=os.environ.get("AWS_REGION") or None,
        verify=ca_path or system_paths.cafile or None,
        config=config,
    )


@contextlib.contextmanager
def _collect_denial(denials: list[Exception]) -> Iterator[None]:
    try:
        yield
    except exceptions.ClientError as error:
        # Other codes with this status mean wrong credentials. A HEAD response has no code.
        if _get_codes(error)[1] not in ("AccessDenied", "403"):
            raise
        denials.append(error)


def _get_key(location: str) -> str:
    return location.partition("/")[2]


def _get_codes(error: Exception) -> tuple[int, str]:
    """Return the HTTP status and S3's error code, or 0 and "" if there was no response."""
    response = getattr(error, "response", None) or {}
    status_code = response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
    return status_code, response.get("Error", {}).get("Code", "")
