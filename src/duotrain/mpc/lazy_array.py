"""Arrays whose shape is known before their value.

The dealer runs a program before the step's inputs and weight masks exist, so that it can send
input-independent material early. Whatever depends on them is a `LazyArray`.
"""

import functools
from collections.abc import Callable

import numpy as np

from duotrain.mpc.engine import Shape
from duotrain.ring.types import Words

_CACHED_SHAPE_COUNT = 1024


class LazyArray:
    """A function that is evaluated at most once, and the shape of its result."""

    __slots__ = ("_compute", "_value", "shape")

    def __init__(self, shape: Shape, compute: Callable[[], Words]) -> None:
        self.shape = shape
        self._compute: Callable[[], Words] | None = compute
        self._value: Words

    @classmethod
    def from_words(cls, words: Words) -> "LazyArray":
        return cls(words.shape, lambda: words)

    @classmethod
    def from_zeros(cls, shape: Shape) -> "LazyArray":
        return cls(shape, lambda: np.zeros(shape, np.int64))

    def evaluate(self) -> Words:
        if self._compute is not None:
            self._value, self._compute = self._compute(), None
        return self._value


class LazyView(LazyArray):
    """A `LazyArray` that keeps no reference to its result, and so evaluates it for each use."""

    __slots__ = ()

    def evaluate(self) -> Words:
        return self._value if self._compute is None else self._compute()


Part = Words | LazyArray
"""What one party holds of a tensor: an array at a server, a deferred array at the dealer."""


def evaluate_part(part: Part) -> Words:
    return part.evaluate() if isinstance(part, LazyArray) else part


def apply_function(
    function: Callable[..., Words], get_shape: Callable[[], Shape], *parts: Part
) -> Part:
    """Apply function now to arrays, or later to deferred arrays."""
    if isinstance(parts[0], LazyArray):
        return LazyArray(get_shape(), lambda: function(*map(evaluate_part, parts)))
    return function(*parts)


def apply_view(view: Callable[[Words], Words], part: Part) -> Part:
    """Apply an indexing, transposing or reshaping function."""
    if isinstance(part, LazyArray):
        return type(part)(
            view(_create_placeholder(part.shape)).shape, lambda: view(part.evaluate())
        )
    return view(part)


@functools.lru_cache(_CACHED_SHAPE_COUNT)
def _create_placeholder(shape: Shape) -> Words:
    """Return a read-only array that takes no memory."""
    return np.broadcast_to(np.int64(0), shape)


@functools.lru_cache(_CACHED_SHAPE_COUNT)
def broadcast_shapes(left: Shape, right: Shape) -> Shape:
    return np.broadcast_shapes(left, right)


def remove_axis(shape: Shape, axis: int) -> Shape:
    axis %= len(shape)
    return shape[:axis] + shape[axis + 1 :]
