"""The orchestrator's state of one attempt."""

import asyncio
import secrets

from duotrain.coordinator.attempt import CoordinatorAttempt
from duotrain.coordinator.planning.planner import Plan
from duotrain.coordinator.planning.top_up import TopUpBase
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol import messages
from duotrain.training.schedule import ChainHead, Kind


class OpenAttempt:
    """An attempt from its planning to its end."""

    def __init__(self, kind: Kind, position: ChainHead) -> None:
        loop = asyncio.get_running_loop()
        self.kind = kind
        self.position = position
        self.proposal_id = secrets.token_bytes(messages.NONCE_BYTES)
        self.plan: Plan | None = None
        self.execution: CoordinatorAttempt | None = None
        self.opening: asyncio.Task[CoordinatorAttempt]
        self.acceptance: asyncio.Future[messages.Accept] = loop.create_future()
        self.failure: asyncio.Future[messages.Failure] = loop.create_future()
        self.unfinished_links: set[SiloLink] = set()
        self.all_finished = asyncio.Event()
        self.state_digests: set[bytes] = set()
        self.progress_counts: dict[SiloLink, int] = {}
        self.failed_link: SiloLink | None = None
        self.is_committing = self.is_plan_final = self.is_late = False
        self.retained_links: set[SiloLink] = set()
        self.base: TopUpBase | None = None
        self.last_done_time = 0.0
        self.begin_time: float | None = None

    def fail(self, failure: messages.Failure, link: SiloLink | None = None) -> None:
        """A silo's failure does not end a final attempt, whose retry would wait for that silo."""
        if self.plan is not None and not self.failure.done() and not (link and self.is_plan_final):
            self.failed_link = link
            self.failure.set_result(failure)
