"""Compares the banks' distinct rows of each class with release_bound.py's minimum, on shares.

Every bank needs the minimum among the other banks' rows. So each bank limits its count to a cap,
and the sum must reach the minimum plus that cap, for any one of a few caps. An early release needs
more rows, and a bank can be absent by then, so the setup also compares multiples of the minimum.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from duotrain.config.job import CrossEntropySpec, Job
from duotrain.data.class_counts import CLASS_COUNT, WEIGHT_BIN_COUNT, count_weight_bins
from duotrain.data.input_summary import InputSummary
from duotrain.mpc.engine import Engine, T
from duotrain.ring.types import Floats, Words
from duotrain.training import release_bound

FACTORS = 2 ** np.arange(6)
"""The multiples of the job's own minimum with which the setup compares the counts."""

_CAPS = np.array([1, 0.5, 0.25])  # As fractions of the minimum.
_UNIT = 2**24
_VETO = -(2**40)  # No sum of the other banks' terms offsets it.
_SUM_BITS = 56


class ClassComparison(NamedTuple):
    """What the banks learn about the counts.

    Attributes:
        factor: The largest of FACTORS that the training rows of both classes reach, or 0.
        has_validation_rows: Whether the positive validation rows reach MIN_CLASS_ROW_COUNT.
    """

    factor: int
    has_validation_rows: bool


def count_comparison_words(job: Job) -> int:
    """Return 0 if the job certainly gives the banks their logits, or a stored run has none."""
    is_frozen = job.model.freeze_silo or job.training.is_evaluation
    has_logits = not is_frozen and job.count_updated_silo_parameters()
    if has_logits or isinstance(job.model.loss, CrossEntropySpec):
        return 0
    size = (len(FACTORS) * CLASS_COUNT * count_weight_bins(job) + 1) * len(_CAPS)
    return size * job.get_rules().compares_class_counts


def create_comparison_term(
    job: Job, inputs: InputSummary, silo_count: int, training_row_count: int
) -> Words:
    """A row counts by its weight relative to the largest in its class, which no bank knows.

    So there is a word for each bin that may have that weight, which a heavier row vetoes.
    """
    if not count_comparison_words(job):
        return np.empty(0, np.int64)
    counts = np.reshape([rows.estimate_count() for rows in inputs.class_rows], (CLASS_COUNT, -1))
    bins = np.arange(WEIGHT_BIN_COUNT)
    ratios = np.tril(2.0 ** (bins - bins[:, None]))
    # Light rows hide a heavy one only by their variance, so the smallest ratios count squared.
    relative_weights = np.minimum(ratios, 4 * ratios**2)
    minimums = FACTORS[:, None, None] * release_bound.count_job_minimum(job, training_row_count)
    terms = _encode_fractions(counts @ relative_weights, minimums, silo_count)
    terms[:, counts.cumsum(axis=1) > counts] = _VETO
    validation_counts = np.array([inputs.positive_validation_rows.estimate_count()], float)
    return np.append(
        terms[:, :, : count_weight_bins(job)],
        _encode_fractions(validation_counts, release_bound.MIN_CLASS_ROW_COUNT, silo_count),
    )


async def compare_class_counts(engine: Engine[T], summed_terms: T) -> T:
    """Return the validation's bit, a bit for each of FACTORS, and zeros up to the input's size."""
    excesses = engine.add_constant(summed_terms.reshape((-1, len(_CAPS))), 1 - _encode(1 + _CAPS))
    cap_counts = (await engine.is_positive(excesses, _SUM_BITS)).sum(1)
    bits = await engine.is_positive(cap_counts, 8)
    bin_counts = bits[:-1].reshape((len(FACTORS) * CLASS_COUNT, -1)).sum(1)
    class_counts = (await engine.is_positive(bin_counts, 8)).reshape((len(FACTORS), -1)).sum(1)
    factor_bits = await engine.is_positive(engine.add_constant(class_counts, 1 - CLASS_COUNT), 8)
    return engine.concatenate([bits[-1:], factor_bits, summed_terms[1 + len(FACTORS) :] * 0])


def decode_comparison(words: Words) -> ClassComparison:
    return ClassComparison(int((FACTORS * words[1 : 1 + len(FACTORS)]).max()), bool(words[0]))


def _encode_fractions(counts: Floats, minimums: ArrayLike, silo_count: int) -> Words:
    """Append an axis for _CAPS. The only bank of a consortium has no rows to subtract."""
    is_met = counts >= np.asarray(minimums)
    fractions = np.where(is_met, 1, counts / np.maximum(minimums, 1))[..., None]
    return _encode(fractions + _CAPS if silo_count == 1 else np.minimum(fractions, _CAPS))


def _encode(fractions: Floats) -> Words:
    return (fractions * _UNIT).astype(np.int64)
