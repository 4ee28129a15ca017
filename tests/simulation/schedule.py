"""One fault schedule: a phase with faults, then a phase in which training must progress."""

import asyncio
from collections import Counter
from typing import NamedTuple
from unittest import mock

from duotrain.commit import synchronization
from duotrain.commit.payload_store import MAX_STAGED_PAYLOAD_COUNT
from simulation.checker import list_required_digests
from simulation.faults import FaultInjector
from simulation.runtime import SimulatedLoop
from simulation.world import World

FAULT_COUNT = 30
LIVENESS_STEP_COUNT = 5
LIVENESS_TIMEOUT_SECONDS = 20
# A synchronization shows its records before it removes files.
SETTLING_SECONDS = 1


class Outcome(NamedTuple):
    violations: list[str]
    counters: Counter
    trace: list[str]


def run_schedule(seed: int) -> Outcome:
    """Run the schedule that `seed` determines."""
    # Small batches make a copy of a short chain take several requests.
    with (
        mock.patch.multiple(synchronization, RECORD_BATCH_SIZE_BYTES=1000, PAYLOAD_WINDOW_COUNT=3),
        asyncio.Runner(loop_factory=SimulatedLoop) as runner,
    ):
        return runner.run(_run_phases(seed))


async def _run_phases(seed: int) -> Outcome:
    world = World(seed)
    checker, injector = world.checker, FaultInjector(world)
    world.loop.set_exception_handler(lambda _, context: checker.violations.append(repr(context)))
    for node in world.random.sample(world.get_nodes(), k=len(world.get_nodes())):
        world.start_node(node)
    mean_gap_seconds = world.random.choice([0.03, 0.1, 0.2])
    for _ in range(FAULT_COUNT):
        await asyncio.sleep(world.random.expovariate(1 / mean_gap_seconds))
        if not checker.violations:
            injector.inject_fault()

    injector.stop_faults()
    world.stop_step = (checker.reported[-1].step if checker.reported else 0) + LIVENESS_STEP_COUNT
    deadline = world.loop.time() + LIVENESS_TIMEOUT_SECONDS
    while not checker.violations and not _has_converged(world):
        checker.require(world.loop.time() < deadline, "no progress after the faults stopped")
        await asyncio.sleep(0.05)
    if not checker.violations:
        await asyncio.sleep(SETTLING_SECONDS)
        _check_disk_use(world)
    outcome = Outcome(checker.violations.copy(), world.counters.copy(), world.trace.copy())
    for node in world.get_nodes():
        node.is_retired = True
        node.process.terminate(closes_connections=False)
    return outcome


def _has_converged(world: World) -> bool:
    """Whether every node has reached the stop step, and holds every reported record."""
    reported = world.checker.reported
    if not reported or reported[-1].step < world.stop_step:
        return False
    head_hash, _, weight = reported[-1]
    return all(node.process.is_alive for node in world.get_nodes()) and (
        all(node.program.ledger.head_hash == head_hash for node in world.active_servers)
        and all((n.program.head_hash, n.program.weight) == (head_hash, weight) for n in world.silos)
    )


def _check_disk_use(world: World) -> None:
    for node in world.active_servers:
        # Files are removed at the next staging, so the previous state may remain.
        limit = len(list_required_digests(node.image.chains[-1])) + MAX_STAGED_PAYLOAD_COUNT + 1
        file_count = len(node.image.payloads)
        world.checker.require(file_count <= limit, f"{node.name} has {file_count} payload files")
