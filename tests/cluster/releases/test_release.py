"""Promise P6, and the release of the last committed model after a range error or a bank's exit."""

import json
import re
import shutil

import numpy as np
import pyarrow as pa
import pytest

from duotrain.commit.record import compute_payload_digest
from duotrain.errors import ConfigError, DuotrainError, RangeError
from support.cluster_harness import create_table, create_workspace, run_cli
from support.fault_injection import runner
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster

SERVERS = ("orchestrator", "helper")
PRIVATE_JOB = {"model": {"silo": []}, "data": {"validation_fraction": 0.1}}


@pytest.fixture(autouse=True)
def keep_finished_nodes_down(monkeypatch):
    monkeypatch.setattr(runner, "FINISHED_RESTART_DELAY_SECONDS", float("inf"))


def set_flags(run, names, **flags):
    for name in names:
        run.nodes[name].flags |= {key.replace("_", "-"): value for key, value in flags.items()}


def list_kinds(run, step):
    records = [entry.record for entry in run.read_chain("helper").entries]
    return [record.kind for record in records if record.step == step]


def test_early_end_needs_both_operators_and_no_rows_follow_without_every_consent(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100), PRIVATE_JOB)
    with create_run(workspace) as run:
        run.control.set_release_minimums()
        run.control.allow_steps_option()
        set_flags(run, ["bank-001"], allow_gradient_sharing=None)
        set_flags(run, ["orchestrator"], steps=5)
        set_flags(run, ["helper"], steps=6)
        run.control.set_step_limit(None)
        run.start_nodes(*run.nodes)
        for name in SERVERS:
            run.wait_for_refusal(name, "--steps 5")
        run.wait_until_awaited("helper")
        assert list_kinds(run, 5) == ["step"]
        with run.take_offline("helper"):
            set_flags(run, ["helper"], steps=5)
        assert run.finish() == workspace.run_reference(5)

        set_flags(run, SERVERS, steps=None)
        run.start_nodes(*run.nodes)
        for name in ("orchestrator/worker-0", "helper/worker-0"):  # They may connect too late.
            run.nodes[name].is_supervised = False
        line = run.expect_failures(*SERVERS, *run.silo_names)[0]
        run.stop_nodes(*run.nodes)
        assert "bank-001" in line
        assert "--allow-gradient-sharing" in line
        assert list_kinds(run, 6) == []

        set_flags(run, ["bank-001"], allow_gradient_sharing=True)
        run.start_nodes(*run.nodes)
        assert run.finish() == workspace.run_reference()


@pytest.mark.parametrize("bug", ["ignore_consent_at_orchestrator", "ignore_consent_at_servers"])
def test_helper_and_silo_each_refuse_rows_after_a_release(tmp_path, bug):
    with create_run(create_workspace(tmp_path, (200, 100), PRIVATE_JOB), planted_bug=bug) as run:
        run.control.set_release_minimums()
        run.control.allow_steps_option()
        set_flags(run, ["bank-001"], allow_gradient_sharing=None)
        set_flags(run, SERVERS, steps=2)
        run.start_nodes(*run.nodes)
        run.finish()
        set_flags(run, SERVERS, steps=None)
        run.start_nodes(*run.nodes)
        for node in run.nodes.values():
            node.is_supervised = False
        assert "step 2 has been released" in run.wait_for_failure("bank-001")
        assert list_kinds(run, 3) == []


def test_no_step_follows_the_validation_of_an_interrupted_release(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100), PRIVATE_JOB)
    with create_run(workspace) as run:
        run.control.set_release_minimums()
        run.control.allow_steps_option()
        set_flags(run, ["bank-001"], allow_gradient_sharing=None)
        set_flags(run, SERVERS, steps=2)
        run.control.set_step_limit(None)
        run.control.add_kill("orchestrator", "before store record export")
        run.start_nodes(*run.nodes)
        run.nodes["orchestrator"].is_supervised = False
        run.wait_until(lambda: run.nodes["orchestrator"].process.poll(), "kill")
        run.stop_nodes(*run.nodes)
        set_flags(run, SERVERS, steps=None)
        run.start_nodes(*run.nodes)
        for node in run.nodes.values():
            node.is_supervised = False
        assert "validation for a release at step 2" in run.wait_for_failure("orchestrator")
        run.stop_nodes(*run.nodes)
        assert (list_kinds(run, 2), list_kinds(run, 3)) == (["step", "validation"], [])

        set_flags(run, SERVERS, steps=2)
        run.start_nodes(*run.nodes)
        assert run.finish() == workspace.run_reference(2)


def test_helper_and_silos_refuse_an_end_without_a_release(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100))
    with start_run(workspace, planted_bug="end_run_without_export") as run:
        run.control.set_step_limit(None)
        for node in run.nodes.values():
            node.is_supervised = False
        assert "does not match the chain" in run.wait_for_failure("helper")
        for name in run.silo_names:
            assert re.search("without a model|does not match", run.wait_for_failure(name))


def test_banks_without_silo_weights_get_no_clip_factor(tmp_path):
    """It would give them the gradient's norm, which shows the batches that have a rare row."""
    job = PRIVATE_JOB | {"training": {"max_grad_norm": 0.01}}
    with create_run(create_workspace(tmp_path, (200, 100), job)) as run:
        run.start_nodes(*run.nodes)
        run.finish_and_verify()
        records = [entry.record for entry in run.read_chain("helper").entries]
    digests = {record.payload_digests["released"] for record in records if record.kind == "step"}
    assert digests == {compute_payload_digest(np.empty(0, np.int64))}


def test_early_stopping_needs_no_steps_option(tmp_path):
    validation = {"interval": 2, "early_stopping": {"patience": 1, "min_delta": 10.0}}
    workspace = create_workspace(tmp_path, (200, 100), PRIVATE_JOB | {"validation": validation})
    with create_run(workspace) as run:
        run.start_nodes(*run.nodes)
        assert run.finish_and_verify()["steps"] == 4


@pytest.mark.parametrize(
    "overrides",
    [{}, {"checkpoint_interval": 1, "export_interval": 150}],
    ids=["plain", "export-interval"],
)
@pytest.mark.parametrize("validation", [{}, {"interval": 1}], ids=["step", "validation"])
def test_range_error_names_the_steps_value_that_releases_the_model(tmp_path, overrides, validation):
    table = create_table(300)
    table = table.append_column("target", pa.array(3 + np.array(table["f0"])))
    job = {
        "data": {"label": "target", "validation_fraction": 0.1},
        "model": {
            "silo": [],
            "server": [{"type": "linear", "out_features": 1}],
            "loss": {"type": "mse"},
        },
        "training": {"optimizer": {"type": "sgd", "lr": 0.01}, "steps": 200, **overrides},
        "validation": validation,
        "precision": {"weight_limit": 1},
    }
    workspace = create_workspace(tmp_path, (200, 100), job, table)
    with pytest.raises(DuotrainError, match="norm limit") as failure:
        workspace.run_cluster()
    step = int(re.search(r"--steps (\d+)", str(failure.value))[1])
    assert step == len(workspace.read_log()) > 0
    with pytest.raises(RangeError, match=f"--steps {step}$"):
        workspace.run_reference()
    result = workspace.run_cluster(stop_step=step)
    assert (result["steps"], "validation" in result) == (step, False)
    assert result["model_digest"] == workspace.compute_reference_digest(step)


def leave_out_first_bank(run, step):
    """Restart every other node for a release at step."""
    set_flags(run, SERVERS, steps=step, linger=1)
    set_flags(run, ["orchestrator"], absence_timeout=3)
    run.start_nodes(*(name for name in run.nodes if name != "bank-000"))


def wait_for_results(run, names):
    nodes = [node for node in run.nodes.values() if node.is_supervised]
    run.wait_until(lambda: all(node.finished_at for node in nodes), "exit of every node")
    paths = [run.get_state_directory(name) / "result.json" for name in names]
    return [json.loads(path.read_bytes()) for path in paths]


def test_release_needs_no_absent_bank_and_the_run_can_resume_with_it(tmp_path):
    job = PRIVATE_JOB | {"training": {"checkpoint_interval": 100}, "validation": {"interval": 4}}
    workspace = create_workspace(tmp_path, (50, 200, 100), job)
    with create_run(workspace) as run:
        run.control.set_release_minimums()
        run.control.allow_steps_option()
        run.start_nodes(*run.nodes)
        run.advance_to(3)
        run.control.add_kill("orchestrator", "before store record validation")
        run.nodes["orchestrator"].is_supervised = False
        run.control.set_step_limit(4)
        run.wait_until(lambda: run.nodes["orchestrator"].process.poll(), "kill")
        run.stop_nodes(*run.nodes)
        leave_out_first_bank(run, 4)
        for result in wait_for_results(run, ["bank-001", "bank-002"]):
            assert result["model_digest"] == workspace.compute_reference_digest(4)
        assert "bank-000" in run.read_events("orchestrator", "warning")[0]["reason"]

        set_flags(run, SERVERS, steps=None)
        run.start_nodes(*run.nodes)
        assert run.finish() == workspace.run_reference()
        assert list_kinds(run, 4) == ["step", "export", "validation"]


def test_present_bank_still_exposes_servers_that_both_lost_steps(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100))
    with start_run(workspace) as run:
        run.advance_to(3)
        with run.take_offline(*SERVERS):
            for name in SERVERS:
                shutil.copytree(run.get_state_directory(name), tmp_path / name)
        run.advance_to(8)
        run.stop_nodes(*run.nodes)
        for name in SERVERS:
            shutil.rmtree(run.get_state_directory(name))
            shutil.copytree(tmp_path / name, run.get_state_directory(name))
        leave_out_first_bank(run, 3)
        for node in run.nodes.values():
            node.is_supervised = False
        assert "The servers lack record" in run.wait_for_failure("bank-001")
        assert list_kinds(run, 3) == ["step"]


def test_local_run_releases_the_model_without_a_removed_data_file(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100))
    with start_run(workspace) as run:
        run.advance_to(3)
    expected_digest = workspace.compute_reference_digest(3)
    (workspace.data_directory / "bank-000.parquet").unlink()
    with pytest.raises(ConfigError, match=r"lacks bank-000.*--steps 3"):
        workspace.run_cluster()
    outcome = run_cli("local", *workspace.get_arguments(), "--steps", 3)
    assert expected_digest in outcome.stdout
    assert "warning: the model of step 3 is released without bank-000" in outcome.stderr


def test_release_at_an_interval_export_has_the_validation(tmp_path):
    job = {"data": {"validation_fraction": 0.1}, "training": {"export_interval": 3}}
    workspace = create_workspace(tmp_path, (200, 100), job)
    with start_run(workspace) as run:
        run.advance_to(3)
        run.wait_until(lambda: list_kinds(run, 3)[-1:] == ["export"], "the export of step 3")
    expected = workspace.run_reference(3)
    assert "validation" in expected
    for _ in range(2):
        assert workspace.run_cluster(stop_step=3).items() >= expected.items()
        assert list_kinds(run, 3)[-3:] == ["export", "validation", "export"]
    assert workspace.run_cluster().items() >= workspace.run_reference().items()


def test_interrupted_release_without_a_bank_adds_no_second_export(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100), {"data": {"validation_fraction": 0.1}})
    with start_run(workspace) as run:
        run.advance_to(3)
    (workspace.data_directory / "bank-000.parquet").unlink()
    for _ in range(2):
        assert "validation" not in workspace.run_cluster(stop_step=3)
        assert list_kinds(run, 3) == ["step", "export"]
        (run.get_state_directory("orchestrator") / "finished.v1").unlink()
