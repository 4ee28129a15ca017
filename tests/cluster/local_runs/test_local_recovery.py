"""`local` and its run directory after damage, a stop or a fork."""

import dataclasses
import json
import multiprocessing
import os
import shutil

import pytest

from duotrain import api
from duotrain.launcher.local import Launcher, LocalOptions, RunStoppedError
from duotrain.report.page import write_report_page
from support.cluster_harness import create_workspace, run_cli, wait_until

pytestmark = pytest.mark.cluster
ENDLESS_JOB = {"training": {"steps": 10**6}}


@pytest.mark.parametrize("is_removed", [True, False])
def test_local_resumes_after_damage_to_the_orchestrator(tmp_path, is_removed):
    workspace = create_workspace(tmp_path, (90, 10))
    workspace.run_cluster(stop_step=5)
    if is_removed:
        shutil.rmtree(workspace.run_directory / "orchestrator")
    else:
        os.truncate(workspace.run_directory / "orchestrator" / "chain.sqlite", 5000)
    process = run_cli("local", *workspace.get_arguments())
    assert process.returncode == 0, process.stderr
    assert "Silo bank-000: 90 rows" in process.stderr
    assert workspace.compute_reference_digest() in process.stdout


def test_a_stop_reports_the_last_committed_step(tmp_path):
    workspace = create_workspace(tmp_path, (90, 10), ENDLESS_JOB)
    launcher = Launcher(LocalOptions(*dataclasses.astuple(workspace)))

    def stop_after_further_commits(status):
        if status.committed_step:
            wait_until(lambda: len(workspace.read_log()) > status.committed_step, "next commit")
            launcher.request_stop()

    with pytest.raises(RunStoppedError) as raised:
        launcher.run(stop_after_further_commits)
    assert f"stopped after step {len(workspace.read_log('helper'))};" in str(raised.value)


def test_a_forked_process_does_not_keep_the_run_locked(tmp_path):
    workspace = create_workspace(tmp_path, (90, 10), ENDLESS_JOB)
    context = multiprocessing.get_context("fork")
    has_started, should_exit = context.Event(), context.Event()
    child = context.Process(target=lambda: (has_started.set(), should_exit.wait()), daemon=True)
    with workspace.start_cluster() as cluster:
        cluster.wait_until_step(1)
        child.start()
        assert has_started.wait(60)
        cluster.launcher.request_stop()
        with pytest.raises(RunStoppedError):
            cluster.wait_for_result()
    try:
        assert api.get_status(workspace.run_directory).state == "stopped"
    finally:
        child.kill()
        child.join()


def test_report_lists_the_events_of_directories_with_equal_names(tmp_path):
    workspace = create_workspace(tmp_path, (90, 10))
    workspace.run_cluster(stop_step=1)
    directories = sorted(workspace.run_directory.glob("*/worker-0"))
    for directory in directories:
        event = {"time": 1.0, "event": "refusal", "reason": f"refused by {directory.parent.name}"}
        (directory / "events.jsonl").write_text(json.dumps(event) + "\n")
    write_report_page(workspace.run_directory / "helper", tmp_path / "report.html", directories)
    page = (tmp_path / "report.html").read_text()
    for name in "orchestrator", "helper":
        assert f"refused by {name}" in page
        assert f"{name}/worker-0" in page
