"""The statistical tests keep their power on the widened words of a narrow sum."""

import numpy as np
import pytest

from cluster.privacy.capture import widen_words
from cluster.privacy.statistics import find_bias, find_close_pairs
from duotrain.ring.wire import Ring
from duotrain.training.sum_encoding import SumEncoding

SIZE, NARROW_COUNT = 4000, 3000
ENCODING = SumEncoding(Ring(48), NARROW_COUNT)


def list_findings(words):
    wide_words = widen_words(ENCODING.clear_high_bits(words), ENCODING)
    return find_bias([wide_words]) + find_close_pairs([wide_words])


@pytest.fixture
def words():
    return np.random.default_rng(0).integers(-(2**63), 2**63, SIZE)


def test_uniform_words_have_no_finding(words):
    assert list_findings(words) == []


def test_narrow_words_with_a_short_mask_are_detected(words):
    words[:NARROW_COUNT] >>= 64 - 46
    assert list_findings(words)


def test_full_words_with_a_narrow_mask_are_detected(words):
    words[NARROW_COUNT:] &= 2**48 - 1
    assert list_findings(words)


def test_bits_above_the_ring_are_detected(words):
    with pytest.raises(AssertionError, match="above its ring"):
        widen_words(words, ENCODING)
