"""The forms of a secret tensor, as the dealer and the servers hold them.

No `repr` shows a value.
"""

import operator
from abc import abstractmethod
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from duotrain.mpc.engine import Shape
from duotrain.mpc.lazy_array import (
    LazyArray,
    Part,
    apply_function,
    apply_view,
    broadcast_shapes,
    evaluate_part,
    remove_axis,
)
from duotrain.ring.types import Words

View = Callable[[Words], Words]


class Secret:
    """The linear operations, which every party applies to its own part.

    It has no abstract metaclass, which would make each `isinstance` several times slower.
    """

    __slots__ = ("part",)
    part: Part

    @abstractmethod
    def to_shared(self) -> "Shared": ...

    @abstractmethod
    def apply_view(self, view: View) -> "Secret": ...

    def __repr__(self) -> str:
        return f"{type(self).__name__}(shape={self.shape})"

    @property
    def shape(self) -> Shape:
        return self.part.shape

    @property
    def T(self) -> "Secret":  # noqa: N802
        return self.apply_view(np.ndarray.transpose)

    def __getitem__(self, index: Any) -> "Secret":
        return self.apply_view(operator.itemgetter(index))

    def reshape(self, shape: Shape) -> "Secret":
        return self.apply_view(lambda words: words.reshape(shape))

    def sum(self, axis: int) -> "Shared":
        return apply_linear(
            lambda words: np.asarray(words.sum(axis)), lambda: remove_axis(self.shape, axis), self
        )

    def __add__(self, other: "Secret") -> "Shared":
        return apply_linear(operator.add, lambda: self._broadcast(other.shape), self, other)

    def __sub__(self, other: "Secret") -> "Shared":
        return apply_linear(operator.sub, lambda: self._broadcast(other.shape), self, other)

    def __mul__(self, factor: int | Words) -> "Shared":
        return apply_linear(
            lambda words: words * factor, lambda: self._broadcast(np.shape(factor)), self
        )

    def __neg__(self) -> "Shared":
        return self * -1

    def _broadcast(self, shape: Shape) -> Shape:
        return broadcast_shapes(self.shape, shape)


class Shared(Secret):
    """value = share 0 + share 1 + offset. Each server holds its share; the dealer, the offset.

    Products leave an offset. It is dealt only when the servers need it, so the offsets of a sum
    of products cost one tensor, and those of a value that goes to its owner cost nothing.
    """

    __slots__ = ("has_offset",)

    def __init__(self, part: Part, has_offset: bool = False) -> None:
        self.part = part
        self.has_offset = has_offset

    def to_shared(self) -> "Shared":
        return self

    def apply_view(self, view: View) -> "Shared":
        return Shared(apply_view(view, self.part), self.has_offset)


class Owned(Secret):
    """value = share 0 + share 1. Each server holds its share; the dealer, the value."""

    __slots__ = ()

    def __init__(self, part: Part) -> None:
        self.part = part

    def to_shared(self) -> Shared:
        is_dealer = isinstance(self.part, LazyArray)
        return Shared(LazyArray.from_zeros(self.shape) if is_dealer else self.part)

    def apply_view(self, view: View) -> "Owned":
        return Owned(apply_view(view, self.part))


class DealerMasked(Secret):
    """The dealer's side of a masked tensor: the sum of the two masks.

    Only `reveal_product` calls get_difference, which returns mask 0 - mask 1.
    """

    __slots__ = ("get_difference",)

    def __init__(self, mask: Part, get_difference: Callable[[], Words] | None = None) -> None:
        self.part = mask
        self.get_difference = get_difference

    def to_shared(self) -> Shared:
        return Shared(LazyArray.from_zeros(self.shape))

    def apply_view(self, view: View) -> "DealerMasked":
        source = self.get_difference
        get_difference = None if source is None else lambda: view(source())
        return DealerMasked(apply_view(view, self.part), get_difference)


class Masked(Secret):
    """value = public - mask 0 - mask 1. Both servers hold public, and each its own mask."""

    __slots__ = ("public", "server_index")
    part: Words

    def __init__(self, public: Words, mask: Words, server_index: int) -> None:
        self.public = public
        self.part = mask
        self.server_index = server_index

    def get_share(self) -> Words:
        return self.public - self.part if self.server_index == 0 else -self.part

    def get_doubled_share(self) -> Words:
        """Return public - 2 * mask. Both servers' results add up to 2 * value."""
        share = self.part * -2
        share += self.public
        return share

    def to_shared(self) -> Shared:
        return Shared(self.get_share())

    def apply_view(self, view: View) -> "Masked":
        return Masked(view(self.public), view(self.part), self.server_index)


class Doubled(Secret):
    """`Masked.get_doubled_share` without its operands, for `reveal_product` alone."""

    __slots__ = ()
    part: Words

    def __init__(self, share: Words) -> None:
        self.part = share

    def get_doubled_share(self) -> Words:
        return self.part

    def to_shared(self) -> Shared:
        raise TypeError(f"{self!r} can only be the right operand of reveal_product")

    def apply_view(self, view: View) -> "Doubled":
        return Doubled(view(self.part))


class OwnerMasked(Secret):
    """A server's side of a masked tensor whose mask only the dealer knows: the public part."""

    __slots__ = ()
    part: Words

    def __init__(self, public: Words) -> None:
        self.part = public

    @property
    def public(self) -> Words:
        return self.part

    def to_shared(self) -> Shared:
        raise TypeError(f"{self!r} can only multiply an owned tensor")

    def apply_view(self, view: View) -> "OwnerMasked":
        return OwnerMasked(view(self.part))


class Bits(Shared):
    """Shared zeros and ones, where bit = opened XOR mask.

    `xor_term` is the opened bit at a server and the mask bit at the dealer.
    """

    __slots__ = ("xor_term",)

    def __init__(self, part: Part, xor_term: Words) -> None:
        super().__init__(part)
        self.xor_term = xor_term

    def apply_view(self, view: View) -> "Bits":
        return Bits(apply_view(view, self.part), view(self.xor_term))


class Signed(Secret):
    """value = sign * (share 0 + share 1 + offset). A server's `sign` is its share of 1 or -1."""

    __slots__ = ("sign",)

    def __init__(self, part: Words, sign: Words) -> None:
        self.part = part
        self.sign = sign

    def to_shared(self) -> Shared:
        raise TypeError(f"{self!r} can only be the factor of multiply_signed")

    def apply_view(self, view: View) -> "Signed":
        return Signed(view(evaluate_part(self.part)), view(self.sign))


def require_bits(value: Secret) -> Bits:
    if not isinstance(value, Bits):
        raise TypeError(f"select needs the result of is_positive, not {value!r}")
    return value


def apply_linear(
    function: Callable[..., Words], get_shape: Callable[[], Shape], *values: Secret
) -> Shared:
    parts, has_offset = [], False
    for value in values:
        operand = value.to_shared()
        parts.append(operand.part)
        has_offset |= operand.has_offset
    return Shared(apply_function(function, get_shape, *parts), has_offset)


def concatenate_secrets(values: Sequence[Secret], axis: int) -> Shared:
    def get_shape() -> Shape:
        shape = list(values[0].shape)
        shape[axis] = sum(value.shape[axis] for value in values)
        return tuple(shape)

    return apply_linear(lambda *parts: np.concatenate(parts, axis), get_shape, *values)
