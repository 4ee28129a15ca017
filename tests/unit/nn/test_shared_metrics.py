"""The validation summary on shares, against the one that a silo computes from its logits."""

import numpy as np
import pytest
from msgspec.structs import replace

from duotrain.config.job_file import parse_job
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.losses import compute_losses
from duotrain.nn.metrics.histograms import count_logits
from duotrain.nn.metrics.reduced_summary import reduce_histogram
from duotrain.nn.metrics.shared_metrics import SharedMetrics
from duotrain.nn.metrics.summary import (
    compute_metrics,
    get_curve,
    get_reduced_size,
    get_sums_size,
    summarize_labels,
    summarize_scores,
)
from duotrain.ring.fixed import decode_fixed
from duotrain.ring.prg import Stream
from support.mpc_harness import ExtremeStream, run_on_shares

MAX_UNIT = 2**15
BINARY_LOSSES = [
    '{ type = "bce" }',
    '{ type = "bce", pos_weight = 1000 }',
    '{ type = "bce", pos_weight = 0.003 }',
    '{ type = "focal" }',
    '{ type = "focal", alpha = 0.9, gamma = 0.3 }',
    '{ type = "focal", gamma = 8 }',
]
MSE_LOSS = '{ type = "mse", target_mean = 3, target_std = 7 }'


def create_job(loss=BINARY_LOSSES[0], false_positive_rate=0.01):
    return parse_job(f"""
        data = {{ label = "y", numeric = ["x"] }}
        model.server = [{{ type = "linear", out_features = 1 }}]
        model.loss = {loss}
        training = {{ batch_size = 8, steps = 100 }}
        validation.false_positive_rate = {false_positive_rate}
    """)


def draw_rows(output_bits, logit_scale, row_count=2000):
    """Return outputs, units and labels. A third of the logits are at or next to a bin boundary."""
    generator = np.random.default_rng(output_bits)
    units = (MAX_UNIT ** generator.random(row_count)).astype(np.int64)
    units[:2] = 1, MAX_UNIT
    logits = generator.normal(size=row_count) * logit_scale
    logits[::3] = np.round(logits[::3] * 128) / 128
    outputs = np.clip(np.ldexp(logits * units, output_bits), -(2**61.9), 2**61.9).astype(np.int64)
    is_exact = np.abs(logits[::3] * units[::3]) + 4 * units[::3] < 2.0 ** (51 - output_bits)
    outputs[::3] += generator.integers(-1, 2, len(is_exact)) * is_exact
    return outputs, units, (generator.logistic(size=row_count) < logits).astype(np.float64)


def summarize_both_ways(job, output_bits, outputs, units, labels, row_weights=None):
    metrics = SharedMetrics(job, output_bits, MAX_UNIT)
    program = metrics.summarize_outputs(
        PlainEngine(), outputs, metrics.encode_rows(labels, units, row_weights)
    )
    actual = np.concatenate(run_immediately(program))
    actual[: get_sums_size(job)] += summarize_labels(job, labels)
    logits = decode_fixed(outputs, output_bits) / units
    return actual, summarize_scores(job, logits[:, None], labels, row_weights=row_weights)


@pytest.mark.parametrize("output_bits", [10, 16, 20, 32, 40])
@pytest.mark.parametrize("logit_scale", [0.01, 3, 30, 2000, 1e15])
@pytest.mark.parametrize("loss", BINARY_LOSSES)
def test_histogram_is_exact_and_the_loss_within_its_tolerance(loss, logit_scale, output_bits):
    job = create_job(loss)
    actual, expected = summarize_both_ways(job, output_bits, *draw_rows(output_bits, logit_scale))
    assert np.array_equal(actual[get_sums_size(job) :], expected[get_sums_size(job) :])
    tolerance = 1e-6 * max(1, getattr(job.model.loss, "pos_weight", 1))
    assert compute_metrics(job, actual) == pytest.approx(
        compute_metrics(job, expected), rel=1e-12, abs=tolerance
    )


@pytest.mark.parametrize("loss", BINARY_LOSSES)
def test_loss_of_each_row_is_within_1e_6_times_its_class_weight(loss):
    job, units = create_job(loss), np.array([12_345])
    metrics, spec = SharedMetrics(job, 28, MAX_UNIT), job.model.loss
    weights = (1, spec.pos_weight) if "bce" in loss else (1 - spec.alpha, spec.alpha)
    for logit in np.sinh(np.linspace(-8, 8, 151)):
        outputs = np.ldexp(logit * units, 28).astype(np.int64)
        for label, weight in enumerate(weights):
            labels = np.array([float(label)])
            constants = metrics.encode_rows(labels, units)
            parts = run_immediately(metrics.summarize_outputs(PlainEngine(), outputs, constants))
            actual = sum(limb * 2.0 ** (30 * index - 60) for index, limb in enumerate(parts[1]))
            (expected,) = compute_losses(spec, np.array([[logit]]), labels)
            assert actual == pytest.approx(expected, rel=0, abs=1e-6 * weight)


@pytest.mark.parametrize("output_bits", [10, 16, 20, 32, 40])
@pytest.mark.parametrize("logit_scale", [1e-4, 3, 1e6, 1e15])
def test_regression_metrics_are_within_their_tolerance(logit_scale, output_bits):
    job = create_job(MSE_LOSS)
    outputs, units, _ = draw_rows(output_bits, logit_scale)
    labels = 3 + 7 * logit_scale * np.random.default_rng(0).normal(size=len(units))
    actual, expected = summarize_both_ways(job, output_bits, outputs, units, labels)
    assert compute_metrics(job, actual) == pytest.approx(compute_metrics(job, expected), rel=1e-9)


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize("output_bits", [16, 32])
@pytest.mark.parametrize("logit_scale", [5, 1e15])
@pytest.mark.parametrize("loss", [BINARY_LOSSES[1], MSE_LOSS])
def test_summary_on_shares_equals_the_plain_one(loss, logit_scale, output_bits, stream_type):
    metrics = SharedMetrics(create_job(loss), output_bits, MAX_UNIT)
    outputs, units, labels = draw_rows(output_bits, logit_scale, 200)
    constants = metrics.encode_rows(labels, units)

    def own_rows():
        yield [constants]

    async def summarize_outputs(engine, outputs):
        (owned,) = await engine.receive_inputs(constants.shape)
        return engine.concatenate(await metrics.summarize_outputs(engine, outputs, owned))

    async def reveal_summary(engine, outputs):
        await engine.reveal(await summarize_outputs(engine, outputs))

    def receive_summary():
        results.append((yield [constants]))

    results = []
    run_on_shares(reveal_summary, outputs, owner=receive_summary(), stream_type=stream_type)
    expected = run_immediately(summarize_outputs(PlainEngine(own_rows()), outputs))
    assert np.array_equal(results[0], expected)


def create_summary(job, histogram):
    sums = summarize_labels(job, np.zeros(1)) * histogram.sum()
    return np.concatenate([sums, histogram])


def reduce_summary(job, summary):
    sums, histogram = np.split(summary, [get_sums_size(job)])
    reduced = run_immediately(reduce_histogram(PlainEngine(), job, histogram))
    return np.concatenate([sums, reduced])


def draw_histogram(row_count, positive_rate, separation=3):
    generator = np.random.default_rng(row_count)
    labels = (generator.random(row_count) < positive_rate).astype(np.int64)
    return count_logits(generator.normal(size=row_count) + separation * labels, labels, 9)


@pytest.mark.parametrize("false_positive_rate", [1e-9, 0.001, 0.01, 0.3, 0.999])
@pytest.mark.parametrize(
    ("row_count", "positive_rate", "factor"),
    [(0, 0, 1), (9, 0, 1), (9, 1, 1), (7, 0.5, 1), (9000, 0.01, 1), (9000, 0.5, 238_000)],
)
def test_reduced_summary_gives_the_metrics_of_the_histogram(
    row_count, positive_rate, factor, false_positive_rate
):
    job = create_job(false_positive_rate=false_positive_rate)
    summary = create_summary(job, draw_histogram(row_count, positive_rate) * factor)
    reduced = reduce_summary(job, summary)
    assert len(reduced) == get_reduced_size(job)
    actual, expected = compute_metrics(job, reduced), compute_metrics(job, summary)
    assert actual == pytest.approx(expected, rel=0, abs=1e-9)
    assert actual.get("recall") == expected.get("recall")
    assert bool(get_curve(job, reduced)["recall"]) == ("recall" in expected)


@pytest.mark.parametrize("negative_count", [100, 1000, 10**9, 10**9 - 1, 2 * 10**9 + 99])
@pytest.mark.parametrize("percentage", [1, 3, 7, 30])
def test_recall_at_the_false_positive_limit_is_exact(percentage, negative_count):
    job = create_job(false_positive_rate=percentage / 100)
    histogram = np.zeros((2, 8192), np.int64)
    allowed_count = negative_count * percentage // 100
    histogram[:, 100:103] = [negative_count - allowed_count - 1, 1, allowed_count], [1, 1, 1]
    reduced = reduce_summary(job, create_summary(job, histogram.ravel()))
    assert compute_metrics(job, reduced)["recall"] == 1 / 3


@pytest.mark.parametrize("row_count", range(1000, 1010))
def test_perfect_ranking_has_an_average_precision_of_exactly_1(row_count):
    """A rounding error would count as an improvement, and delay early stopping."""
    job = create_job()
    reduced = reduce_summary(job, create_summary(job, draw_histogram(row_count, 0.2, 50)))
    assert compute_metrics(job, reduced)["average_precision"] == 1


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize("factor", [0, 1, 238_000])
def test_reduction_on_shares_equals_the_plain_one(factor, stream_type):
    job, histogram = create_job(), draw_histogram(9000, 0.1) * factor

    async def reduce_counts(engine, counts):
        return await reduce_histogram(engine, job, counts)

    expected = run_immediately(reduce_counts(PlainEngine(), histogram))
    actual = run_on_shares(reduce_counts, histogram, stream_type=stream_type)
    assert np.array_equal(actual, expected)


@pytest.mark.parametrize("logit_scale", [3, 1e15])
@pytest.mark.parametrize("loss", [BINARY_LOSSES[2], BINARY_LOSSES[3], MSE_LOSS])
def test_weighted_loss_is_within_its_tolerance(loss, logit_scale):
    job = create_job(loss)
    job = replace(job, data=replace(job.data, weight="w", max_weight=256))
    row_weights = np.linspace(0, 256, 2000)
    actual, expected = summarize_both_ways(job, 16, *draw_rows(16, logit_scale), row_weights)
    assert compute_metrics(job, actual) == pytest.approx(
        compute_metrics(job, expected), rel=1e-9, abs=256e-6
    )
