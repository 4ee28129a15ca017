"""The operations that layers and optimizers are written against.

A program is a coroutine that takes an `Engine`. The plain engine runs it on integers. On shares,
three parties run the same program: one dealer and two servers. Its control flow must therefore
depend on public values only. All arithmetic is modulo 2**64, and tensors carry no scale: the
caller plans fraction bits and bounds statically.

An engine on shares may be created with a narrower `Ring`. It then sends only that many bits of each
word, its results are valid modulo that ring, and it cannot truncate, extend or look up. `widen`
gives the same task an engine that can.
"""

from collections.abc import Coroutine, Generator, Sequence
from typing import Any, Generic, NamedTuple, Protocol, Self, TypeVar

from duotrain.ring.types import Words

Shape = tuple[int, ...]
Branch = Coroutine[Any, Any, Any]

Owner = Generator[Sequence[Words], Words, None]
"""The rows' owner: it yields a program's inputs and is sent each revealed tensor in turn."""

VIEW_SHIFT = 32
MANTISSA_BITS = 11

POSITION_SHIFT = 45
KNOT_SHIFT = 53
KNOT_COUNT = 2 ** (64 - KNOT_SHIFT)
MAX_POSITION = 2**63 - 2**KNOT_SHIFT - 1


class MantissaTable(NamedTuple):
    """Bit i of the index into `rows` is bit bit_indexes[i] of the mantissa.

    Bit MANTISSA_BITS stands for the exponent's lowest bit.
    """

    bit_indexes: tuple[int, ...]
    rows: Words


class Rounding(NamedTuple):
    """The function (value + offset) >> shift, where offset is in range(2**shift)."""

    shift: int
    offset: int


def round_to_nearest(shift: int) -> Rounding:
    return Rounding(shift, 2 ** (shift - 1))


class Tensor(Protocol):
    """The linear operations, which need no communication.

    `.T`, `[]` and `reshape` keep a tensor masked or owned. The other operations return a shared
    tensor, which needs `Engine.mask` before it enters a product.
    """

    @property
    def shape(self) -> Shape: ...
    @property
    def T(self) -> Self: ...  # noqa: N802
    def __getitem__(self, index: Any, /) -> Any: ...
    def reshape(self, shape: Shape, /) -> Any: ...
    def sum(self, axis: int, /) -> Any: ...
    def __add__(self, other: Any, /) -> Any: ...
    def __sub__(self, other: Any, /) -> Any: ...
    def __mul__(self, public_factor: Any, /) -> Any: ...
    def __neg__(self) -> Any: ...


T = TypeVar("T", bound=Tensor)


class Interpolation(NamedTuple, Generic[T]):
    """A piecewise-linear function with KNOT_COUNT public knots, and owned vectors for its rows.

    A value's position is value * scale + 2**63, without its lowest POSITION_SHIFT bits. Knot i is
    at i << KNOT_SHIFT. The result is factor times the function, with KNOT_SHIFT - POSITION_SHIFT
    fraction bits. bound must be MAX_POSITION // abs(scale). A value beyond it gets the first knot
    if value * scale is negative, and otherwise the last.
    """

    knots: Words
    scales: T
    bounds: T
    factors: T


class Engine(Protocol[T]):
    """Every result equals the plain engine's, whatever the masks are."""

    def select_ring(self, bit_count: int) -> Self:
        """Return an engine for the same task whose ring has bit_count bits. Both remain usable."""

    def add_constant(self, value: T, constant: int | Words) -> T:
        """Add a public constant that broadcasts to the shape of value."""

    def concatenate(self, values: Sequence[T], axis: int = 0) -> T:
        """Join tensors into a shared tensor."""

    async def mask(self, value: T) -> T:
        """Make value an operand for products, in one round. Masked and owned values pass as is."""

    async def mask_low_bits(self, value: T, bit_count: int) -> T:
        """Like `mask`, but the result is valid only modulo 2**bit_count."""

    async def mask_high_bits(self, value: T, low: T, bit_count: int) -> T:
        """Like `mask` in 64 bits, but send only those that low, from `mask_low_bits`, lacks."""

    async def mask_for_owner(self, value: T) -> T:
        """Like `mask` without dealing, but the result only multiplies owned tensors."""

    async def extend(self, value: T, bit_count: int) -> T:
        """Return a value that is known modulo 2**bit_count, for abs(value) < 2**(bit_count - 2)."""

    async def multiply_extended(self, value: T, bit_count: int, factors: T) -> T:
        """Return the result of `extend` times masked factors, with broadcasting, in one round."""

    def matmul(self, left: T, right: T) -> T:
        """Multiply two matrices, each masked or owned."""

    def multiply(self, left: T, right: T) -> T:
        """Multiply elementwise with broadcasting; the operands are as for `matmul`."""

    def sum_squares(self, value: T, axis: int) -> T:
        """Sum the squares of a masked tensor along axis. Only the sums are dealt."""

    async def truncate(self, value: T, shift: int, has_slack: bool = False) -> T:
        """Return (value + 2**(shift - 1)) >> shift, for abs(value) <= 2**62 - 2**shift.

        With has_slack it takes up to five rounds and fewer bytes, for use beside a longer branch.
        """

    async def is_positive(self, value: T, bit_count: int) -> T:
        """Return 1 where value > 0 and 0 elsewhere, for abs(value) < 2**bit_count <= 2**63."""

    async def select(self, bits: T, value: T) -> T:
        """Return bits * value, where bits is a result of `is_positive` with the same shape."""

    async def sum_selected(self, bits: T, value: T) -> T:
        """Return the row sums of `select`, for a matrix value from `mask_for_owner`."""

    async def truncate_by_tables(self, value: T, shift: int) -> T:
        """Like `truncate` for a vector and shift <= 40, in two rounds and with more material."""

    async def interpolate(self, value: T, function: Interpolation[T]) -> T:
        """Apply function to a vector with abs(value) < 2**62, in four rounds."""

    async def truncate_with_sign(self, value: T, shift: int, bit_count: int) -> tuple[T, T]:
        """Return `truncate`'s result, masked, and `is_positive` of it, in the rounds of the second.

        shift + bit_count must be at most 63.
        """

    async def truncate_selected(self, bits: T, value: T, shift: int) -> T:
        """Return `truncate` of the result of `select`, in the rounds of the first."""

    async def truncate_each(
        self, value: T, roundings: Sequence[Rounding], parities: Sequence[T] = ()
    ) -> list[T]:
        """Apply each of roundings in three rounds, for abs(value) < 2**62.

        If parities holds each result modulo 2, this takes one round and no comparison.
        """

    async def square_truncations(self, value: T, shifts: Sequence[int]) -> list[T]:
        """Return the square of `truncate`'s result for each shift, in three rounds."""

    async def truncate_twice(
        self, value: T, shift: int, base: T, factor: int, second_shift: int
    ) -> tuple[T, T]:
        """Return first = truncate(value, shift), and truncate(base + first * factor, second_shift).

        Both comparisons run at once. The second operand's magnitude plus abs(factor) must be below
        2**62.
        """

    async def multiply_saturated(
        self, value: T, shift: int, factor: T, limit: T, saturated: int
    ) -> T:
        """Return truncate(value, shift) times a masked factor, in the rounds of `truncate_each`.

        Where abs(value) > limit, return saturated with the sign of value. limit is in range(2**62).
        """

    async def decompose(
        self, views: T, constant: int = 0, shifts: Sequence[int] = ()
    ) -> tuple[T, list[T]]:
        """Find the exponent and the mantissa of positive integers for lookups, in seven rounds.

        views[i] approximates the integer / 2**(VIEW_SHIFT * i) modulo 2**64. The last view of at
        least 2**VIEW_SHIFT is read, or else view 0, so a view below that must be an upper bound.
        The exponent is the index of its leading 1 plus VIEW_SHIFT * i, and the mantissa is the
        MANTISSA_BITS bits below that 1.

        Also return (views[0] + constant) >> shift for each of shifts, which are multiples of 4.
        Those results are valid only modulo 2.
        """

    async def multiply_signed(self, value: T, factor: T) -> T:
        """Multiply a shared tensor by a signed function from `look_up`, in one round."""

    async def look_up(
        self,
        views: T,
        exponent_table: Words,
        mantissa_tables: Sequence[MantissaTable],
        is_signed: bool = False,
    ) -> tuple[T, T]:
        """Return a function of `decompose`'s operand or result, and a flag like `is_positive`'s.

        The integer's exponent selects a row of exponent_table, which holds a constant, coefficients
        and the flag. Its mantissa selects a row of each mantissa table. The function is the
        constant plus the dot products of those rows with the leading coefficients.
        exponent_table has VIEW_SHIFT * (len(views) + 1) rows and at most four columns. If
        is_signed, the function takes fewer bytes, but only `multiply_signed` accepts it.
        """

    async def look_up_products(
        self, views: T, exponent_table: Words, mantissa_table: MantissaTable
    ) -> tuple[T, T]:
        """Like `look_up` without the constant and the sum: each of up to four products is a row."""

    async def gather(self, *branches: Branch) -> list[Any]:
        """Run independent branches in the same rounds. They must not communicate with the owner."""

    async def absorb_offset(self, value: T, bit_count: int | None = None) -> T:
        """Return value in a form whose two server shares add up to it without the dealer.

        With bit_count, the result is valid only modulo 2**bit_count.
        """

    async def receive_inputs(self, *shapes: Shape, wide_shapes: Sequence[Shape] = ()) -> list[T]:
        """Return the owner's next inputs as owned tensors. Those of wide_shapes have 64 bits."""

    async def receive_masked_inputs(self, *shapes: Shape) -> list[T]:
        """Return the owner's next inputs as masked tensors, so that no offset depends on them.

        The owner sends this phase to both servers, so the phase must deal nothing else.
        """

    async def reveal(self, value: T) -> None:
        """Send value to the owner. Neither server learns it."""

    async def reveal_product(self, left: T, right: T, addend: T) -> None:
        """Reveal left @ right + addend for masked matrices, with one product per server, not two.

        Twice the result must fit the ring.
        """
