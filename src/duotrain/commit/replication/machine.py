"""The commit protocol of both servers for one session. All effects go through a `CommitIO`.

    orchestrator                          helper
    stage payloads                        stage payloads
    write the record (the decision)
                     -- ChainCommit ->    write the same record, and then confirm it
    confirm          <- ChainAcknowledgement --

The machine may be stopped at any await. The next session's synchronization completes a decided
commit by copying it. A server with a standby copies each record to it before the confirmation.
"""

from typing import NoReturn

from duotrain.commit.chain import Entry
from duotrain.commit.errors import SessionError
from duotrain.commit.persistence.store import Store
from duotrain.commit.replication.commit_io import (
    CommitIO,
    Delivery,
    Proposal,
    SynchronizationRequest,
)
from duotrain.commit.replication.copier import Mirror
from duotrain.commit.replication.messages import ChainAcknowledgement, ChainCommit, ChainSummary
from duotrain.commit.replication.synchronization import Synchronization, create_summary
from duotrain.errors import HaltError


class CommitMachine:
    """Processes the events of one session in order, until it raises or is cancelled.

    Attributes:
        is_synchronized: The first synchronization of the session has finished.
        served_request_number: The newest SynchronizationRequest that has been completed.
        initial_head: The head after the first synchronization. It is equal on both servers.
    """

    def __init__(
        self, io: CommitIO, store: Store, is_orchestrator: bool, mirror: Mirror | None = None
    ) -> None:
        self._mirror = mirror
        self._io = io
        self._store = store
        self._is_orchestrator = is_orchestrator
        self.is_synchronized = False
        self.served_request_number = 0
        self.initial_head: Entry | None = None
        self._request_number = 0
        self._proposal: Proposal | None = None
        self._decision: ChainCommit | None = None

    async def run_session(self) -> NoReturn:
        if self._is_orchestrator:
            await self._synchronize_chains(None)
        while True:
            await self._advance_state()
            if (delivery := await self._receive_event()) is not None:
                await self._handle_delivery(delivery)

    async def _advance_state(self) -> None:
        """Do the work that the events so far have made possible."""
        if self._is_orchestrator:
            if self._proposal is not None:
                await self._decide_commit(self._proposal)
            if self.served_request_number < self._request_number:
                if self._decision is not None:
                    await self._synchronize_chains(None)
                self.served_request_number = self._request_number
        elif self._proposal and self._decision and self._proposal.attempt == self._decision.attempt:
            await self._follow_commit(self._proposal, self._decision)

    async def _handle_delivery(self, delivery: Delivery) -> None:
        match delivery.message:
            case ChainSummary() as summary if not self._is_orchestrator:
                await self._synchronize_chains(summary)
            case ChainCommit() as decision if not self._is_orchestrator and self.is_synchronized:
                self._decision = decision
            case ChainAcknowledgement(record_hash) if self._is_awaiting(record_hash):
                if self._mirror is not None:
                    await self._mirror.replicate_entry(self._store.get_pending())
                await self._io.call_store(self._store.confirm_pending)
                self._decision = None
            case message:
                raise SessionError(f"The peer sent an unexpected {type(message).__name__}.")

    async def _decide_commit(self, proposal: Proposal) -> None:
        self._proposal = None
        await self._io.call_store(self._store.append_record, proposal.encoded, False)
        self._decision = ChainCommit(proposal.attempt, proposal.record_hash)
        self._io.send_message(self._decision)

    async def _follow_commit(self, proposal: Proposal, decision: ChainCommit) -> None:
        self._proposal = self._decision = None
        if proposal.record_hash != decision.record_hash:
            raise HaltError(
                f"The two servers built different records for attempt {decision.attempt.hex()}; "
                "check that both run the same release on working hardware."
            )
        if self._mirror is None:
            await self._io.call_store(self._store.append_record, proposal.encoded, True)
        else:
            await self._io.call_store(self._store.append_record, proposal.encoded, False)
            await self._mirror.replicate_entry(self._store.get_pending())
            await self._io.call_store(self._store.confirm_pending, True)
        self._io.send_message(ChainAcknowledgement(proposal.record_hash))

    def _is_awaiting(self, record_hash: bytes) -> bool:
        decision = self._decision
        return (
            self._is_orchestrator and decision is not None and decision.record_hash == record_hash
        )

    async def _synchronize_chains(self, peer: ChainSummary | None) -> None:
        """Exchange summaries, of which the helper has already received `peer`, and merge."""
        own = await create_summary(self._io, self._store, peer)
        self._io.send_message(own)
        while peer is None:
            match (await self._receive_delivery()).message:
                case ChainSummary() as summary:
                    peer = summary
                case ChainAcknowledgement(record_hash) if self._is_awaiting(record_hash):
                    pass
                case message:
                    raise SessionError(f"The peer sent an unexpected {type(message).__name__}.")
        synchronization = Synchronization(
            self._io, self._store, self._receive_delivery, self._is_orchestrator, self._mirror
        )
        await synchronization.merge_chains(own, peer)
        self._decision = None
        if not self.is_synchronized:
            self.initial_head = self._store.get_head()
        self.is_synchronized = True

    async def _receive_delivery(self) -> Delivery:
        while (delivery := await self._receive_event()) is None:
            pass
        return delivery

    async def _receive_event(self) -> Delivery | None:
        """Return the next event if it is a message. Remember a local event and return None."""
        event = await self._io.receive_event()
        if isinstance(event, Proposal):
            self._proposal = event
        elif isinstance(event, SynchronizationRequest):
            self._request_number = event.number
        else:
            return event
        return None
