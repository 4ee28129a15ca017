"""An append-only log of root seed fingerprints, from which `audit` proves that none repeats."""

import asyncio
import os
import re
from contextlib import suppress
from pathlib import Path

import numpy as np

from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.storage.atomic_file import create_directory, sync_path
from duotrain.storage.state_directory import translate_os_errors
from duotrain.system.concurrency import create_thread_pool

FINGERPRINT_FILE_NAME = "fingerprints.v1.log"
# A torn entry has no newline, so the pattern skips it and still matches the next entry.
_ENTRY_PATTERN = re.compile(rb"([0-9a-f]{32})\n")


class SeedFingerprintLog:
    """Appends with one O_APPEND write per seed, so any number of processes can share the file.

    Log a seed only in the process that creates it. Uniqueness comes from the operating system's
    randomness and not from this file, so a thread fsyncs each append and a failed one is dropped.
    """

    def __init__(self, state_directory: Path) -> None:
        self._executor = create_thread_pool(1, "fingerprints")
        self._is_sync_queued = False
        self._unsynced_directories = [state_directory]
        path = state_directory / FINGERPRINT_FILE_NAME
        with translate_os_errors(path):
            create_directory(state_directory)
            self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def generate_seed(self) -> Seed:
        """Return a logged seed of fresh operating-system randomness."""
        seed = Seed.generate()
        self.append_seed(seed)
        return seed

    def append_seed(self, seed: Seed) -> None:
        with suppress(OSError):
            os.write(self._descriptor, f"{seed.get_fingerprint().hex()}\n".encode())
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            self._sync_entries()
            return
        if not self._is_sync_queued:
            self._is_sync_queued = True
            loop.run_in_executor(self._executor, self._sync_entries)

    def close(self) -> None:
        self._executor.shutdown()
        os.close(self._descriptor)

    def _sync_entries(self) -> None:
        self._is_sync_queued = False
        with suppress(OSError):
            os.fsync(self._descriptor)
            while self._unsynced_directories:
                sync_path(self._unsynced_directories.pop())


def read_fingerprints(path: Path) -> Words:
    """Return the complete entries of a fingerprint log, as one row of two words each."""
    with translate_os_errors(path):
        digits = b"".join(_ENTRY_PATTERN.findall(path.read_bytes()))
    return np.frombuffer(bytes.fromhex(digits.decode()), dtype=np.int64).reshape(-1, 2)
