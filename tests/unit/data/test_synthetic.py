import os
import subprocess
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

from duotrain.config.job_file import load_job
from duotrain.data.sources.files import find_silo_files
from duotrain.data.synthetic.generator import divide_rows, write_synthetic
from duotrain.data.synthetic.profiles import PROFILES
from duotrain.errors import ConfigError
from support.data_fixtures import load_rows


@pytest.mark.parametrize(("silo_count", "row_count"), [(1, 1), (14, 14), (1000, 1500), (14, 10**6)])
def test_sizes_are_positive_decreasing_and_complete(silo_count, row_count):
    sizes = divide_rows(silo_count, row_count)
    assert (len(sizes), sizes.sum()) == (silo_count, row_count)
    assert sizes.min() >= 1
    assert np.all(np.diff(sizes) <= 0)


def test_largest_of_14_banks_holds_31_percent():
    assert round(divide_rows(14, 60_000_000)[0] / 60_000_000, 2) == 0.31


@pytest.mark.parametrize("profile", PROFILES)
def test_profile_data_fits_its_job(tmp_path, profile):
    write_synthetic(tmp_path, 3, 3000, profile=profile, steps=5)
    job, files = load_job(tmp_path / "job.toml"), find_silo_files(tmp_path / "data")
    assert (job.training.steps, list(files)) == (5, ["bank-00", "bank-01", "bank-02"])
    assert len(load_rows(job, files["bank-02"])[1]) == divide_rows(3, 3000)[2]


def test_fraud_rate_and_determinism(tmp_path):
    for name in ("first", "second"):
        write_synthetic(tmp_path / name, 2, 150_000, profile="many-silos", fraud_rate=0.01)
    first, second = (pq.read_table(tmp_path / name / "data") for name in ("first", "second"))
    assert first.equals(second)
    assert first["is_fraud"].to_numpy().mean() == pytest.approx(0.01, rel=0.15)


def test_other_data_is_never_overwritten(tmp_path):
    write_synthetic(tmp_path, 2, 10)
    write_synthetic(tmp_path, 2, 10)
    with pytest.raises(ConfigError, match="already holds"):
        write_synthetic(tmp_path, 1, 10)
    (tmp_path / "job.toml").unlink()
    with pytest.raises(ConfigError, match="already holds"):
        write_synthetic(tmp_path, 2, 10)


@pytest.mark.parametrize(
    "arguments",
    [{"silo_count": 0}, {"row_count": 1}, {"profile": "x"}, {"fraud_rate": 0}, {"seed": -1}],
)
def test_invalid_arguments_write_nothing(tmp_path, arguments):
    with pytest.raises(ConfigError):
        write_synthetic(tmp_path, **({"silo_count": 2, "row_count": 10} | arguments))
    assert not list(tmp_path.iterdir())


def test_rows_do_not_depend_on_the_rounding_of_the_processor(tmp_path, monkeypatch):
    """NumPy selects its kernels by instruction set, and their last bits differ."""

    def round_up(values, out, compute_exp=np.exp):
        return np.nextafter(compute_exp(values), np.float32(np.inf), out=out)

    write_synthetic(tmp_path / "first", 1, 100)
    monkeypatch.setattr(np, "exp", round_up)
    write_synthetic(tmp_path / "second", 1, 100)
    first, second = map(pq.read_table, tmp_path.glob("*/data/*.parquet"))
    assert first.equals(second)


def test_rows_do_not_depend_on_the_instruction_sets_of_numpy(tmp_path):
    write_synthetic(tmp_path / "first", 1, 1000, profile="fraud-team")
    features = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    command = [sys.executable, "-m", "duotrain", "synth", tmp_path / "second"]
    command += ["--silos", "1", "--rows", "1000", "--profile", "fraud-team"]
    environment = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(features)}
    subprocess.run(command, env=environment, check=True)
    first, second = map(pq.read_table, tmp_path.glob("*/data/*.parquet"))
    assert first.equals(second)


def test_data_of_an_earlier_release_is_never_overwritten(tmp_path):
    write_synthetic(tmp_path, 2, 10)
    _, _, job_text = (tmp_path / "job.toml").read_text().partition("\n")
    comment = "# Synthetic data: 2 silos, 10 rows, fraud rate 0.002."
    (tmp_path / "job.toml").write_text(f"{comment}\n{job_text}")
    with pytest.raises(ConfigError, match="already holds"):
        write_synthetic(tmp_path, 2, 10)
