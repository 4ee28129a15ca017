"""One fault schedule: a phase with faults, then a phase in which the run must end by itself."""

import contextlib
import gc
import io
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from duotrain.commit.persistence.payload_store import MAX_STAGED_PAYLOAD_COUNT
from duotrain.runtime.options import DEFAULT_LINGER_SECONDS
from simulation.faults import FaultInjector
from simulation.scenario import get_root_directory
from simulation.seams import install_seams
from simulation.stored_chain import get_payload_path, read_chain
from simulation.world import World

MAX_FAULT_COUNT = 16
PROGRESS_TIMEOUT_SECONDS = 1.5
LIVENESS_TIMEOUT_SECONDS = 90


class Outcome(NamedTuple):
    violations: list[str]
    counters: Counter
    trace: list[str]


def run_schedule(seed: int, is_verbose=False, fault_names=(), **scenario_fields) -> Outcome:
    """Run the schedule that `seed` determines. With `is_verbose`, trace each message and point.

    `fault_names`, which are methods of FaultInjector, and `scenario_fields` override its choices.
    """
    # The time of a garbage collection depends on earlier schedules, and it runs finalizers.
    gc.disable()
    try:
        with (
            tempfile.TemporaryDirectory(dir=get_root_directory()) as directory,
            contextlib.redirect_stderr(io.StringIO()),
        ):
            world = World(seed, Path(directory), is_verbose, scenario_fields)
            return _run_world(world, fault_names)
    finally:
        gc.collect(0)
        gc.enable()


def _run_world(world: World, fault_names) -> Outcome:
    with install_seams(world), contextlib.closing(world):
        for node in world.random.sample(world.get_nodes(), k=len(world.get_nodes())):
            world.start_node(node)
        _inject_faults(world, FaultInjector(world, fault_names))
        check_run_end(world)
        trace = [line.replace(str(world.directory), "") for line in world.trace]
        return Outcome(world.checker.violations.copy(), world.counters.copy(), trace)


def check_run_end(world: World):
    """Wait for the end of the run, and add any violation in its results to `world.checker`."""
    _wait_for_end(world)
    world.checker.check_keys()
    if not world.checker.violations:
        directories = world.data_directory, world.directory / "reference"
        world.checker.check_results(world.silos, *directories, world.scenario.last_step)
        world.outputs.check_validations(world.silos)
        _check_server_disks(world)


def _inject_faults(world: World, injector: FaultInjector):
    """Each fault follows a random step, so that faults reach every part of the run."""
    random, checker = world.random, world.checker
    last_step = world.scenario.last_step
    steps = [random.randint(0, last_step) for _ in range(random.randint(1, MAX_FAULT_COUNT))]
    for step in sorted(steps):
        world.scheduler.run_until(
            lambda step=step: checker.violations or checker.reported_step >= step,
            PROGRESS_TIMEOUT_SECONDS,
        )
        mean_gap_seconds = random.choice([3, 10, 30]) * world.network.latency_seconds
        if world.scheduler.run_until(
            lambda: checker.violations, random.expovariate(1 / mean_gap_seconds)
        ):
            return
        injector.inject_fault()
    world.scheduler.run_until(lambda: checker.violations, PROGRESS_TIMEOUT_SECONDS)
    injector.stop_faults()


def _wait_for_end(world: World):
    checker, nodes = world.checker, world.get_nodes()

    def has_ended():
        return checker.violations or all(node.has_finished for node in nodes)

    def has_only_late_replicas():
        return world.coordinators[0].has_finished and all(
            node.has_finished or world.is_late_replica(node) for node in nodes
        )

    run_until = world.scheduler.run_until
    has_stopped = run_until(
        lambda: checker.violations or has_only_late_replicas(), LIVENESS_TIMEOUT_SECONDS
    )
    if has_stopped and not run_until(has_ended, 2 * DEFAULT_LINGER_SECONDS):
        # The one case that needs an operator, as "The end of a run" in docs/recovery.md says.
        world.record_event("coordinators restarted for a late replica")
        for node in world.coordinators:
            node.has_finished = False
            world.start_node(node)
        run_until(has_ended, LIVENESS_TIMEOUT_SECONDS)
    if not has_ended():
        statuses = {n.name: n.monitor.get_status() for n in nodes if not n.has_finished}
        states = "; ".join(
            f"{name} is {status.state} {list(status.waiting_since)}"
            for name, status in statuses.items()
        )
        checker.require(False, f"the run does not end after step {checker.reported_step}: {states}")


def _check_server_disks(world: World):
    for node in world.coordinators:
        chain = read_chain(node.image, is_durable=True)
        is_equal = chain.hashes == world.checker.reported_hashes
        world.checker.require(is_equal, f"P1: {node.name} has exited without the whole chain")
        paths = {path for path in node.image.files if path.startswith("payloads/")}
        extra_count = len(paths - set(map(get_payload_path, chain.list_required_digests())))
        # A process that never reached the other server does not know what that server still needs.
        limit = 0 if node.monitor.has_synchronized else MAX_STAGED_PAYLOAD_COUNT
        world.checker.require(extra_count <= limit, f"{node.name} has {extra_count} extra payloads")
