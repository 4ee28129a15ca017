"""A disk that is storing a large checkpoint is not blocked, so its server keeps its standby."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import numpy as np
from blake3 import blake3

from duotrain.commit import pending_writes
from duotrain.commit.pending_writes import PART_BYTES, PendingWrites
from duotrain.commit.persistence.payload_files import PayloadFiles
from duotrain.commit.persistence.payload_store import PayloadStore


def test_blocked_time_is_that_of_one_part_of_a_payload(tmp_path, monkeypatch):
    """The disk takes one second per part."""
    store, writes = PayloadStore(PayloadFiles(tmp_path), lambda *_: None), PendingWrites()
    payload, clock, blocked_seconds = np.arange(4 * PART_BYTES // 8 + 1), [0.0], []

    def sync_file(descriptor):
        clock[0] = max(clock[0], os.fstat(descriptor).st_size / PART_BYTES)
        blocked_seconds.append(writes.get_oldest_seconds())

    async def stage_payload():
        with ThreadPoolExecutor(1) as executor:
            return await writes.submit(executor, partial(store.stage_payload, payload))

    monkeypatch.setattr(pending_writes, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(os, "fsync", sync_file)
    digest = asyncio.run(stage_payload())
    assert max(blocked_seconds) == 1
    assert digest == blake3(payload.tobytes()).digest()
    stored = store.read_payload(digest)
    np.testing.assert_array_equal(stored, payload)
    assert not stored.flags.writeable
