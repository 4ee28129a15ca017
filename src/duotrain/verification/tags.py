"""Masks and authenticates the sums of a verification run, without I/O.

A bank appends a *tag* to its term: a secret linear function of the term, plus a one-time pad.
Tags add up like terms, so every bank can check the total. All arithmetic is modulo 2^64, and a sum
may wrap.

The function is two products with uniform matrices. A nonzero vector's product with a uniform
vector takes any one value with probability at most 1/2, even if its only set bit is the highest.
Each matrix has TAG_WORD_COUNT such vectors, so an altered sum passes with probability at most
2 * 2^-TAG_WORD_COUNT.
"""

import math
from collections.abc import Sequence

import numpy as np

from duotrain.errors import HaltError
from duotrain.protocol.sharing import draw_sum, get_half
from duotrain.ring.kernels import matmul
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words

TAG_WORD_COUNT = 64


class AlteredSumError(HaltError):
    """A sum does not match its tag."""


def derive_attempt_key(server_keys: Sequence[bytes], head_hash: bytes) -> Seed:
    """Return the banks' common key. head_hash covers the job, the run and every step's plan."""
    return Seed(server_keys[0]).derive("verification attempt", server_keys[1], head_hash)


def draw_pad_sum(pad_seeds: Sequence[Seed], sum_index: int, size: int) -> Words:
    """Return the sum of the banks' pads on the half that the other server adds up."""
    return draw_sum([seed.derive("verification pad", sum_index) for seed in pad_seeds], size)


class TaggedSum:
    """One bank's side of one sum. `seed` is the same at every bank, and no server has it."""

    def __init__(self, seed: Seed, size: int, silo_index: int, silo_count: int) -> None:
        self._size = size
        self._column_count = math.isqrt(size // TAG_WORD_COUNT) + 1  # Minimizes the keys' size.
        row_count = size // self._column_count + 1
        keys = Stream(seed.derive("tag keys"))
        self._row_keys = keys.draw_words((TAG_WORD_COUNT, row_count))
        self._column_keys = keys.draw_words((TAG_WORD_COUNT * self._column_count, TAG_WORD_COUNT))
        tag_pads = Stream(seed.derive("tag pads")).draw_words((silo_count, TAG_WORD_COUNT))
        self._own_tag_pad, self._tag_pad_sum = tag_pads[silo_index], tag_pads.sum(axis=0)
        self._mask = Stream(seed.derive("sum mask")).draw_words(size)
        self._adds_mask = silo_index == silo_count - 1

    def encode_term(self, term: Words, pad_seeds: Sequence[Seed], sum_index: int) -> list[Words]:
        """Return the half for each server. Only the other server has the seed of its pad."""
        words = np.concatenate([term, self._compute_tag(term) + self._own_tag_pad])
        if self._adds_mask:
            words[: self._size] += self._mask
        halves = [words[get_half(len(words), index)] for index in range(2)]
        for half, seed in zip(halves, reversed(pad_seeds), strict=True):
            half -= draw_pad_sum([seed], sum_index, len(half))
        return halves

    def decode_total(self, halves: Sequence[Words]) -> Words:
        """Return the sum of all banks' terms, or raise AlteredSumError."""
        words = np.concatenate(halves)
        if len(words) == self._size + TAG_WORD_COUNT:
            total, tag = words[: self._size], words[self._size :]
            total -= self._mask
            if np.array_equal(self._compute_tag(total) + self._tag_pad_sum, tag):
                return total
        raise AlteredSumError("a sum does not match its tag")

    def _compute_tag(self, words: Words) -> Words:
        matrix = np.zeros((self._row_keys.shape[1], self._column_count), np.int64)
        matrix.reshape(-1)[: self._size] = words
        return matmul(matmul(self._row_keys, matrix).reshape(1, -1), self._column_keys).ravel()
