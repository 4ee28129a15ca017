"""Propagates the carries of the summed moments on shares, before the silos receive them.

A sum of digits depends on how the total is divided among the silos: its top digit, for example,
counts the silos with a negative total. The digits of the total itself reveal nothing else.
"""

import numpy as np

from duotrain.config.job import Job
from duotrain.data.statistics import DIGIT_BITS, DIGIT_COUNTS, get_released_moment_count
from duotrain.mpc.engine import Engine, T
from duotrain.ring.types import Words
from duotrain.training.aggregation import Aggregator

MAX_DIGIT_COUNT = max(DIGIT_COUNTS)
# A shorter integer gets leading zero words, which are its least significant digits.
_IS_DIGIT = np.array([np.arange(MAX_DIGIT_COUNT) >= MAX_DIGIT_COUNT - n for n in DIGIT_COUNTS])


def count_summed_integers(job: Job) -> int:
    return (get_released_moment_count(job) - 1) // sum(DIGIT_COUNTS) * len(DIGIT_COUNTS)


async def normalize_moments(aggregator: Aggregator, summed_moments: Words) -> Words:
    """Return the words that `encode_moments` gives for all silos' rows as one table."""
    words = summed_moments[1:].reshape(-1, sum(DIGIT_COUNTS))
    if not words.size:
        return summed_moments
    padded = np.zeros((len(words), *_IS_DIGIT.shape), np.int64)
    padded[:, _IS_DIGIT] = words
    operands = np.ascontiguousarray(padded.reshape(-1, MAX_DIGIT_COUNT).T)
    digits = await aggregator.run_program("propagate_carries", operands)
    return np.append(summed_moments[:1], digits.T.reshape(padded.shape)[:, _IS_DIGIT])


async def propagate_carries(engine: Engine[T], digits: T) -> T:
    """Each column is one integer, least significant digit first. The last digit holds the sign."""
    rows: list[T] = [digits[:1]]
    for index in range(1, digits.shape[0]):
        # `truncate` rounds to nearest, and a carry is the floor.
        lowered = engine.add_constant(rows[-1], -(2 ** (DIGIT_BITS - 1)))
        carry = await engine.truncate(lowered, DIGIT_BITS)
        rows[-1] = rows[-1] - carry * 2**DIGIT_BITS
        rows.append(digits[index : index + 1] + carry)
    return engine.concatenate(rows)
