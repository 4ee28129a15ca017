import pytest

from support.cluster_harness import create_workspace
from support.continuation_harness import create_best_job, merge_jobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the servers compute every step")
def test_last_step_does_not_show_the_best_step(tmp_path):
    stopping = {"validation": {"early_stopping": {"metric": "loss", "patience": 1}}}
    job = merge_jobs(create_best_job({"model": {"silo": []}}), stopping)
    result = create_workspace(tmp_path, (400, 150), job=job).run_reference()
    assert result["steps"] - job["validation"]["interval"] != result["best_step"]
