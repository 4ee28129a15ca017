"""A small durable value that is valid for one run, until its next rewind."""

import contextlib
from typing import Generic, TypeVar

import msgspec

from duotrain.config.job_file import get_job_hash
from duotrain.errors import CorruptFileError
from duotrain.runtime.options import NodeOptions
from duotrain.storage.state_file import StateFile

Value = TypeVar("Value")


class RunStateFile(Generic[Value]):
    """A missing or corrupt file, or another run's, has the default value, as an empty disk does."""

    def __init__(self, options: NodeOptions, file_name: str, default: Value) -> None:
        self.value = default
        self._file = StateFile(options.state_directory / file_name, tuple[bytes, bytes])
        self._key = options.consortium.run.bind_job_hash(get_job_hash(options.job))
        with contextlib.suppress(CorruptFileError, msgspec.DecodeError):
            if (content := self._file.read_value()) and content[0] == self._key:
                self.value = msgspec.msgpack.decode(content[1], type=type(default))

    def store_value(self, value: Value) -> None:
        """Raise StorageError, and keep the previous value, unless the new one is durable."""
        self._file.replace_value((self._key, msgspec.msgpack.encode(value)))
        self.value = value
