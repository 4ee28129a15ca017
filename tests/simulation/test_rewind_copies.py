"""The servers copy their rewind approvals. Those of a random schedule have no time, so no copy."""

from unittest import mock

import pytest

from duotrain.commit.approval_copies import APPROVALS_FILE_NAME
from duotrain.commit.rewind import HEAD_FILE_NAME, REWIND_FILE_NAME, write_rewind_hash
from simulation.disk_image import DiskImage
from simulation.scripted import start_run

LATE_REPLICA = "bank-000.1"


def approve_after_power_loss(world, node, directory, rewind_hash, approved_at):
    """Write the file of `duotrain rewind`, from those files of the node that were durable."""
    world.crash_node(node, is_power_loss=True)
    directory.mkdir(parents=True)
    for name in node.image.files:
        if name == HEAD_FILE_NAME or name.startswith("rewind"):
            (directory / name).write_bytes(node.image.read_file(name))
    with mock.patch("duotrain.commit.rewind.time", time=lambda: approved_at):
        write_rewind_hash(directory, rewind_hash)
    node.image.write_file(REWIND_FILE_NAME, (directory / REWIND_FILE_NAME).read_bytes())


@pytest.mark.parametrize("emptied_name", ["orchestrator", "helper"])
@pytest.mark.parametrize("clock_offset_seconds", [0, -600])
def test_late_replica_rewinds_after_a_servers_disk_is_lost(
    tmp_path, emptied_name, clock_offset_seconds
):
    with start_run(replica_counts=(2, 1, 1)) as run:
        world, halt_hashes = run.world, []
        world._approve_rewind = halt_hashes.append
        run.advance_by(2)
        for node in world.workers:
            node.process.pause(1)
        run.run_for(0.9)
        backups = [node.get_image().copy() for node in world.coordinators]
        restored_hashes = set(world.checker.reported_hashes)
        run.advance_by(3)
        for node in world.workers:  # Every silo then has the same head.
            node.process.pause(1)
        run.run_for(0.9)

        run.stop_node(LATE_REPLICA)
        for node, backup in zip(world.coordinators, backups, strict=True):
            world.crash_node(node)
            node.image = backup
        world.checker.rewind_to(restored_hashes)
        run.wait_until(lambda: halt_hashes)
        rewind_hash = halt_hashes[0]
        approved_at = 1e9 + world.scheduler.now + clock_offset_seconds
        for node in world.coordinators + world.silos:
            approve_after_power_loss(world, node, tmp_path / node.name, rewind_hash, approved_at)
        halt_hashes.clear()
        run.advance_by(2)

        run.stop_node(emptied_name)
        run.nodes[emptied_name].image = DiskImage()
        for name in emptied_name, LATE_REPLICA:
            run.restart_node(name)
        run.wait_until(lambda: not run.nodes[LATE_REPLICA].get_image().read_file(REWIND_FILE_NAME))
        run.advance_by(2)
        assert not halt_hashes
        assert run.nodes[emptied_name].get_image().read_durable_file(APPROVALS_FILE_NAME)
