"""A bound on the shard tasks that a worker runs at a time, and so on their memory."""

import contextlib
from collections.abc import AsyncIterator

from duotrain.system.concurrency import Notifier

SHARD_WINDOW_SIZE = 3


class TaskWindow:
    """Admits the tasks of one attempt in order of ordinal, SHARD_WINDOW_SIZE at a time.

    A task exchanges messages with the peer's same task. The order is the same at both workers, so
    both have admitted the first task that either has not finished. A task inside the window must
    not wait for a later task of its attempt.
    """

    def __init__(self) -> None:
        self._finished_count = 0
        self._changes = Notifier()

    @contextlib.asynccontextmanager
    async def hold_slot(self, ordinal: int) -> AsyncIterator[None]:
        await self._changes.wait_until(lambda: ordinal < self._finished_count + SHARD_WINDOW_SIZE)
        try:
            yield
        finally:
            self._finished_count += 1
            self._changes.notify()
