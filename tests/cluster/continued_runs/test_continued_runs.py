"""Clusters that start from the outputs of an earlier run: continued runs and evaluations."""

import json
import shutil

import numpy as np
import pyarrow as pa
import pytest

from duotrain import api
from duotrain.config.job_file import load_job
from duotrain.errors import ConfigError, DuotrainError
from duotrain.model_file import compute_model_digest, read_model, read_result
from duotrain.net.identities.identity import generate_identity
from duotrain.training.bank_metrics import read_bank_metrics
from duotrain.training.continued_runs.continuation import open_state
from duotrain.training.model import SplitModel
from duotrain.training.silo_state import SiloState
from support.cluster_harness import DIVIDED_LAYERS, create_table, create_workspace, write_silos
from support.continuation_harness import (
    CHANNELS,
    JOBS,
    MORE_CHANNELS,
    STOP_STEP,
    create_evaluation_workspace,
    create_next_workspace,
    merge_jobs,
)
from support.fault_injection import runner
from support.release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    expect_halt,
    list_steps,
    release_model,
)
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster


def stop_cluster(directory, job):
    workspace = create_workspace(directory, (400, 150), job=job)
    workspace.run_cluster(stop_step=STOP_STEP)
    return workspace


def get_paths(workspace):
    return workspace.job_path, workspace.data_directory, workspace.run_directory


@pytest.mark.parametrize("name", ["adam", "plaintext"])
def test_continued_run_has_the_digest_of_the_uninterrupted_run(tmp_path, name):
    job = merge_jobs(JOBS[name], {"model": DIVIDED_LAYERS} if name == "adam" else {})
    first = stop_cluster(tmp_path, job)
    if name == "plaintext":  # `local` must not publish a bank's damaged file.
        paths = [first.run_directory / x / "continuation.safetensors" for x in ("", "bank-000")]
        content = paths[0].read_bytes()
        paths[1].write_bytes(content[:-8])
        first.run_cluster(stop_step=STOP_STEP)
        assert [path.read_bytes() for path in paths] == [content] * 2
    second = create_next_workspace(first, job, first.run_directory / "bank-001")
    result = second.run_cluster(worker_count=1 + (name == "adam"))
    assert result["model_digest"] == first.compute_reference_digest()
    assert api.verify_run(*get_paths(second)).is_equal
    if name == "adam":  # The banks get the seeds from the servers, and read no identity.
        shutil.rmtree(first.run_directory / "identities")
        assert {item.state for item in api.verify_distributed(*get_paths(second))} == {"passed"}


def test_private_run_continues_with_a_new_bank_value_and_scale_under_the_seal(tmp_path):
    job = JOBS["private"]
    first = stop_cluster(tmp_path, job)
    api.train_reference(first.job_path, first.data_directory, tmp_path / "central", steps=STOP_STEP)
    write_silos(first.data_directory, create_table(500, seed=1), (200, 200, 100))
    changes = {"data": {"categorical": MORE_CHANNELS}, "precision": {"weight_limit": 128}}
    central = create_next_workspace(first, job, tmp_path / "central", changes)
    expected_digest = central.compute_reference_digest()
    second = create_next_workspace(first, job, first.run_directory, changes)
    generate_identity("helper", second.run_directory / "identities/helper")
    with pytest.raises(DuotrainError, match="give the helper its identity of the earlier run"):
        second.run_cluster()
    shutil.rmtree(second.run_directory)
    second.run_cluster(stop_step=0)  # The restart must rescale the stored state exactly once.
    assert second.run_cluster()["model_digest"] == expected_digest

    model = SplitModel(load_job(create_next_workspace(first, job, first.run_directory).job_path))
    bank = SiloState(model)
    sealed, opened = bank.create_server_state(), bank.create_server_state()
    open_state(model, opened, bank.origin, bank.origin.seal.silo_names, None)
    assert (sealed[2:] != opened[2:]).all()
    secrets = [word.tobytes() for word in opened[2:].ravel() if abs(word) > 2**32]
    assert len(secrets) > 20
    for path in filter(lambda path: path.is_file(), first.run_directory.rglob("*")):
        content = path.read_bytes()
        assert not any(secret in content for secret in secrets), path

    third = create_next_workspace(first, job, first.run_directory, {"mode": "plaintext"})
    with pytest.raises(ConfigError, match="the orchestrator would read a secure run's state"):
        third.run_reference()
    (first.data_directory / "bank-001.parquet").unlink()
    with pytest.raises(ConfigError, match="gradients of bank-001, which has left"):
        create_next_workspace(first, job, first.run_directory).run_reference()
    shutil.rmtree(first.run_directory / "identities/helper")
    with pytest.raises(ConfigError, match="only the servers of its run can unseal"):
        create_next_workspace(first, job, first.run_directory).run_reference()


@pytest.mark.parametrize(
    ("old", "new"),
    [({"max_grad_norm": 100.0}, {}), ({}, {"optimizer": {"type": "adam", "eps": 1e-6}})],
    ids=["widening", "narrowing"],
)
def test_sealed_state_is_converted_between_the_narrow_and_the_wide_arithmetic(tmp_path, old, new):
    training = {"steps": STOP_STEP + 3, "batch_size": 256, "optimizer": {"type": "adam"}}
    job = {"model": {"silo": [], "server": list_layers(64, 64, 32, 1)}, "training": training}
    job["data"] = {"categorical": CHANNELS}
    first = stop_cluster(tmp_path, merge_jobs(job, {"training": old}))
    api.train_reference(first.job_path, first.data_directory, tmp_path / "central", steps=STOP_STEP)
    changes = {"training": new, "data": {"categorical": MORE_CHANNELS}}
    central = create_next_workspace(first, job, tmp_path / "central", changes)
    expected_digest = central.compute_reference_digest()
    second = create_next_workspace(first, job, first.run_directory, changes)
    optimizers = (SplitModel(load_job(x.job_path)).server.optimizer for x in (first, second))
    assert {optimizer.scales.is_wide for optimizer in optimizers} == {False, True}
    second.run_cluster(stop_step=0, worker_count=2)
    assert second.run_cluster(worker_count=2)["model_digest"] == expected_digest
    assert {item.state for item in api.verify_distributed(*get_paths(second))} == {"passed"}


def test_run_without_a_bank_of_a_private_run_does_not_show_its_gradients(tmp_path):
    """One step's update has the velocity, and a gradient that the remaining bank can compute."""
    job = {"model": {"silo": []}, "training": {"steps": STOP_STEP + 1, "batch_size": 32}}
    first = stop_cluster(tmp_path, job)
    (first.data_directory / "bank-001.parquet").unlink()
    write_silos(first.data_directory, create_table(32), [32])
    second = create_next_workspace(first, job, first.run_directory)
    second.run_cluster()
    assert api.verify_run(*get_paths(second)).is_equal
    profile = json.loads((second.run_directory / "bank-000/profile.json").read_text())
    assert any("momentum starts at 0" in warning for warning in profile["warnings"])
    third = create_next_workspace(first, job, first.run_directory, {"training": {"step_offset": 0}})
    api.train_reference(third.job_path, third.data_directory, tmp_path / "central")
    continued, restarted = (
        read_model(directory / "model.safetensors").tensors["server.0.weight"]
        for directory in (second.run_directory, tmp_path / "central")
    )
    np.testing.assert_allclose(continued, restarted, rtol=0, atol=1e-4)


@pytest.mark.parametrize("silo_layers", [[], [{"type": "linear", "out_features": 8}]], ids=len)
def test_populated_columns_are_null_in_the_metrics_of_step_0_and_train_afterwards(
    tmp_path, silo_layers
):
    data = {"numeric": ["amount", "count"], "standardize": False, "split_key": "id"}
    data |= {"categorical": {"code": {"values": ["a", "b"]}}, "validation_fraction": 0.3}
    job = {"data": data, "model": {"silo": silo_layers}, "training": {"steps": STOP_STEP + 2}}

    def create_columns(counts, codes):
        table = create_table(600).append_column("id", pa.array(range(600)))
        table = table.append_column("count", pa.array(counts * 300, pa.float64()))
        return table.append_column("code", pa.array(codes * 300, pa.string()))

    first = create_workspace(tmp_path, (400, 200), job, create_columns([None] * 2, [None] * 2))
    expected = api.train_reference(*get_paths(first), steps=STOP_STEP)["validation"]
    write_silos(first.data_directory, create_columns([3.0, -5.0], ["a", "b"]), (400, 200))
    second = create_next_workspace(first, job, first.run_directory)
    assert second.run_cluster(stop_step=0)["validation"]["loss"] == pytest.approx(
        expected["loss"], abs=1e-5
    )
    model_path = second.run_directory / "model.safetensors"
    assert set(read_model(model_path).statistics.untrained_columns) == {"count", "code"}
    digest = compute_model_digest(read_model(model_path).tensors)
    own = read_bank_metrics(second.run_directory / "bank-001", digest)["bank-001"].model
    earlier_digest = read_result(first.run_directory)["model_digest"]
    earlier = read_bank_metrics(first.run_directory, earlier_digest)["bank-001"].model
    assert own["loss"] == pytest.approx(earlier["loss"], abs=1e-9)
    assert api.verify_run(*get_paths(second)).is_equal
    assert second.run_cluster()["model_digest"] == second.compute_reference_digest()
    assert read_model(model_path).statistics.untrained_columns == ()


def test_evaluation_gives_the_reference_metrics_and_no_histogram(tmp_path):
    job = {"validation": {"incumbent_score": "f0", "interval": 5}}
    first = create_workspace(tmp_path, (400, 150), job=job)
    digest = api.train_reference(*get_paths(first))["model_digest"]
    write_silos(first.data_directory, create_table(500, seed=1), (300, 200))
    second = create_evaluation_workspace(first, job)
    result = second.run_cluster()
    expected = api.train_reference(second.job_path, second.data_directory, tmp_path / "central")
    assert (result["model_digest"], result["validation"]) == (digest, expected["validation"])
    assert result["validation"]["row_count"] == 500
    banks, expected_banks = (
        json.loads((directory / "bank-metrics.json").read_text())["banks"]
        for directory in (second.run_directory, tmp_path / "central")
    )
    assert banks == expected_banks
    assert banks["bank-001"]["incumbent"]["row_count"] == 200
    entry = json.loads((second.run_directory / "bank-000/validation.jsonl").read_text())
    assert entry["curve"] == {"recall": [], "precision": []}


def test_release_at_step_0_evaluates_no_warm_start_without_consent(tmp_path):
    job = {
        "data": {"validation_fraction": 0.2, "stable_inputs": True},
        "model": {"silo": [], "server": [{"type": "linear", "out_features": 1}]},
        "training": {"steps": 1000, "batch_size": 100},
    }
    first = create_workspace(tmp_path / "first", (100, 50), job=job)
    api.train_reference(*get_paths(first), steps=2)
    job["model"]["warm_start"] = str(first.run_directory / "model.safetensors")
    with runner.create_run(create_workspace(tmp_path / "next", (130_000, 20_000), job=job)) as run:
        flags = run.nodes[REFUSING_NAME].flags
        flags[CONSENT_FLAG] = None
        assert "--allow-intermediate-validation" in expect_halt(run, 0, REFUSING_NAME)
        assert list_steps(run, "validation") == []
        flags["allow-intermediate-validation"] = True
        assert "validation" in release_model(run, 0)
