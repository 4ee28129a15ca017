"""Narrow sums: a step's silo sum in a ring of fewer than 64 bits, with the same integers.

The job's limits do not prove that the sum fits, so each silo checks its term against its share of
the range. A sum_bit_count of 0 means full words. journal/narrow-sums.md has the measurements.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from duotrain.ring.types import Words
from duotrain.ring.wire import FULL_RING, Ring, check_payload_size
from duotrain.training.model import SplitModel, Sum, SumPart

MIN_SUM_BIT_COUNT, MAX_SUM_BIT_COUNT = 48, 60
ROW_MARGIN_BITS = 6
"""Each silo's share holds a gradient element of 2**6 times the loss's largest weight. One fraud row
gives up to about 2**2, and an overflow would show the servers that the silo had such a row."""
MARGIN_STEP_COUNT = 512
"""The terms grow with the weights, so the margin has one more bit per doubling of this count."""


class SumEncoding(NamedTuple):
    """The first narrow_count words of an array are in ring. The others keep 64 bits."""

    ring: Ring = FULL_RING
    narrow_count: int = 0

    def select_part(self, part: SumPart) -> "SumEncoding":
        """Return the encoding of one part of the sum."""
        count = min(part.size, max(0, self.narrow_count - part.span.start))
        return SumEncoding(self.ring, count)

    def count_packed_words(self, size: int) -> int:
        return self.ring.count_packed_words((self.narrow_count,)) + size - self.narrow_count

    def pack(self, words: Words) -> Words:
        """The result may share memory with words."""
        narrow, full = words[: self.narrow_count], words[self.narrow_count :]
        return _join_words(self.ring.pack(narrow), full) if narrow.size else words

    def unpack(self, packed: Words, size: int) -> Words:
        """The result may share memory with packed. Its bits above the ring have no meaning."""
        check_payload_size(packed, self.count_packed_words(size))
        if not self.narrow_count:
            return packed
        count = self.ring.count_packed_words((self.narrow_count,))
        return _join_words(self.ring.unpack(packed[:count], (self.narrow_count,)), packed[count:])

    def clear_high_bits(self, words: Words) -> Words:
        """In place. The bits above the ring hold carries, which depend on the individual terms."""
        if self.narrow_count:
            words[: self.narrow_count] &= 2**self.ring.bit_count - 1
        return words

    def extend_sign(self, words: Words) -> Words:
        """Turn the unmasked sum into its integers, in place."""
        self.ring.extend_sign(words[: self.narrow_count])
        return words

    def fits_share(self, term: Words, row_counts: Sequence[int], silo_index: int) -> bool:
        """Return whether a silo's term is within its share of the range. The shares add up to 1.

        Half of the range is divided equally, because one row can dominate a small silo's term,
        and half in proportion to row_counts.
        """
        half_range: int = 2 ** (self.ring.bit_count - 2) - 1
        limit = half_range // sum(map(bool, row_counts))
        limit += half_range * row_counts[silo_index] // sum(row_counts)
        words = term[: self.narrow_count]
        return -limit <= int(words.min(initial=0)) and int(words.max(initial=0)) <= limit


def choose_sum_bit_count(model: SplitModel, kind: str, silo_count: int) -> int:
    """Return the only sum_bit_count besides 0 that an attempt may have, or 0 if there is none.

    Clipping without final plans squares the sum on shares, which needs all 64 bits.
    """
    is_squared_on_shares = model.clipper is not None and not model.has_final_plans
    has_sum = kind == "step" and model.job.mode == "secure" and model.trains_silo_weights
    if not has_sum or is_squared_on_shares:
        return 0
    row_bits = model.silo.gradient_fraction_bits + model.job.get_loss_weight_bits()
    share_bits = 2 + (silo_count - 1).bit_length()  # The sign, and the equally divided half.
    bit_count = max(MIN_SUM_BIT_COUNT, row_bits + ROW_MARGIN_BITS + share_bits)
    bit_count += ((model.job.training.steps - 1) // MARGIN_STEP_COUNT).bit_length()
    return bit_count if bit_count <= MAX_SUM_BIT_COUNT else 0


def get_released_encoding(model: SplitModel, sum_bit_count: int) -> SumEncoding:
    """Return that of the payload "released", whose sketches and clip factor keep 64 bits."""
    if not sum_bit_count:
        return SumEncoding()
    return SumEncoding(Ring(sum_bit_count), model.silo.dense_size)


def get_term_encoding(
    model: SplitModel, kind: str, sum_bit_count: int, part: SumPart
) -> SumEncoding:
    """Return the encoding of a silo's Contribution to a part of any sum."""
    if part.name is Sum.SILO:
        return get_released_encoding(model, sum_bit_count).select_part(part)
    return SumEncoding(model.get_ring(kind, part.name), part.size)


def _join_words(first: Words, second: Words) -> Words:
    return np.concatenate([first, second]) if second.size else first
