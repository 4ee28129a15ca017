"""A coordinator's memory, across restarts, of the nodes that have yet to learn the run's end."""

import contextlib
from pathlib import Path

import msgspec

from duotrain.storage.atomic_file import open_replacement
from duotrain.storage.state_directory import add_checksum, read_checked_file

PENDING_NODES_FILE_NAME = "pending-nodes.v1"

NodeKey = tuple[str, int]
"""A silo's name and replica index, or a server process's name and 0."""


class PendingNodes:
    """The file only lengthens a wait, so a corrupt or unwritable one counts as empty."""

    def __init__(self, state_directory: Path) -> None:
        self.keys: set[NodeKey] = set()
        self._path = state_directory / PENDING_NODES_FILE_NAME
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.keys = msgspec.msgpack.decode(read_checked_file(self._path), type=set[NodeKey])
        self._stored_keys = set(self.keys)

    def store_changes(self) -> None:
        if self.keys != self._stored_keys:
            self._stored_keys = set(self.keys)
            with contextlib.suppress(OSError), open_replacement(self._path) as file:
                file.write(add_checksum(msgspec.msgpack.encode(sorted(self.keys))))
