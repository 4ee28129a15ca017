"""The validation that a release without a bank omitted, after that bank has returned."""

from unittest import mock

import pyarrow.parquet
import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.model_file import read_result
from duotrain.protocol.messages import FailedCheck
from duotrain.runtime.failed_checks import FailedCheckFile, clear_failed_check
from duotrain.runtime.run_end import RUN_END_FILE_NAME
from duotrain.storage.state_file import StateFile
from support.cluster_harness import create_table, create_workspace
from support.fault_injection import runner
from support.release_harness import (
    REFUSING_NAME,
    create_private_run,
    interrupt_release,
    list_steps,
    release_model,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster

WORKER_NAMES = [f"{name}/worker-0" for name in SERVER_NAMES]


@pytest.mark.parametrize("has_earlier_format", [False, True])
@pytest.mark.parametrize(("step_count", "stop_step"), [(3, None), (20, 3)])
def test_repeated_release_with_every_bank_adds_the_omitted_validation(
    tmp_path, step_count, stop_step, has_earlier_format
):
    job = {"data": {"validation_fraction": 0.1}, "training": {"steps": step_count}}
    workspace = create_workspace(tmp_path, (200, 100), job)
    with runner.create_run(workspace) as run:
        interrupt_release(run, 3, "validation")
    data_path = workspace.data_directory / "bank-000.parquet"
    moved_path = data_path.rename(tmp_path / data_path.name)
    assert "validation" not in workspace.run_cluster(stop_step=3)
    moved_path.rename(data_path)
    if has_earlier_format:
        store_ends_like_release_0_2_0(workspace, is_final=stop_step is None)
    assert "validation" in (expected := workspace.run_reference(3))
    for _ in range(2):
        assert workspace.run_cluster(stop_step=stop_step).items() >= expected.items()
        assert list_steps(run, "validation") == [3]


def store_ends_like_release_0_2_0(workspace, is_final):
    """That release had no `may_reopen`, and every server process stored a final end."""
    path = workspace.run_directory / "orchestrator" / RUN_END_FILE_NAME
    key, fields = StateFile(path, tuple).read_value()
    del fields["may_reopen"]
    for name in [*SERVER_NAMES, *WORKER_NAMES] if is_final else ["orchestrator"]:
        file = StateFile(workspace.run_directory / name / RUN_END_FILE_NAME, tuple)
        file.replace_value((key, fields | {"is_final": is_final}))


def release_without_bank(run):
    interrupt_release(run, 3, "validation")
    run.nodes["orchestrator"].flags |= {"absence-timeout": 1, "linger": 1}
    start_until_step(run, 3, REFUSING_NAME)
    run.wait_until(lambda: run.nodes["orchestrator"].finished_at, "the end of the run")
    run.stop_nodes(*run.nodes)
    assert (list_steps(run, "validation"), list_steps(run, "export")) == ([], [3])


@pytest.mark.parametrize(
    "absent_names",
    [["bank-000", *WORKER_NAMES], ["bank-000"], WORKER_NAMES[:1], WORKER_NAMES[1:]],
    ids=["only-coordinators", "other-bank", "orchestrator-worker", "helper-worker"],
)
def test_late_silo_finishes_without_every_party_and_a_validation_can_follow(tmp_path, absent_names):
    """The validation needs no consent, because the banks already have that model."""
    with create_private_run(tmp_path, steps=3) as run:
        release_without_bank(run)
        run.nodes["orchestrator"].flags["linger"] = 600
        start_until_step(run, None, *absent_names)
        run.wait_until(lambda: run.nodes[REFUSING_NAME].finished_at, "the exit of the late silo")
        run.stop_nodes(*run.nodes)
        expected = run.workspace.run_reference()
        result = read_result(run.get_state_directory(REFUSING_NAME))
        assert result == {"steps": 3, "model_digest": expected["model_digest"]}
        run.nodes["orchestrator"].flags["absence-timeout"] = "inf"
        assert release_model(run, None) == expected


def test_restarted_orchestrator_exits_without_any_other_party(tmp_path):
    with create_private_run(tmp_path, steps=3) as run:
        release_without_bank(run)
        run.start_nodes("orchestrator")
        assert run.wait_until(lambda: run.nodes["orchestrator"].finished_at, "an exit with 0")


def kill_during_added_validation(run, name, kill_point):
    """The orchestrator has stored the validation's record, and the helper has not."""
    release_without_bank(run)
    run.nodes["orchestrator"].flags["absence-timeout"] = "inf"
    run.control.add_kill(name, kill_point)
    start_until_step(run, None)
    run.nodes[name].is_supervised = False
    run.wait_until(lambda: run.nodes[name].process.poll(), "kill")
    run.stop_nodes(*run.nodes)
    run.nodes["orchestrator"].flags["absence-timeout"] = 0


def test_run_does_not_end_while_the_added_validation_is_pending(tmp_path):
    with create_private_run(tmp_path, steps=3) as run:
        kill_during_added_validation(run, "helper", "before store record validation")
        event_count = len(run.read_events("orchestrator", "waiting"))
        run.start_nodes("orchestrator")
        orchestrator = run.nodes["orchestrator"]

        def has_reported_two_waits():
            return len(run.read_events("orchestrator", "waiting")) >= event_count + 2

        run.wait_until(lambda: orchestrator.finished_at or has_reported_two_waits(), "exit or wait")
        assert orchestrator.finished_at is None
        run.stop_nodes("orchestrator")
        orchestrator.flags["absence-timeout"] = "inf"
        assert release_model(run, None) == run.workspace.run_reference()


def test_export_after_the_added_validation_does_not_wait_for_a_finished_silo(tmp_path):
    with create_private_run(tmp_path, steps=3) as run:
        kill_during_added_validation(run, "orchestrator", "after store record validation")
        start_until_step(run, None, "bank-000")
        run.wait_until(lambda: run.nodes[REFUSING_NAME].finished_at, "the exit of the late silo")
        assert read_result(run.get_state_directory(REFUSING_NAME)) == run.workspace.run_reference()


def test_release_step_of_a_job_without_validation_rows_stays_ended(tmp_path):
    """Its stored end has no `may_reopen`, like one of 0.2.0."""
    with runner.create_run(
        create_workspace(tmp_path, (200, 100), {"training": {"steps": 3}})
    ) as run:
        run.set_run_table(release_step=3)
        release_model(run, None)
        paths = [run.get_state_directory(name) / RUN_END_FILE_NAME for name in SERVER_NAMES]
        contents = [path.read_bytes() for path in paths]
        for name, path, content in zip(SERVER_NAMES, paths, contents, strict=True):
            node = run.nodes[name]
            node.flags["linger"] = 1
            run.start_nodes(name)
            run.wait_until(
                lambda node=node, path=path: node.finished_at or not path.exists(), "exit"
            )
            assert path.read_bytes() == content


def test_validation_of_files_is_added_after_a_failed_check_is_cleared(tmp_path):
    workspace = create_workspace(tmp_path, (200, 100), {"training": {"steps": 20}})
    (validation_directory := workspace.data_directory / "validation").mkdir()
    pyarrow.parquet.write_table(create_table(50, 7), validation_directory / "bank-000.parquet")
    expected = workspace.run_reference(3)
    with runner.create_run(workspace) as run:
        train_until_step(run, 3)
        index = run.read_chain("helper").entries[-1].record.index + 1
        directories = [run.get_state_directory(name) for name in (*SERVER_NAMES, "bank-000")]
        for directory in directories:
            file = FailedCheckFile(directory, mock.Mock(party_name=directory.name))
            file.record_failure(FailedCheck(index, "injected failure"), "bank-000")
        run.set_run_table(release_step=3)
        run.nodes["orchestrator"].flags["absence-timeout"] = "inf"
        for _ in range(2):
            assert "validation" not in release_model(run, None)
        for name in run.nodes:
            clear_failed_check(run.get_state_directory(name))
        assert release_model(run, None) == expected
        assert list_steps(run, "validation") == [3]
