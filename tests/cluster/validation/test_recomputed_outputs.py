"""After each kind of end, every output has the numbers that NumPy gives for the model file."""

import contextlib
import io
import json
import re
import signal

import numpy as np
import onnx
import pytest
from safetensors import safe_open

from cluster.faults.test_standby_takeover import wait_for_active_name
from duotrain.cli.main import run_command
from duotrain.launcher.local import RunStoppedError
from support.agent_harness import create_agent_consortium
from support.cluster_harness import create_table, create_workspace, write_silos
from support.fault_injection import runner
from support.ranking_oracle import check_ranking_bounds, compute_ranking_metrics
from support.release_harness import back_up_servers, release_model, rewind_run, train_until_step

pytestmark = pytest.mark.cluster

TABLE = create_table(400, seed=1)
ROWS = {"bank-000": slice(0, 250), "bank-001": slice(250, 400)}
LABELS = TABLE["is_fraud"].to_numpy()


def create_job(step_count):
    """The high rate makes the loss rise and fall, so an earlier step is the best."""
    return {
        "model": {"silo": [{"type": "linear", "out_features": 1}], "server": []},
        "training": {"steps": step_count, "batch_size": 4, "optimizer": {"type": "sgd", "lr": 2.0}},
        "validation": {"interval": 2, "release_best": "loss", "incumbent_score": "f1"},
    }


def create_validated_workspace(directory, step_count):
    workspace = create_workspace(directory, (200, 100), create_job(step_count))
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


def check_counts(metrics, labels):
    assert (metrics["row_count"], metrics["positive_count"]) == (len(labels), labels.sum())


def check_validation(metrics, logits):
    check_counts(metrics, LABELS)
    assert metrics["loss"] == pytest.approx(compute_loss(logits, LABELS), abs=1e-3)
    check_ranking_bounds(metrics, logits, LABELS)


def read_rows(html):
    """Return the texts of each table row's cells."""
    return [
        [re.sub("<.*?>", "", cell) for cell in re.findall(r"(?s)<td.*?>(.*?)</td>", row)]
        for row in re.findall(r"(?s)<tr>(.*?)</tr>", html)
    ]


def check_metric_table(html, validation, own):
    rows = {row[0]: row[1:] for row in read_rows(html) if row}
    assert rows.keys() == {x for x in validation if not x.endswith(("_lower", "_upper"))}
    for name, (common_text, own_text) in rows.items():
        value, *bounds = map(float, re.findall(r"[\d.]+", common_text))
        assert (value, float(own_text)) == (round(validation[name], 4), round(own[name], 4))
        if bounds:
            assert 0 <= validation[f"{name}_lower"] - bounds[0] <= 1e-4
            assert 0 <= bounds[1] - validation[f"{name}_upper"] <= 1e-4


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
        check_validation(result["validation"], logits)

        file = json.loads((directory / "bank-metrics.json").read_text())
        assert file["model_digest"] == result["model_digest"] == digest
        bank = file["banks"][name]
        assert bank["model"]["loss"] == pytest.approx(compute_loss(logits[rows], LABELS[rows]))
        assert bank["model_on_incumbent_rows"] == bank["model"]  # No incumbent score is null.
        options = [item for path in directories for item in ("--with", path)]
        options += ["--model", directory / "model.safetensors"]
        read_output("report", directory, "--output", page_path, *options)
        page = page_path.read_text()
        answers = [row[1] for row in read_rows(page) if row and row[0].endswith("?")]
        assert answers == ["Not shown", "Yes", "Yes", "Yes"]
        assert f"Both logs have the same {step:,} steps" in page
        assert digest in page
        for key, scores in ("model", logits), ("incumbent", TABLE["f1"].to_numpy()[:, None]):
            check_counts(bank[key], LABELS[rows])
            for metric, expected in compute_ranking_metrics(scores[rows], LABELS[rows]).items():
                assert bank[key][metric] == pytest.approx(expected)
                assert f"{bank[key][metric]:.4f}" in page.partition("<h2>Released model")[2]
        table = page.partition(f"Metric at step {best_step:,}<")[2].partition("</table>")[0]
        check_metric_table(table, result["validation"], bank["model"])

        read_output("export", directory, "--output", onnx_path)
        properties = {item.key: item.value for item in onnx.load(onnx_path).metadata_props}
        expected = {"step": str(step), "best_step": str(best_step), "model_digest": digest}
        assert properties.items() >= expected.items()
    audit = json.loads(read_output("audit", *directories, "--model", onnx_path, "--json"))
    assert (audit["matches_model_file"], audit["is_verified"]) == (True, False)
    assert (audit["committed_step"], audit["findings"], audit["missing_parties"]) == (step, [], [])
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


def test_runs_command_of_an_agent(tmp_path):
    with create_agent_consortium(tmp_path) as agents:
        write_silos(tmp_path / "validation", TABLE, (250, 150))
        for name in ROWS:
            paths = {"data": f"all/{name}.parquet", "validation": f"validation/{name}.parquet"}
            agents.write_policy(name, datasets={"january": paths})
        agents.start_agents()
        (run_id,) = agents.submit_job(create_job(20))
        for name in ROWS:
            agents.wait_for_run(name, run_id, "finished", lambda run: run.committed_step == 20)
            options = "--state-dir", agents.get_state_directory(name), "--json"
            run = json.loads(read_output("runs", *options))
            metadata, logits = compute_logits(f"{run['state_dir']}/model.safetensors")
            assert metadata["best_step"] < run["committed_step"] == 20
            assert run["model_digest"] == metadata["model_digest"]
            check_validation(run["validation"], logits)
