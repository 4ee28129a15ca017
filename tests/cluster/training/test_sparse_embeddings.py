"""Clusters with sparse embeddings give the reference's digest, and commit no invalid sketch."""

import shutil
import sys

import pytest

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.training.model import SplitModel
from support.cluster_harness import DIVIDED_LAYERS, create_workspace
from support.fault_injection.planted_bugs import AFFECTED_STEP
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

DATA = {
    "validation_fraction": 0.1,
    "categorical": {
        "channel": {"values": ["pos", "web"], "embedding_dim": 2},
        "merchant": {"buckets": 50_000, "embedding_dim": 4, "sparse": True},
    },
}
TRAINING = {"steps": 24, "optimizer": {"type": "adam", "lr": 0.01}}


def test_restarts_a_lost_worker_and_an_empty_silo_match_the_reference(tmp_path):
    job = {
        "data": DATA,
        "model": DIVIDED_LAYERS,
        "validation": {"interval": 7, "release_best": "loss"},
        "training": TRAINING | {"max_grad_norm": 0.1, "checkpoint_interval": 5},
    }
    with start_run(create_workspace(tmp_path, job=job), worker_count=2) as run:
        run.advance_to(13)
        with run.take_offline("orchestrator", "helper", "bank-000", "bank-001"):
            shutil.rmtree(run.get_state_directory("bank-000"))
        run.advance_to(16)
        with run.take_offline("helper/worker-1"):
            run.advance_to(20)
        run.finish_and_verify()


def test_checkpoint_in_parts_reaches_the_standbys_an_empty_server_and_an_empty_silo(tmp_path):
    """Each half of the checkpoint exceeds the sizes for streaming, deferring and partial writes."""
    merchant = {"buckets": 2**19 + 2**10, "embedding_dim": 4}
    training = TRAINING | {"checkpoint_interval": 3}
    job = {"data": {"categorical": {"merchant": merchant}}, "training": training}
    workspace = create_workspace(tmp_path, (300, 100), job=job)
    workspace.run_cluster(stop_step=7, has_standbys=True)
    for name in "orchestrator", "helper", "helper.1", "bank-001":
        shutil.rmtree(workspace.run_directory / name)
    result = workspace.run_cluster(stop_step=10)
    assert result["model_digest"] == workspace.compute_reference_digest(10)


def test_sliced_checkpoints_are_pruned_and_restore_an_empty_server_and_an_empty_silo(tmp_path):
    merchant = {"buckets": 200_000, "embedding_dim": 4, "sparse": True}
    job = {
        "data": DATA | {"categorical": {"merchant": merchant}},
        "validation": {"interval": 3, "release_best": "loss"},
        "training": TRAINING | {"checkpoint_interval": 2},
    }
    workspace = create_workspace(tmp_path, (300, 100), job=job)
    assert SplitModel(load_job(workspace.job_path)).checkpoint_slices.slice_count == 4
    workspace.run_cluster(stop_step=15, has_standbys=True)
    payload_paths = (workspace.run_directory / "orchestrator" / "payloads").glob("[!s]*")
    assert sum(path.stat().st_size > 2**22 for path in payload_paths) <= 6  # Of 7, and the export.
    for name in "orchestrator", "helper", "helper.1", "bank-001":
        shutil.rmtree(workspace.run_directory / name)
    result = workspace.run_cluster(stop_step=20)
    assert result["model_digest"] == workspace.compute_reference_digest(20)


def test_standbys_child_executors_and_the_verification_run_match_the_reference(tmp_path):
    job = {"data": DATA, "training": TRAINING | {"batch_size": 1024, "steps": 6}}
    workspace = create_workspace(tmp_path, (1500, 300, 2), job=job)
    result = workspace.run_cluster(worker_count=2, silo_process_count=2, has_standbys=True)
    assert result["model_digest"] == workspace.compute_reference_digest()
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert {item.state for item in api.verify_distributed(*paths)} == {"passed"}


def test_sketch_and_clip_factor_between_separate_hosts(tmp_path):
    job = {"data": DATA, "training": TRAINING | {"steps": 4, "max_grad_norm": 0.1}}
    workspace = create_workspace(tmp_path, job=job | {"model": DIVIDED_LAYERS})
    result = workspace.run_cluster(worker_count=2, has_separate_hosts=True)
    assert result["model_digest"] == workspace.compute_reference_digest()
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert {item.state for item in api.verify_distributed(*paths)} == {"passed"}


def test_sketch_that_does_not_decode_is_not_committed(tmp_path):
    workspace = create_workspace(tmp_path, job={"data": DATA, "training": TRAINING})
    with start_run(workspace, planted_bug="corrupt_sketch") as run:
        run.control.set_step_limit(None)
        for line in run.expect_failures(*run.nodes):
            assert "embeddings.merchant.weight does not decode" in line
    for server_name in "orchestrator", "helper":
        assert workspace.read_log(server_name)[-1]["step"] == AFFECTED_STEP - 1


EXPORT_THREAD_SCRIPT = """
import asyncio, sys
from duotrain.cli.main import main
from duotrain.training.silo_state import SiloState

def write_export(state, directory, *arguments, write=SiloState.write_export):
    if asyncio._get_running_loop():
        (directory / "blocked-event-loop").touch()
    return write(state, directory, *arguments)

SiloState.write_export = write_export
main()
"""


def test_export_does_not_block_the_event_loop_of_a_bank(tmp_path):
    workspace = create_workspace(tmp_path, (100,), {"training": {"steps": 1}})
    workspace.run_cluster(command_prefix=(sys.executable, "-c", EXPORT_THREAD_SCRIPT))
    assert not list(workspace.run_directory.glob("*/blocked-event-loop"))
