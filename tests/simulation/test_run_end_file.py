"""Every kind of node stores the end of the run, although its disk is full at that moment."""

import pytest

from duotrain.errors import DiskFullError
from duotrain.runtime.run_end import RUN_END_FILE_NAME
from duotrain.storage.state_file import StateFile
from simulation.process import get_current_process
from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run


def simulate_full_disks(monkeypatch):
    """Return a mutable set of the names of the nodes that cannot write RUN_END_FILE_NAME."""
    overwrite_value, full_names = StateFile.overwrite_value, set()

    def overwrite_unless_full(file, value):
        if file.path.name == RUN_END_FILE_NAME and get_current_process().node.name in full_names:
            raise DiskFullError("the disk is full")
        overwrite_value(file, value)

    monkeypatch.setattr(StateFile, "overwrite_value", overwrite_unless_full)
    return full_names


def test_every_node_waits_for_disk_space_to_store_the_end(monkeypatch):
    full_names = simulate_full_disks(monkeypatch)
    with start_run(step_count=3) as run:
        full_names.update(run.nodes)
        run.advance_by(3)
        run.run_for(30)
        assert not any(node.has_finished for node in run.nodes.values())
        full_names.clear()
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()))
        for node in run.nodes.values():
            assert node.get_image().read_file(RUN_END_FILE_NAME), node.name


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_standby_with_a_full_disk_keeps_the_end_in_a_takeover(monkeypatch, server_name):
    full_names = simulate_full_disks(monkeypatch)
    with start_run(step_count=3) as run:
        full_names.update(
            name for name, node in run.nodes.items() if node.party_name == server_name
        )
        run.advance_by(3)
        run.run_for(30)
        run.lose_node(server_name, "kill")
        run.run_for(30)
        full_names.clear()
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 90)


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_coordinator_with_a_full_disk_keeps_the_end_in_a_later_term(monkeypatch, server_name):
    """The restarted coordinator has lost the end, and its link begins another term."""
    full_names = simulate_full_disks(monkeypatch)
    with start_run(step_count=3) as run:
        full_names.update(
            name for name, node in run.nodes.items() if node.party_name == server_name
        )
        run.advance_by(3)
        run.run_for(1)
        restart_node = run.lose_node(server_name, "kill")
        run.run_for(3)
        restart_node()
        run.run_for(30)
        full_names.clear()
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 90)
