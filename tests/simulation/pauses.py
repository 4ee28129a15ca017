"""The real straggler policy on a simulated clock, with silos reduced to their timing.

A step is silo work (65% by default), 5% the upload after Done, server work, and 10% the commit. A
retry has no material in advance, which adds a quarter of a step and two round trips.
"""

import asyncio
import math
from dataclasses import dataclass, field
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np
import tomli_w

from duotrain.config.job_file import parse_job
from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.protocol import messages
from duotrain.system.concurrency import run_first
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.schedule import ChainHead
from simulation.runtime import SimulatedLoop
from support.cluster_harness import SMALL_JOB

STALL_SECONDS = SILO_PING_LIMITS.idle_seconds + SILO_PING_LIMITS.timeout_seconds
NAMES = [f"bank-{index}" for index in range(6)]
BATCH_SIZE = 256
VALIDATION_BATCH_COUNT = 90
VALIDATION_SECONDS = 5.0


@dataclass(frozen=True)
class Pause:
    """party is a silo's name (its replica 0), "worker" or "orchestrator"."""

    party: str
    start_time: float
    seconds: float = 2.0
    is_child_only: bool = False


@dataclass(frozen=True)
class Outage:
    """A worker is down. The silos in `reconnection_seconds` use it, and reconnect that long after.

    The largest silo's process restarts at `restart_time`, and lacks its tables until `table_time`.
    """

    start_time: float = math.inf
    end_time: float = math.inf
    reconnection_seconds: dict[str, float] = field(default_factory=dict)
    restart_time: float | None = None
    table_time: float = 0.0

    def get_connection_time(self, name, now):
        """Return when the silo is next connected to its workers."""
        if now < self.start_time or name not in self.reconnection_seconds:
            return now
        return max(now, self.end_time + self.reconnection_seconds[name])

    def create_pong(self, name, now):
        has_restarted = name == NAMES[0] and now >= (self.restart_time or math.inf)
        has_tables = not has_restarted or now >= self.table_time
        return messages.Pong(has_tables and self.get_connection_time(name, now) == now, has_tables)


@dataclass
class Outcome:
    commit_times: list[float] = field(default_factory=list)
    plans: list[list[int]] = field(default_factory=list)
    abort_reasons: list[str] = field(default_factory=list)
    awaited_seconds: dict[str, float] = field(default_factory=dict)
    ping_count: int = 0
    final_debts: list[int] = field(default_factory=list)

    @property
    def longest_gap_seconds(self) -> float:
        return float(np.diff(self.commit_times).max())


def get_finish_time(start_time, work_seconds, pauses):
    """Return when work_seconds of running time have passed. pauses are in order."""
    for pause in pauses:
        end_time = pause.start_time + pause.seconds
        if end_time > start_time and pause.start_time <= start_time + work_seconds:
            work_seconds -= max(0.0, pause.start_time - start_time)
            start_time = end_time
    return start_time + work_seconds


class Replica:
    """Stands in for a SiloLink and for the silo behind it."""

    is_subscribed = True

    def __init__(self, world, silo_index, replica_index):
        self.silo_index = silo_index
        self.name = f"bank-{silo_index}"
        self.hello = SimpleNamespace(replica_index=replica_index)
        self.connection = self
        self.applied = messages.Applied(0, 0, False)
        self.pauses = [] if replica_index else world.list_pauses(self.name)
        self.partitions = []
        self._world = world

    def send(self, ping):
        world = self._world
        world.outcome.ping_count += 1
        busy_seconds = world.get_answer_seconds(self)
        pong = world.outage.create_pong(self.name, world.loop.time())
        is_stalled = any(
            STALL_SECONDS <= world.loop.time() - p.start_time < p.seconds for p in self.partitions
        )
        pong = msgspec.structs.replace(pong, is_stalled=is_stalled)
        self._reply(busy_seconds, self.pauses, world.policy.handle_message, self, pong)

    def release_record(self, index):
        def record_applied():
            self.applied = messages.Applied(max(index, self.applied.index), 0, False)

        self._reply(0.0, [p for p in self.pauses if not p.is_child_only], record_applied)

    def _reply(self, work_seconds, pauses, callback, *arguments):
        loop, delay = self._world.loop, self._world.round_trip_seconds / 2
        reply_time = get_finish_time(loop.time() + delay, work_seconds, pauses)
        loop.call_at(reply_time + delay, callback, *arguments)


class World:
    def __init__(
        self, remedy, step_seconds, round_trip_seconds, step_count, pauses, seed=0, silo_count=6
    ):
        names = [f"bank-{index}" for index in range(silo_count)]
        self.step_seconds = step_seconds
        self.round_trip_seconds = round_trip_seconds
        self.random = Random(seed)
        self.loop = SimulatedLoop()
        self.on_attempt = lambda step, plan: None
        self.outage = Outage()
        self.silent_server = Pause("worker", math.inf)
        """When the orchestrator considers a server process down, although its attempt goes on."""
        self.silo_work_fraction = 0.65
        self.validation_step = None
        self.validation_answer_seconds = 0.0
        self._validating_links = []
        self._pauses = pauses
        self.outcome = Outcome()
        training = SMALL_JOB["training"] | {"batch_size": BATCH_SIZE, "steps": step_count}
        training["straggler_policy"] = "defer" if remedy == "defer" else "wait"
        job = parse_job(tomli_w.dumps(SMALL_JOB | {"training": training}), "job")
        self._layout = RunLayout(job, [6000 // (index + 1) for index in range(silo_count)])
        self._links = [
            [Replica(self, index, replica) for replica in range(1 + (remedy == "replica"))]
            for index in range(silo_count)
        ]
        self._ledger = SimpleNamespace(get_record_hash=lambda index: b"", record_count=1)
        silos = SimpleNamespace(names=names, links=self._links, layout=self._layout)
        silos.validation_counts = [VALIDATION_BATCH_COUNT * BATCH_SIZE // silo_count] * silo_count
        monitor = SimpleNamespace(record_event=lambda event, **fields: None)
        model = SimpleNamespace(job=job, has_final_plans=remedy != "defer", has_server_layers=True)
        context = SimpleNamespace(model=model, silos=silos, ledger=self._ledger, monitor=monitor)
        context.final_plan = SimpleNamespace(find_counts=lambda *arguments: None)
        self.policy = StragglerPolicy(context, self.is_server_down)

    def add_partition(self, partition, replica_index=0):
        """That replica of the party answers the orchestrator, but cannot reach its workers."""
        self._links[NAMES.index(partition.party)][replica_index].partitions.append(partition)

    def is_server_down(self):
        silent_seconds = self.loop.time() - self.silent_server.start_time
        return self.is_worker_down() or 0 <= silent_seconds < self.silent_server.seconds

    def is_worker_down(self):
        return self.outage.start_time <= self.loop.time() < self.outage.end_time

    def list_pauses(self, party):
        return [pause for pause in self._pauses if pause.party == party]

    def get_answer_seconds(self, replica):
        """In a step, the answer to a Ping waits for up to a fifth of a step of computation."""
        if replica in self._validating_links:
            return self.validation_answer_seconds
        return self.random.uniform(0, 0.2 * self.step_seconds)

    def run(self) -> Outcome:
        for pause in self.list_pauses("orchestrator"):
            self.loop.call_at(pause.start_time, self.loop.select, pause.seconds)
        if self.outage.restart_time is not None:
            subscription = self._links[0][0], messages.Subscribe(None, 0)
            self.loop.call_at(self.outage.restart_time, self.policy.handle_message, *subscription)
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(run_first(self._run_steps(), self.policy.run(), self._sample_status()))
        return self.outcome

    async def _sample_status(self):
        while True:
            self.outcome.awaited_seconds |= self.policy.awaited_seconds
            await asyncio.sleep(0.1)

    async def _run_steps(self):
        """As in the orchestrator, the successor is planned when its parent begins."""
        layout, outcome, position, plan = self._layout, self.outcome, ChainHead(), None
        while (step := position.step + 1) <= layout.job.training.steps:
            if self.is_worker_down():
                await self._wait_for_worker()
                plan = None
            start_time, is_retry = self.loop.time(), plan is None
            plan = plan or self._open_step(position)
            layout.check_counts(step, position.debts, plan.row_counts)
            debts = layout.get_next_debts(step, position.debts, plan.row_counts)
            next_position = ChainHead(step, "step", step, debts=debts)
            is_last = step == layout.job.training.steps
            successor = None if is_last else self._open_step(next_position)
            self.on_attempt(step, plan)
            unfinished_links = set(plan.links)
            reason = await run_first(
                self._compute_step(plan, unfinished_links, is_retry),
                self.policy.wait_for_retry_reason("step", position, plan, unfinished_links),
            )
            if reason:
                outcome.abort_reasons.append(reason)
                plan = None
                continue
            await asyncio.sleep(0.1 * self.step_seconds)
            self._ledger.record_count += 1
            for replicas in self._links:
                for replica in replicas:
                    replica.release_record(step)
            self.policy.record_step(b"", self.loop.time() - start_time)
            outcome.commit_times.append(self.loop.time())
            outcome.plans.append(plan.row_counts)
            position, plan, outcome.final_debts = next_position, successor, debts
            if step == self.validation_step:
                await self._run_validation(position)
                self._validating_links, plan = [], None

    def _open_step(self, position):
        if plan := self.policy.find_plan("step", position):
            key = self._layout, position.step + 1, position.debts
            assert self.policy.plans.admit_plan(*key, plan.row_counts)
        return plan

    async def _wait_for_worker(self):
        """Probes that began in the failed attempt go on during the outage."""
        await asyncio.sleep(0.01)
        self.policy._detector.probe_links(link for links in self._links for link in links)
        while self.is_worker_down():
            await asyncio.sleep(0.001)

    async def _run_validation(self, position):
        while True:
            plan, now = self.policy.find_plan("validation", position), self.loop.time()
            self._validating_links = plan.links
            end_time = max(get_finish_time(now, VALIDATION_SECONDS, s.pauses) for s in plan.links)
            reason = await run_first(
                asyncio.sleep(end_time - now),
                self.policy.wait_for_retry_reason("validation", position, plan, plan.links),
            )
            if not reason:
                return
            self.outcome.abort_reasons.append(reason)

    async def _compute_step(self, plan, unfinished_links, is_retry):
        seconds, worker_pauses = self.step_seconds, self.list_pauses("worker")

        async def run_work(work_seconds, pauses):
            now = self.loop.time()
            await asyncio.sleep(get_finish_time(now, work_seconds, pauses) - now)

        async def run_silo(link):
            if is_retry and (now := self.loop.time()) >= self.outage.end_time:
                await asyncio.sleep(self.outage.get_connection_time(link.name, now) - now)
            fraction = self.silo_work_fraction - self.random.uniform(0.2, 0.35)
            await run_work(fraction * seconds, link.pauses)
            await run_work(0.0, worker_pauses if link.silo_index % 2 else [])
            await run_work(0.0, link.partitions)
            await run_work(0.2 * seconds, link.pauses)
            unfinished_links.remove(link)
            self.policy.handle_message(link, messages.Done(b"", b""))
            await run_work(0.05 * seconds, link.pauses)

        if is_retry:
            await asyncio.sleep(0.25 * seconds + 2 * self.round_trip_seconds)
        await asyncio.gather(*map(run_silo, plan.links))
        await run_work((0.85 - self.silo_work_fraction) * seconds, worker_pauses)
