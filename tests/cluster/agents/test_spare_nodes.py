"""Real agents, when a node with a spare fails or a bank leaves in mid-run."""

import json
import os
import signal
from pathlib import Path

import pytest

from duotrain import api
from duotrain.agent.spare_nodes import has_elected_node
from duotrain.errors import ConfigError
from duotrain.storage.state_directory import LOCK_FILE_NAME
from support.agent_harness import ALPHA, BETA, ENDLESS_JOB, GAMMA, SERVERS, create_agent_consortium
from support.cluster_harness import wait_until

pytestmark = pytest.mark.cluster


@pytest.fixture
def agents(tmp_path):
    with create_agent_consortium(tmp_path) as consortium:
        yield consortium


def wait_for_progress(agents, machine, run_id):
    step = agents.wait_for_run(machine, run_id, "training").committed_step
    agents.wait_for_run(machine, run_id, "training", lambda run: run.committed_step > step + 20)


def test_replica_one_serves_after_replica_zero_has_failed(agents):
    agents.start_agents()
    agents.start_agent(replica := f"{BETA}.1", "--replica", "1")
    (run_id,) = agents.submit_job(ENDLESS_JOB)
    wait_for_progress(agents, replica, run_id)
    (agents.directory / "all" / f"{BETA}.parquet").rename(agents.directory / "moved.parquet")
    agents.stop_agent(BETA, signal.SIGTERM)
    agents.start_agents()
    agents.wait_for_run(ALPHA, run_id, "training", lambda run: "the silo failed" in run.reason)
    agents.wait_for_run(BETA, run_id, "training", lambda run: f"{BETA}.parquet" in run.reason)
    wait_for_progress(agents, ALPHA, run_id)
    agents.stop_agent(replica, signal.SIGTERM)
    agents.start_agent(replica, "--replica", "1")
    agents.wait_for_run("north", run_id, "failed")


def test_fetch_gives_replica_one_the_model(agents):
    agents.start_agents()
    (run_id,) = agents.submit_job()
    digest = agents.wait_for_run(BETA, run_id, "finished").model_digest
    agents.start_agent(replica := f"{BETA}.1", "--replica", "1")
    agents.wait_for_run(replica, run_id, "finished", lambda run: "lacks the result" in run.reason)
    agents.amend_run(run_id)
    agents.wait_for_run(replica, run_id, "finished", lambda run: run.model_digest == digest)
    agents.wait_for_run("north", run_id, "finished", lambda run: not run.reason)


def test_fetch_that_a_servers_policy_refuses_shows_the_refusal(agents):
    agents.start_agents()
    (run_id,) = agents.submit_job()
    for name in *SERVERS, ALPHA, BETA:
        agents.wait_for_run(name, run_id, "finished")
    agents.write_policy("south", max_steps=1)
    wait_until(lambda: "reloaded" in (agents.directory / "south.log").read_text(), "reload")
    agents.amend_run(run_id)
    for name in BETA, "north":
        agents.wait_for_run(name, run_id, "finished", lambda run: "max_steps is 1" in run.reason)


@pytest.mark.parametrize("node_name", ["worker-0", "coordinator"])
def test_run_finishes_without_a_failed_node_of_a_server(agents, node_name):
    has_standby = node_name == "coordinator"
    agents.write_consortium([ALPHA, BETA], has_standby, worker_count=2 - has_standby)
    agents.write_policy(BETA, approval="manual")
    agents.start_agents()
    (run_id,) = agents.submit_job()
    files = agents.get_run_files("north", run_id)
    (files.path / node_name / LOCK_FILE_NAME).mkdir(parents=True)  # The node cannot open it.
    api.approve_runs(run_id, agents.get_state_directory(BETA))
    digest = agents.wait_for_run(BETA, run_id, "finished").model_digest
    run = agents.wait_for_run("north", run_id, "finished")
    assert Path(run.state_dir).name == ("standby" if has_standby else "coordinator")
    assert run.committed_step == agents.wait_for_run(BETA, run_id, "finished").committed_step
    assert list(files.read_failures(0)) == [node_name]
    assert digest == agents.compute_reference_digest(agents.directory / "job.toml")


def fail_coordinator(agents, run_id):
    """Kill north's first coordinator, whose restart then cannot open its lock file."""
    directory = agents.get_run_files("north", run_id).path
    (lock_path := directory / "coordinator" / LOCK_FILE_NAME).unlink()
    lock_path.mkdir()
    process_ids = json.loads((directory / "processes.json").read_text())
    os.kill(process_ids["coordinator"][0], signal.SIGKILL)
    return lock_path


@pytest.mark.parametrize("has_term_file", [True, False])
def test_run_fails_with_a_coordinator_that_has_continued_without_its_standby(agents, has_term_file):
    """Without the term file, only the standby can tell, after its return."""
    agents.write_consortium([ALPHA, BETA], has_standby=True)
    agents.start_agent("north", "--node", "coordinator", "--node", "worker-0")
    agents.start_agent("north.second", "--node", "standby")
    agents.start_agents()
    (run_id,) = agents.submit_job(ENDLESS_JOB)
    wait_for_progress(agents, "north.second", run_id)
    agents.stop_agent("north.second", signal.SIGTERM)
    launch = agents.get_run_files("north", run_id).read_launch()
    wait_until(lambda: has_elected_node(launch, ["coordinator"]), "election")
    wait_for_progress(agents, ALPHA, run_id)
    if not has_term_file:
        (agents.get_run_files("north", run_id).path / "coordinator" / "term.v1").unlink()
    lock_path = fail_coordinator(agents, run_id)
    if not has_term_file:
        agents.wait_for_run(ALPHA, run_id, "training", lambda run: "coordinator" in run.reason)
        agents.start_agent("north.second", "--node", "standby")
    for name in agents.processes:
        agents.wait_for_run(name, run_id, "failed")
    assert "Cannot access" in agents.wait_for_run(ALPHA, run_id, "failed").reason
    lock_path.rmdir()
    if has_term_file:
        agents.start_agent("north.second", "--node", "standby")
    agents.amend_run(run_id)
    wait_until(lambda: api.list_runs(agents.get_state_directory(ALPHA))[0].is_open, "reopened run")
    wait_for_progress(agents, ALPHA, run_id)


def cancel_without_confirmation(agents):
    """Cancel a run at ALPHA's replica 0 while both servers' agents are down."""
    agents.start_agents()
    agents.start_agent(replica := f"{ALPHA}.1", "--replica", "1")
    (run_id,) = agents.submit_job(ENDLESS_JOB)
    wait_for_progress(agents, replica, run_id)
    for name in SERVERS:
        agents.stop_agent(name)
    with pytest.raises(ConfigError, match="no server's agent has confirmed"):
        api.cancel_runs(run_id, agents.get_state_directory(ALPHA))
    return run_id, replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only agents relay a cancellation")
def test_cancellation_stops_training_while_only_the_servers_agents_are_down(agents):
    run_id, replica = cancel_without_confirmation(agents)
    files, replica_files = (agents.get_run_files(name, run_id) for name in (ALPHA, replica))
    wait_until(lambda: not files.has_runner(), "end of the cancelled runner")

    def read_step():
        return api.list_runs(agents.get_state_directory(BETA))[0].committed_step

    max_step = read_step() + 100
    wait_until(lambda: read_step() > max_step or not replica_files.has_runner(), "steps or a stop")
    assert read_step() <= max_step


def test_unconfirmed_cancellation_is_shown_until_it_stops_the_other_replica(agents):
    run_id, replica = cancel_without_confirmation(agents)
    assert "may continue the run" in agents.wait_for_run(ALPHA, run_id, "cancelled").reason
    agents.start_agents()
    agents.wait_for_run(ALPHA, run_id, "cancelled", lambda run: "may continue" not in run.reason)
    files = agents.get_run_files(replica, run_id)
    wait_until(lambda: not files.has_runner(), "end of the replica's runner")
    assert not list(agents.directory.glob("state/**/model.safetensors"))


def test_remaining_parties_release_the_model_without_a_departed_bank(agents):
    agents.write_consortium([ALPHA, BETA, GAMMA])
    agents.start_agents()
    (run_id,) = agents.submit_job(ENDLESS_JOB)
    wait_for_progress(agents, ALPHA, run_id)
    agents.stop_agent(GAMMA, signal.SIGTERM)
    agents.wait_for_run("north", run_id, "training", lambda run: GAMMA in run.waiting_for)
    agents.stop_agent(BETA, signal.SIGTERM)
    run = agents.wait_for_run("north", run_id, "training", lambda run: BETA in run.waiting_for)
    step = run.committed_step
    expected_digest = agents.compute_reference_digest(agents.directory / "job.toml", steps=step)
    agents.replace_disk(BETA)  # No file of this machine has the departed bank's certificate.
    agents.write_consortium([ALPHA, BETA])
    for name in *SERVERS, ALPHA:
        log_path = agents.directory / f"{name}.log"
        wait_until(lambda path=log_path: "reloaded" in path.read_text(), "reload")
    agents.start_agents()
    agents.amend_run(run_id, release_step=step)
    for name in ALPHA, BETA:
        assert agents.wait_for_run(name, run_id, "finished").model_digest == expected_digest
    for name in SERVERS:
        agents.wait_for_run(name, run_id, "finished")
