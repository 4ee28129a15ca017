"""Banks receive neither each other's table digests nor the carries of the validation sums."""

import numpy as np
import pytest

from cluster_harness import create_table, create_workspace, write_silos
from duotrain.commit.history import read_history
from duotrain.commit.record import SERVER_NAMES, derive_release_seed
from duotrain.config.job_file import load_job
from duotrain.net.identity import load_identity
from duotrain.protocol.sharing import draw_released_mask

pytestmark = pytest.mark.cluster


def test_roster_does_not_show_whose_table_is_unchanged(tmp_path):
    workspace, rosters = create_workspace(tmp_path, job={"training": {"steps": 1}}), []
    for run_name in "first", "second":
        workspace.run_cluster()
        rosters.append(set(read_history(workspace.run_directory / "helper").roster))
        archive = workspace.run_directory.rename(tmp_path / run_name)
        workspace.run_directory.mkdir()
        (archive / "identities").rename(workspace.run_directory / "identities")
    assert len(rosters[0] | rosters[1]) == 2 * len(rosters[0]) == 6


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the public held-out count depends on the inputs"
)
def test_held_out_count_does_not_show_whose_inputs_changed(tmp_path):
    job, held_out_counts = {"data": {"validation_fraction": 0.2}, "training": {"steps": 1}}, []
    for seed in range(2):
        workspace = create_workspace(tmp_path / str(seed), (300, 200), job)
        write_silos(workspace.data_directory, create_table(300, seed), (300,))
        workspace.run_cluster()
        roster = read_history(workspace.run_directory / "helper").roster
        held_out_counts.append([entry.held_out_count for entry in roster])
    assert held_out_counts[0] == held_out_counts[1]


@pytest.mark.parametrize(
    ("loss_type", "sum_count", "mode"),
    [("bce", 2, "secure"), ("mse", 5, "secure"), ("mse", 5, "plaintext")],
)
def test_validation_sums_have_no_separate_carries(tmp_path, loss_type, sum_count, mode):
    job = {
        "mode": mode,
        "data": {"validation_fraction": 0.2},
        "model": {"loss": {"type": loss_type}},
        "training": {"steps": 1},
    }
    workspace = create_workspace(tmp_path, job=job)
    result, directory = workspace.run_cluster(worker_count=2), workspace.run_directory
    assert result["validation"] == workspace.run_reference()["validation"]
    records = (entry.record for entry in read_history(directory / "helper").entries)
    record = next(record for record in records if record.kind == "validation")
    keys = [load_identity(directory / "identities" / name).storage_key for name in SERVER_NAMES]
    seeds = [derive_release_seed(key, record.attempt) for key in keys]
    path = next(directory.glob(f"helper/payloads/{record.payload_digests['released'].hex()}*"))
    words = np.fromfile(path, np.int64)
    words -= draw_released_mask(load_job(workspace.job_path), seeds, len(words))
    lower_limbs = words[: 7 * sum_count].reshape(sum_count, 7)[:, :-1]
    assert lower_limbs[0, 2] == result["validation"]["row_count"]
    assert ((lower_limbs >= 0) & (lower_limbs < 2**30)).all()
