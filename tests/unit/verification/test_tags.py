"""The masks and tags of a verification run's sums."""

import numpy as np
import pytest

from duotrain.ring.prg import Seed, Stream
from duotrain.verification import tags
from duotrain.verification.tags import AlteredSumError, TaggedSum, draw_pad_sum

SILO_COUNT = 3
HIGHEST_BIT = -(2**63)


def create_seed(*labels):
    return Seed(bytes(32)).derive(*labels)


def add_terms(terms, seed):
    """Return each bank's TaggedSum, and the two halves that honest servers send."""
    sums = [TaggedSum(seed, terms.shape[1], index, len(terms)) for index in range(len(terms))]
    pad_seeds = [[seed.derive("pad", i, j) for j in range(2)] for i in range(len(terms))]
    uploads = [
        item.encode_term(term, seeds, 5)
        for item, term, seeds in zip(sums, terms, pad_seeds, strict=True)
    ]
    halves = [np.sum([upload[index] for upload in uploads], axis=0) for index in range(2)]
    for index, half in enumerate(halves):
        half += draw_pad_sum([seeds[1 - index] for seeds in pad_seeds], 5, len(half))
    return sums, halves


def create_terms(size):
    return Stream(create_seed("terms")).draw_words((SILO_COUNT, size))


@pytest.mark.parametrize("size", [0, 1, 63, 64, 65, 256, 5000])
def test_every_bank_accepts_an_honest_sum_that_wraps(size):
    terms = create_terms(size)
    sums, halves = add_terms(terms, create_seed())
    for item in sums:
        np.testing.assert_array_equal(item.decode_total(halves), terms.sum(axis=0))


@pytest.mark.parametrize("error", [1, 2**32, HIGHEST_BIT])
def test_error_in_any_word_is_rejected(error):
    sums, halves = add_terms(create_terms(300), create_seed())
    words = np.concatenate(halves)
    for index in range(len(words)):
        with pytest.raises(AlteredSumError):
            sums[0].decode_total([words + error * (np.arange(len(words)) == index)])


def test_other_sums_are_rejected():
    terms = create_terms(300)
    sums, halves = add_terms(terms, create_seed())
    for altered in (
        halves[::-1],
        halves[:1],
        [*halves, halves[0][:1]],
        [2 * half for half in halves],
        [0 * half for half in halves],
        add_terms(terms, create_seed("another sum"))[1],
        add_terms(terms[:-1], create_seed())[1],
    ):
        with pytest.raises(AlteredSumError):
            sums[0].decode_total(altered)


def test_banks_with_different_keys_accept_no_sum():
    """A server gives the last bank another key, and offers each group its own terms or all."""
    terms, pad_seeds = create_terms(300), [create_seed("pad")] * 2
    sums = [TaggedSum(create_seed(i // 2), 300, i, SILO_COUNT) for i in range(SILO_COUNT)]
    uploads = [
        np.concatenate([half + draw_pad_sum(pad_seeds[:1], 0, len(half)) for half in halves])
        for halves in map(TaggedSum.encode_term, sums, terms, [pad_seeds] * 3, [0] * 3)
    ]
    for group in uploads, uploads[:2], uploads[2:]:
        for item in sums:
            with pytest.raises(AlteredSumError):
                item.decode_total([np.sum(group, axis=0)])


@pytest.mark.parametrize("size", [300, 215_001])
def test_tag_is_the_product_modulo_2_to_the_64(size):
    """A kernel that dropped high bits would still be linear, and so pass every honest sum."""
    item, words = TaggedSum(create_seed(), size, 0, 1), create_terms(size)[0]
    row_keys, column_keys = item._row_keys, item._column_keys
    matrix = np.pad(words, (0, row_keys.shape[1] * item._column_count - size))
    expected = (row_keys @ matrix.reshape(-1, item._column_count)).ravel() @ column_keys
    np.testing.assert_array_equal(item._compute_tag(words), expected)


def test_short_tags_meet_the_bound_for_the_worst_error(monkeypatch):
    """The highest bit passes each of the two products with probability 2**-3."""
    monkeypatch.setattr(tags, "TAG_WORD_COUNT", 3)
    terms, trial_count, accepted_count = create_terms(40), 2000, 0
    for index in range(trial_count):
        sums, halves = add_terms(terms, create_seed(index))
        halves[0][0] ^= HIGHEST_BIT
        try:
            sums[0].decode_total(halves)
        except AlteredSumError:
            continue
        accepted_count += 1
    assert accepted_count / trial_count == pytest.approx(1 - (1 - 2**-3) ** 2, abs=0.04)
