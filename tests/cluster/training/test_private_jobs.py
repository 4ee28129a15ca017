"""Jobs whose loss runs on shares, with banks that give no consent."""

import numpy as np
import pyarrow as pa
import pytest

from cluster.compatibility.archives import RUNS, extract_run
from duotrain.errors import RangeError
from duotrain.net.identities.identity import load_identity
from support.cluster_harness import create_table, create_workspace
from support.fault_injection import runner
from support.fault_injection.runner import create_run
from support.release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    REFUSING_NODES,
    expect_halt,
    list_steps,
    release_model,
)
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster


def start_without_consent(run):
    run.control.set_release_minimums()
    for name in run.silo_names:
        run.nodes[name].flags["allow-gradient-sharing"] = None
    run.start_nodes(*run.nodes)


@pytest.mark.parametrize(
    ("mode", "model", "training"),
    [
        ("secure", {"loss": {"type": "bce", "pos_weight": 20.5}}, {"optimizer": {"type": "adam"}}),
        ("secure", {"loss": {"type": "focal"}, "server": list_layers(5, 3, 1)}, {}),
        (
            "secure",
            {"loss": {"type": "mse"}, "server": list_layers(1)},
            {"straggler_policy": "defer", "min_contributing_silos": 1},
        ),
        ("plaintext", {}, {}),
        (
            "secure",
            {"silo": list_layers(12, 8), "freeze_silo": True},
            {"max_grad_norm": 0.1, "checkpoint_interval": 3},
        ),
    ],
    ids=["bce", "focal", "mse-defer", "plaintext", "frozen"],
)
def test_run_survives_restarts_and_equals_the_reference(tmp_path, mode, model, training):
    job = {"mode": mode, "model": {"silo": [], **model}, "training": {"steps": 8, **training}}
    with create_run(create_workspace(tmp_path, (200, 100), job)) as run:
        start_without_consent(run)
        for step, name in (2, "helper/worker-0"), (4, "bank-001"), (6, "orchestrator"):
            run.advance_to(step)
            run.stop_nodes(name)
            run.start_nodes(name)
        assert run.finish_and_verify()["steps"] == 8


def test_intermediate_validations_and_early_stopping_need_only_their_own_consent(tmp_path):
    """The [run] table is not the default, and does not name the step of the early stop."""
    job = {
        "data": {"validation_fraction": 0.2},
        "model": {"silo": []},
        "training": {"steps": 20},
        "validation": {"interval": 2, "early_stopping": {"patience": 2, "min_delta": 10}},
    }
    with create_run(create_workspace(tmp_path, (200, 100), job)) as run:
        run.set_run_table(id="first")
        for name in run.silo_names:
            run.nodes[name].flags["allow-intermediate-validation"] = True
        start_without_consent(run)
        run.advance_to(3)
        run.stop_nodes("bank-001", "helper")
        run.start_nodes("bank-001", "helper")
        assert run.finish_and_verify()["steps"] == 6
        assert (list_steps(run, "validation"), list_steps(run, "export")) == ([2, 4, 6], [6])


@pytest.mark.parametrize(("planted_bug", "node_name"), REFUSING_NODES)
def test_further_steps_of_a_stored_private_run_need_consent(
    tmp_path, monkeypatch, planted_bug, node_name
):
    name = "d26514a/server_only_interrupted"
    workspace, expected = extract_run(name, tmp_path), RUNS[name]
    monkeypatch.setattr(runner, "generate_identity", lambda _, path: load_identity(path))
    with create_run(workspace, planted_bug=planted_bug) as run:
        run.control.set_release_minimums()
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        line = expect_halt(run, None, node_name)
        assert "began before release 0.3.0" in line
        assert REFUSING_NAME in line
        assert list_steps(run, "step")[-1] == expected["stop_step"]
        if not planted_bug:  # The run can still end at its committed step.
            result = release_model(run, expected["stop_step"])
            assert result["model_digest"] == workspace.compute_reference_digest(replay=True)


def test_row_above_the_gradient_limit_ends_the_run_as_in_the_reference(tmp_path):
    table = create_table(300)
    table = table.append_column("target", pa.array(np.r_[np.full(200, 0.0), np.full(100, 8000.0)]))
    job = {
        "data": {"label": "target"},
        "model": {"silo": [], "loss": {"type": "mse"}},
        "precision": {"gradient_scale": 1},  # This skips the trial that would refuse the targets.
    }
    workspace = create_workspace(tmp_path, (200, 100), job, table)
    message = "a row's loss gradient exceeds"
    with pytest.raises(RangeError, match=message):
        workspace.run_reference()
    with create_run(workspace) as run:
        run.control.set_step_limit(None)
        start_without_consent(run)
        for node in run.nodes.values():
            node.is_supervised = False
        line = run.wait_for_failure("orchestrator")
        assert message in line
        assert "in any bank's part of the batch" in line  # The reporter only opened the check.
        assert [entry.record.kind for entry in run.read_chain("helper").entries] == ["setup"]
