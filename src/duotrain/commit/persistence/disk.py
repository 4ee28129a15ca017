"""Everything that a server's store reads or writes. The simulation substitutes this class."""

from pathlib import Path

from duotrain.commit.persistence.database import ChainDatabase
from duotrain.commit.persistence.payload_files import PayloadFiles
from duotrain.storage.state_directory import DirectoryLock, quarantine_files, translate_os_errors


class ServerDisk:
    """A server's state directory, locked until `unlock` unless `is_locked` by the caller."""

    def __init__(self, state_directory: Path, is_locked: bool = False) -> None:
        self.state_directory = state_directory
        self._lock = None if is_locked else DirectoryLock(state_directory)
        self.database = ChainDatabase(state_directory)
        self.payloads = PayloadFiles(state_directory)

    def quarantine_chain(self) -> None:
        """Move the closed database and its payloads to damaged/, leaving an empty directory."""
        with translate_os_errors(self.state_directory):
            # The payloads go first: without the database they would count as unreferenced.
            quarantine_files(self.state_directory, [self.payloads.directory, *self.database.paths])

    def unlock(self) -> None:
        if self._lock is not None:
            self._lock.release()
