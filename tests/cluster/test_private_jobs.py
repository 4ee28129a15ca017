"""Jobs whose loss runs on shares, with banks that give no consent."""

import numpy as np
import pyarrow as pa
import pytest

from cluster_harness import create_table, create_workspace
from duotrain.errors import RangeError
from fault_injection.runner import create_run
from scale_harness import list_layers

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
    ],
    ids=["bce", "focal", "mse-defer", "plaintext"],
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
