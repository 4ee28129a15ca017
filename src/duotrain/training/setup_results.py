"""The words of the setup sum: the moments, then a flag per column, then the row fingerprints.

The servers reduce the summed flags and hashes on shares, so the silos receive only values that do
not depend on how the table is cut. Runs of setup versions 1 and 2 have only the moments.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import takewhile

import numpy as np

from duotrain.config.job import Job
from duotrain.data.input_summary import get_null_values, shift_row_hash
from duotrain.data.statistics import (
    Statistics,
    compute_statistics,
    get_released_moment_count,
    mark_untrained_columns,
)
from duotrain.mpc.engine import Engine, T
from duotrain.ring.types import Words
from duotrain.training.setup_sums import normalize_moments
from duotrain.training.silo_data import DataSummary

# Terms of this width sum to less than 2**62, the limit of `truncate`, for 2**14 silos.
_TERM_BITS = 48
# Without the low bits, two runs' fingerprints do not give the hash of a joining silo's table.
_DISCARDED_BITS = 28
_FINGERPRINT_BITS = _TERM_BITS - _DISCARDED_BITS


def count_setup_words(job: Job) -> int:
    return _get_flag_span(job).stop + _count_fingerprints(job)


def create_setup_term(
    job: Job,
    silo_name: str,
    summary: DataSummary,
    row_counts: Mapping[str, int],
    compared_names: Sequence[str],
) -> Words:
    """The first fingerprint covers all silos, and that of a warm start `compared_names`."""

    def compute_hash_term(names: Sequence[str]) -> int:
        if silo_name not in names:
            return 0
        # With the total in the exponent, tables of different sizes keep unrelated bits.
        offset = sum(row_counts[name] for name in [*takewhile(silo_name.__ne__, names), *names])
        return shift_row_hash(summary.inputs.row_hash, offset) % (1 << _TERM_BITS)

    flags = [name in summary.inputs.populated_columns for name in _list_flagged_columns(job)]
    hashes = [compute_hash_term(list(row_counts)), compute_hash_term(compared_names)]
    words = np.array([*flags, *hashes[: _count_fingerprints(job)]], np.int64)
    return np.concatenate([summary.moments[: get_released_moment_count(job)], words])


async def reduce_setup_sum(engine: Engine[T], job: Job, summed_terms: T) -> T:
    """Return what the silos receive. A flag becomes 1 if any silo has set it."""
    span = _get_flag_span(job)
    parts = [await normalize_moments(engine, summed_terms[: span.start])]
    if span:
        counts = summed_terms[span.start : span.stop]
        # `truncate` rounds to nearest, and this makes it round up.
        raised_counts = engine.add_constant(counts, 2 ** (_DISCARDED_BITS - 1) - 1)
        parts.append(await engine.truncate(raised_counts, _DISCARDED_BITS))
    if _count_fingerprints(job):
        quotients = await engine.truncate(summed_terms[span.stop :], _DISCARDED_BITS)
        parts.append(quotients * 2 ** (64 - _FINGERPRINT_BITS))  # The carries overflow.
    return engine.concatenate(parts)


def decode_statistics(job: Job, released: Words, earlier: Statistics | None) -> Statistics:
    """`earlier` is from the warm-start file. A column is untrained if no run had values of it."""
    span = _get_flag_span(job)
    statistics = earlier or compute_statistics(job, released[: span.start])
    # A silo loads its snapshot before it knows the run's version, so the size may differ.
    if job.setup_version < 3 or len(released) != count_setup_words(job):
        return Statistics(statistics.mean, statistics.std)
    flags = zip(_list_flagged_columns(job), released[span.start : span.stop], strict=True)
    untrained_columns = tuple(
        name
        for name, is_populated in flags
        if not is_populated and (earlier is None or name in (earlier.untrained_columns or ()))
    )
    statistics = mark_untrained_columns(job, statistics, untrained_columns)
    fingerprint = _decode_fingerprint(released[span.stop]) if _count_fingerprints(job) else None
    return replace(statistics, row_fingerprint=fingerprint)


def decode_compared_fingerprint(job: Job, released: Words) -> int | None:
    """Return the fingerprint of the `compared_names` of `create_setup_term`, if there is one.

    It is 0 in a stored setup that compared no silo.
    """
    return (_decode_fingerprint(released[-1]) or None) if _count_fingerprints(job) == 2 else None


def _decode_fingerprint(word: int) -> int:
    return int(word) % 2**64 >> (64 - _FINGERPRINT_BITS)


def _list_flagged_columns(job: Job) -> list[str]:
    return list(get_null_values(job)) if job.setup_version >= 3 else []


def _get_flag_span(job: Job) -> range:
    start = get_released_moment_count(job)
    return range(start, start + len(_list_flagged_columns(job)))


def _count_fingerprints(job: Job) -> int:
    if job.setup_version < 3 or not job.data.validation_fraction:
        return 0
    return 1 if job.model.warm_start is None else 2
