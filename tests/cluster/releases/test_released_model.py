"""A bank's model file is the intact, newest release of the chain."""

import json
import shutil

import pytest

from cluster.compatibility.archives import extract_run
from duotrain.launcher.results import collect_result
from duotrain.launcher.run_directory import RunDirectory
from duotrain.model_file import MODEL_FILE_NAME, RESULT_FILE_NAME, read_model, read_result
from duotrain.net.identities.identity import load_identity
from duotrain.silo.state_files.release_store import RELEASE_FILE_NAME
from support.cluster_harness import create_workspace
from support.fault_injection import runner
from support.fault_injection.runner import create_run, start_run
from support.release_harness import back_up_servers, expect_halt, release_model, rewind_run

pytestmark = pytest.mark.cluster

SERVER_NAMES = ("orchestrator", "helper")


@pytest.fixture(autouse=True)
def keep_finished_nodes_down(monkeypatch):
    monkeypatch.setattr(runner, "FINISHED_RESTART_DELAY_SECONDS", float("inf"))


def create_validated_workspace(directory, validation=(), **training):
    job = {"data": {"validation_fraction": 0.2}, "training": training}
    job["validation"] = {"interval": 2, **dict(validation)}
    return create_workspace(directory, (200, 100), job)


def read_outputs(directory):
    return (directory / MODEL_FILE_NAME).read_bytes(), read_result(directory)


def read_validations(directory):
    return list(map(json.loads, (directory / "validation.jsonl").read_bytes().splitlines()))


def kill_at_point(run, name, point):
    run.nodes[name].is_supervised = False
    run.control.add_kill(name, point)
    run.control.set_step_limit(None)
    run.wait_until(lambda: run.nodes[name].process.poll(), f"kill {point}")


def test_replay_takes_neither_the_model_nor_the_committed_step_back(tmp_path):
    with start_run(create_validated_workspace(tmp_path, export_interval=2)) as run:
        run.advance_to(7)
        run.wait_until(lambda: run.get_reported_step("bank-000") == 7, "report of step 7")
        with run.take_offline("bank-000"):
            event_count = len(run.control.read_history())
            run.control.add_kill("bank-000", "* store model.safetensors")
        run.wait_until(
            lambda: len(run.control.find_events(node="bank-000", event="apply", step=7)) > 1,
            "replay",
        )
        assert not run.control.find_events(event="kill")
        assert read_model(run.get_state_directory("bank-000") / MODEL_FILE_NAME).step == 6
        events = run.control.read_history()[event_count:]
        reports = [
            item for item in events if (item["node"], item["event"]) == ("bank-000", "report")
        ]
        assert {report["step"] for report in reports} == {7}


def test_crash_leaves_no_result_of_another_model(tmp_path):
    with start_run(create_validated_workspace(tmp_path, export_interval=4)) as run:
        run.advance_to(6)
        kill_at_point(run, "bank-000", "before store result.json")
        directory = run.get_state_directory("bank-000")
        assert read_model(directory / MODEL_FILE_NAME).step == 8
        assert read_result(directory).get("steps", 8) == 8
        run.start_nodes("bank-000")
        run.finish_and_verify()


@pytest.mark.parametrize("damage", ["weight", "truncated result", "metric", "older model"])
def test_damaged_outputs_are_rebuilt_and_never_published(tmp_path, damage):
    workspace = create_validated_workspace(tmp_path, steps=4)
    directory = workspace.run_directory / "bank-000"
    workspace.run_cluster(stop_step=2)
    older_content, _ = read_outputs(directory)
    workspace.run_cluster()
    content, result = read_outputs(directory)
    name, damaged_content = {
        "weight": (MODEL_FILE_NAME, content[:-1] + bytes([content[-1] ^ 1])),
        "truncated result": (RESULT_FILE_NAME, b"{"),
        "metric": (RESULT_FILE_NAME, json.dumps(result | {"validation": {"loss": 0}}).encode()),
        "older model": (MODEL_FILE_NAME, older_content),
    }[damage]
    (directory / name).write_bytes(damaged_content)
    assert workspace.run_cluster().items() >= result.items()
    assert read_outputs(directory) == (content, result)
    assert read_outputs(workspace.run_directory)[0] == content


def test_emptied_silo_gets_the_release_before_the_pruned_checkpoint(tmp_path):
    workspace = create_validated_workspace(tmp_path, export_interval=10, checkpoint_interval=3)
    with start_run(workspace) as run:
        run.advance_to(16)
        directory = run.get_state_directory("bank-000")
        expected_outputs = read_outputs(directory)
        with run.take_offline("bank-000"):
            shutil.rmtree(directory)
        run.advance_to(18)
        assert read_outputs(directory) == expected_outputs
        run.finish_and_verify()


def test_emptied_silo_reports_a_skipped_export_of_release_0_1_0(monkeypatch, tmp_path):
    monkeypatch.setattr(runner, "generate_identity", lambda _, directory: load_identity(directory))
    with start_run(extract_run("6bd944d/sgd", tmp_path)) as run:
        run.advance_to(17)
        directory = run.get_state_directory("bank-000")
        with run.take_offline("bank-000"):
            shutil.rmtree(directory)
        run.advance_to(19)
        assert not (directory / MODEL_FILE_NAME).exists()
        assert "use another bank's copy" in run.read_output("bank-000")
        result = run.finish()
    assert read_result(directory)["model_digest"] == result["model_digest"]


def test_rewind_replaces_the_abandoned_model_and_validations(tmp_path):
    with create_run(create_validated_workspace(tmp_path)) as run:
        release_model(run, 2)
        back_up_servers(run)
        release_model(run, 4)
        directory = run.get_state_directory("bank-000")
        shutil.copytree(directory, run.get_state_directory("spare"))
        release_model(run, 8)
        abandoned_content, _ = read_outputs(directory)
        rewind_run(run)
        assert release_model(run, 4) == run.workspace.run_reference(4)
    assert [entry["step"] for entry in read_validations(directory) if entry["own"]] == [2, 4]
    assert (directory / "model-before-rewind-8.safetensors").read_bytes() == abandoned_content
    run_directory = RunDirectory(run.workspace.run_directory)
    assert collect_result(run_directory, [["spare"]], 4, 1, 0) is None
    (run.get_state_directory("spare") / RELEASE_FILE_NAME).unlink()  # As release 0.1.0 left it.
    assert collect_result(run_directory, [["spare"]], 4, 1, 0) is None
    assert collect_result(run_directory, [["spare", "bank-000"]], 4, 1, 0)["steps"] == 4


def test_own_metrics_survive_a_restart_before_the_validation_is_applied(tmp_path):
    with start_run(create_validated_workspace(tmp_path, steps=4)) as run:
        run.control.add_kill("bank-000", "before store head validation")
        run.finish_and_verify()
    entries = read_validations(run.get_state_directory("bank-000"))
    assert [entry["step"] for entry in entries if entry["own"]] == [2, 4]


def test_coordinators_alone_serve_a_late_bank_after_early_stopping(tmp_path):
    validation = {"early_stopping": {"patience": 1, "min_delta": 10.0}}
    with start_run(create_validated_workspace(tmp_path, validation)) as run:
        kill_at_point(run, "bank-000", "before store head export")
        run.stop_nodes(*run.nodes)
        run.start_nodes(*SERVER_NAMES, "bank-000")
        result = run.wait_until(lambda: read_result(run.get_state_directory("bank-000")), "model")
    assert result == run.workspace.run_reference()


def test_steps_below_the_committed_step_are_refused_without_an_absent_bank(tmp_path):
    with start_run(create_validated_workspace(tmp_path)) as run:
        run.advance_to(3)
        run.stop_nodes(*run.nodes)
        assert "has committed 3 steps" in expect_halt(run, 2, "orchestrator", "bank-000")
