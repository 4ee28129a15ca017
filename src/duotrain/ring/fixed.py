"""Conversion between real numbers and fixed-point words."""

import numpy as np
from numpy.typing import ArrayLike

from duotrain.errors import RangeError
from duotrain.ring import _native
from duotrain.ring.types import Floats, Words


def encode_fixed(floats: ArrayLike, fraction_bits: int) -> Words:
    """Return floor(floats * 2**fraction_bits + 0.5), computed without a rounding error.

    Raises RangeError if an element is not finite or its encoding does not fit in 64 signed bits.
    """
    words = _native.encode_scaled(floats, 2.0**fraction_bits)
    if words is None:
        raise RangeError(
            f"a value is not finite or exceeds 2**{63 - fraction_bits}, the limit for "
            f"{fraction_bits} fraction bits; lower lr or apply data.log1p to large columns"
        )
    return words


def decode_fixed(words: Words, fraction_bits: int) -> Floats:
    """Return words / 2**fraction_bits, rounded to the nearest float64."""
    floats: Floats = np.multiply(words, 2.0**-fraction_bits, dtype=np.float64)
    return floats
