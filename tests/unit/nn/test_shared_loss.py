"""The loss on shares: its distance from float64, and its passes on shares against the reference."""

import numpy as np
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.data.rows import Rows
from duotrain.errors import RangeError
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.losses import compute_loss_gradient
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.prg import Stream
from duotrain.training.central.plain_rows import RowInputs, add_chunk_terms, create_central_model
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.silo_rows.silo_data import Chunk
from support.mpc_harness import ExtremeStream, Traffic, run_on_shares
from support.scale_harness import RecordingRowPort, create_job, create_weight_direction, list_layers

LOSSES = {
    "bce": {"type": "bce"},
    "weighted": {"type": "bce", "pos_weight": 1000},
    "focal": {"type": "focal"},
    "steep_focal": {"type": "focal", "gamma": 8, "alpha": 0.9},
    "mse": {"type": "mse", "target_mean": 0.3, "target_std": 0.5},
}
PLANS = {
    "linear": {"layers": list_layers(1)},
    "fused": {"layers": list_layers(24, 1)},
    "fused_adam": {"layers": list_layers(24, 1), "optimizer": {"type": "adam"}, "batch_size": 512},
    "deep": {"layers": list_layers(12, 8, 4, 1), "optimizer": {"type": "adam"}},
    "fine_weights": {"layers": list_layers(24, 1), "precision": {"weight_limit": 2}},
    "wide_limit": {"layers": list_layers(24, 1), "precision": {"gradient_scale": 256}},
    "final_relu": {"layers": [*list_layers(8, 1), {"type": "relu"}]},
}
INPUT_WIDTH = 20
each_loss = pytest.mark.parametrize("loss_name", LOSSES)
each_plan = pytest.mark.parametrize("plan_name", PLANS)


def create_private_job(loss_name, plan_name):
    return create_job(
        INPUT_WIDTH, has_silo_layers=False, loss=LOSSES[loss_name], **PLANS[plan_name]
    )


def draw_rows(generator, row_count):
    features = encode_fixed(generator.standard_t(3, (row_count, INPUT_WIDTH)), 16)
    labels, weights = generator.integers(0, 2, row_count) * 1.0, generator.uniform(0, 1, row_count)
    weights[::50] = 0
    return Rows(features, np.zeros((row_count, 0), np.int64), labels, weights)


def draw_outputs(server, generator, row_count, max_logit):
    """Return the outputs, the units of rows with norms from 2 to 60, and the logits."""
    unit = (server.plan.input_norm / generator.uniform(2, 60, row_count)).astype(np.int64)
    scale = unit * 2.0**server.plan.output_bits
    logits = (3 * generator.standard_cauchy(row_count)).clip(-max_logit, max_logit)
    outputs = (logits * scale).clip(-(2.0**61), 2.0**61).astype(np.int64)
    return outputs, unit, server.decode_logits(outputs, unit)[:, None]


def compute_gradient(model, rows, outputs, unit, dither):
    """Return the gradient's words, and the terms of the loss's range checks."""
    loss, engine = model.shared_loss, PlainEngine()
    constants = np.array(loss.encode_rows(rows, unit, dither))
    words, operand = run_immediately(loss.compute_gradient(engine, outputs, constants))
    return words, run_immediately(loss.measure_gradient(engine, words, operand))


@each_loss
@each_plan
def test_gradient_is_close_to_float64_and_unbiased(loss_name, plan_name):
    model, generator = (
        SplitModel(create_private_job(loss_name, plan_name)),
        np.random.default_rng(1),
    )
    rows, plan = draw_rows(generator, 50_000), model.server.plan
    outputs, unit, logits = draw_outputs(model.server, generator, len(rows), 100)
    words, terms = compute_gradient(model, rows, outputs, unit, generator.random((len(rows), 2)))
    assert terms.tolist() == [0] * (len(terms) - 1) + [np.abs(words).sum()]

    def compute_expected(logits):
        gradient = compute_loss_gradient(model.job.model.loss, logits, rows.labels, rows.weights)[
            :, 0
        ]
        return gradient * 2.0**plan.loss_gradient_bits / unit

    expected, step = compute_expected(logits), max(1, plan.row_gradient_limit / 2**29)
    largest = np.abs(compute_expected(np.where(rows.labels[:, None], -20.0, 20.0)))
    logit_errors = np.abs(compute_expected(logits + 1e-4 * (1 + np.abs(logits))) - expected)
    table_errors = 3e-4 * np.abs(expected) + 2e-7 * largest
    assert np.all(np.abs(words - expected) <= 3 * step + logit_errors + table_errors)
    for label in 0, 1:
        is_small = (rows.labels == label) & (np.abs(expected) < 0.01 * largest)
        errors = (words - expected)[is_small]
        assert abs(errors.mean()) < 4 * errors.std() / len(errors) ** 0.5 + 1e-8 * largest.mean()


@pytest.mark.parametrize(("loss_name", "plan_name"), [("focal", "fine_weights"), ("mse", "fused")])
def test_rounded_logit_of_a_row_with_a_large_norm_stays_within_its_bound(loss_name, plan_name):
    model, generator = (
        SplitModel(create_private_job(loss_name, plan_name)),
        np.random.default_rng(3),
    )
    rows, plan, unit = (
        draw_rows(generator, 2000),
        model.server.plan,
        generator.integers(4, 20, 2000),
    )
    outputs = (generator.normal(size=len(rows)) * unit * 2.0**plan.output_bits).astype(np.int64)
    words, _ = compute_gradient(model, rows, outputs, unit, generator.random((len(rows), 2)))
    logits = model.server.decode_logits(outputs, unit)
    distance = 1e-4 * (1 + np.abs(logits)) + 2.0**-20 * plan.input_norm / unit
    lower, upper = (
        compute_loss_gradient(model.job.model.loss, values[:, None], rows.labels, rows.weights)[
            :, 0
        ]
        * (2.0**plan.loss_gradient_bits / unit)
        for values in (logits - distance, logits + distance)
    )
    margin = 3 * max(1, plan.row_gradient_limit / 2**29) + 3e-4 * np.abs(words)
    assert np.all((lower - margin <= words) & (words <= upper + margin))


@pytest.mark.parametrize("loss_name", ["bce", "focal", "mse"])
def test_wide_row_limit_keeps_the_resolution_of_small_gradients(loss_name):
    options = {"loss": {"type": loss_name}, "precision": {"gradient_scale": 256}}
    job = create_job(16, list_layers(32, 1), has_silo_layers=False, batch_size=16384, **options)
    model, generator = SplitModel(job), np.random.default_rng(6)
    rows, plan, unit = draw_rows(generator, 2000), model.server.plan, np.full(2000, 4096)
    assert plan.row_gradient_limit > 2**36
    rows.labels[:] = 0
    logits = generator.uniform(-1e-3, 1e-3, (2000, 1)) - (0 if loss_name == "mse" else 6.5)
    outputs = encode_fixed(logits[:, 0] * unit, plan.output_bits)
    words, _ = compute_gradient(model, rows, outputs, unit, generator.random((2000, 2)))
    gradient = compute_loss_gradient(job.model.loss, logits, rows.labels, rows.weights)[:, 0]
    assert np.abs(words - gradient * 2.0**plan.loss_gradient_bits / unit).max() < 2


@each_loss
def test_row_beyond_the_gradient_limit_is_refused(loss_name):
    model, generator = SplitModel(create_private_job(loss_name, "deep")), np.random.default_rng(2)
    rows, dither = draw_rows(generator, 4), np.zeros((4, 2))
    rows.weights[:] = 1
    rows.labels[:] = 0, 1, 0, 1
    unit, outputs = np.ones(4, np.int64), np.array([0, 2**42, -(2**42), 1])
    if loss_name != "mse":
        with pytest.raises(RangeError, match="a row's loss gradient exceeds"):
            compute_gradient(model, rows, outputs, unit, dither)
        return
    assert compute_gradient(model, rows, outputs, unit, dither)[1][0] == 2
    check = model.get_row_checks("step")[len(model.server.forward_checks)]
    assert check.limit == 0
    assert "a row's loss gradient exceeds" in check.message


def sum_on_shares(model, kind, weights, chunk, **sharing):
    """Return the opened terms of the sums in one vector, and the owner's own term."""
    row_pass, row_count = get_row_pass(model, kind), len(chunk.indexes)
    own_term = np.zeros(model.get_sum_sizes(kind).get(Sum.SILO, 0), np.int64)

    async def program(engine, weights):
        port = RecordingRowPort(await engine.mask(weights))
        await row_pass.run_rows(engine, model, port, row_count)
        return engine.concatenate(port.list_parts())

    owner = row_pass.own_rows(model, np.empty(0, np.int64), chunk, 5, own_term)
    ring = model.get_ring(kind)
    return ring.extend_sign(
        run_on_shares(program, weights, owner=owner, ring=ring, **sharing)
    ), own_term


@each_loss
@each_plan
def test_pass_on_shares_equals_the_reference(loss_name, plan_name):
    kind = "step"
    job, generator = create_private_job(loss_name, plan_name), np.random.default_rng(4)
    model, central = SplitModel(job, worker_count=0), create_central_model(job)
    cases = [(1, 0.1, Stream), (70, 0.07, Stream), (70, 0.99, Stream), (30, 0.08, ExtremeStream)]
    for index, (row_count, weight_fraction, stream_type) in enumerate(cases):
        direction = create_weight_direction(model.server, "random", generator)
        weights = (direction * weight_fraction * 2**20).astype(np.int64)
        chunk = Chunk(draw_rows(generator, row_count), np.arange(row_count))
        sizes = central.get_sum_sizes(kind)
        sums = {name: np.zeros(sizes.get(name, 0), np.int64) for name in SILO_TERM_SUMS}
        add_chunk_terms(central, RowInputs(kind, 5, np.empty(0, np.int64), [weights]), chunk, sums)
        sharing = {"seed": index, "primary_index": index % 2, "stream_type": stream_type}
        actual, own_term = sum_on_shares(model, kind, weights, chunk, **sharing)
        actual[len(actual) - len(own_term) :] += own_term
        if model.fused is not None:
            terms = actual[: len(weights)]
            terms[:] = run_immediately(model.fused.expand_terms(PlainEngine(), weights, terms))
        expected, checks = np.concatenate(list(sums.values())), model.get_row_checks(kind)
        is_defined = np.ones(len(expected), bool)
        if (has_failed := sums[Sum.ROW_CHECKS] > [check.limit for check in checks]).any():
            assert weight_fraction > 0.9  # Only the checks up to the first failure are defined.
            is_defined[:] = False
            is_defined[len(sums[Sum.SERVER]) :][: has_failed.argmax() + 1] = True
        np.testing.assert_array_equal(actual[is_defined], expected[is_defined])


def test_fused_step_takes_twelve_rounds():
    model, traffic = SplitModel(create_private_job("bce", "fused_adam")), Traffic()
    chunk = Chunk(draw_rows(np.random.default_rng(5), 3), np.arange(3))
    sum_on_shares(
        model, "step", np.zeros(model.server.layout.size, np.int64), chunk, traffic=traffic
    )
    assert traffic.round_count == 1 + 12 + 1  # The first masks the weights; the last has no words.


def test_other_jobs_and_earlier_runs_compute_the_loss_at_the_silos():
    private_job = create_private_job("bce", "fused")
    for model in (
        SplitModel(private_job.replace_rules(RunRules(5))),
        SplitModel(create_job(4, list_layers(8, 3), has_silo_layers=False)),
    ):
        assert (model.shared_loss, model.fused) == (None, None)
    assert SplitModel(create_job(4, list_layers(8, 1))).shared_loss is None
