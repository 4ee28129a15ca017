"""The repeated Adam runs, and the statistics that judge them."""

import numpy as np
import pytest
from scipy import stats

from benchmarks.accuracy_adam import ARITHMETICS, PERTURBATION, Experiment, Run, Setting
from benchmarks.accuracy_report import (
    METRICS,
    Sample,
    compute_p_value,
    estimate_difference,
    report_records,
)


@pytest.fixture(scope="module")
def experiment(tmp_path_factory):
    setting = Setting(0.05, 2.0, 4000, 256, (5, 20), "demo")
    return Experiment("small", setting, 7, tmp_path_factory.mktemp("experiment"))


def create_records(shift, step=10):
    """Return three seeds of standard normal metrics, with `shift` added to those of fixed point."""
    generator = np.random.default_rng(1)
    return [
        {"setting": "test", "seed": seed, "step": step, "positive_count": 100}
        | {"arithmetic": arithmetic, "run_index": run_index}
        | {metric: 10 * seed + offset + generator.normal() for metric in METRICS}
        for seed in range(3)
        for arithmetic, run_count, offset in (("fixed", 6, shift), ("float32", 30, 0))
        for run_index in range(run_count)
    ]


def test_only_run_0_starts_from_the_unperturbed_weights(experiment):
    runs = [Run(arithmetic, run_index) for run_index in (0, 1) for arithmetic in ARITHMETICS]
    weights = [experiment.create_initial_tensors(run)["silo.0.weight"] for run in runs]
    errors = [np.abs(each / weights[0] - 1).max() for each in weights]
    assert errors[:3] == [0, 0, 0]
    assert len(set(errors[3:])) == 3
    assert errors[3:] == pytest.approx([PERTURBATION] * 3, rel=0.05)


def test_every_arithmetic_trains_from_the_given_weights(experiment, monkeypatch):
    unperturbed_loss = list(experiment.measure_run(Run("float64", 0)))[-1]["loss"]
    tensors = experiment.create_initial_tensors(Run("fixed", 0))
    doubled = {name: 2 * tensor for name, tensor in tensors.items()}
    monkeypatch.setattr(experiment, "create_initial_tensors", lambda run: doubled)
    fixed, float64, float32 = (
        {record["step"]: record["loss"] for record in experiment.measure_run(Run(arithmetic, 1))}
        for arithmetic in ARITHMETICS
    )
    assert float64[20] < 0.9 * float64[5]
    assert float64[20] != pytest.approx(unperturbed_loss, rel=0.01)
    assert fixed == pytest.approx(float64, rel=1e-3)
    assert float32 == pytest.approx(float64, rel=1e-3)


def test_statistics_of_one_seed_agree_with_scipy():
    generator = np.random.default_rng(2)
    sample = Sample(generator.normal(1, 2, 6), generator.normal(0, 1, 20))
    expected_p_value = stats.mannwhitneyu(*sample, method="exact").pvalue
    assert compute_p_value([sample]) == pytest.approx(expected_p_value, abs=0.005)
    difference, margin = estimate_difference([sample])
    interval = stats.ttest_ind(*sample, equal_var=False).confidence_interval()
    assert (difference - margin, difference + margin) == pytest.approx(interval)


@pytest.mark.parametrize("shift", [-1.2, 1.2])
def test_report_finds_a_bias_on_either_side(shift, capsys):
    assert not report_records(create_records(shift))
    assert "BIASED" in capsys.readouterr().out


def test_report_judges_the_last_step_only():
    assert report_records(create_records(5, step=1) + create_records(0), includes_all_steps=True)


def test_report_fails_on_a_refusal_or_on_missing_runs():
    records = create_records(0)
    refused = {"setting": "test", "seed": 0, "step": 10, "arithmetic": "fixed", "run_index": 6}
    assert not report_records([*records, refused | {"refusal": "a limit"}])
    assert not report_records(records[5:])
    assert not report_records([])


def test_control_moves_the_weights_by_a_fixed_point_rounding_error(experiment, tmp_path):
    setting, run = Setting(0.05, 2.0, 4000, 256, (5,), "demo", is_control=True), Run("float32", 0)
    weights, control_weights = (
        each.create_initial_tensors(run)["silo.0.weight"]
        for each in (experiment, Experiment("control", setting, 7, tmp_path))
    )
    assert np.abs(control_weights - weights).max() == pytest.approx(2.0**-16, rel=0.05)


@pytest.mark.parametrize(
    ("fixed_values", "expected"),
    [([3.5, 4.5] * 6, True), ([7.5] * 12, False), ([-1, 9] * 6, False)],
    ids=["central", "biased inside the range", "outside on both sides"],
)
def test_seeds_fail_on_a_bias_or_on_a_wider_spread(fixed_values, expected):
    records = [
        {"setting": "test", "seed": seed, "step": 1, "arithmetic": arithmetic, "run_index": index}
        | dict.fromkeys(METRICS, value)
        for seed, fixed_value in enumerate(fixed_values)
        for arithmetic, values in (("fixed", [fixed_value, 100]), ("float32", range(9)))
        for index, value in enumerate(values)
    ]
    assert report_records(records, is_by_seed=True) is expected
