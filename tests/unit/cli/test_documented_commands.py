"""Runs the commands and the code of the user guides as they are written."""

import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from duotrain import api
from duotrain.agent.local import reserve_slot_addresses
from support.cluster_harness import TIMEOUT_SECONDS

pytestmark = pytest.mark.cluster

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


def read_code_blocks(page_name, language):
    page = (DOCS_DIRECTORY / page_name).read_text()
    return "".join(re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL))


def run_shell_script(script, directory):
    """Run `script` in its own process group, so that a failure leaves no background node."""
    (command_path := directory / ".bin" / "duotrain").parent.mkdir()
    command_path.write_text(f'#!/bin/sh\nexec {shlex.quote(sys.executable)} -m duotrain "$@"\n')
    command_path.chmod(0o755)
    definition = f"PATH={shlex.quote(str(command_path.parent))}:$PATH\n"
    output_path = directory / "output.txt"
    with output_path.open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-e", "-c", definition + script],
            cwd=directory,
            stdout=output,
            stderr=output,
            process_group=0,
        )
    try:
        exit_status = shell.wait(2 * TIMEOUT_SECONDS)
    finally:
        if shell.returncode != 0:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
            shell.wait()
            for launch_path in directory.glob("agents/*/runs/*/launch.json"):
                launch_path.unlink()  # Runners outlive their agents.
    assert exit_status == 0, output_path.read_text()
    return output_path.read_text()


def test_tutorial(tmp_path):
    output = run_shell_script(read_code_blocks("tutorial.md", "bash"), tmp_path)
    assert "The digests after step 80 are equal." in output
    assert "Audit passed." in output
    assert (tmp_path / "report.html").read_text().count("<svg") == 5
    assert (tmp_path / "scores.csv").stat().st_size > 0


def test_deployment_guide(tmp_path):
    with reserve_slot_addresses(6) as addresses:
        script = re.sub(
            r"127\.0\.0\.1:\d+",
            lambda _: str(addresses.pop()),
            read_code_blocks("deployment.md", "bash"),
        )
        output = run_shell_script(script, tmp_path)
    assert "steps per minute" in output
    assert "error:" not in output
    reference = api.train_reference(tmp_path / "job.toml", tmp_path / "data", tmp_path / "central")
    for name in ("alpha", "beta"):
        result = json.loads((tmp_path / "state" / name / "result.json").read_text())
        assert result["model_digest"] == reference["model_digest"]
    runs = api.list_runs(tmp_path / "agents" / "beta")
    assert [run.state for run in runs] == ["finished", "finished"]
    assert runs[1].model_digest == reference["model_digest"]
    assert (tmp_path / "fraud.onnx").stat().st_size > 0


def test_python_api_page(tmp_path):
    script = read_code_blocks("python-api.md", "python")
    subprocess.run(
        [sys.executable, "-c", script], cwd=tmp_path, check=True, timeout=TIMEOUT_SECONDS
    )
    assert (tmp_path / "scores.csv").stat().st_size > 0
