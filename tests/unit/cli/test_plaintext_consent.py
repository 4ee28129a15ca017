"""A bank refuses a job that shows its activations to the orchestrator, unless it allows that."""

import pytest

from duotrain.net.endpoint import Endpoint
from support.cluster_harness import create_workspace

ARGUMENTS = ["--identity", "alpha", "--state-dir", "state", "--data", "data/bank-000.parquet"]


@pytest.mark.parametrize("command", ["silo", "check"])
def test_plaintext_mode_needs_its_own_option(
    invoke, create_consortium, tmp_path, monkeypatch, command
):
    create_workspace(tmp_path, job={"mode": "plaintext"})
    create_consortium()
    for name in ("connect", "probe"):
        monkeypatch.setattr(Endpoint, name, lambda *arguments: pytest.fail("it connected"))
    arguments = [*ARGUMENTS, "--allow-gradient-sharing"]
    outcome = invoke(command, *arguments)
    assert "--allow-plaintext" in outcome.stdout + outcome.get_error()
    assert invoke("check", *arguments, "--allow-plaintext", "--offline").exit_status == 0
