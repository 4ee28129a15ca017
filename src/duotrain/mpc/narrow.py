"""Packs values that matter only modulo 2**bit_count into 16 or 32 bits each, where they fit."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from duotrain.mpc.engine import Shape
from duotrain.ring.types import Words


def _get_item_size(bit_count: int) -> int:
    return 2 if bit_count <= 16 else 4 if bit_count <= 32 else 8


def get_packed_shape(shape: Shape, bit_count: int) -> Shape:
    """Return the shape of the words that hold one value per element of shape."""
    return (-(-math.prod(shape) * _get_item_size(bit_count) // 8),)


def view_packed(words: Words, shape: Shape, bit_count: int) -> NDArray[np.signedinteger[Any]]:
    """Return a writable view of the values. Padding in the last word keeps its random bits."""
    return words.view(f"i{_get_item_size(bit_count)}")[: math.prod(shape)].reshape(shape)


def unpack_words(words: Words, shape: Shape, bit_count: int) -> Words:
    return view_packed(words, shape, bit_count).astype(np.int64, copy=False)
