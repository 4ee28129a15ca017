"""The silos that are connected to a coordinator during one session with the other server."""

import asyncio
from collections.abc import Callable, Iterator
from typing import Any

from duotrain.commit.errors import SessionError
from duotrain.config.consortium import MAX_REPLICA_COUNT
from duotrain.coordinator.silos.checkpoint_pruner import CheckpointPruner
from duotrain.coordinator.silos.record_stream import RecordDeliverySource, SiloLink
from duotrain.coordinator.silos.session_layout import SessionLayout
from duotrain.coordinator.silos.silo_roster import SiloRoster
from duotrain.coordinator.silos.standby_delay import delay_standby
from duotrain.coordinator.silos.warm_start_tags import WarmStartTags
from duotrain.errors import ConfigError, HaltError
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules
from duotrain.protocol.plan_compression import PlanCompressor
from duotrain.protocol.release_policy import format_rewind_options, requires_consent
from duotrain.protocol.sharing import derive_silo_key
from duotrain.ring.types import Words
from duotrain.runtime.links import refuse_message
from duotrain.runtime.open_files import check_file_limit, count_silo_connections
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import Notifier, run_first
from duotrain.training.placement.run_layout import RunLayout

MAX_FEED_DELAY_SECONDS = 0.2
SUBSCRIPTION_TIMEOUT_SECONDS = 5.0
"""At capacity, any replica may evict one that has not subscribed this long after SessionConfig."""


class SiloRegistry:
    """Only an export commits before every required silo's head has been checked. The orchestrator
    configures no silo before that, unless the run has reached its stop step."""

    def __init__(
        self, options: NodeOptions, source: RecordDeliverySource, changes: Notifier
    ) -> None:
        self.roster = SiloRoster(options, source.ledger)
        self.names = names = self.roster.names
        self.setup_version = options.job.setup_version
        self.silo_key = derive_silo_key(options.identity.storage_key, options.job, names)
        self.validation_counts: list[int] = []
        self.links: list[list[SiloLink]] = [[] for _ in names]
        model = options.create_model()
        self.pruner = CheckpointPruner(source.ledger, self.links, model, options.state_directory)
        self.metrics = source.metrics
        self.on_message: Callable[[SiloLink, Any], None] = lambda link, message: None
        self.on_disconnection: Callable[[SiloLink], None] = lambda link: None
        self.on_check_result: Callable[[Connection, Any], None] = lambda connection, result: None
        self.on_minimums_refusal: Callable[[SiloLink], None] = lambda link: None
        self.consenting_names: set[str] = set()
        """The silos of which any hello in this session had allows_gradient_sharing."""
        self._options = options
        self._indexes = {name: index for index, name in enumerate(names)}
        self._source = source
        self._ledger = source.ledger
        self._changes = changes
        self._session_layout: SessionLayout
        self._has_layout = asyncio.Event()
        self._replaced_names: asyncio.Queue[str] = asyncio.Queue()
        self._warm_start_tags = WarmStartTags(names)
        self._may_feed = self._allows_early_session_config = False

    @property
    def layout(self) -> RunLayout:
        """It and `rules` exist once a silo has got its SessionConfig."""
        return self._session_layout.layout

    @property
    def rules(self) -> AttemptRules:
        return self._session_layout.rules

    def allow_early_session_config(self) -> None:
        """Serve the committed records to a silo without waiting for the others."""
        self._allows_early_session_config = True
        setup, hellos = self.roster.setup, self.roster.hellos
        if setup and hellos and not self._has_layout.is_set():
            held_out_counts = [entry.held_out_count for entry in setup.roster]
            self._create_layout(
                list(setup.row_counts), held_out_counts, next(iter(hellos.values()))
            )

    def allow_feeds(self) -> None:
        """Call when an attempt opens. Behind a replay, its announcement would delay the dealers."""
        if not self._may_feed:
            self._may_feed = True
            self._changes.notify()

    def get_unseen_names(self) -> list[str]:
        """The setup of a warm start also needs every silo's tag of that file."""
        if self.roster.is_complete:
            needs_tags = self._options.job.model.warm_start and not self._ledger.record_count
            return self._warm_start_tags.get_missing_names() if needs_tags else []
        return self.roster.list_unseen_names()

    def iterate_links(self) -> Iterator[SiloLink]:
        """Yield the largest silos first, because a step waits longest for them."""
        has_layout = self._has_layout.is_set()
        for silo_index in (
            self._session_layout.largest_first if has_layout else range(len(self.names))
        ):
            yield from self.links[silo_index]

    async def raise_on_replaced_inputs(self) -> None:
        """End the session, so that every party derives its layout again."""
        name = await self._replaced_names.get()
        raise SessionError(f"The data or warm-start file of {name} changed before the setup.")

    async def serve_silo(self, connection: Connection) -> None:
        link = SiloLink(connection, self._indexes[connection.peer_name], self._source)
        # A replica with other data belongs to another run, so its head is no evidence of a loss.
        if self._ledger.record_count and self.roster.has_changed_data(link):
            reason = (
                f"the data of {link.name} differs from the data that this run began with; "
                "restore its data files, warm-start file and identity, or start a new run"
            )
            _stop_replica(link, reason)
            return
        await self._check_head(link)
        if self.roster.has_changed_data(link):
            await self._resolve_changed_data(link)
            return
        try:
            self._check_capacity(link)
        except ConfigError as error:
            (self._find_evictable_link(link) or link).connection.refuse(str(error))
            if connection.is_closed:
                return
            link.has_evicted_link = True
        self._add_link(link)
        try:
            await run_first(self._serve_link(link), connection.wait_closed())
        finally:
            connection.close()
            self.links[link.silo_index].remove(link)
            self._warm_start_tags.remove_link(link)
            self.roster.remove_link(link, self.links[link.silo_index])
            self.pruner.request_check()
            self.on_disconnection(link)
            self._changes.notify()

    def _check_capacity(self, link: SiloLink) -> None:
        """Half-open connections count until they time out, so a retry can succeed."""
        others = self.links[link.silo_index]
        if len(others) >= MAX_REPLICA_COUNT:
            raise ConfigError(f"{link.name} already has {MAX_REPLICA_COUNT} replicas; stop one")
        if any(other.hello.replica_index != link.hello.replica_index for other in others):
            node_count = 1 + sum(max(1, len(links)) for links in self.links)
            consortium = self._options.consortium
            connection_count = count_silo_connections(consortium, node_count)
            check_file_limit(connection_count, len(consortium.helper.workers))

    def _find_evictable_link(self, link: SiloLink) -> SiloLink | None:
        """Return an unsubscribed link that `link` may replace. The other server may have refused
        that replica and admitted this one, so both servers prefer the lower rank."""
        expiry_time = asyncio.get_running_loop().time() - SUBSCRIPTION_TIMEOUT_SECONDS

        def get_rank(replica: SiloLink) -> tuple[int, int]:
            return replica.hello.replica_index, replica.silo_index

        def is_evictable(other: SiloLink) -> bool:
            has_expired = (
                other.session_config_time is not None and other.session_config_time < expiry_time
            )
            # An evicted replica can reconnect before its successor's Subscribe arrives.
            is_outranked = get_rank(link) < get_rank(other) and not other.has_evicted_link
            return not other.is_subscribed and (has_expired or is_outranked)

        may_add_replica = len(self.links[link.silo_index]) < MAX_REPLICA_COUNT
        candidates: list[SiloLink] = []
        for silo_index, links in enumerate(self.links):
            open_links = [other for other in links if not other.connection.is_closed]
            if silo_index == link.silo_index or (may_add_replica and len(open_links) > 1):
                candidates += filter(is_evictable, open_links)
        return max(candidates, key=get_rank, default=None)

    async def _check_head(self, link: SiloLink) -> None:
        rewind_options = format_rewind_options(self._options.job, link.hello)
        if rewind_options and requires_consent(self._options.create_model()):
            rewind_options = ""
        try:
            await self._ledger.check_silo_head(link.hello.head, link.name, rewind_options)
        except HaltError as error:
            if self._ledger.has_record(0, link.hello.setup_hash):
                raise
            raise HaltError(
                f"{error} If replica {link.hello.replica_index} of {link.name} has the state "
                "directory of an earlier run, give it an empty one instead."
            ) from None

    async def _resolve_changed_data(self, link: SiloLink) -> None:
        """No record pins the data yet, so no replica exits. Both servers prefer the same one."""
        others = self.links[link.silo_index]
        preferred = min(
            [link, *others], key=lambda item: (item.hello.replica_index, item.hello.table_digest)
        )
        for refused in others if preferred is link else [link]:
            refused.connection.refuse(
                f"the data of {link.name} differs from that of its replica "
                f"{preferred.hello.replica_index}; give all replicas the same data files, "
                "warm-start file and identity"
            )
        if preferred is link:
            self._replaced_names.put_nowait(link.name)
            await link.connection.wait_closed()

    def _compare_warm_start(self, link: SiloLink, tag: bytes) -> None:
        tags = self._warm_start_tags
        tags.add_link(link, tag)
        if self._ledger.record_count:
            tags.check_committed_tag(link)
        elif not tags.get_missing_names():
            for other, reason in tags.remove_minority_links():
                _stop_replica(other, reason)

    def _add_link(self, link: SiloLink) -> None:
        self.links[link.silo_index].append(link)
        roster, was_complete = self.roster, self.roster.is_complete
        roster.add_hello(link.silo_index, link.hello)
        if link.hello.allows_gradient_sharing:
            self.consenting_names.add(link.name)
        if roster.is_complete and not was_complete:
            hellos = [roster.hellos[index] for index in range(len(self.names))]
            entries = roster.setup.roster if roster.setup else hellos
            held_out_counts = [entry.held_out_count for entry in entries]
            self._create_layout([hello.row_count for hello in hellos], held_out_counts, hellos[0])
            file_counts = [hello.validation_row_count for hello in hellos]
            self.validation_counts = self.layout.count_validation_rows(file_counts)
        elif self._allows_early_session_config or roster.has_required_hellos:
            self.allow_early_session_config()
        self._changes.notify()

    def _create_layout(
        self, sizes: list[int], held_out_counts: list[int], hello: messages.SiloHello
    ) -> None:
        if not self._has_layout.is_set():
            self._session_layout = SessionLayout(self._options, sizes, held_out_counts, hello)
            self._has_layout.set()

    def _has_kind(self, index: int, kind: str) -> bool:
        """A silo takes the index from the orchestrator. Index 0 stands for no record."""
        is_stored = 0 < index < self._ledger.record_count
        return not index or (is_stored and self._ledger.get_record(index).kind == kind)

    async def _serve_link(self, link: SiloLink) -> None:
        connection = link.connection

        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is messages.Applied:
                link.record_applied(message)
                self.pruner.record_report(message)
            elif type(message) is messages.Ping:
                connection.send(messages.Pong())
                return
            elif type(message) is messages.PayloadRequest:
                link.request_half(message.index, message.part_index)
                return
            elif type(message) is messages.OwnMetrics:
                self.metrics.store_metrics(link.silo_index, message)
                return
            elif isinstance(message, messages.ChecksPassed | messages.FailedCheck):
                self.on_check_result(connection, message)
                return
            elif type(message) is messages.MinimumsRefusal:
                self.on_minimums_refusal(link)
                return
            elif not isinstance(
                message, messages.Done | messages.Failure | messages.Pong | messages.FinalPlan
            ):
                refuse_message(connection, message)
                return
            self.on_message(link, message)

        await self._has_layout.wait()
        session_layout = self._session_layout
        if self._options.identity.name == self._options.consortium.orchestrator.name:
            await delay_standby(link, self.links[link.silo_index], self._ledger)
        link.session_config_time = asyncio.get_running_loop().time()
        connection.send(session_layout.create_config(link.hello, self._ledger, self.silo_key))
        subscription, _ = await connection.receive()
        if not isinstance(subscription, messages.Subscribe):
            refuse_message(connection, subscription)
            return
        if not self._has_kind(subscription.checkpoint_index, "checkpoint"):
            connection.refuse(f"record {subscription.checkpoint_index} is not a checkpoint")
            return
        if not self._has_kind(subscription.export_index, "export"):
            connection.refuse(f"record {subscription.export_index} is not an export")
            return
        if self._options.job.model.warm_start is not None:
            self._compare_warm_start(link, subscription.warm_start_tag)
            if connection.is_closed:
                return
        link.applied, link.replay_start_index = subscription.applied, subscription.checkpoint_index
        self.pruner.request_check()
        link.is_subscribed = True
        compressor = PlanCompressor(session_layout.plan_deriver, lambda: self._ledger.record_count)
        connection.compress_message = compressor.compress_message
        connection.set_handler(handle_message)
        self.on_message(link, subscription)
        self._changes.notify()
        await self._changes.wait_with_timeout(lambda: self._may_feed, MAX_FEED_DELAY_SECONDS)
        await link.feed_records(subscription)


def _stop_replica(link: SiloLink, reason: str) -> None:
    link.connection.send(messages.Finish(reason))  # After a refusal alone, it would retry.
    link.connection.refuse(reason)
