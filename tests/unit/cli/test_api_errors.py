"""The API reports a path that the system refuses as the commands do."""

import pytest

from duotrain import api
from duotrain.errors import DuotrainError
from support.cluster_harness import write_job

LONG_NAME = "x" * 300
CALLS = {
    "predict_file": lambda job: api.predict_file(LONG_NAME, "rows.csv", "scores.csv"),
    "export_model": lambda job: api.export_model(LONG_NAME, "model.onnx"),
    "get_status": lambda job: api.get_status(LONG_NAME),
    "verify_run": lambda job: api.verify_run(job, "data", LONG_NAME),
    "list_runs": lambda job: api.list_runs(LONG_NAME),
    "train_reference": lambda job: api.train_reference(job, "data", LONG_NAME),
    "train_local": lambda job: api.train_local(job, LONG_NAME, LONG_NAME),
    "iterate_batches": lambda job: next(api.iterate_batches(job, LONG_NAME)),
}


@pytest.mark.parametrize("name", CALLS)
def test_inaccessible_path_is_a_duotrain_error(tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    write_job(job_path := tmp_path / "job.toml")
    with pytest.raises(DuotrainError, match="File name too long"):
        CALLS[name](job_path)
