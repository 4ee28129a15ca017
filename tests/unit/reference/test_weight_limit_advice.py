"""An error about `precision.weight_limit` names a value with which the job trains."""

import re

import pytest

from duotrain import api
from duotrain.errors import ConfigError, RangeError
from duotrain.model_file import MODEL_FILE_NAME
from support.cluster_harness import create_workspace, write_job
from support.scale_harness import create_model, list_layers


def test_advised_weight_limit_trains_and_warm_starts(tmp_path):
    workspace = create_workspace(tmp_path)

    def train_job(weight_limit, output_name, **model):
        training = {"steps": 60, "optimizer": {"type": "sgd", "lr": 0.2, "momentum": 0.9}}
        model["server"] = [{"type": "linear", "out_features": 1}]
        job = {"training": training, "model": model, "precision": {"weight_limit": weight_limit}}
        write_job(workspace.job_path, job)
        return api.train_reference(
            workspace.job_path, workspace.data_directory, tmp_path / output_name
        )

    def follow_advice(error_type, output_name, **model):
        with pytest.raises(error_type) as failure:
            train_job(1, output_name, **model)
        (limit,) = re.findall(r"set precision\.weight_limit = (\d+)", str(failure.value))
        assert train_job(int(limit), output_name, **model)["steps"] == 60

    follow_advice(RangeError, "first")
    follow_advice(ConfigError, "second", warm_start=str(tmp_path / "first" / MODEL_FILE_NAME))


def test_warm_start_from_the_last_completed_step_names_the_limit_before_training(tmp_path):
    workspace = create_workspace(tmp_path)

    def train_job(output_name, learning_rate, weight_limit=1, steps=None, **model):
        training = {"steps": 60, "optimizer": {"type": "sgd", "lr": learning_rate, "momentum": 0.9}}
        model["server"] = [{"type": "linear", "out_features": 1}]
        job = {"training": training, "model": model, "precision": {"weight_limit": weight_limit}}
        write_job(workspace.job_path, job)
        paths = workspace.job_path, workspace.data_directory, tmp_path / output_name
        return api.train_reference(*paths, steps=steps)

    with pytest.raises(RangeError, match="lower lr") as failure:
        train_job("failed", 0.2)
    train_job("last", 0.2, steps=int(str(failure.value).split()[-1]))
    warm_start = str(tmp_path / "last" / MODEL_FILE_NAME)
    with pytest.raises(ConfigError, match=r"warm_start .* set precision\.weight_limit = 4"):
        train_job("refused", 0.02, warm_start=warm_start)
    assert train_job("continued", 0.02, 4, warm_start=warm_start)["steps"] == 60


@pytest.mark.parametrize(("widths", "limit"), [((128, 1), 512), ((128, 64, 1), 128)])
def test_advised_weight_limit_leaves_the_hidden_activations_their_range(widths, limit):
    range_check = create_model(512, list_layers(*widths)).server.weight_range_checks[0]
    assert f"set precision.weight_limit = {limit} " in range_check.message
