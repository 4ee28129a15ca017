"""A continued run converts the server optimizer's slots to and from the wide arithmetic."""

import numpy as np
import pytest

from duotrain.mpc.plain import run_immediately
from duotrain.nn.optimizers.rescaling import SlotConversion, list_slot_terms
from duotrain.nn.optimizers.server import Precision, ServerOptimizer
from duotrain.ring.prg import Stream
from support.mpc_harness import ExtremeStream, run_on_shares
from support.optimizer_harness import (
    GRADIENT_BITS,
    GRADIENT_UNIT,
    SUM_BOUND,
    WEIGHT_BITS,
    WEIGHT_LIMIT,
    CheckedEngine,
    TorchTwin,
    create_job,
    draw_extreme_sums,
    update_state,
)

NARROW, WIDE = Precision.NARROW, Precision.WIDE
ADAM, SGD = 'type = "adam"', 'type = "sgd", lr = 1e-6, momentum = 0.9'
STEP_COUNT = 400
CASES = {
    "narrowing": (ADAM, "", WIDE, NARROW, 0),
    "narrowing-to-larger-bound": (ADAM, "", WIDE, NARROW, 11),
    "narrowing-momentum": (f"{ADAM}, betas = [0.99, 0.999]", "", WIDE, NARROW, 0),
    "narrowing-full-digits": (f"{ADAM}, betas = [0, 0.99], eps = 1e-12", "", WIDE, NARROW, 0),
    "widening-to-finer-unit": (f"{ADAM}, eps = 1e-6", "", NARROW, WIDE, 0),
    "widening-to-coarser-unit": (ADAM, "", NARROW, WIDE, 18),
    "wide-to-larger-bound": (ADAM, "", WIDE, WIDE, 9),
    "wide-to-lower-eps": (ADAM, ", eps = 1e-9", WIDE, WIDE, 0),
    "sgd-narrowing": (SGD, "", WIDE, NARROW, 0),
    "sgd-widening": (SGD, "", NARROW, WIDE, 0),
}
"""Both jobs' optimizer keys, the second's further ones, their precisions, and the gradient bits
that the second lacks."""


def create_optimizer(job, precision, lost_bits=0):
    bits = GRADIENT_BITS - lost_bits
    return ServerOptimizer(job, bits, WEIGHT_BITS, WEIGHT_LIMIT, SUM_BOUND, precision)


def decode_moments(optimizer, state):
    """Return the velocity and, for Adam, the root of the squares, as mean gradients."""
    velocity, *words = state[2:].astype(object)
    digits = words if optimizer.scales.is_wide else words[::-1]
    squares = sum(digit << (32 * index) for index, digit in enumerate(digits)) + velocity * 0
    moments = velocity.astype(float), np.sqrt(np.maximum(squares.astype(float), 0))
    return [moment * optimizer.scales.resolution for moment in moments]


@pytest.mark.parametrize("name", CASES)
def test_converted_slots_keep_their_values_and_continue_like_pytorch(name):
    options, changes, old_precision, new_precision, lost_bits = CASES[name]
    old_job, new_job = create_job(options), create_job(options + changes)
    old = create_optimizer(old_job, old_precision)
    new = create_optimizer(new_job, new_precision, lost_bits)
    assert new.find_rescaling_refusal(old_job, old.scales) is None
    sums = draw_extreme_sums(np.random.default_rng(0), STEP_COUNT + 1) >> lost_bits << lost_bits
    state, engine = old.create_state(np.zeros(sums.shape[1])), CheckedEngine()
    twin = TorchTwin(new_job, np.zeros(sums.shape[1]))
    for step, row in enumerate(sums[:-1], 1):
        state = run_immediately(update_state(old, engine, state, row, step))
        twin.apply_step(row * GRADIENT_UNIT)

    shift = new.scales.get_shift_from(old.scales)
    conversion = SlotConversion(shift, old_precision != new_precision)
    combined = new.create_state(np.zeros(sums.shape[1]))
    for index, terms in enumerate(list_slot_terms(new.slot_count - 2, conversion.changes_format)):
        combined[2 + index] = sum(state[2 + source] * factor for source, factor in terms.items())
    converted = run_immediately(new.rescale_state(engine, combined, conversion))
    for index, stream_type in enumerate([Stream, ExtremeStream]):
        sharing = {"primary_index": index, "stream_type": stream_type}
        actual = run_on_shares(lambda *x: new.rescale_state(*x, conversion), combined, **sharing)
        np.testing.assert_array_equal(actual, converted)

    unit = new.scales.resolution
    (old_velocity, old_root), (velocity, root) = map(decode_moments, (old, new), (state, converted))
    np.testing.assert_allclose(velocity, old_velocity, rtol=1e-4, atol=unit)
    np.testing.assert_allclose(root, old_root, rtol=1e-12, atol=6 * unit)
    assert np.all(root >= old_root * (1 - 1e-12))

    previous = twin.weights.copy()
    twin.apply_step(sums[-1] * GRADIENT_UNIT)
    row = sums[-1] >> lost_bits
    state = run_immediately(update_state(new, engine, converted, row, STEP_COUNT + 1))
    change, expected = new.decode_weights(state), twin.weights - previous
    assert np.abs(change).max() <= new.fixed_rule.change_bound
    is_resolved = np.abs(old_velocity) > 1e4 * max(unit, old.scales.resolution)
    assert is_resolved.sum() > 10
    tolerance = 2.5e-4 * new_job.training.optimizer.lr * options.startswith(ADAM)
    np.testing.assert_allclose(change[is_resolved], expected[is_resolved], 2e-3, tolerance)


def test_state_that_is_too_coarse_for_a_lower_eps_is_refused():
    old_job, new_job = create_job(ADAM), create_job(f"{ADAM}, eps = 1e-12")
    old, new = create_optimizer(old_job, NARROW), create_optimizer(new_job, WIDE)
    assert "too coarse for eps = 1e-12" in new.find_rescaling_refusal(old_job, old.scales)
