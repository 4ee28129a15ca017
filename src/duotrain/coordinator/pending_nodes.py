"""A coordinator's memory, across restarts, of the nodes that have yet to learn the run's end."""

import asyncio
from pathlib import Path

from duotrain.errors import DiskFullError, StorageError
from duotrain.storage.state_file import StateFile
from duotrain.system.concurrency import create_thread_pool

PENDING_NODES_FILE_NAME = "pending-nodes.v1"

NodeKey = tuple[str, int]
"""A silo's name and replica index, or a server process's name and 0."""


class PendingNodes:
    """The file only lengthens a wait, so a corrupt or unwritable one counts as empty."""

    def __init__(self, state_directory: Path) -> None:
        self._file = StateFile(state_directory / PENDING_NODES_FILE_NAME, list[NodeKey])
        self.keys = set(self._file.read_cached_value() or ())
        self._stored_keys: set[NodeKey] | None = set(self.keys)
        """None after a full disk, so that the next call writes again."""
        self._pool = create_thread_pool(1, "pending-nodes")

    async def store_changes_in_thread(self) -> None:
        if self.keys != self._stored_keys:
            self._stored_keys, loop = set(self.keys), asyncio.get_running_loop()
            await asyncio.shield(
                loop.run_in_executor(self._pool, self._write_keys, sorted(self.keys))
            )

    def _write_keys(self, keys: list[NodeKey]) -> None:
        try:
            self._file.replace_value(keys)
        except StorageError as error:
            if isinstance(error, DiskFullError):
                self._stored_keys = None
