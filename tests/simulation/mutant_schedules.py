"""Scripted schedules for branches that few random schedules reach.

Each fault follows an event, so the schedules do not depend on the latencies of messages.
"""

import asyncio
from unittest import mock

from duotrain.silo.delivery_reader import RecordDeliveryReader
from simulation.scenario import SERVER_NAMES, SILO_NAMES
from simulation.scripted import start_run

DELAY_SECONDS = 1.0
"""Simulated time, equal to at least 100 round trips."""


def announce_step_during_a_skipping_replay():
    """A standby gets step 10 between the replayed validation of step 8 and the checkpoint of 9.

    It has the sum of step 9 from the workers, but the weights of a step before 8.
    """
    read_delivery = RecordDeliveryReader.read_delivery

    async def read_delayed_delivery(reader, applied_index):
        releases, masked = await read_delivery(reader, applied_index)
        if releases[0].record.kind == "checkpoint" and masked is not None:
            await asyncio.sleep(DELAY_SECONDS)
        return releases, masked

    primary_names = [f"{name}.0" for name in SILO_NAMES]
    intervals = {"validation_interval": 8, "checkpoint_interval": 9}
    with (
        mock.patch.object(RecordDeliveryReader, "read_delivery", read_delayed_delivery),
        start_run(step_count=11, batch_size=1, replica_counts=(2, 1, 1), **intervals) as run,
    ):
        standby, records = run.nodes["bank-000.1"], run.world.checker.reported_records
        run.wait_until(lambda: run.step and standby.monitor.committed_step)
        for server_name in SERVER_NAMES:
            run.cut_link(server_name, standby.name, is_reset=True)
        run.wait_until(lambda: run.step == 9)
        for name in primary_names:
            run.stop_node(name)
        # The retry opens step 10 beside the checkpoint, so that step 9 is among its parents.
        run.run_for(DELAY_SECONDS)
        run.restart_node("bank-001.0")
        run.wait_until(lambda: records[-1].kind == "checkpoint")
        assert (run.step, standby.monitor.committed_step < 8) == (9, True)
        run.run_for(DELAY_SECONDS)  # Both servers then name the checkpoint in their SessionConfig.
        run.world.network.blocked_until.clear()
        run.advance_by(1)
        assert records[-1].row_counts == (1, 0, 0)  # No other silo has weights to compare.
        for name in primary_names:
            run.restart_node(name)
        run.check_end()


def _drop_queued_material(node_names):
    """Restart the nodes of a streamed job once the silos have uploaded all of its steps."""
    with start_run(model="private", step_count=10) as run:
        run.advance_by(4)
        for name in node_names:
            run.restart_node(name)
        run.check_end()
        assert run.world.counters["abort"]


def abort_with_queued_material():
    _drop_queued_material(["helper/worker-0"])


def restart_with_queued_material():
    """Each silo's new process prepares every record once, so only stored seeds can repeat."""
    _drop_queued_material(f"{name}.0" for name in SILO_NAMES)
