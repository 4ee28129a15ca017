"""Scripted schedules for the final plans and the top-ups of `defer`."""

import asyncio
from unittest import mock

from duotrain.coordinator.attempt import CoordinatorAttempt
from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES, TOP_UP_FIELDS
from simulation.scripted import start_run
from simulation.seams import EARLY_SUM_EVENT

PAUSE_SECONDS = 1.0


def pause_at_point(run, node_name, point):
    """Run until the node has paused there."""
    node = run.nodes[node_name]

    def pause_node(process, name):
        if (process.node, name) == (node, point):
            run.world.on_point = lambda process, name: None
            process.pause(PAUSE_SECONDS)

    run.world.on_point = pause_node
    run.wait_until(lambda: run.world.on_point is not pause_node)


def hold_commits():
    """An attempt that reaches its commit inside this context waits there until it is dropped."""

    async def wait_for_drop(*_):
        await asyncio.Event().wait()

    return mock.patch.object(CoordinatorAttempt, "commit_record", wait_for_drop)


def withhold_done():
    """The attempt has its whole sum, and the retry has other rows."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        run.advance_by(4)
        link = run.nodes["bank-001.0"], run.nodes["orchestrator"]
        run.world.network.blocked_until[link] = run.world.scheduler.now + PAUSE_SECONDS
        run.check_end()
        assert run.world.counters["rows deferred"]


def delay_commit():
    """The silos and the workers run the next step meanwhile."""
    with start_run(straggler_policy="defer", step_count=8) as run:
        run.advance_by(3)
        sum_count = _count_sums(run)
        run.wait_until(lambda: _count_sums(run) > sum_count)
        run.nodes["helper"].process.pause(PAUSE_SECONDS / 4)
        run.check_end()


def _count_sums(run):
    return run.world.counters[EARLY_SUM_EVENT]


def wait_for_uncommitted_sum(run):
    run.advance_by(4)
    blocked_until = run.world.network.blocked_until
    for silo in run.world.silos:  # The helper then lacks the result of the range checks.
        blocked_until[silo, run.nodes["helper"]] = run.world.scheduler.now + 0.5
    run.run_for(0.4)
    early_sums = [line for line in run.world.trace if EARLY_SUM_EVENT in line]
    assert early_sums[-1].endswith(f" {run.step + 1}")
    blocked_until.clear()


def lose_final_attempt(emptied_names=()):
    """Both servers lose power after a silo has unmasked a sum, and then a participant is late."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        wait_for_uncommitted_sum(run)
        for name in SERVER_NAMES:
            run.world.crash_node(run.nodes[name], is_power_loss=True)
            run.cut_link(f"{name}/worker-0", "bank-000.0", is_reset=True)
        for name in emptied_names:
            run.nodes[name].image = DiskImage()
        run.run_for(30)
        run.world.network.blocked_until.clear()
        run.check_end()


def top_up_after_pauses(**scenario_fields):
    """Small banks pause before, during and after their work on a step."""
    points = ["receive Announce", "receive TaskWords", "send Material", "send Contribution"]
    fields = {"step_count": 36, "checkpoint_interval": 100}  # Pruning would disconnect a bank.
    with start_run(**TOP_UP_FIELDS | fields | scenario_fields) as run:
        run.advance_by(3)
        for index, point in enumerate(points):
            pause_at_point(run, f"bank-{13 - index:03}.0", point)
            run.advance_by(1, timeout_seconds=0.6 * PAUSE_SECONDS)
            run.advance_by(3)
        run.check_end()
        assert run.world.counters["top-up"] >= 2
        assert all("late: " in line for line in run.list_aborts())
