"""Everything that the simulation substitutes, except the endpoint and the monitor."""

import contextlib
import itertools
import os
import random
import secrets
import sys
import threading
import time
from unittest import mock

from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.coordinator import process as coordinator_process
from duotrain.coordinator.load_balancer import WorkerBalancer
from duotrain.coordinator.orchestration.proposals import ProposalBuilder
from duotrain.coordinator.shutdown import Shutdown
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.silo import process as silo_process
from duotrain.silo.sums.released_sums import MaskedSum
from duotrain.system import concurrency, internal_errors
from duotrain.training.silo_rows import silo_data
from duotrain.training.silo_state import SiloState
from simulation.disk import list_disk_substitutes
from simulation.process import get_current_process, leave_process
from simulation.scenario import get_root_directory
from support.deployment_branches import list_branch_wrappers
from support.fault_injection.hooks import wrap_function
from support.key_use import list_key_wrappers

EARLY_SUM_EVENT = "sum unmasked before its commit"

SCALED_CONSTANTS = {
    "duotrain.training.placement.topology.CHUNK_ROW_COUNT": 4,
    "duotrain.training.row_memory.SLOW_CHUNK_ROW_COUNT": 3,
    "duotrain.silo.sums.sum_window.BURST_SECONDS": 0,
    "duotrain.silo.sums.sum_window.RELEASE_DELAY_SECONDS": 0,
    "duotrain.worker.round_trips.PROBE_INTERVAL_SECONDS": 0.2,
    "duotrain.commit.replication.synchronization.RECORD_BATCH_SIZE_BYTES": 1000,
    "duotrain.commit.replication.synchronization.PAYLOAD_WINDOW_COUNT": 3,
    "duotrain.silo.state_files.snapshots.MIN_STATE_BYTES": 0,
    "duotrain.silo.state_files.snapshots.MIN_INTERVAL_SECONDS": 0.1,
}
"""Thresholds that a tiny model and a short chain would never reach."""

SMALL_LIMITS = {
    "duotrain.training.placement.topology.ROUTE_ROW_COUNT": 2,
    "duotrain.training.placement.topology.CHUNK_ROW_COUNT": 2,
    "duotrain.training.model.MIN_SHARD_SIZE": 2,
    "duotrain.training.model.MIN_ADAM_SHARD_SIZE": 4,
    "duotrain.training.model.MAX_SHARD_SIZE": 4,
    "duotrain.training.model.MIN_SILO_PART_SIZE": 4,
    "duotrain.worker.task_window.SHARD_WINDOW_SIZE": 1,
    "duotrain.coordinator.attempt.OPENING_WORD_COUNT": 32,
    "duotrain.silo.executor.attempt.MATERIAL_MESSAGE_BYTES": 256,
}
"""Like SCALED_CONSTANTS, but costly, so they apply only if `Scenario.has_small_limits`."""

_tables = {}


def _substitute_in_process(owner, name, substitute):
    """Only a node's code calls `substitute(process, ...)`. Other callers get the original."""
    original = getattr(owner, name)

    def call_function(*arguments, **keywords):
        if process := get_current_process():
            return substitute(process, *arguments, **keywords)
        return original(*arguments, **keywords)

    return owner, name, call_function


def _observe_method(owner, name, observe):
    original = getattr(owner, name)

    def call_method(self, *arguments, **keywords):
        observe(get_current_process(), *arguments)
        return original(self, *arguments, **keywords)

    return owner, name, call_method


def _share_tables(name):
    """Read each data file once per job, without a child process."""
    original = getattr(silo_data, name)

    def load_table(job, path, *arguments, isolate, **options):
        statistics = arguments[:-1]
        moments = [(item.mean.tobytes(), item.std.tobytes()) for item in statistics]
        key = name, path, repr(job.data), *options.items(), *moments
        if key not in _tables:
            cache_directory = get_root_directory() / f"cache-{os.getpid()}"
            with leave_process():
                _tables[key] = original(
                    job, path, *statistics, cache_directory, isolate=False, **options
                )
        return _tables[key]

    return silo_data, name, load_table


def _report_error(error):
    if process := get_current_process():
        process.report_error(error)
    return ""


@contextlib.contextmanager
def install_seams(world):
    def count_event(name):
        return lambda process, *arguments: world.record_event(name, process.node.name)

    def observe_early_sum(process, released, step, *_):
        if step > world.checker.reported_step:
            world.record_event(EARLY_SUM_EVENT, f"{process.node.name} {step}")
        world.checker.observe_sum(process, released, step)

    def observe_part(process, message, words):
        if message.lacks_own_term:
            world.record_event("sum received without the own term", process.node.name)

    def observe_synchronization(process, *_):
        process.node.monitor.has_synchronized = True

    def draw_weights(process, balancer):
        weights = [process.random.choice([0, 1, 4]) for _ in range(world.scenario.worker_count)]
        weights[process.random.randrange(len(weights))] = 4
        return weights

    def choose_direct_reveals(process, builder, kind):
        """In 4 of 7 attempts. A draw from process.random would change the recorded schedules."""
        is_due = builder._is_remote and next(attempt_numbers) % 7 % 2 == 0
        return is_due and builder._context.model.may_reveal_directly(kind)

    async def call_without_thread(function):
        """A node has no connection yet. A thread's delay would change the recorded schedules."""
        return function()

    def record_key_event(kind, *fields):
        if (process := get_current_process()) and process.is_alive:
            world.checker.keys.add_event(process.node.party_name, kind, *fields)

    def record_branch(name):
        world.record_event(name, get_current_process().node.name)

    wrappers = list_key_wrappers(record_key_event) + list_branch_wrappers(record_branch)
    numbers, attempt_numbers = itertools.count(), itertools.count()
    substitutes = [
        *list_disk_substitutes(),
        *(
            _substitute_in_process(time, name, lambda process: process.time() + 1e9)
            for name in ("time", "monotonic", "perf_counter")
        ),
        *(
            _substitute_in_process(*target, lambda process, size: process.random.randbytes(size))
            for target in ((secrets, "token_bytes"), (os, "urandom"))
        ),
        _substitute_in_process(random, "random", lambda process: process.random.random()),
        _substitute_in_process(
            threading.Thread, "start", lambda process, self: process.run_in_executor(None, self.run)
        ),
        _substitute_in_process(concurrency, "_start_threads", lambda process, *arguments: None),
        _substitute_in_process(WorkerBalancer, "get_weights", draw_weights),
        _substitute_in_process(ProposalBuilder, "_chooses_direct_reveals", choose_direct_reveals),
        _observe_method(MaskedSum, "add_part", observe_part),
        _observe_method(Shutdown, "record_synchronization", observe_synchronization),
        _share_tables("scan_table"),
        _share_tables("open_table"),
        _observe_method(SeedFingerprintLog, "append_seed", world.checker.observe_seed),
        _observe_method(SiloState, "apply_step", world.checker.observe_sum),
        _observe_method(SiloState, "write_export", world.outputs.observe_export),
        _observe_method(SiloState, "prepare_step", observe_early_sum),
        _observe_method(SiloState, "load_checkpoint", count_event("silo state loaded")),
        _observe_method(SiloHeadStore, "resume_after", count_event("silo resumed from a snapshot")),
        (coordinator_process, "run_to_completion", call_without_thread),
        (silo_process, "run_to_completion", call_without_thread),
        (internal_errors, "describe_internal_error", _report_error),
        # The order of a set of links must not depend on memory addresses.
        (SiloLink, "__hash__", lambda self: vars(self).setdefault("number", next(numbers))),
        # The nodes replace these hooks, and the end of the context restores them.
        (threading, "excepthook", threading.excepthook),
        (sys, "unraisablehook", sys.unraisablehook),
    ]
    constants = SCALED_CONSTANTS | (SMALL_LIMITS if world.scenario.has_small_limits else {})
    if world.scenario.has_collector_groups:
        constants["duotrain.training.placement.topology.MAX_UNGROUPED_SILO_COUNT"] = 1
    with contextlib.ExitStack() as stack:
        for target, value in constants.items():
            stack.enter_context(mock.patch(target, value))
        for owner, name, substitute in substitutes:
            stack.enter_context(mock.patch.object(owner, name, substitute))
        for owner, name, wrapper in wrappers:
            stack.callback(setattr, owner, name, vars(owner)[name])
            wrap_function(owner, name)(wrapper)
        yield
