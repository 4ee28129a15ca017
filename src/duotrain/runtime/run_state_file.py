"""A small durable value that is valid for one run, until its next rewind."""

import contextlib
from typing import Generic, TypeVar

import msgspec

from duotrain.config.job_file import get_job_hash
from duotrain.runtime.options import NodeOptions
from duotrain.storage.output_file import replace_file
from duotrain.storage.state_directory import add_checksum, read_checked_file, translate_os_errors

Value = TypeVar("Value")


class RunStateFile(Generic[Value]):
    """A missing or corrupt file, or another run's, has the default value, as an empty disk does."""

    def __init__(self, options: NodeOptions, file_name: str, default: Value) -> None:
        self.value = default
        self._path = options.state_directory / file_name
        self._key = options.consortium.run.bind_job_hash(get_job_hash(options.job))
        ignored_errors = contextlib.suppress(FileNotFoundError, msgspec.DecodeError)
        with translate_os_errors(self._path), ignored_errors:
            content = read_checked_file(self._path)
            key, encoded = msgspec.msgpack.decode(content, type=tuple[bytes, bytes])
            if key == self._key:
                self.value = msgspec.msgpack.decode(encoded, type=type(default))

    def store_value(self, value: Value) -> None:
        """Raise StorageError, and keep the previous value, unless the new one is durable."""
        content = msgspec.msgpack.encode((self._key, msgspec.msgpack.encode(value)))
        replace_file(self._path, add_checksum(content))
        self.value = value
