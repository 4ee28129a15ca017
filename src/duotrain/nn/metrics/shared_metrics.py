"""The parts of a validation summary that depend on the logits, for any engine.

See nn/metrics/summary.py.

The histogram equals that of `summarize_scores`. A row's loss is a wide number, so it holds for any
logit. For `bce` and `focal` it is a hinge plus a polynomial on each *segment* of 128 bins.
"""

import numpy as np
from msgspec.structs import replace

from duotrain.config.job import BceSpec, FocalSpec, Job, MseSpec
from duotrain.mpc.engine import Engine, T
from duotrain.mpc.wide_products import compare_thresholds, shift_right, stack_rows
from duotrain.nn.losses import combine_weights, compute_losses, standardize_targets
from duotrain.nn.metrics.histograms import FIRST_OCTAVE_WIDTH, OCTAVE_COUNT
from duotrain.nn.metrics.summary import LIMB_BITS, LIMB_COUNT, get_sum_names, split_limbs
from duotrain.nn.metrics.wide_numbers import multiply_wide, normalize_limbs
from duotrain.ring import exact_math
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.types import Floats, Words

_CONSTANT_COUNT = 11
"""Five limbs of the row's inverse scale. Then six of its `mse` target, or else three of its class
weight, its label, its unit and 2**_DIVISION_BITS // unit. Row weights add three for `mse`."""
WORDS_PER_ROW = 1300
"""A worker's memory for the material and tensors of one row."""

_RECIPROCAL_LIMB_COUNT = 5
_MAGNITUDE_BITS = 20  # The fraction bits of abs(logit), which is clamped below 2**10.
_DIVISION_BITS = 31
_SEGMENT_BITS = 7  # A histogram has 2**7 segments, each of 2**7 bins.
_SEGMENTS_PER_OCTAVE = 4
_POSITION_BITS = 22  # The fraction bits of a position in segments.
_OCTAVE_ENDS = int(FIRST_OCTAVE_WIDTH) * (2 ** np.arange(1, OCTAVE_COUNT + 1) - 1)
_NODES = encode_fixed((1 - exact_math.cos((np.arange(8) + 0.5) * np.pi / 8)) / 2, _POSITION_BITS)


class SharedMetrics:
    """A logit is output / (unit * 2**output_bits), where unit is in [1, max_unit]."""

    def __init__(self, job: Job, output_bits: int, max_unit: float) -> None:
        self._job, self._loss, self._output_bits = job, job.model.loss, output_bits
        gained_bits = _DIVISION_BITS - int(max_unit).bit_length()
        self._division_count = -(-_DIVISION_BITS // gained_bits)
        if isinstance(loss := self._loss, BceSpec | FocalSpec):
            self._coefficients = _fit_polynomials(loss)
        is_weighted_mse = isinstance(loss, MseSpec) and bool(job.data.weight)
        self.constant_count = _CONSTANT_COUNT + 3 * is_weighted_mse

    def encode_rows(self, labels: Floats, unit: Words, row_weights: Floats | None = None) -> Words:
        """Return the owner's constant_count words per row, none of which depends on the model."""
        reciprocals = split_limbs(2.0 ** (2 * LIMB_BITS - self._output_bits) / unit)
        weights = split_limbs(combine_weights(self._loss, labels, row_weights))[:3]
        if isinstance(self._loss, MseSpec):
            others = split_limbs(standardize_targets(self._loss, labels))[:6]
            if row_weights is not None:
                others = np.concatenate([others, weights])
        else:
            others = np.array([*weights, labels > 0, unit, 2**_DIVISION_BITS // unit])
        return np.concatenate([reciprocals[:_RECIPROCAL_LIMB_COUNT], others])

    async def summarize_outputs(self, engine: Engine[T], outputs: T, constants: T) -> list[T]:
        """Return the summary in parts, with zeros for the sums of `summarize_labels`."""
        reciprocals, others = constants[:_RECIPROCAL_LIMB_COUNT], constants[_RECIPROCAL_LIMB_COUNT:]
        histograms = []
        if isinstance(self._loss, MseSpec):
            logits = await _decode_outputs(engine, outputs, reciprocals)
            terms = await _compute_errors(engine, logits - others[:5])
            if self._job.data.weight:
                losses = terms["loss"][:LIMB_COUNT]
                terms["loss"] = (await multiply_wide(engine, losses, others[6:]))[2:]
        else:
            negated, labels = await engine.mask(-outputs), others[3]
            is_negative = await engine.is_positive(negated, 63)
            negative_parts = await engine.select(is_negative, negated)
            hinges = negative_parts - negated + engine.multiply(labels, negated)
            hinges, (excesses, histogram) = await engine.gather(
                _decode_outputs(engine, hinges, reciprocals),
                self._bin_outputs(engine, negative_parts * 2 - negated, is_negative, others[3:]),
            )
            losses = engine.concatenate([hinges[:1], hinges[1:2] + excesses, hinges[2:]])
            losses = await normalize_limbs(engine, losses)
            terms = {"loss": (await multiply_wide(engine, losses[:5], others[:3]))[2:]}
            histograms.append(histogram)
        zeros = engine.concatenate([outputs[:1] * 0] * LIMB_COUNT)
        sums = [
            engine.concatenate([terms[name].sum(1), zeros])[:LIMB_COUNT] if name in terms else zeros
            for name in get_sum_names(self._job)
        ]
        return sums + histograms

    async def _bin_outputs(
        self, engine: Engine[T], magnitudes: T, is_negative: T, constants: T
    ) -> tuple[T, T]:
        """Return what each row's loss adds to its hinge, and the result of `count_logits`."""
        magnitudes = await self._divide_by_unit(engine, magnitudes, constants[1], constants[2])
        positions = await _compute_positions(engine, magnitudes)
        # Negative logits mirror the positive ones, and label 1 has the histogram's second half.
        quarter = 2 ** (_SEGMENT_BITS - 2 + _POSITION_BITS)
        mirrored = await engine.select(is_negative, positions) * 2 + is_negative
        positions = engine.add_constant(positions - mirrored + constants[0] * 2 * quarter, quarter)
        segments, bins = await engine.gather(
            shift_right(engine, positions, _POSITION_BITS),
            shift_right(engine, positions, _POSITION_BITS - _SEGMENT_BITS),
        )
        high, low, offsets = await engine.gather(
            _encode_one_hot(engine, segments),
            _encode_one_hot(engine, bins - segments * 2**_SEGMENT_BITS),
            engine.mask(positions - segments * 2**_POSITION_BITS),
        )
        *coefficients, excesses = ((high * row[:, None]).sum(0) for row in self._coefficients)
        for node, coefficient in zip(_NODES[-2::-1].tolist(), coefficients[::-1], strict=True):
            excesses = await engine.mask(excesses)
            products = engine.multiply(excesses, offsets) - excesses * node
            excesses = await engine.truncate(products, _POSITION_BITS) + coefficient
        return excesses.reshape((1, -1)), engine.matmul(high, low.T).reshape((-1,))

    async def _divide_by_unit(self, engine: Engine[T], magnitudes: T, unit: T, reciprocals: T) -> T:
        """Return abs(logit), rounded down to _MAGNITUDE_BITS and clamped to the last bin."""
        shift = self._output_bits - _MAGNITUDE_BITS
        if shift > 0:
            magnitudes = await shift_right(engine, magnitudes, shift)
        limits = unit * (int(_OCTAVE_ENDS[-1] - 1) << _MAGNITUDE_BITS + min(shift, 0))
        magnitudes = magnitudes - await _rectify_values(engine, magnitudes - limits, 63)
        remainders = magnitudes * 2 ** max(-shift, 0)
        quotients = remainders * 0
        for _ in range(self._division_count):  # Every estimate is a lower bound.
            remainders = await engine.mask(remainders)
            products = engine.multiply(reciprocals, remainders)
            estimates = await engine.mask(await shift_right(engine, products, _DIVISION_BITS))
            quotients = quotients + estimates
            remainders = remainders - engine.multiply(unit, estimates)
        is_short = await engine.is_positive(engine.add_constant(remainders - unit, 1), 31)
        result: T = quotients + is_short
        return result


def _fit_polynomials(spec: BceSpec | FocalSpec) -> Words:
    """Return [node, segment] Newton coefficients of the unweighted loss minus its hinge."""
    widths = np.repeat(2.0 ** np.arange(OCTAVE_COUNT), _SEGMENTS_PER_OCTAVE)
    widths = np.concatenate([widths[::-1], widths])
    nodes = _NODES[:, None] / 2**_POSITION_BITS
    logits = np.cumsum(widths) - _OCTAVE_ENDS[-1] + (nodes - 1) * widths
    logits += np.sign(logits) / 2 ** (_MAGNITUDE_BITS + 1)  # Magnitudes are rounded down.
    margins = np.hstack([logits, -logits])
    unweighted = BceSpec() if isinstance(spec, BceSpec) else replace(spec, alpha=0.0)
    losses = compute_losses(unweighted, margins.reshape(-1, 1), np.zeros(margins.size))
    values = losses.reshape(margins.shape) - np.maximum(margins, 0)
    for order in range(1, len(nodes)):
        values[order:] = np.diff(values[order - 1 :], axis=0) / (nodes[order:] - nodes[:-order])
    return encode_fixed(values, LIMB_BITS)


async def _decode_outputs(engine: Engine[T], outputs: T, reciprocals: T) -> T:
    """Return logits as a wide number of five limbs, two of which are the fraction."""
    limbs = await normalize_limbs(engine, outputs.reshape((1, -1)))
    logits: T = (await multiply_wide(engine, limbs, reciprocals))[2:7]
    return logits


async def _compute_errors(engine: Engine[T], differences: T) -> dict[str, T]:
    """Return the squares and magnitudes of a wide number with two fraction limbs."""
    errors = await engine.mask((await normalize_limbs(engine, differences))[:5])
    squares, (is_below, is_above) = await engine.gather(
        multiply_wide(engine, errors, errors),
        engine.gather(*(engine.is_positive(limbs, LIMB_BITS) for limbs in (-errors, errors))),
    )
    # The highest nonzero limb has the number's sign.
    votes = ((is_below - is_above) * 2 ** np.arange(5)[:, None]).sum(0).reshape((1, -1))
    is_negative = await engine.mask(await engine.is_positive(votes, 5))
    magnitudes = errors - engine.multiply(errors, is_negative) * 2
    return {"loss": squares[2:], "absolute_error": magnitudes}


async def _rectify_values(engine: Engine[T], values: T, bit_count: int) -> T:
    values = await engine.mask(values)
    return await engine.select(await engine.is_positive(values, bit_count), values)


async def _compute_positions(engine: Engine[T], magnitudes: T) -> T:
    """Return the number of segments up to each magnitude. Its slope halves with each octave."""
    slopes = 2 ** np.arange(OCTAVE_COUNT)[::-1, None]
    repeated = stack_rows(engine, *[magnitudes] * (OCTAVE_COUNT - 1))
    excesses = engine.add_constant(repeated, -(_OCTAVE_ENDS[:-1, None] << _MAGNITUDE_BITS))
    excesses = await _rectify_values(engine, excesses, _DIVISION_BITS)
    positions = magnitudes * int(slopes[0, 0]) - (excesses * slopes[1:]).sum(0)
    return await shift_right(engine, positions, _MAGNITUDE_BITS + OCTAVE_COUNT - 1 - _POSITION_BITS)


async def _encode_one_hot(engine: Engine[T], indexes: T) -> T:
    """Return a masked [128, row] matrix, as the outer product of the codes of two digits."""

    async def encode_digit(digits: T, bit_count: int) -> T:
        zeros = digits.reshape((1, -1)) * 0
        is_above = await compare_thresholds(engine, digits, range(1, 2**bit_count), bit_count)
        steps = engine.concatenate([engine.add_constant(zeros, 1), is_above, zeros])
        return await engine.mask(steps[:-1] - steps[1:])

    upper = await shift_right(engine, indexes, 4)
    high, low = await engine.gather(encode_digit(upper, 3), encode_digit(indexes - upper * 16, 4))
    products = engine.multiply(high.reshape((8, 1, -1)), low.reshape((1, 16, -1)))
    return await engine.mask(products.reshape((2**_SEGMENT_BITS, -1)))
