"""`model.freeze_silo`: the silo weights never change, and no step releases a word to the silos."""

import numpy as np

from duotrain import api
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.model_file import read_model
from duotrain.training.model import SplitModel, Sum
from support.cluster_harness import create_workspace, write_job

JOB = {
    "data": {"categorical": {"merchant": {"buckets": 16, "embedding_dim": 3}}},
    "training": {"optimizer": {"type": "adamw", "lr": 0.01}, "max_grad_norm": 0.5},
}


def create_model(path, **model_keys):
    write_job(path, JOB | {"model": model_keys})
    return SplitModel(load_job(path))


def test_frozen_job_releases_no_gradient_and_no_clip_factor(tmp_path):
    trained = create_model(tmp_path / "job.toml")
    assert trained.trains_silo_weights
    assert len(trained.list_released_parts("step")) == 2
    frozen = create_model(tmp_path / "job.toml", freeze_silo=True)
    assert not frozen.trains_silo_weights
    assert not frozen.server.needs_cut_gradient
    assert frozen.list_released_parts("step") == []
    assert frozen.get_sum_sizes("checkpoint")[Sum.SILO] < frozen.silo.layout.size
    assert get_job_hash(frozen.job) != get_job_hash(trained.job)
    explicit_default = create_model(tmp_path / "job.toml", freeze_silo=False)
    assert get_job_hash(explicit_default.job) == get_job_hash(trained.job)


def test_frozen_warm_start_changes_only_the_server_weights(tmp_path):
    workspace = create_workspace(tmp_path, job=JOB)
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "first")
    create_model(workspace.job_path, freeze_silo=True, warm_start="first/model.safetensors")
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "second")
    first, second = (
        read_model(tmp_path / name / "model.safetensors").tensors for name in ("first", "second")
    )
    changed_names = {name for name in first if not np.array_equal(first[name], second[name])}
    assert changed_names == {name for name in first if name.startswith("server.")}
