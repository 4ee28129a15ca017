"""The fused path on shares, in its narrow ring, gives the layer-by-layer pass's integers."""

import itertools

import numpy as np
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.data.rows import Rows
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.server.server_model import ServerModel
from duotrain.ring.prg import Stream
from duotrain.training.central.plain_ports import PlainPort
from duotrain.training.fused_step import own_fused_rows, train_fused_rows
from duotrain.training.model import SplitModel
from duotrain.training.programs import TaskContext, update_state
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.step import train_rows
from support.mpc_harness import ExtremeStream, run_on_shares
from support.scale_harness import (
    HEADROOM_OPTIONS,
    ROW_PATTERNS,
    SGD,
    WEIGHT_PATTERNS,
    RecordingRowPort,
    create_activations,
    create_job,
    create_model,
    create_weight_direction,
    encode_gradient_words,
    list_layers,
    run_owner,
)

ROW_COUNT = 40
MODEL_OPTIONS = [
    (1, 1, {}),
    (16, 16, {}),
    (30, 200, {"precision": {"weight_limit": 1, "gradient_scale": 1}, "batch_size": 64}),
    (300, 2, {"optimizer": {"type": "adam"}}),
    (200, 70, {"loss": {"type": "bce", "pos_weight": 1000}}),
    (200, 70, HEADROOM_OPTIONS),
]


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize("weight_pattern", WEIGHT_PATTERNS)
@pytest.mark.parametrize("model_index", range(len(MODEL_OPTIONS)))
def test_fused_rows_equal_the_layers_at_the_limits(model_index, weight_pattern, stream_type):
    seed = model_index + 10 * WEIGHT_PATTERNS.index(weight_pattern)
    cut_width, hidden_width, options = MODEL_OPTIONS[model_index]
    model = create_model(cut_width, list_layers(hidden_width, 1), **options)
    generator = np.random.default_rng(seed)
    server, fused, ring = model.server, model.fused, model.get_ring("step")
    sharing = {"seed": seed, "primary_index": seed % 2, "stream_type": stream_type}
    assert ring.bit_count < 64
    weights = (create_weight_direction(server, weight_pattern, generator) * 2**20).astype(np.int64)
    weights[fused.output.indexes] *= generator.choice([-1, 1])
    # The first rows are equal and take nearly all of the gradient limit, which maximizes t.
    patterns = [ROW_PATTERNS[seed % 3]] * 30 + list(generator.choice(ROW_PATTERNS, ROW_COUNT - 30))
    inputs, unit = server.encode_activations(
        np.vstack([create_activations(server.input_width, name, generator) for name in patterns])
    )
    words = generator.integers(-3, 4, (ROW_COUNT, 1))
    words[:30] = min(server.plan.gradient_sum_limit // 30 - 1, server.plan.row_gradient_limit)
    gradient = encode_gradient_words(server, words * generator.choice([-1, 1]), unit)

    expected_reveals, actual_reveals = [], []
    engine = PlainEngine(run_owner((inputs, unit), gradient, expected_reveals))
    expected_port = RecordingRowPort(weights)
    run_immediately(train_rows(engine, model, expected_port, ROW_COUNT))
    expected_sum = np.concatenate(expected_port.list_parts())

    async def fold_weights(engine, weights):
        return await fused.fold_weights(engine, await engine.mask(weights))

    async def run_rows(engine, weights, folded_weights):
        port = RecordingRowPort(await engine.mask(weights), await engine.mask(folded_weights))
        await train_fused_rows(fused, engine, model, port, ROW_COUNT)
        await engine.reveal(weights[:1])  # The harness expects an answer to the last input.
        return engine.concatenate(port.list_parts())

    async def expand_terms(engine, weights, terms):
        return await fused.expand_terms(engine, await engine.mask(weights), terms)

    folded_weights = run_on_shares(fold_weights, weights, **sharing)
    owner = run_owner((inputs, unit), gradient, actual_reveals)
    terms = run_on_shares(run_rows, weights, folded_weights, owner=owner, ring=ring, **sharing)
    derivatives, (expected_logits, expected_cut_gradient) = actual_reveals[0], expected_reveals
    logits = (np.hstack([inputs, unit]) * derivatives).sum(1, keepdims=True)
    np.testing.assert_array_equal(logits, expected_logits)
    np.testing.assert_array_equal(derivatives[:, :-1] * gradient[0], expected_cut_gradient)
    actual_gradient = run_on_shares(expand_terms, weights, terms[:-1], **sharing)
    np.testing.assert_array_equal(actual_gradient, expected_sum[:-1])
    assert ring.extend_sign(terms)[-1] == expected_sum[-1]


def test_owner_computes_a_cut_gradient_that_exceeds_a_word(monkeypatch):
    model, cut_gradients = create_model(2, list_layers(2, 1), **HEADROOM_OPTIONS), []
    activations = np.array([[3000, 4000]]) << 16
    monkeypatch.setattr(model.silo, "forward", lambda *_: (activations, None))
    monkeypatch.setattr(model.silo, "backward", lambda *args: cut_gradients.append(args[2]))
    rows = Rows(activations, np.zeros((1, 0), np.int64), np.ones(1))
    owner = own_fused_rows(model, None, Chunk(rows, np.arange(1)), 1, None)
    next(owner)
    # Both derivatives are -1,024, so the fraud row is misjudged and its loss gradient is -1,000.
    loss_gradient, _ = owner.send(np.array([[-(2**40), -(2**40), 0]]))
    next(owner, None)
    assert abs(loss_gradient.item()) * 2**40 > 2**64
    np.testing.assert_allclose(cut_gradients[0], [[1_024_000] * 2], rtol=1e-6)


@pytest.mark.parametrize("optimizer", [SGD, {"type": "adam"}], ids=["sgd", "adam"])
@pytest.mark.parametrize("widths", [(128, 1), (64, 16, 2)], ids=["fused", "layer by layer"])
def test_divided_update_equals_the_whole_update(widths, optimizer):
    job = create_job(512, list_layers(*widths), optimizer=optimizer)
    whole, divided = SplitModel(job, worker_count=0), SplitModel(job, worker_count=3)
    assert (len(whole.shards), len(divided.shards)) == (1, 3)
    server, generator = whole.server, np.random.default_rng(0)
    state = server.optimizer.create_state(server.layout.create_initial_weights(0))
    gradient = generator.integers(-(2**30), 2**30, server.layout.size)

    def run_update(model):
        updated_state = np.zeros_like(state)
        for index, shard in enumerate(model.shards):
            stored = {"state": shard.take(state), "gradient": shard.take(gradient)}
            context, port = TaskContext(model, "step", 2, index), PlainPort(model, "step", stored)
            shard.put(updated_state, run_immediately(update_state(context, PlainEngine(), port)))
        return updated_state

    expected = run_update(whole)
    assert (expected != state).any()
    np.testing.assert_array_equal(run_update(divided), expected)


@pytest.mark.parametrize(
    ("layers", "options"),
    [
        (list_layers(1), {}),
        (list_layers(8, 2), {}),
        (list_layers(8, 8, 1), {}),
        ([{"type": "linear", "out_features": 8, "bias": False}, *list_layers(8, 1)[1:]], {}),
    ],
)
def test_other_models_are_not_fused(layers, options):
    assert create_model(8, layers, **options).fused is None


LARGE_BATCH_SIZES = [16385, 32768, 40960, 65536]


@pytest.mark.parametrize("batch_size", LARGE_BATCH_SIZES)
@pytest.mark.parametrize("has_silo_layers", [True, False])
@pytest.mark.parametrize("options", [{}, {"optimizer": {"type": "adam"}}, HEADROOM_OPTIONS])
def test_a_large_batch_keeps_the_scales_of_16384_rows(options, has_silo_layers, batch_size):
    options = options | {"has_silo_layers": has_silo_layers}
    expected, actual = (
        create_model(512, list_layers(128, 1), batch_size=size, **options)
        for size in (16384, batch_size)
    )
    expected_plan, plan = expected.server.plan, actual.server.plan
    assert actual.server.resolution_refusal is None
    assert expected_plan.term_shift == 0
    assert actual.fused.ring_bits <= expected.fused.ring_bits + plan.term_shift
    assert plan.loss_gradient_bits == expected_plan.loss_gradient_bits
    assert plan.row_gradient_limit == expected_plan.row_gradient_limit
    assert plan.gradient_sum_limit / batch_size > 0.999 * expected_plan.gradient_sum_limit / 16384


def get_gradient_limits(plan):
    """Return the limits on a loss gradient times its activation norm: summed, and per row."""
    limits = np.array([plan.gradient_sum_limit, plan.row_gradient_limit])
    return np.ldexp(limits * plan.input_norm, -plan.loss_gradient_bits)


@pytest.mark.parametrize("batch_size", LARGE_BATCH_SIZES)
@pytest.mark.parametrize("has_silo_layers", [True, False])
@pytest.mark.parametrize("optimizer_type", ["sgd", "adam", "adopt"])
def test_a_large_batch_has_at_least_the_limits_of_a_stored_run(
    optimizer_type, has_silo_layers, batch_size
):
    options = {"optimizer": {"type": optimizer_type, "lr": 0.001}, "batch_size": batch_size}
    for pos_weight, gradient_scale in itertools.product([1, 16, 30, 256, 1000], [None, 64]):
        job = create_job(
            512, list_layers(128, 1), has_silo_layers=has_silo_layers,
            loss={"type": "bce", "pos_weight": pos_weight},
            precision={"gradient_scale": gradient_scale}, **options,
        )  # fmt: skip
        stored, new = (
            ServerModel(each, 512, has_silo_layers)
            for each in (job.replace_rules(RunRules(setup_version=5)), job)
        )
        if stored.resolution_refusal is None:
            assert new.resolution_refusal is None
            assert new.plan.sum_check in (None, stored.plan.sum_check)
            ratios = get_gradient_limits(new.plan) / get_gradient_limits(stored.plan)
            assert ratios.min() > 1 - 1e-6


def test_a_stored_run_with_a_large_batch_keeps_its_truncations():
    job = create_job(512, list_layers(128, 1), batch_size=16385)
    model = SplitModel(job.replace_rules(RunRules(setup_version=5)))
    assert model.fused is None
    assert model.server.plan.gradient_checks


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize("batch_size", LARGE_BATCH_SIZES[1::2])
@pytest.mark.parametrize("options", [{}, HEADROOM_OPTIONS])
def test_rounded_terms_on_shares_equal_unbounded_integers(options, batch_size, stream_type):
    model = create_model(16, list_layers(4, 1), batch_size=batch_size, **options)
    plan, fused, generator = model.server.plan, model.fused, np.random.default_rng(0)
    limit, shift = int(plan.input_norm * plan.gradient_sum_limit), plan.term_shift
    assert shift
    terms = generator.integers(-9, 10, plan.layout.size)
    terms[[0, 5, -1]] = limit, -limit, limit
    weights = generator.integers(-9, 10, plan.layout.size)
    weights[[0, 5, -5, -4]] = 2**20 - 1

    async def expand_terms(engine, weights, terms):
        return await fused.expand_terms(engine, await engine.mask(weights), terms)

    high_bits = generator.integers(0, 2**10, len(terms)) << fused.ring_bits
    actual = run_on_shares(expand_terms, weights, terms + high_bits, stream_type=stream_type)
    rounded = (terms[:-5].astype(object).reshape(17, 4) + 2 ** (shift - 1)) >> shift
    matrix, column = weights[:-5].reshape(17, 4), weights[-5:-1]
    bias_gradient = limit << (fused.output.unit_shift - shift)
    expected = [*(rounded * column).ravel(), *(rounded * matrix).sum(0), bias_gradient]
    assert actual.tolist() == expected


def test_job_without_silo_weights_is_fused_only_with_the_loss_on_shares():
    """Otherwise the owner would learn the logit's derivative."""
    job = create_job(8, list_layers(8, 1), has_silo_layers=False)
    for setup_version in range(1, 7):
        model = SplitModel(job.replace_rules(RunRules(setup_version)), worker_count=0)
        assert (model.fused is not None) == (model.shared_loss is not None) == (setup_version == 6)
