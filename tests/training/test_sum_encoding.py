"""A narrow sum has the integers of the full one, up to the limit of each silo's share."""

from unittest import mock

import numpy as np
import pytest

from duotrain.ring.wire import Ring
from duotrain.silo import narrow_terms
from duotrain.training.model import Sum, SumPart
from duotrain.training.sum_encoding import SumEncoding
from duotrain.training.topology import split_evenly

SIZE, NARROW_COUNT = 4000, 2500
ENCODING = SumEncoding(Ring(48), NARROW_COUNT)


def find_limit(row_counts, silo_index, sign):
    low, high = 0, 2**62
    while high - low > 1:
        middle = (low + high) // 2
        fits = ENCODING.fits_share(np.array([0, sign * middle]), row_counts, silo_index)
        low, high = (middle, high) if fits else (low, middle)
    return low


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("row_counts", [[8], [4, 4], [4000, 0, 95, 1]])
def test_terms_at_their_limits_add_up_exactly(row_counts, sign):
    """Part 0 is narrow, part 1 straddles the start of a sketch, and part 2 has full words."""
    generator = np.random.default_rng(0)
    mask = generator.integers(-(2**63), 2**63, SIZE)
    total, expected = mask.copy(), np.zeros(SIZE, np.int64)
    for silo_index in np.flatnonzero(row_counts):
        term, pad = generator.integers(-(2**63), 2**63, (2, SIZE))
        term[:NARROW_COUNT] = sign * find_limit(row_counts, silo_index, sign)
        assert ENCODING.fits_share(term, row_counts, silo_index)
        expected += term
        for index, span in enumerate(split_evenly(SIZE, 3)):
            part = SumPart(Sum.SILO, index, span, 0, 0)
            encoding = ENCODING.select_part(part)
            packed = encoding.pack((term - pad)[span])
            assert packed.size == part.size - 128 * [2, 2, 0][index]
            total[span] += encoding.unpack(packed, part.size) + pad[span]
    assert abs(expected[0]) > 2**47 - 16
    assert not (ENCODING.clear_high_bits(total)[:NARROW_COUNT] >> 48).any()
    assert np.array_equal(ENCODING.extend_sign(total - mask), expected)


def test_most_negative_word_does_not_fit():
    assert not ENCODING.fits_share(np.array([-(2**63)]), [1], 0)


def test_bank_refuses_every_narrow_sum_after_its_overflow():
    check = narrow_terms.NarrowTermCheck(mock.Mock(**{"silo.dense_size": 1}), mock.Mock())
    narrow, full = (mock.Mock(sum_bit_count=count, row_counts=[1]) for count in (48, 0))
    cases = (narrow, 0), (narrow, 2**47), (narrow, 0), (full, 2**60)
    results = [check.admit_term(attempt, 0, np.array([word])) for attempt, word in cases]
    assert results == [True, False, False, True]
