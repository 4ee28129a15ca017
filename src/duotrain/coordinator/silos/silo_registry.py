"""The silos that are connected to a coordinator during one session with the other server."""

import asyncio
from collections.abc import Callable, Iterator
from typing import Any

from duotrain.commit.errors import SessionError
from duotrain.commit.record import RosterEntry, bind_table_digest, compute_record_hash, is_in_roster
from duotrain.compatibility.positional_split import resolve_split
from duotrain.config.consortium import MAX_REPLICA_COUNT
from duotrain.coordinator.silos.record_stream import RecordDeliverySource, SiloLink
from duotrain.coordinator.silos.standby_delay import delay_standby
from duotrain.coordinator.silos.warm_start_tags import WarmStartTags
from duotrain.errors import ConfigError, HaltError
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules, get_chain_head
from duotrain.protocol.plan_compression import PlanCompressor, PlanDeriver
from duotrain.protocol.release_policy import format_rewind_options, requires_consent
from duotrain.protocol.sharing import derive_silo_key
from duotrain.ring.types import Words
from duotrain.runtime.links import refuse_message
from duotrain.runtime.open_files import check_file_limit
from duotrain.runtime.options import NodeOptions
from duotrain.system.concurrency import Notifier, run_first
from duotrain.training.placement.run_layout import RunLayout

MAX_FEED_DELAY_SECONDS = 0.2
SUBSCRIPTION_TIMEOUT_SECONDS = 5.0
"""At capacity, any replica may evict one that has not subscribed this long after SessionConfig."""


class SiloRegistry:
    """Only an export commits before every required silo's head has been checked. The orchestrator
    configures no silo before that, unless the run has reached its stop step. Until
    `require_every_silo`, a silo that the newest step deferred is not required."""

    def __init__(
        self, options: NodeOptions, source: RecordDeliverySource, changes: Notifier
    ) -> None:
        self.names = names = [silo.name for silo in options.consortium.silos]
        self.layout: RunLayout
        self.rules: AttemptRules
        self._plan_deriver: PlanDeriver
        self.silo_key = derive_silo_key(options.identity.storage_key, options.job, names)
        self.setup_version = options.job.setup_version
        self.validation_counts: list[int] = []
        self._options = options
        self.links: list[list[SiloLink]] = [[] for _ in names]
        self.hellos: dict[int, messages.SiloHello] = {}
        self.on_message: Callable[[SiloLink, Any], None] = lambda link, message: None
        self.on_disconnection: Callable[[SiloLink], None] = lambda link: None
        self.on_check_result: Callable[[Connection, Any], None] = lambda connection, result: None
        self._indexes = {name: index for index, name in enumerate(names)}
        self.metrics = source.metrics
        self._source = source
        self._ledger = source.ledger
        self._changes = changes
        self._is_complete = asyncio.Event()
        self._may_send_session_config = asyncio.Event()
        self._has_verification = asyncio.Event()
        self._replaced_names: asyncio.Queue[str] = asyncio.Queue()
        self._warm_start_tags = WarmStartTags(names)
        self._may_feed = self._allows_early_session_config = False
        self._table_sizes: list[int] = []
        self._largest_first: list[int] = []
        self._setup_roster: tuple[RosterEntry, ...] = ()
        if self._ledger.record_count:
            self._setup = self._ledger.get_record(0)
            self._setup_roster = self._setup.roster
            if [entry.name for entry in self._setup_roster] != names:
                raise HaltError(
                    "the consortium file lists other silos than this run began with; restore it. "
                    "To continue with other banks, first release the model with the restored file "
                    f"and --steps {get_chain_head(self._ledger.head).step} for both servers, "
                    "which needs no absent bank, and then warm-start a new run"
                )
        self._has_required_hellos = False
        self.optional_indexes = self._find_deferred_indexes() if self._setup_roster else set()

    def _find_deferred_indexes(self) -> set[int]:
        record = self._ledger.get_latest("step", "validation", "export")
        if record and record.kind == "export" and self._is_interval_export(record.step):
            record = self._ledger.get_latest("step", "validation")
        if record is None or record.kind != "step":
            return set()
        if record.rewind_count < self._ledger.run.rewind_count:
            return set()  # A silo approves the rewind by connecting with its table.
        parent = self._ledger.get_record(record.index - 1)
        while parent.kind not in ("setup", "step"):
            parent = self._ledger.get_record(parent.index - 1)
        debts, old_debts = (item.debts or [0] * len(self.names) for item in (record, parent))
        return {  # A silo that was ahead may have no debt yet.
            index
            for index, row_count in enumerate(record.row_counts)
            if not row_count and debts[index] > min(0, old_debts[index])
        }

    def _is_interval_export(self, step: int) -> bool:
        """Return whether training continues after the export of step, with every bank's consent."""
        options, training = self._options, self._options.job.training
        is_due = training.export_interval is not None and step % training.export_interval == 0
        is_last = step in (training.steps, options.stop_step)
        return is_due and not is_last and requires_consent(options.create_model())

    def require_every_silo(self) -> None:
        self.optional_indexes.clear()

    def allow_early_session_config(self) -> None:
        """Serve the committed records to a silo without waiting for the others."""
        self._allows_early_session_config = True
        if self._setup_roster and self.hellos and not self._may_send_session_config.is_set():
            sizes = list(self._ledger.get_record(0).row_counts)
            held_out_counts = [entry.held_out_count for entry in self._setup_roster]
            self._create_layout(sizes, held_out_counts, next(iter(self.hellos.values())))

    def allow_feeds(self) -> None:
        """Call when an attempt opens. Behind a replay, its announcement would delay the dealers."""
        if not self._may_feed:
            self._may_feed = True
            self._changes.notify()

    def get_unseen_names(self) -> list[str]:
        """The setup of a warm start also needs every silo's tag of that file."""
        if self._is_complete.is_set():
            needs_tags = self._options.job.model.warm_start and not self._ledger.record_count
            return self._warm_start_tags.get_missing_names() if needs_tags else []
        known_indexes = self.optional_indexes.union(self.hellos)
        return [name for index, name in enumerate(self.names) if index not in known_indexes]

    def get_roster(self, setup_attempt: bytes) -> list[RosterEntry]:
        return [
            RosterEntry(
                self.names[index],
                bind_table_digest(hello.table_digest, setup_attempt),
                hello.held_out_count,
            )
            for index, hello in sorted(self.hellos.items())
        ]

    def iterate_links(self) -> Iterator[SiloLink]:
        """Yield the largest silos first, because a step waits longest for them."""
        for silo_index in self._largest_first or range(len(self.names)):
            yield from self.links[silo_index]

    async def prune_checkpoints(self) -> None:
        """Run until cancelled. Each delay lengthens the time in which two intervals are kept."""
        while True:
            await self._has_verification.wait()
            self._has_verification.clear()
            await self._prune_if_verified()

    async def _prune_if_verified(self) -> None:
        """Prune up to the newest checkpoint that two silos have compared with their own state."""
        verified = sorted(
            max((link.applied.verified_checkpoint_index for link in links), default=0)
            for links in self.links
        )
        index = verified[-2:][0]
        if self._ledger.prune_index < index < self._ledger.record_count:
            await self._ledger.prune(index)

    async def raise_on_replaced_inputs(self) -> None:
        """End the session, so that every party derives its layout again."""
        name = await self._replaced_names.get()
        raise SessionError(f"The data or warm-start file of {name} changed before the setup.")

    async def serve_silo(self, connection: Connection) -> None:
        link = SiloLink(connection, self._indexes[connection.peer_name], self._source)
        # A replica with other data belongs to another run, so its head is no evidence of a loss.
        if self._ledger.record_count and self._has_changed_data(link):
            reason = (
                f"the data of {link.name} differs from the data that this run began with; "
                "restore its data files, warm-start file and identity, or start a new run"
            )
            _stop_replica(link, reason)
            return
        await self._check_head(link)
        if self._has_changed_data(link):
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
            if not self.links[link.silo_index] and not self._has_required_hellos:
                del self.hellos[link.silo_index]
            self.on_disconnection(link)
            self._changes.notify()

    def _check_capacity(self, link: SiloLink) -> None:
        """Half-open connections count until they time out, so a retry can succeed."""
        others = self.links[link.silo_index]
        if len(others) >= MAX_REPLICA_COUNT:
            raise ConfigError(f"{link.name} already has {MAX_REPLICA_COUNT} replicas; stop one")
        if any(other.hello.replica_index != link.hello.replica_index for other in others):
            node_count = 1 + sum(max(1, len(links)) for links in self.links)
            check_file_limit(node_count, len(self._options.consortium.helper.workers))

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

    def _has_changed_data(self, link: SiloLink) -> bool:
        index, digest = link.silo_index, link.hello.table_digest
        if self._setup_roster:
            return not is_in_roster(self._setup, link.name, digest)
        return digest != self.hellos.get(index, link.hello).table_digest

    def _add_link(self, link: SiloLink) -> None:
        self.links[link.silo_index].append(link)
        self.hellos[link.silo_index] = link.hello
        self.optional_indexes.discard(link.silo_index)
        self._has_required_hellos |= len(self.hellos) + len(self.optional_indexes) == len(
            self.names
        )
        if len(self.hellos) == len(self.names) and not self._is_complete.is_set():
            hellos = [self.hellos[index] for index in range(len(self.names))]
            held_out_counts = [hello.held_out_count for hello in hellos]
            self._create_layout([hello.row_count for hello in hellos], held_out_counts, hellos[0])
            file_counts = [hello.validation_row_count for hello in hellos]
            self.validation_counts = self.layout.count_validation_rows(file_counts)
            self._is_complete.set()
        elif self._allows_early_session_config or self._has_required_hellos:
            self.allow_early_session_config()
        self._changes.notify()

    def _create_layout(
        self, sizes: list[int], held_out_counts: list[int], hello: messages.SiloHello
    ) -> None:
        if self._may_send_session_config.is_set():
            return
        self._table_sizes = sizes
        worker_count = len(self._options.consortium.helper.workers)
        job, row_counts = self._options.job, dict(zip(self.names, sizes, strict=True))
        split = resolve_split(job, row_counts, hello.split_history)
        self.layout = RunLayout(job, sizes, worker_count, split.segments, held_out_counts)
        self._model = self._options.create_model()
        self.rules = AttemptRules(self._model, self.layout)
        self._plan_deriver = PlanDeriver(self.layout)
        self._largest_first = sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True)
        self._may_send_session_config.set()

    def _has_kind(self, index: int, kind: str) -> bool:
        """A silo takes the index from the orchestrator. Index 0 stands for no record."""
        is_stored = 0 < index < self._ledger.record_count
        return not index or (is_stored and self._ledger.get_record(index).kind == kind)

    async def _serve_link(self, link: SiloLink) -> None:
        connection = link.connection

        def handle_message(message: Any, payload: Words) -> None:
            if type(message) is messages.Applied:
                link.record_applied(message)
                if message.verified_checkpoint_index > self._ledger.prune_index:
                    self._has_verification.set()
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
            elif not isinstance(message, messages.Done | messages.Failure | messages.Pong):
                refuse_message(connection, message)
                return
            self.on_message(link, message)

        await self._may_send_session_config.wait()
        if self._options.identity.name == self._options.consortium.orchestrator.name:
            await delay_standby(link, self.links[link.silo_index], self._ledger)
        link.session_config_time = asyncio.get_running_loop().time()
        rotation = self._model.create_rotation()
        rotation.add_checkpoints(self._ledger.list_checkpoints())
        checkpoint_index = rotation.get_start_index()
        worker_count = len(self._options.consortium.helper.workers)
        settings = self._table_sizes, worker_count, checkpoint_index, self.silo_key.key
        export = self._ledger.get_latest("export")
        export_fields = (export.index, compute_record_hash(export)) if export else (0, b"")
        attempt = link.hello.validation_attempt
        lacks_validation = bool(attempt) and attempt not in self._ledger.list_validation_attempts()
        release = link.hello.release
        has_release = bool(release and self._ledger.has_record(release.index, release.record_hash))
        connection.send(
            messages.SessionConfig(
                *settings,
                *export_fields,
                lacks_validation,
                has_release,
                held_out_counts=self.layout.held_out_counts,
            )
        )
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
        link.applied = subscription.applied
        link.is_subscribed = True
        compressor = PlanCompressor(self._plan_deriver, lambda: self._ledger.record_count)
        connection.compress_message = compressor.compress_message
        connection.set_handler(handle_message)
        self.on_message(link, subscription)
        self._changes.notify()
        await self._changes.wait_with_timeout(lambda: self._may_feed, MAX_FEED_DELAY_SECONDS)
        await link.feed_records(subscription)


def _stop_replica(link: SiloLink, reason: str) -> None:
    link.connection.send(messages.Finish(reason))  # After a refusal alone, it would retry.
    link.connection.refuse(reason)
