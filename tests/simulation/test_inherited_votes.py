"""A coordinator loses its disk after asking for votes, and its next process receives them."""

import pytest

from duotrain.coordinator.standby.failover import STALE_DETAIL
from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.test_standbys import STANDBY_NAMES, begin_training

each_disk = pytest.mark.parametrize("disk", ["old", "empty"])


def replace_disks_during_elections(run, names, disk):
    """Return the function that reconnects the standbys, which have every confirmed record."""
    begin_training(run)
    images = [run.nodes[name].get_image() if disk == "old" else DiskImage() for name in names]
    run.advance_by(3)
    run.lose_node("helper/worker-0", "pause")
    run.expect_stall(0.5)
    world, heal_links = run.world, run.cut_links([f"{name}.1" for name in names], run.nodes)
    delayed_names = {f"{name}.1" for name in names}
    for name in names:
        run.cut_link(name, f"{name}.1", is_reset=True)
    for _ in names:
        run.wait_until(lambda: run.get_asking_names() - delayed_names)
        delayed_names.add(name := min(run.get_asking_names() - delayed_names))
        for silo in world.silos:  # The banks vote, and the result is delayed.
            world.network.blocked_until[silo, run.nodes[name]] = world.scheduler.now + 0.4
    run.run_for(0.3)
    for name, image in zip(names, images, strict=True):
        assert run.is_redundant(name)
        run.replace_disk(name, image)
    run.restart_node("helper/worker-0")
    run.wait_until(lambda: set(names) <= set(run.get_active_names()))
    return heal_links


@each_disk
@pytest.mark.parametrize("name", SERVER_NAMES)
def test_elected_coordinator_copies_the_other_servers_records(name, disk):
    with start_run(step_count=20) as run:
        heal_links = replace_disks_during_elections(run, [name], disk)
        run.advance_by(3)
        heal_links()
        run.wait_for_standbys(f"{name}.1")
        run.check_models()


@each_disk
def test_elected_coordinators_of_both_servers_wait_for_the_standbys_that_have_the_records(disk):
    """The checker fails at any exit, such as one that advises a rewind."""
    with start_run(step_count=20) as run:
        heal_links = replace_disks_during_elections(run, SERVER_NAMES, disk)
        run.expect_stall(10)
        assert any(run.get_status(name).detail == STALE_DETAIL for name in SERVER_NAMES)
        heal_links()
        run.advance_by(3)
        assert run.get_active_names() == sorted(STANDBY_NAMES)
        run.check_models()
