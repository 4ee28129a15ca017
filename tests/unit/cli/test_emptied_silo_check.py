"""`check` cannot distinguish a new run from an earlier release's run whose silo lost its state."""

import pytest

from unit.cli.test_regression_targets import write_data, write_job
from unit.cli.test_stored_state import get_check_failures


@pytest.mark.cluster
def test_refusal_of_a_new_run_says_how_to_rejoin_an_existing_one(invoke, tmp_path):
    def get_failures():
        options = "--consortium=run/consortium.toml", "--identity=run/identities/alpha"
        options += ("--allow-gradient-sharing",)  # The job is below a private model's minimums.
        return get_check_failures(invoke, *options, "--state-dir=empty", "--data=data/alpha.csv")

    write_data(tmp_path, 1000, 100)
    write_job(tmp_path, "linear", extra="precision.gradient_scale = 16")
    invoke("local", "job.toml", "--data-dir=data", "--run-dir=run", "--workers=1", "--steps=0")
    assert not get_failures()
    expected = "start the silo after a coordinator"
    for extra in "", "precision = { gradient_scale = 16, weight_limit = 1024 }":
        write_job(tmp_path, "linear", extra=extra)
        assert expected in get_failures()
    write_job(tmp_path, "linear")
    job_path, data_path = tmp_path / "job.toml", tmp_path / "data/alpha.csv"
    job_path.write_text(job_path.read_text().replace('"b"]', '"b"], categorical.c.values = [1, 2]'))
    data_path.write_text("a,b,y,c\n" + "1,2,0,true\n" * 200)
    assert expected in get_failures()
    data_path.write_text("a,b,y,c\n" + "text,2,0,1\n" * 200)  # No release accepts this.
    assert "not a number" in (failures := get_failures())
    assert expected not in failures
