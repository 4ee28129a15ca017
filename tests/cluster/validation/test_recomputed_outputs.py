"""After each kind of end, every output has the numbers that NumPy gives for the model file."""

import contextlib
import io
import json
import signal

import numpy as np
import onnx
import pytest
from safetensors import safe_open

from cluster.faults.test_standby_takeover import wait_for_active_name
from duotrain.cli.main import run_command
from duotrain.launcher.local import RunStoppedError
from support.cluster_harness import create_table, create_workspace, write_silos
from support.fault_injection import runner
from support.ranking_oracle import check_ranking_bounds, compute_ranking_metrics
from support.release_harness import back_up_servers, release_model, rewind_run, train_until_step

pytestmark = pytest.mark.cluster

TABLE = create_table(400, seed=1)
ROWS = {"bank-000": slice(0, 250), "bank-001": slice(250, 400)}
LABELS = TABLE["is_fraud"].to_numpy()


def create_validated_workspace(directory, step_count):
    """The high rate makes the loss rise and fall, so an earlier step is the best."""
    job = {
        "model": {"silo": [{"type": "linear", "out_features": 1}], "server": []},
        "training": {"steps": step_count, "batch_size": 4, "optimizer": {"type": "sgd", "lr": 2.0}},
        "validation": {"interval": 2, "release_best": "loss", "incumbent_score": "f1"},
    }
    workspace = create_workspace(directory, (200, 100), job)
    write_silos(workspace.data_directory / "validation", TABLE, (250, 150))
    return workspace


def compute_logits(model_path):
    """Return the file's metadata, and its logits for TABLE."""
    with safe_open(model_path, "numpy") as file:
        metadata = json.loads(file.metadata()["duotrain"])
        weight, bias = file.get_tensor("silo.0.weight"), file.get_tensor("silo.0.bias")
    columns = [np.log1p(TABLE["amount"]), *(TABLE[f"f{index}"] for index in range(3))]
    features = (np.column_stack(columns) - metadata["mean"]) / metadata["std"]
    return metadata, np.round(features * 2**16) / 2**16 @ weight.T + bias


def compute_loss(logits, labels):
    return np.mean(np.logaddexp(0, logits[:, 0]) - labels * logits[:, 0])


def read_output(*arguments):
    with contextlib.redirect_stdout(io.StringIO()) as output:
        assert run_command(list(map(str, arguments))) == 0, output.getvalue()
    return output.getvalue()


def check_outputs(run_directory, step, *other_names):
    """Return the step of the weights."""
    names = "orchestrator", "helper", *ROWS, *other_names
    directories = [run_directory / name for name in names]
    page_path, onnx_path = (run_directory.with_name(x) for x in ("report.html", "model.onnx"))
    for name, rows in ROWS.items():
        metadata, logits = compute_logits((directory := run_directory / name) / "model.safetensors")
        digest, best_step = metadata["model_digest"], metadata["best_step"]
        result = json.loads((directory / "result.json").read_text())
        assert (result["steps"], result["best_step"]) == (step, best_step)
        assert result["validation"]["loss"] == pytest.approx(compute_loss(logits, LABELS), abs=1e-3)
        check_ranking_bounds(result["validation"], logits, LABELS)

        file = json.loads((directory / "bank-metrics.json").read_text())
        assert file["model_digest"] == result["model_digest"] == digest
        bank = file["banks"][name]
        assert bank["model"]["loss"] == pytest.approx(compute_loss(logits[rows], LABELS[rows]))
        options = [item for path in directories for item in ("--with", path)]
        read_output("report", directory, "--output", page_path, *options)
        page = page_path.read_text()
        for key, scores in ("model", logits), ("incumbent", TABLE["f1"].to_numpy()[:, None]):
            for metric, expected in compute_ranking_metrics(scores[rows], LABELS[rows]).items():
                assert bank[key][metric] == pytest.approx(expected)
                assert f"{bank[key][metric]:.4f}" in page.partition("<h2>Released model")[2]
        table = page.partition(f"Metric at step {best_step:,}<")[2].partition("</table>")[0]
        for metrics in result["validation"], bank["model"]:
            assert f"{metrics['loss']:.4f}" in table

        read_output("export", directory, "--output", onnx_path)
        properties = {item.key: item.value for item in onnx.load(onnx_path).metadata_props}
        expected = {"step": str(step), "best_step": str(best_step), "model_digest": digest}
        assert properties.items() >= expected.items()
    audit = json.loads(read_output("audit", *directories, "--model", onnx_path, "--json"))
    assert (audit["matches_model_file"], audit["is_verified"]) == (True, False)
    assert [audit["model"][key] for key in ("step", "best_step", "digest")] == [
        step,
        best_step,
        digest,
    ]
    return best_step


def test_early_end_rewind_replaced_file_and_kill_at_the_end(tmp_path):
    workspace = create_validated_workspace(tmp_path, 20)
    with runner.create_run(workspace) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        release_model(run, 7)
        check_outputs(workspace.run_directory, 7)

        rewind_run(run)
        run.control.set_step_limit(10)
        run.nodes["helper"].flags["steps"] = None
        run.nodes["orchestrator"].flags["linger"] = 600  # It awaits the bank that restarts.
        run.start_nodes(*run.nodes)
        run.advance_to(10)
        write_silos(workspace.data_directory / "validation", TABLE[::-1], [250])
        run.control.add_kill("bank-001", "after receive Finish")
        run.finish()
        assert [event["node"] for event in run.control.find_events(event="kill")] == ["bank-001"]
        assert check_outputs(workspace.run_directory, 20) < 20


def test_takeover(tmp_path):
    workspace = create_validated_workspace(tmp_path, 100_000)
    with workspace.start_cluster(has_standbys=True) as cluster:
        name = wait_for_active_name(workspace, "helper", 4)
        with cluster.launcher.suspend_restarts(name):
            cluster.signal_party(name, signal.SIGKILL, index=0)
            cluster.wait_until_step(cluster.get_status().committed_step + 20)
        cluster.launcher.request_stop()
        with pytest.raises(RunStoppedError, match="after step") as raised:
            cluster.wait_for_result()
    step = int(str(raised.value).split()[3].rstrip(";")) + 5
    workspace.run_cluster(stop_step=step)
    check_outputs(workspace.run_directory, step, "orchestrator.1", "helper.1")
