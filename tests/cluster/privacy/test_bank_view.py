"""Banks receive neither each other's table digests nor the carries of the validation sums."""

import numpy as np
import pyarrow as pa
import pytest

from duotrain.commit.history import read_history
from duotrain.commit.record import SERVER_NAMES, derive_release_seed
from duotrain.config.job_file import load_job
from duotrain.net.identities.identity import load_identity
from duotrain.protocol.sharing import draw_released_mask
from support.cluster_harness import create_table, create_workspace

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


@pytest.mark.parametrize(
    ("data", "edited_names"),
    [({}, ["is_fraud"]), ({"split_key": "card"}, ["amount", "f0", "f1", "f2", "is_fraud"])],
)
def test_held_out_count_depends_only_on_the_split_keys(tmp_path, data, edited_names):
    job = {"data": {"validation_fraction": 0.2} | data, "training": {"steps": 1}}
    columns, held_out_counts = create_table(500).to_pydict(), []
    columns["card"] = [None] * 100 + list(range(400))
    for seed in range(2):
        columns |= create_table(500, seed).select(edited_names).to_pydict()
        workspace = create_workspace(tmp_path / str(seed), (300, 200), job, pa.table(columns))
        workspace.run_cluster()
        roster = read_history(workspace.run_directory / "helper").roster
        held_out_counts.append([entry.held_out_count for entry in roster])
    assert held_out_counts[0] == held_out_counts[1]
    assert all(held_out_counts[0])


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
