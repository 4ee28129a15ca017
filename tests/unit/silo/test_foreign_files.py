"""A restore in place can leave files of another chain beside the backup's head."""

import shutil

import numpy as np
import pytest

from duotrain.errors import StorageError
from duotrain.model_file import read_result
from duotrain.silo.state_files import snapshots
from duotrain.system.exit_status import is_transient_error
from support.follower_harness import FakeChain


@pytest.fixture(autouse=True)
def write_every_snapshot(monkeypatch):
    monkeypatch.setattr(snapshots.SnapshotStore, "is_due", lambda store: True)
    monkeypatch.setattr(
        snapshots.SnapshotStore, "start_write", snapshots.SnapshotStore._write_snapshot
    )


def apply_records(chain, indexes):
    with chain.open_follower() as follower:
        chain.apply_records(follower, indexes)
        return follower


def move_snapshots(source_directory, target_directory):
    for path in target_directory.glob("snapshot-*"):
        path.unlink()
    for path in source_directory.glob("snapshot-*"):
        shutil.move(path, target_directory)


def test_snapshot_of_another_run_is_discarded(tmp_path):
    earlier, chain = (FakeChain(tmp_path / name, *["step"] * 4) for name in ("earlier", "run"))
    apply_records(earlier, range(3))
    apply_records(chain, range(5))
    assert apply_records(chain, []).index == 3
    move_snapshots(earlier.state_directory, chain.state_directory)
    assert apply_records(chain, []).index == -1


def test_snapshot_of_an_abandoned_fork_is_discarded_at_its_successor(tmp_path):
    chain = FakeChain(tmp_path, "step", "step")
    apply_records(chain, range(3))
    shutil.move(chain.state_directory, tmp_path / "abandoned")
    chain.state_directory.mkdir()
    del chain.entries[1:]
    chain.append_records("step", "step", "step")
    expected = apply_records(chain, range(4)).state.export_weights()
    move_snapshots(tmp_path / "abandoned", chain.state_directory)
    with pytest.raises(StorageError, match="snapshot") as caught:
        apply_records(chain, [2])
    assert is_transient_error(caught.value)
    assert apply_records(chain, []).index == -1
    np.testing.assert_array_equal(apply_records(chain, range(4)).state.export_weights(), expected)


def test_rebuilding_an_older_export_keeps_the_metrics_for_the_next(tmp_path):
    chain = FakeChain(tmp_path, *["step", "validation", "export"] * 2)
    apply_records(chain, [0, 1, 2, 3, 4, 5, 2, 3, 6])
    assert "validation" in read_result(chain.state_directory)
