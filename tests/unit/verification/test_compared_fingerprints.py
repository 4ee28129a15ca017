"""A verification compares only the fingerprints that the run's release stored."""

import dataclasses

import pytest

from duotrain import api
from duotrain.config.run_rules import RunRules
from duotrain.model_file import read_model
from duotrain.verification.replay import Outputs
from support.cluster_harness import create_workspace


@pytest.mark.parametrize(("setup_version", "is_compared"), [(5, False), (7, True)])
def test_earlier_fingerprints_are_compared_if_the_file_has_them(
    tmp_path, setup_version, is_compared
):
    workspace = create_workspace(tmp_path)
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "output")
    model = read_model(tmp_path / "output" / "model.safetensors")
    job = model.job.replace_rules(RunRules.from_setup_version(setup_version))
    replayed = dataclasses.replace(model, job=job)
    statistics = dataclasses.replace(model.statistics, earlier_fingerprints=())
    stored = dataclasses.replace(replayed, statistics=statistics)
    difference = Outputs(stored, {}, False).describe_difference(Outputs(replayed, {}, False))
    assert ("fingerprint" in (difference or "")) == is_compared


def test_altered_cell_forms_fail_a_verification(tmp_path):
    job = {"data": {"categorical": {"merchant": {"buckets": 8}}}}
    workspace = create_workspace(tmp_path, job=job)
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "output")
    replayed = read_model(tmp_path / "output" / "model.safetensors")
    statistics = dataclasses.replace(replayed.statistics, column_forms=(("merchant", "date"),))
    stored = dataclasses.replace(replayed, statistics=statistics)
    assert Outputs(stored, {}, False).describe_difference(Outputs(replayed, {}, False))
