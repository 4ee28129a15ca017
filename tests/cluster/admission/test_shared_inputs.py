"""A node whose inputs differ from the other parties' is refused, and the others keep running."""

import shutil

import msgspec
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.config.consortium import Silo, write_consortium
from duotrain.net.identities.identity import generate_identity
from support.cluster_harness import (
    DIVIDED_LAYERS,
    create_table,
    create_workspace,
    run_cli,
    write_job,
)
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster

COORDINATOR_NAMES = "orchestrator", "helper"
WORKER_NAMES = "orchestrator/worker-0", "helper/worker-0"


def write_other_consortium(run, **changes):
    path = run.control.directory / "other.toml"
    write_consortium(path, msgspec.structs.replace(run.consortium, **changes))
    return path


def run_check(run, name, consortium_path):
    flags = run.nodes[name].flags
    arguments = [f"--{key}={flags[key]}" for key in ("job", "identity", "state-dir", "data")]
    return run_cli("check", *arguments, "--consortium", consortium_path, "--allow-gradient-sharing")


def verify_refusal_and_recovery(run, name, consortium_path, expected_text):
    """Restart one node with another file, and then with its own. No node may exit."""
    run.advance_to(3)
    flags = run.nodes[name].flags
    original_path = flags["consortium"]
    if name in run.silo_names:
        result = run_check(run, name, consortium_path)
        assert result.returncode
        assert expected_text in " ".join(result.stdout.split())
    with run.take_offline(name):
        flags["consortium"] = consortium_path
    run.wait_for_refusal(name, expected_text)
    with run.take_offline(name):
        flags["consortium"] = original_path
    run.finish_and_verify()


def wait_for_subscription(run, name):
    run.wait_until(lambda: run.control.find_events(node=name, type="Subscribe"), "subscription")


@pytest.mark.parametrize("name", ["bank-001", "helper/worker-0"])
def test_node_with_another_bank_list_is_refused(tmp_path, name):
    layers = {"silo": [{"type": "linear", "out_features": 1}], "server": []}
    with start_run(create_workspace(tmp_path, (100, 100), {"model": layers})) as run:
        other_silo = Silo("zeta", (generate_identity("zeta", tmp_path / "zeta").certificate,))
        path = write_other_consortium(run, silos=(run.consortium.silos[1], other_silo))
        verify_refusal_and_recovery(run, name, path, "differ in their parties")


def test_node_with_another_value_of_single_host_is_refused(tmp_path):
    with start_run(create_workspace(tmp_path, (100, 100))) as run:
        path = write_other_consortium(run, single_host=True)
        verify_refusal_and_recovery(run, "bank-001", path, "differ in the key single_host")


def test_coordinator_with_another_worker_count_is_refused(tmp_path):
    with start_run(create_workspace(tmp_path, (100, 100)), worker_count=2) as run:
        servers = {
            server.name: msgspec.structs.replace(server, workers=server.workers[:1])
            for server in run.consortium.servers
        }
        path = write_other_consortium(run, **servers)
        verify_refusal_and_recovery(run, "helper", path, "the worker count (1 and 2)")


def test_address_of_another_worker_is_refused(tmp_path):
    with start_run(create_workspace(tmp_path, (100, 100)), worker_count=2) as run:
        helper = run.consortium.helper
        path = write_other_consortium(
            run, helper=msgspec.structs.replace(helper, workers=helper.workers[::-1])
        )
        expected_text = f"{helper.workers[1]} leads to worker 1 of 'helper', not to worker 0"
        verify_refusal_and_recovery(run, "bank-001", path, expected_text)


@pytest.mark.parametrize(
    "party_name", ["orchestrator", "helper", "bank-000", "orchestrator/worker-1"]
)
def test_parties_may_disagree_on_which_workers_share_a_host(tmp_path, party_name):
    """One party reaches all workers at one host. The worker weights change in every step."""
    job = {"model": DIVIDED_LAYERS, "training": {"steps": 10, "max_grad_norm": 1.0}}
    options = {"has_proxy": True, "has_separate_hosts": True}
    workspace = create_workspace(tmp_path, (100, 100), job)
    with create_run(workspace, 3, planted_bug="rotate_worker_weights", **options) as run:
        direct_path = write_other_consortium(run)
        for name, node in run.nodes.items():
            if not name.startswith(party_name):
                node.flags["consortium"] = direct_path
        run.start_nodes(*run.nodes)
        run.finish_and_verify()


@pytest.mark.parametrize(("name", "stop_step"), [("bank-000", 0), ("bank-002", None)])
def test_bank_with_another_warm_start_file_is_refused_before_the_setup(tmp_path, name, stop_step):
    source = create_workspace(tmp_path / "source")
    jobs = {}
    for label, step_count in ("older", 1), ("current", 2):
        api.train_reference(
            source.job_path, source.data_directory, tmp_path / label, steps=step_count
        )
        jobs[label] = {"model": {"warm_start": f"{label}/model.safetensors"}}
    write_job(tmp_path / "older.toml", jobs["older"])
    with create_run(create_workspace(tmp_path, job=jobs["current"])) as run:
        for coordinator_name in COORDINATOR_NAMES:
            run.nodes[coordinator_name].flags["steps"] = stop_step
        run.nodes[name].flags["job"] = tmp_path / "older.toml"
        run.start_nodes(*run.nodes)
        assert f"the warm-start file of {name} differs" in run.wait_for_failure(name)
        run.wait_until_awaited(name)
        assert not run.control.find_events(type="Begin")
        run.nodes[name].flags["job"] = run.workspace.job_path
        run.start_nodes(name)
        run.finish_and_verify()


def test_bank_may_correct_its_data_before_the_setup(tmp_path):
    """bank-001 has a child process, and has already derived its row indexes."""
    workspace = create_workspace(tmp_path, (100, 3000), {"training": {"batch_size": 1024}})
    with create_run(workspace) as run:
        run.nodes["bank-001"].flags["processes"] = 2
        run.start_nodes(*COORDINATOR_NAMES, *run.silo_names)
        wait_for_subscription(run, "bank-001")
        with run.take_offline("bank-000"):
            data_path = run.nodes["bank-000"].flags["data"]
            pyarrow.parquet.write_table(create_table(301, seed=1), data_path)
        run.start_nodes(*WORKER_NAMES)
        run.finish_and_verify()


def test_replica_with_the_lowest_index_defines_the_data_before_the_setup(tmp_path):
    with create_run(create_workspace(tmp_path, (100, 100))) as run:
        other_path = tmp_path / "other.parquet"
        pyarrow.parquet.write_table(create_table(99), other_path)
        run.start_nodes(*COORDINATOR_NAMES, "bank-001")
        copy_name = run.start_copy("bank-000", data=other_path, replica=1)
        wait_for_subscription(run, "bank-001")
        run.start_nodes("bank-000")
        run.wait_for_refusal(copy_name, "differs from that of its replica 0")
        wait_for_subscription(run, "bank-000")
        run.start_nodes(*WORKER_NAMES)
        assert "the data that this run began with" in run.wait_for_failure(copy_name)
        run.finish_and_verify()


def test_replica_of_an_earlier_run_does_not_halt_the_next_run(tmp_path):
    with start_run(create_workspace(tmp_path / "earlier", (90, 100))) as earlier_run:
        earlier_run.finish()
    state_directory = tmp_path / "next/run/bank-000.1"
    shutil.copytree(earlier_run.get_state_directory("bank-000"), state_directory)
    with start_run(create_workspace(tmp_path / "next", (100, 100))) as run:
        run.advance_to(3)
        flags = {"state-dir": state_directory, "data": earlier_run.nodes["bank-000"].flags["data"]}
        (state_directory / "table-digest.v1").unlink()  # The two runs have different identities.
        copy_name = run.start_copy("bank-000", replica=1, **flags)
        assert "the data of bank-000 differs" in run.wait_for_failure(copy_name)
        run.finish_and_verify()
