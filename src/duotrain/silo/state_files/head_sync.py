"""Makes the heads of a silo's steps durable, without delaying a step. The others are already."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from duotrain.commit.silo_head import HEAD_FILE_NAME, SiloHeadStore
from duotrain.storage.atomic_file import sync_path
from duotrain.system.concurrency import Notifier

HEAD_SYNC_INTERVAL_SECONDS = 0.1


async def sync_heads(
    heads: SiloHeadStore, state_directory: Path, changes: Notifier, pool: ThreadPoolExecutor
) -> None:
    """Run until cancelled."""
    synced_head, path = heads.head, state_directory / HEAD_FILE_NAME
    while True:
        while heads.head == synced_head:
            await changes.wait_for_change()
        synced_head = heads.head
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().run_in_executor(pool, sync_path, path)
        await asyncio.sleep(HEAD_SYNC_INTERVAL_SECONDS)
