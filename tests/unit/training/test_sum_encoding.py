"""A narrow sum has the integers of the full one, up to the limit of each silo's share."""

from unittest import mock

import numpy as np
import pytest

from duotrain.config.job_file import load_job
from duotrain.ring.wire import Ring
from duotrain.silo.sums import narrow_terms
from duotrain.training.model import SplitModel, Sum, SumPart
from duotrain.training.placement.topology import split_evenly
from duotrain.training.sum_encoding import SumEncoding, choose_sum_bit_count
from support.cluster_harness import write_job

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


@pytest.mark.parametrize(
    ("batch_size", "silo_count", "pos_weight", "expected_bit_count"),
    [
        (4096, 14, 1.0, 48),
        (16384, 60, 1.0, 48),
        (4096, 14, 16.0, 52),
        (256, 60, 1.0, 54),
        (256, 1000, 1.0, 58),
        (256, 1000, 16.0, 0),
    ],
)
def test_each_share_holds_64_times_the_weight_of_a_fraud_row(
    tmp_path, batch_size, silo_count, pos_weight, expected_bit_count
):
    loss = {"type": "bce", "pos_weight": pos_weight}
    job = {"model": {"loss": loss}, "training": {"batch_size": batch_size}}
    write_job(tmp_path / "job.toml", job)
    model = SplitModel(load_job(tmp_path / "job.toml"))
    assert choose_sum_bit_count(model, "step", silo_count) == expected_bit_count
    if expected_bit_count:
        word = int(63 * pos_weight * 2**model.silo.gradient_fraction_bits)
        encoding = SumEncoding(Ring(expected_bit_count), 1)
        assert encoding.fits_share(np.array([word]), [1] + [batch_size] * (silo_count - 1), 0)


@pytest.mark.parametrize("bit_count", range(48, 61))
def test_every_width_keeps_its_extreme_integers(bit_count):
    encoding = SumEncoding(Ring(bit_count), NARROW_COUNT)
    words = np.random.default_rng(0).integers(-(2 ** (bit_count - 1)), 2 ** (bit_count - 1), SIZE)
    words[:2] = -(2 ** (bit_count - 1)), 2 ** (bit_count - 1) - 1
    packed = encoding.pack(encoding.clear_high_bits(words.copy()))
    assert np.array_equal(encoding.extend_sign(encoding.unpack(packed, SIZE)), words)


@pytest.mark.parametrize(
    ("step_count", "expected_bit_count"),
    [(512, 48), (513, 49), (14_649, 53), (61_000, 55), (2**21 + 1, 0)],
)
def test_width_grows_by_one_bit_per_doubling_of_the_steps(tmp_path, step_count, expected_bit_count):
    write_job(tmp_path / "job.toml", {"training": {"batch_size": 16384, "steps": step_count}})
    model = SplitModel(load_job(tmp_path / "job.toml"))
    assert choose_sum_bit_count(model, "step", 60) == expected_bit_count
