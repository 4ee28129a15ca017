"""The category hashing belongs to the model and the run, whichever release continues them."""

import shutil

import numpy as np
import onnxruntime
import pyarrow.parquet as pq
import pytest

from cluster.compatibility.archives import RUNS, extract_archive, extract_run
from duotrain import api
from duotrain.inference.predict import iterate_scores
from duotrain.model_file import read_model
from support.cluster_harness import Workspace, run_cli

FORMAT_1_RUN = "2c5c32f/noncanonical"
FORMAT_1_SCORES = np.array(RUNS[FORMAT_1_RUN]["scores"]["rows"])[:, 1:]
VALIDATION_PATH = "data/validation/bank-002.parquet"


@pytest.fixture
def warm_start(tmp_path):
    """A new run from the model of FORMAT_1_RUN, which validates on the rows of FORMAT_1_SCORES."""
    extract_archive("6bd944d/noncanonical_warm_start", tmp_path)
    (tmp_path / "data" / "validation").mkdir()
    (tmp_path / "data" / "bank-002.parquet").rename(tmp_path / VALIDATION_PATH)
    pq.write_table(
        pq.read_table(tmp_path / VALIDATION_PATH)[:1], tmp_path / "data/bank-002.parquet"
    )
    return Workspace(tmp_path / "job.toml", tmp_path / "data", tmp_path / "new-run")


@pytest.mark.parametrize("arithmetic", ["fixed", "float64"])
def test_warm_start_without_steps_keeps_the_scores_of_format_1(warm_start, arithmetic, tmp_path):
    data_path, output = tmp_path / VALIDATION_PATH, tmp_path / "output"
    table = pq.read_table(data_path)
    labels = table["is_fraud"].to_numpy()[:, None]
    expected_loss = -np.log(np.where(labels, FORMAT_1_SCORES, 1 - FORMAT_1_SCORES)).mean()
    for _ in range(2):  # The second start is from the first one's file, in the current format.
        result = api.train_reference(
            warm_start.job_path, warm_start.data_directory, output, steps=0, arithmetic=arithmetic
        )
        assert result["validation"]["loss"] == pytest.approx(expected_loss, abs=2e-5)
        shutil.copy(output / "model.safetensors", tmp_path / "format-1.safetensors")
    model = read_model(output / "model.safetensors")
    np.testing.assert_allclose(next(iterate_scores(model, data_path))[1], FORMAT_1_SCORES)
    api.export_model(output, tmp_path / "model.onnx")
    inputs = {
        "numeric": np.column_stack(table.select(model.job.data.numeric).columns),
        "categorical": np.column_stack(table.select(["card", "fee"]).columns),
    }
    (scores,) = onnxruntime.InferenceSession(tmp_path / "model.onnx").run(["scores"], inputs)
    np.testing.assert_allclose(scores, FORMAT_1_SCORES)


@pytest.mark.cluster
def test_warm_start_in_a_cluster_keeps_the_hashing_across_a_restart(warm_start):
    warm_start.run_cluster(stop_step=5)
    result = warm_start.run_cluster()
    assert warm_start.run_reference().items() <= result.items()
    assert warm_start.compute_reference_digest(replay=True) == result["model_digest"]
    assert read_model(warm_start.run_directory / "model.safetensors").job.category_version == 1


@pytest.mark.cluster
def test_release_without_a_bank_keeps_the_scores_of_format_1(tmp_path):
    workspace = extract_run(FORMAT_1_RUN, tmp_path)
    data_path = (workspace.data_directory / "bank-002.parquet").rename(tmp_path / "rows.parquet")
    for name in "bank-000", "bank-001":
        shutil.rmtree(workspace.run_directory / name)
    (workspace.run_directory / "model.safetensors").unlink()
    workspace.run_cluster(stop_step=RUNS[FORMAT_1_RUN]["stop_step"])
    model = read_model(workspace.run_directory / "model.safetensors")
    np.testing.assert_allclose(next(iterate_scores(model, data_path))[1], FORMAT_1_SCORES)


def test_replay_has_the_logged_hashing_and_a_new_run_the_canonical_one(tmp_path):
    workspace = extract_run(FORMAT_1_RUN, tmp_path)
    digests = [workspace.compute_reference_digest(10, replay) for replay in (True, False)]
    assert digests == [RUNS[name]["stop_digest"] for name in (FORMAT_1_RUN, "6bd944d/noncanonical")]
    assert digests[0] != digests[1]


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("name", "category_version"),
    [(FORMAT_1_RUN, 1), ("6bd944d/noncanonical_warm_start", 2)],
)
def test_nodes_with_empty_disks_learn_the_hashing_of_the_run(name, category_version, tmp_path):
    workspace = extract_run(name, tmp_path)
    run_directory = workspace.run_directory
    for party_name in "bank-001", "helper":
        shutil.rmtree(run_directory / party_name)
    result = workspace.run_cluster(silo_process_count=2)
    assert result["model_digest"] == RUNS[name]["final_digest"]
    model_paths = list(run_directory.glob("bank-*/model.safetensors"))
    assert (len(model_paths), len({path.read_bytes() for path in model_paths})) == (3, 1)
    assert read_model(model_paths[0]).job.category_version == category_version

    def restart_without_servers(data_name):
        return run_cli(
            *("silo", "--consortium", "run/consortium.toml", "--data", f"data/{data_name}.parquet"),
            *("--identity", "run/identities/bank-001", "--state-dir", "run/bank-001"),
            "--allow-gradient-sharing",
            cwd=tmp_path,
        )

    assert "differs from the data" in restart_without_servers("bank-002").stderr
    assert restart_without_servers("bank-001").returncode == 0
