"""Every output attributes metrics to the weights that they were measured on."""

import json

import onnx
import pytest

from duotrain.cli.main import run_command
from support.cluster_harness import create_workspace
from support.continuation_harness import create_best_job

pytestmark = pytest.mark.cluster


def test_outputs_name_the_best_step_and_show_its_metrics(tmp_path, capsys):
    job = create_best_job({}, lr=0.3)
    workspace = create_workspace(tmp_path, job=job)
    result, directory = workspace.run_cluster(), workspace.run_directory / "bank-000"
    best_step = result["best_step"]
    assert best_step < result["steps"]
    label = f"step {result['steps']} (weights of step {best_step})"

    page_path, onnx_path = tmp_path / "report.html", tmp_path / "model.onnx"
    assert run_command(["report", str(directory), "--output", str(page_path)]) == 0
    page = page_path.read_text()
    assert label in page
    table = page.partition(f"Metric at step {best_step}<")[2].partition("</table>")[0]
    assert f"{result['validation']['loss']:.4f}" in table
    assert f"against recall at step {best_step}<" in page
    for path in page_path, directory / "validation.jsonl":
        assert path.stat().st_mode & 0o077 == 0

    assert run_command(["audit", "--run-dir", str(workspace.run_directory)]) == 0
    assert label in capsys.readouterr().out
    assert run_command(["export", str(directory), "--output", str(onnx_path)]) == 0
    properties = {item.key: item.value for item in onnx.load(onnx_path).metadata_props}
    assert json.loads(properties["best_step"]) == best_step
