"""A silo's part of one attempt of a streamed job, whose steps need no result of earlier steps.

The silo uploads its attempts in order, each once the previous one has nearly left its processes.
So it holds the material of one attempt at a time, however many are open.
"""

import asyncio
from collections.abc import Sequence
from typing import NoReturn

from duotrain.errors import RangeError
from duotrain.net.connection import Connection
from duotrain.protocol.attempts import check_succession, get_chain_head
from duotrain.protocol.messages import Attempt
from duotrain.protocol.streaming import may_precede_parent
from duotrain.silo.attempt import SiloAttempt, SiloContext
from duotrain.silo.executor.messages import RangeExceeded, UploadSent
from duotrain.system.concurrency import run_first

ARRIVAL_POLL_SECONDS = 0.01
MAX_UNACKNOWLEDGED_BYTES = 2**16
"""Per connection at Done, so that a small upload waits for no round trip."""


class StreamedAttempt(SiloAttempt):
    def __init__(
        self, context: SiloContext, attempt: Attempt, earlier: Sequence[SiloAttempt]
    ) -> None:
        super().__init__(context, attempt, ())
        self._parent = next(
            (other.attempt for other in earlier[-1:] if other.attempt.index == attempt.index - 1),
            None,
        )
        self._upload_end = asyncio.Event()
        self._earlier_upload_ends = [
            other._upload_end for other in earlier if isinstance(other, StreamedAttempt)
        ]

    def close(self) -> None:
        super().close()
        self._upload_end.set()

    async def run(self, orchestrator: Connection) -> None:
        await run_first(super().run(orchestrator), self._raise_range_error())

    async def _raise_range_error(self) -> NoReturn:
        """A failed check is final and forbids every retry, so all earlier records commit first.

        A step's error depends on no message of a server, so a server gains nothing by an abort.
        """
        event, context = await self.executor_events.get(RangeExceeded), self._context
        await context.changes.wait_until(lambda: context.follower.index >= self.attempt.index - 1)
        raise RangeError(event.reason)

    async def _wait_for_uplink(self) -> None:
        """The attempts share the executors' memory for their terms, so only one may run."""
        while self._earlier_upload_ends:
            await self._earlier_upload_ends.pop().wait()

    def _can_run_ahead(self) -> bool:
        """Only the helper can check an uncommitted parent that omits this silo."""
        context = self._context
        release = context.follower.releases.release
        may_refuse = release and release.is_validation and release.step < self.attempt.step
        if may_refuse and not context.options.allows_gradient_sharing:
            return False  # A step that has yet to be applied may discard that validation.
        head = get_chain_head(context.follower.record)
        if not may_precede_parent(context.model.job, head, self.attempt):
            return False
        if self._parent is not None:
            check_succession(self.attempt, context.rules.get_head_after(self._parent))
        return context.follower.has_reached_subscription()

    async def _finish_upload(self, state_digest: bytes, collectors: Sequence[Connection]) -> None:
        """No step changes the silo weights, so Done does not wait for the parent's commit."""
        for _ in range(self._busy_executor_count):
            await self.executor_events.get(UploadSent)
        for connection in collectors:
            await connection.wait_for_capacity()
        self._upload_end.set()
        await _wait_for_arrival(self._context.executors.first.list_connections(self.attempt.id))


async def _wait_for_arrival(connections: Sequence[Connection]) -> None:
    """The time of Done gives the uplink's rate, and the kernel can buffer a whole upload."""
    end_counts = {connection: _count_accepted_bytes(connection) for connection in connections}
    for connection, end_bytes in end_counts.items():
        while not connection.is_closed and (
            min(end_bytes, _count_accepted_bytes(connection)) - connection.bytes_acknowledged
            > MAX_UNACKNOWLEDGED_BYTES
        ):
            await asyncio.sleep(ARRIVAL_POLL_SECONDS)


def _count_accepted_bytes(connection: Connection) -> int:
    """Return an upper bound, which is exact once nothing is queued."""
    return connection.bytes_sent + connection.queued_bytes
