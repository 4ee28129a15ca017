"""A worker's shares of its shards' state, as a cache of the log.

A step's results reach the next attempt here, whether or not the step has committed yet. Both
servers must use shares of the same origin, so an attempt's cache_id decides for both.
"""

import asyncio
from collections import defaultdict

from duotrain.ring.types import Words
from duotrain.training.programs import Input

MAX_ENTRY_COUNT = 16


class ShardValues:
    """One step's values of each `Input`. Readers must not modify them."""

    def __init__(self) -> None:
        create_future = asyncio.get_running_loop().create_future
        self._futures: dict[tuple[Input, int], asyncio.Future[Words]] = defaultdict(create_future)

    def put(self, name: Input, shard_index: int, share: Words) -> None:
        future = self._get_future(name, shard_index)
        if name != "clip_factor" or not future.done():  # Each shard may bring the same factor.
            future.set_result(share)

    async def get(self, name: Input, shard_index: int) -> Words:
        future = self._get_future(name, shard_index)
        return future.result() if future.done() else await asyncio.shield(future)

    def discard(self, name: Input, shard_index: int) -> None:
        """Free a value that has no further reader."""
        del self._futures[name, shard_index]

    def _get_future(self, name: Input, shard_index: int) -> asyncio.Future[Words]:
        return self._futures[name, 0 if name == "clip_factor" else shard_index]


class StateCache:
    """Maps an attempt's ID to what its successor starts from."""

    def __init__(self) -> None:
        self._entries: dict[bytes, ShardValues] = {}

    def find_entry(self, attempt_id: bytes) -> ShardValues | None:
        return self._entries.get(attempt_id)

    def add_entry(self, attempt_id: bytes, values: ShardValues) -> None:
        self._entries[attempt_id] = values
        if len(self._entries) > MAX_ENTRY_COUNT:
            del self._entries[next(iter(self._entries))]

    def discard_before(self, attempt_id: bytes) -> None:
        """Attempts end in order, so once one has ended, no other needs an older entry."""
        while attempt_id in self._entries and (oldest := next(iter(self._entries))) != attempt_id:
            del self._entries[oldest]

    def clear(self) -> None:
        self._entries.clear()
