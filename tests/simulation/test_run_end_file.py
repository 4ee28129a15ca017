"""Every kind of node stores the end of the run, although its disk is full at that moment."""

from duotrain.errors import DiskFullError
from duotrain.runtime.run_end import RUN_END_FILE_NAME
from duotrain.storage.state_file import StateFile
from simulation.process import get_current_process
from simulation.standby_runs import start_run


def test_every_node_waits_for_disk_space_to_store_the_end(monkeypatch):
    overwrite_value, full_names = StateFile.overwrite_value, set()

    def overwrite_unless_full(file, value):
        if file.path.name == RUN_END_FILE_NAME and get_current_process().node.name in full_names:
            raise DiskFullError("the disk is full")
        overwrite_value(file, value)

    monkeypatch.setattr(StateFile, "overwrite_value", overwrite_unless_full)
    with start_run(step_count=3) as run:
        full_names.update(run.nodes)
        run.advance_by(3)
        run.run_for(30)
        assert not any(node.has_finished for node in run.nodes.values())
        full_names.clear()
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()))
        for node in run.nodes.values():
            assert node.get_image().read_file(RUN_END_FILE_NAME), node.name
