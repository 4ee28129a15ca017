"""A silo's memory of the committed steps survives a power loss."""

import contextlib

from duotrain.commit.silo_head import HEAD_FILE_NAME, find_current_slot
from simulation.seams import install_seams
from simulation.world import World


def has_sent_step(world, step):
    """A step can commit while a worker still queues its sum, without which a silo has no head."""
    queued_bytes = sum(
        connection.queued_bytes
        for connection in world.network.open_connections
        if connection.process.node in world.workers
    )
    return world.checker.reported_step >= step and not queued_bytes


def test_head_of_a_step_becomes_durable(tmp_path, monkeypatch):
    fields = {"checkpoint_interval": 7, "validation_interval": None, "export_interval": None}
    world = World(0, tmp_path.resolve(), False, fields | {"step_count": 7})
    monkeypatch.setattr("duotrain.silo.state_files.snapshots.MAX_INTERVAL_SECONDS", 0)
    with install_seams(world), contextlib.closing(world):
        for node in world.get_nodes():
            world.start_node(node)
        assert world.scheduler.run_until(lambda: has_sent_step(world, 3), 30)
        for node in world.workers:
            node.process.pause(2)
        world.scheduler.run_until(lambda: False, 1)
        for node in world.silos:
            slot = find_current_slot(node.get_image().read_durable_file(HEAD_FILE_NAME))
            assert slot.head.step == world.checker.reported_step
