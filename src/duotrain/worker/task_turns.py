"""Lets the row tasks of slow silos compute first, because the step waits for those silos."""

import asyncio
from collections.abc import Iterable

from duotrain.protocol.data_messages import TaskId
from duotrain.protocol.messages import Attempt


class TaskTurns:
    """silo_indexes are those with a route at this worker."""

    def __init__(self, attempt: Attempt, silo_indexes: Iterable[int]) -> None:
        self._slow_silos = set(attempt.slow_silos).intersection(silo_indexes)
        self._lock = asyncio.Lock()

    async def wait_for_turn(self, task: TaskId) -> None:
        """Other row tasks resume one at a time, and the event loop reads messages between two."""
        is_urgent = task.route_index is None or task.silo_index in self._slow_silos
        if self._slow_silos and not is_urgent:
            async with self._lock:
                await asyncio.sleep(0)
