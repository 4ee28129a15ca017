"""Rewinds that random schedules rarely reach."""

import pytest

from duotrain.commit.silo_head import HEAD_FILE_NAME, find_current_slot
from duotrain.config.run_table import RunTable
from simulation.disk_image import DiskImage
from simulation.schedule import run_schedule
from simulation.scripted import start_run

LATE_REPLICA = "bank-000.1"


@pytest.mark.parametrize("seed", range(40))
def test_each_loss_needs_its_own_approval(seed):
    fault_names = ["restore_both_servers_twice", "interrupt_at_point", "damage_server_disk"]
    assert not run_schedule(seed, fault_names=fault_names, is_wide=seed % 3 == 0).violations


def settle_commits(run):
    """Afterwards, both servers and every silo have the same head."""
    for node in run.world.workers:
        node.process.pause(1)
    run.run_for(0.9)


@pytest.mark.parametrize("emptied_name", ["orchestrator", "helper"])
def test_late_replica_rewinds_after_a_servers_disk_is_lost(emptied_name):
    with start_run(replica_counts=(2, 1, 1)) as run:
        world = run.world

        def read_late_head():
            image = run.nodes[LATE_REPLICA].get_image()
            return find_current_slot(image.read_file(HEAD_FILE_NAME)).head

        run.advance_by(2)
        settle_commits(run)
        backups = [node.get_image().copy() for node in world.coordinators]
        restored_hashes = set(world.checker.reported_hashes)
        run.advance_by(3)
        settle_commits(run)

        run.stop_node(LATE_REPLICA)
        for node, backup in zip(world.coordinators, backups, strict=True):
            world.crash_node(node)
            node.image = backup
        assert read_late_head().record_hash in world.checker.rewind_to(restored_hashes)
        world.checker.required_approvers = set(world.run_tables)
        run.advance_by(2)

        run.stop_node(emptied_name)
        run.nodes[emptied_name].image = DiskImage()
        for name in emptied_name, LATE_REPLICA:
            run.restart_node(name)
        run.wait_until(lambda: read_late_head().rewind_count == 1)
        run.advance_by(2)
        assert read_late_head().record_hash in world.checker.reported_hashes
        assert world.approved_table.rewind_count == 1


def test_rewind_waits_for_a_bank_that_the_surviving_step_deferred():
    with start_run(straggler_policy="defer", checkpoint_interval=100) as run:
        world = run.world
        run.advance_by(2)
        run.stop_node("bank-002.0")
        run.wait_until(lambda: world.checker.reported_records[-1].debts)
        table = RunTable(world.approved_table.id, 1, world.checker.reported_hashes[-1].hex())
        world.run_tables |= {name: table for name in world.run_tables if name != "bank-002"}
        for name in run.nodes:
            run.restart_node(name)
        run.run_for(3)
        assert not world.checker.reported_records[-1].rewind_count
        world.run_tables["bank-002"] = table
        run.restart_node("bank-002.0")
        run.advance_by(2)
