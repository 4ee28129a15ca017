"""Queues that hold each attempt's messages until its coroutines ask for them."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Hashable
from typing import Any

from duotrain.protocol.streaming import MAX_OPEN_ATTEMPT_COUNT
from duotrain.system.backlog import Backlog

MAX_OPEN_MAILBOXES = 16
MAX_REMEMBERED_ATTEMPTS = 4 * MAX_OPEN_ATTEMPT_COUNT


class Mailbox:
    """One first-in, first-out queue per key, each with a single consumer."""

    def __init__(self) -> None:
        self._queues: defaultdict[Hashable, deque[tuple[Any, int]]] = defaultdict(deque)
        """Each item with its bytes."""
        self._waiters: dict[Hashable, asyncio.Future[None]] = {}
        self._backlog = Backlog()

    def put(self, key: Hashable, item: object) -> None:
        """Raise BacklogFullError if all queues of this process together hold too much."""
        byte_count = self._backlog.add_item(item)
        self._queues[key].append((item, byte_count))
        waiter = self._waiters.pop(key, None)
        if waiter is not None and not waiter.done():
            waiter.set_result(None)

    async def get(self, key: Hashable) -> Any:
        if key not in self._queues:
            self._waiters[key] = waiter = asyncio.get_running_loop().create_future()
            await waiter
        queue = self._queues[key]
        if len(queue) == 1:
            del self._queues[key]
        item, byte_count = queue.popleft()
        self._backlog.remove_bytes(byte_count)
        return item

    async def get_all(self, key: Hashable) -> list[Any]:
        """Wait for one item, and return it with all that are queued behind it."""
        items = [await self.get(key)]
        for item, byte_count in self._queues.pop(key, ()):
            self._backlog.remove_bytes(byte_count)
            items.append(item)
        return items


class Mailboxes:
    """A mailbox per attempt. A message may arrive before its attempt is known, or after its end."""

    def __init__(self) -> None:
        self._mailboxes: dict[bytes, Mailbox] = {}
        self._unclaimed: dict[bytes, None] = {}
        self._closed: deque[bytes] = deque(maxlen=MAX_REMEMBERED_ATTEMPTS)

    def put(self, attempt_id: bytes, key: Hashable, item: object) -> None:
        if attempt_id not in self._mailboxes:
            if attempt_id in self._closed:
                return
            if len(self._unclaimed) >= MAX_OPEN_MAILBOXES:
                self.close(next(iter(self._unclaimed)))
            self._mailboxes[attempt_id], self._unclaimed[attempt_id] = Mailbox(), None
        self._mailboxes[attempt_id].put(key, item)

    def open(self, attempt_id: bytes) -> Mailbox:
        self._unclaimed.pop(attempt_id, None)
        return self._mailboxes.setdefault(attempt_id, Mailbox())

    def close(self, attempt_id: bytes) -> None:
        self._mailboxes.pop(attempt_id, None)
        self._unclaimed.pop(attempt_id, None)
        self._closed.append(attempt_id)
