"""If every range check passes, no value of the server layers leaves its range.

The step's own programs run on unbounded integers. An element that leaves its range is recorded and
replaced by 0, which is the result that a wrapped value would need to deceive a later check. Each
case searches for the largest weights and loss gradients that the checks accept, and runs at those,
just above them, and at the largest that can reach the checks at all.
"""

import functools
import itertools
import math
from typing import NamedTuple

import numpy as np
import pytest

from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError, RangeError
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.layers import Relu
from duotrain.nn.server import fused_layers, scales, weight_checks
from duotrain.nn.server.blocks import Block, get_row_count
from duotrain.nn.server.fused_layers import FusedLayers
from duotrain.nn.server.server_model import ServerModel
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import TaskContext, check_ranges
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

WORD_LIMIT = 2**63 - 1
GRADIENT_SUM_LIMIT = int(0.98 * 2**61)
ADAM = {"type": "adam"}
OPTIMIZERS = [
    SGD,
    {"type": "sgd", "lr": 1e-4},
    {"type": "sgd", "lr": 1.0, "momentum": 0.99, "nesterov": True, "weight_decay": 0.01},
    ADAM,
    {"type": "adamw", "lr": 0.1},
]
ALIGNED_PATTERNS = [
    ("uniform", "uniform"),
    ("first_unit", "uniform"),
    ("first_input", "first_input"),
    ("diagonal", "first_input"),
    ("bias", "zero"),
]
"""The patterns of weights and rows that maximize their products."""
RELU, LINEAR = {"type": "relu"}, {"type": "linear", "out_features": 1}
SHAPES = [
    (1, [RELU]),
    (1, list_layers(1)),
    (4096, list_layers(1)),
    (3, list_layers(1000)),
    (9, [RELU, LINEAR, RELU]),
    (1, list_layers(1, 1)),
    (64, list_layers(16, 1)),
    (1, list_layers(4096, 1)),
    (1024, list_layers(2, 1)),
    (8, list_layers(32, 50)),
    (8, [{"type": "linear", "out_features": 64, "bias": False}, LINEAR | {"bias": False}]),
    (1, list_layers(1, 1, 1)),
    (32, list_layers(32, 32, 1)),
    (2, list_layers(1024, 2, 1)),
    (4, list_layers(2, 512, 3)),
    (8, list_layers(16, 4, 64, 8, 8, 1)),
]


class UnboundedEngine(PlainEngine):
    """Works on arrays of Python integers, and appends the names of exceeded ranges to a list."""

    def __init__(self, violations, owner=None, ring_bits=64):
        super().__init__(owner)
        self._violations = violations
        self._ring_bits = ring_bits

    def check_range(self, name, value, limit=WORD_LIMIT):
        is_outside = abs(value) > limit
        if is_outside.any():
            self._violations.append(name)
        return np.where(is_outside, 0, value)

    def matmul(self, left, right):
        return self.check_range("product", left @ right)

    def multiply(self, left, right):
        return self.check_range("product", left * right)

    def sum_squares(self, value, axis):
        return self.check_range("squares", (value * value).sum(axis))

    async def truncate(self, value, shift):
        assert self._ring_bits == 64
        return (self.check_range("truncation", value, 2**62 - 2**shift) + 2 ** (shift - 1)) >> shift

    async def is_positive(self, value, bit_count):
        assert bit_count < self._ring_bits
        value = self.check_range("comparison", value, 2**bit_count - 1)
        return (value > 0).astype(np.int64).astype(object)

    async def extend(self, value, bit_count):
        return self.check_range("extension", value, 2 ** (bit_count - 2) - 1)

    async def receive_inputs(self, *shapes):
        return [value.astype(object) for value in await super().receive_inputs(*shapes)]

    async def reveal(self, value):
        await super().reveal(self.check_range("reveal", value, 2 ** (self._ring_bits - 1) - 1))


class CheckResultPort:
    """The `ParameterPort` of `check_ranges`."""

    def __init__(self, sums):
        self.check_result = None
        self._sums = sums

    async def get_sum(self, name, size):
        return self._sums[name]

    def store(self, name, value):
        self.check_result = value


async def sum_weight_squares(model, engine, weights):
    """Return Sum.WEIGHT_SQUARES, from one block per layer."""
    blocks = [
        Block(layer, slice(0, get_row_count(layer)), slice(0, layer.out_features))
        for layer in model.server.plan.linears
    ]
    checks = model.server.weight_checks
    terms, indexes = await checks.sum_squares(engine, blocks, await engine.mask(weights))
    np.testing.assert_array_equal(indexes, np.arange(checks.size))
    return terms


async def count_weight_excesses(model, engine, weights):
    squares = await sum_weight_squares(model, engine, weights)
    return await model.server.weight_checks.count_excesses(engine, squares)


class Batch(NamedTuple):
    """copy_count copies of one row. The batch's other rows have no loss gradient."""

    model: SplitModel
    weight_direction: np.ndarray
    activations: np.ndarray
    gradient_direction: np.ndarray
    copy_count: int

    def run_range_checks(self, weight_norm, gradient_norm, violations=None):
        """Return whether all checks pass. Without a list of violations, use 64-bit words."""
        model, server = self.model, self.model.server
        is_unbounded = violations is not None
        dtype, ring_bits = object if is_unbounded else np.int64, model.get_ring("step").bit_count
        create_engine = functools.partial(UnboundedEngine, violations)
        engine = create_engine() if is_unbounded else PlainEngine()
        inputs, unit = server.encode_activations(self.activations)
        assert (inputs**2).sum() + unit.item() ** 2 <= server.plan.input_norm**2
        try:
            gradient = encode_gradient_words(server, self.gradient_direction * gradient_norm, unit)
        except RangeError:
            return False

        weights = (self.weight_direction * weight_norm).astype(np.int64).astype(dtype)
        weight_rows = [weights]
        if model.fused is not None:
            weight_rows.append(run_immediately(model.fused.fold_weights(engine, weights)))
        owner, row_port = run_owner((inputs, unit), gradient), RecordingRowPort(*weight_rows)
        row_engine = create_engine(owner, ring_bits) if is_unbounded else PlainEngine(owner)
        run_immediately(get_row_pass(model, "step").run_rows(row_engine, model, row_port, 1))
        if not (parts := row_port.list_parts()):
            return True
        sums, row_values = np.split(np.concatenate(parts) * self.copy_count, [len(weights)])
        check_sums = {Sum.ROW_CHECKS: row_values}
        if model.get_sum_checks("step"):
            program = server.measure_gradient_sum(engine, sums.reshape((1, -1)))
            check_sums[Sum.GRADIENT_SQUARES] = run_immediately(program)
        if is_unbounded:
            if model.fused is not None:
                sums = run_immediately(model.fused.expand_terms(engine, weights, sums))
            engine.check_range("gradient sum", sums, GRADIENT_SUM_LIMIT)
            engine.check_range("optimizer bound", sums, int(server.plan.gradient_bound))
            for name, values in check_sums.items():
                check_sums[name] = engine.check_range("range_check sum", values)
        check_sums[Sum.WEIGHT_SQUARES] = run_immediately(sum_weight_squares(model, engine, weights))
        port = CheckResultPort(check_sums)
        run_immediately(check_ranges(TaskContext(model, "step", 1, 0), engine, port))
        return not port.check_result.any()


def find_boundary(is_accepted, rejected):
    """Return an accepted value, and a rejected one that is less than 0.01% larger."""
    accepted = 1.0
    while rejected > 1.0001 * accepted:
        middle = math.sqrt(accepted * rejected)
        accepted, rejected = (middle, rejected) if is_accepted(middle) else (accepted, middle)
    return accepted, rejected


def draw_model(shape, generator):
    """Return the first drawn model that is not refused."""

    def choose_option(*options):
        return options[generator.integers(len(options))]

    for _ in range(100):
        job = create_job(
            *shape,
            has_silo_layers=shape[1] == [RELU] or choose_option(True, True, False),
            loss={"type": choose_option("bce", "bce", "mse")},
            precision={
                "weight_limit": choose_option(None, None, 1, 4, 256, 4096),
                "gradient_scale": choose_option(None, None, 1, 64, 65536),
            },
            batch_size=choose_option(1, 7, 256, 4096, 65536),
            optimizer=choose_option(*OPTIMIZERS),
            max_grad_norm=choose_option(None, None, 1.0),
        )
        try:
            # With the loss at the silo, the test can choose any gradient. The plan is the same.
            return SplitModel(job.replace_rules(RunRules(5)), worker_count=0)
        except ConfigError:
            continue
    pytest.fail(f"every job with the shape {shape} is refused")


def find_undetected_violations(shape_index, seed, **job_options):
    """Return the exceeded ranges of runs in which every check passed. Seed 0 uses job_options."""
    generator, undetected = np.random.default_rng([shape_index, seed]), set()
    shape = SHAPES[shape_index]
    model = draw_model(shape, generator) if seed else create_model(*shape, **job_options)
    server, batch_size = model.server, model.job.training.batch_size
    largest_weight = server.optimizer.weight_bound * 2 ** scales.get_weight_fraction_bits(model.job)
    cases = [(*patterns, batch_size) for patterns in ALIGNED_PATTERNS] + [
        (pattern, generator.choice(ROW_PATTERNS), int(generator.choice([1, batch_size])))
        for pattern in WEIGHT_PATTERNS
    ]
    for weight_pattern, row_pattern, copy_count in cases:
        gradient_direction = np.ones((1, server.plan.output_width)) * generator.choice([-1, 1])
        gradient_direction[0, 1:] *= generator.integers(2)
        batch = Batch(
            model,
            create_weight_direction(server, weight_pattern, generator),
            create_activations(shape[0], row_pattern, generator),
            gradient_direction / np.linalg.norm(gradient_direction),
            copy_count,
        )
        weight_norms = find_boundary(
            functools.partial(batch.run_range_checks, gradient_norm=0), 2**21
        )
        gradient_norms = find_boundary(
            functools.partial(batch.run_range_checks, weight_norms[0]), 2**48
        )
        largest_norms = (
            largest_weight / abs(batch.weight_direction).max(initial=2**-20),
            server.plan.row_gradient_limit - server.plan.output_width**0.5,
        )
        boundary_norms = weight_norms[0], gradient_norms[0]
        for norms in (
            boundary_norms,
            (weight_norms[1], gradient_norms[0]),
            (weight_norms[0], gradient_norms[1]),
            (weight_norms[0], largest_norms[1]),
            (2**20 * 0.99, largest_norms[1]),
            (largest_norms[0], 0),
            largest_norms,
        ):
            violations = []
            has_passed = batch.run_range_checks(*norms, violations)
            assert has_passed or violations or norms != boundary_norms
            if has_passed:
                undetected.update(violations)
    return undetected


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("shape_index", range(len(SHAPES)))
def test_a_value_outside_its_range_fails_a_range_check(shape_index, seed):
    assert not find_undetected_violations(shape_index, seed)


@pytest.mark.parametrize("batch_size", [7, 4096, 16384, 65536])
@pytest.mark.parametrize("shape_index", range(1, len(SHAPES)))
def test_a_value_outside_its_range_fails_a_range_check_with_headroom(shape_index, batch_size):
    assert not find_undetected_violations(shape_index, 0, batch_size=batch_size, **HEADROOM_OPTIONS)


@pytest.mark.parametrize("batch_size", [16385, 65536])
@pytest.mark.parametrize("shape_index", [5, 6])
def test_a_value_outside_its_range_fails_a_range_check_with_a_term_shift(shape_index, batch_size):
    assert create_model(*SHAPES[shape_index], batch_size=batch_size).fused.term_shift
    assert not find_undetected_violations(shape_index, 0, batch_size=batch_size)


@pytest.mark.parametrize("batch_size", [256, 65536])
@pytest.mark.parametrize("has_headroom", [False, True])
@pytest.mark.parametrize("shape_index", range(5, 13))
def test_a_value_outside_its_range_fails_a_range_check_with_a_large_gradient_scale(
    shape_index, has_headroom, batch_size
):
    options = {"batch_size": batch_size, **(HEADROOM_OPTIONS if has_headroom else {})}
    precision = {"gradient_scale": 8192 if has_headroom else 128}
    assert not find_undetected_violations(shape_index, 0, precision=precision, **options)


@pytest.mark.parametrize("batch_size", [2**exponent for exponent in range(17)])
def test_the_sum_of_the_largest_row_norms_fits_the_ring(batch_size):
    model = create_model(64, list_layers(16, 1), batch_size=batch_size, **HEADROOM_OPTIONS)
    largest_sum = model.server.plan.row_gradient_limit * batch_size
    assert model.server.plan.requires_fusing
    assert largest_sum < 2 ** (model.get_ring("step").bit_count - 1)


def test_search_detects_a_missing_range_check_on_the_gradient_sum(monkeypatch):
    monkeypatch.setattr(SplitModel, "get_sum_checks", lambda _model, _kind: [])
    shape_index = SHAPES.index((32, list_layers(32, 32, 1)))
    assert "optimizer bound" in find_undetected_violations(shape_index, 0, **HEADROOM_OPTIONS)


@pytest.mark.parametrize("widths", [(128, 1), (128, 2), (512, 128, 1)])
def test_adam_resolves_gradients_of_1e_7_with_a_class_weight_of_1000(widths):
    server = create_model(256, list_layers(*widths), **HEADROOM_OPTIONS).server
    assert server.optimizer.fixed_rule.resolution < 1e-7


def test_headroom_widens_the_row_limit_and_keeps_the_resolution():
    plain_plan, wide_plan = (
        create_model(
            512, list_layers(128, 1), precision={"gradient_scale": 64}, **options
        ).server.plan
        for options in (
            {"optimizer": ADAM, "loss": {"type": "bce", "pos_weight": 16}},
            HEADROOM_OPTIONS,
        )
    )
    plain_limit, wide_limit = (
        plan.row_gradient_limit * plan.input_norm / 2**plan.loss_gradient_bits
        for plan in (plain_plan, wide_plan)
    )
    assert wide_plan.loss_gradient_bits >= plain_plan.loss_gradient_bits
    assert plain_limit < 2 * 8192 * 64
    assert wide_limit >= 8192 * 1024


class NarrowRelu(Relu):
    def __init__(self, bit_count):
        super().__init__(bit_count - 2)


PLANTED_BUGS = {
    "gradient sum": (scales, "GRADIENT_SUM_BOUND", 1.1 * 2**61),
    "product": (scales, "PRODUCT_BOUND", 2.0**80),
    "comparison": (scales, "Relu", NarrowRelu),
    "squares": (
        weight_checks,
        "plan_exact_norm_checks",
        lambda *arguments: scales.plan_exact_norm_checks(*arguments)[-1:],
    ),
    "extension": (
        fused_layers,
        "FusedLayers",
        lambda *fields: FusedLayers(*fields[:3], fields[3] - 1, *fields[4:]),
    ),
}


@pytest.mark.parametrize("expected_violation", PLANTED_BUGS)
def test_search_detects_a_planted_bug(monkeypatch, expected_violation):
    monkeypatch.setattr(*PLANTED_BUGS[expected_violation])
    assert any(
        expected_violation in find_undetected_violations(shape_index, seed)
        for seed in range(3)
        for shape_index in range(5, len(SHAPES))
    )


@pytest.mark.parametrize("weight", [0, 2**20, 2**20 + 1, 2**31, 2**32, -(2**33), 2**40])
def test_weight_range_checks_on_shares_detect_squares_that_wrap(weight):
    job = create_job(
        8, list_layers(4, 4, 1), batch_size=1, precision={"gradient_scale": 64}, optimizer=SGD
    )
    model = SplitModel(job)
    server = model.server
    assert server.optimizer.weight_bound * 2**16 > abs(weight)
    weights = np.zeros(server.layout.size, np.int64)
    weights[server.plan.linears[1].indexes.start] = weight
    program = functools.partial(count_weight_excesses, model)
    counts = run_on_shares(program, weights, stream_type=ExtremeStream)
    assert (counts > 0).tolist() == [False, abs(weight) > 2**20, False]


@pytest.mark.parametrize("shape", SHAPES[1:], ids=range(1, len(SHAPES)))
@pytest.mark.parametrize("optimizer", [SGD, ADAM], ids=["sgd", "adam"])
@pytest.mark.parametrize("batch_size", [1, 4096])
def test_weight_range_checks_enforce_exactly_the_documented_limit(shape, optimizer, batch_size):
    model = create_model(*shape, optimizer=optimizer, batch_size=batch_size)
    server, generator = model.server, np.random.default_rng(0)
    for pattern in WEIGHT_PATTERNS:
        direction = create_weight_direction(server, pattern, generator)
        for fraction, should_fail in (1.0, False), (1.001, True):
            weights = (direction * fraction * 2**20).astype(np.int64)
            counts = run_immediately(count_weight_excesses(model, PlainEngine(), weights))
            assert (counts > 0).tolist() == [should_fail] * len(counts), pattern


def test_ordinary_jobs_are_accepted():
    for widths, batch_size, optimizer, pos_weight in itertools.product(
        [(1,), (128, 1), (4096, 1), (256, 64, 1), (1024, 1024, 1024, 1)],
        [1, 32, 256, 4096, 65536],
        [SGD, ADAM],
        [1, 100, 1000],
    ):
        loss = {"type": "bce", "pos_weight": pos_weight}
        job = create_job(
            512, list_layers(*widths), loss=loss, batch_size=batch_size, optimizer=optimizer
        )
        ServerModel(job, 512, needs_cut_gradient=True)


def test_a_budget_that_cannot_fit_is_refused():
    job = create_job(
        512,
        list_layers(512, 512, 1),
        precision={"gradient_scale": 65536},
        batch_size=1,
        optimizer=SGD | {"lr": 10.0},
    )
    with pytest.raises(ConfigError, match="64-bit budget"):
        SplitModel(job)


def test_initial_weights_whose_squares_would_wrap_are_refused():
    """A warm start is the base case of the induction, and no optimizer bounds it."""
    server = create_model(4, list_layers(1)).server
    assert server.create_state(np.array([16.0, 0, 0, 0, 0]))[0, 0] == 2**20
    with pytest.raises(ConfigError, match=r"precision\.weight_limit"):
        server.create_state(np.array([2.0**16, 0, 0, 0, 0]))
