import numpy as np
from numpy.typing import ArrayLike, NDArray

from duotrain.ring.types import Floats, Words

def list_instruction_sets() -> list[str]:
    """Return the instruction sets that this processor supports, the default first."""

def get_instruction_set() -> str:
    """Return the name of the instruction set in use."""

def set_instruction_set(name: str, /) -> None:
    """Use the instruction set `name` for all later calls in this process."""

def matmul(a: Words, b: Words, bit_count: int = 64, /) -> Words:
    """Return the product of two 2-D arrays modulo 2**bit_count. Operands may have any strides.

    The higher bits of the result are unspecified, and differ between instruction sets.
    """

def take_rectangles(flat: Words, rectangles: Words, /) -> Words:
    """Return the concatenated rectangles of a vector, or of each row of a matrix.

    Each row of `rectangles` has a start index, a row count, a column count and a row stride.
    """

def put_rectangles(flat: Words, rectangles: Words, joined: Words, /) -> None:
    """Reverse `take_rectangles`, in place. flat must not overlap joined."""

def round_shift(a: Words, shift: int, /) -> Words:
    """Return (a + 2**(shift - 1)) >> shift, for `shift` in 1..63. The addition wraps."""

def to_bit_planes(a: Words, bit_count: int, /) -> Words:
    """Return the low `bit_count` bits of `a` with shape (bit_count, ceil(a.size / 64)).

    Bit e % 64 of word e // 64 of plane i is bit i of flat element e. Padding bits are 0.
    """

def from_bit_plane(plane: Words, count: int, /) -> Words:
    """Return the first `count` bits of one plane as words that are 0 or 1."""

def get_bit_plane(a: Words, bit_index: int, /) -> Words:
    """Return row `bit_index` of `to_bit_planes(a, 64)`."""

def convert_bits(plane: Words, mask_share: Words, server_index: int, /) -> Words:
    """Turn an additive share of mask bits into one of each mask bit XOR its bit of plane."""

def get_carry_plane(value: Words, pad: Words, bit_count: int, /) -> Words:
    """Return the plane of value < the signed number in the low `bit_count` bits of pad."""

def widen_share(
    share: Words, bit_count: int, bias: int, plane: Words, mask_share: Words, server_index: int, /
) -> None:
    """Set share to its low `bit_count` bits, minus bias, minus `convert_bits` << bit_count."""

def shift_share(
    share: Words, shift: int, plane: Words, mask_share: Words, server_index: int, /
) -> Words:
    """Return a share of (share 0 >> shift) + (share 1 >> shift) - 2**(62 - shift), without a wrap.

    The shares add up to a number in range(2**63), so their signed sum wraps exactly if both are
    negative. plane and mask_share are as in `convert_bits`, for the XOR of their sign bits.
    mask_share needs only shift + 1 valid bits.
    """

def run_gates(
    gates: Words, result_count: int, scratch_count: int, operands: tuple[Words, ...], /
) -> Words:
    """For each (target, addend, left, right) of gates, set row target to addend ^ (left & right).

    Row 0 is all zeros and row 1 all ones. The rows of the up to 64 operands follow, and then
    those that gates may set: the result's, which start as 0, and scratch rows, which are undefined.
    """

def permute_rows(rows: Words, planes: Words, /) -> Words:
    """Move each element's bit in row i to row i XOR the number whose bits are in planes."""

def sum_selected_rows(planes: Words, table: Words, count: int, /) -> Words:
    """Return, as one column per element, the sum of each table[i] for which its plane i has a 1.

    table has at most 4 columns.
    """

def compute_leaf_tables(leaf_sizes: bytes, masks: Words, /) -> Words:
    """Return, for each leaf's planes of masks, the AND of each nonempty subset in binary order."""

def evaluate_leaves(leaf_sizes: bytes, public: Words, dealt: Words, server_index: int, /) -> Words:
    """Return XOR shares of the planes [public < mask] and [public == mask] for each leaf.

    dealt is this server's XOR share of the result of `compute_leaf_tables`.
    """

def compute_group_tables(group_sizes: bytes, masks: Words, /) -> Words:
    """Return the planes that the dealer shares for a level whose opened planes have these masks."""

def merge_groups(
    group_sizes: bytes,
    nodes: Words,
    opened: Words,
    masks: Words,
    dealt: Words,
    server_index: int,
    /,
) -> Words:
    """Return XOR shares of `less` and `equal` for each group of nodes, lowest bits first.

    nodes, masks and dealt are XOR shares. The first group's `equal` is undefined.
    """

def pack_low_bits(a: Words, bit_count: int, subtrahend: Words = ..., /) -> Words:
    """Return the low bits of each block of 512 elements in 8 * bit_count words, then the rest.

    The elements are those of a - subtrahend, which must have equal sizes.
    """

def unpack_low_bits(packed: Words, count: int, bit_count: int, addend: Words = ..., /) -> Words:
    """Invert `pack_low_bits` modulo 2**bit_count, and add addend, whose shape the result has."""

def get_row_maxima(a: Words, /) -> Words:
    """Return the largest absolute value in each row, saturating at 2**63 - 1."""

def get_row_norms(a: Words, /) -> Words:
    """Return the exact ceiling of each row's L2 norm, saturating at 2**62."""

def select_share(
    opened: Words, bit_share: Words, public: Words, mask_share: Words, product_share: Words, /
) -> Words:
    """Return bit_share * public - where(opened != 0, mask_share - product_share, product_share).

    The operands must have equal sizes. The result has the shape of `public`.
    """

def encode_scaled(floats: ArrayLike, scale: float, /) -> Words | None:
    """Return floor(floats * scale + 0.5), or None if an element is not finite or too large."""

def hash_words(key: int, words: Words, /) -> Words:
    """Return a 64-bit hash of each word: a bijection for each key, and not cryptographic."""

def draw_row_uniforms(key: int, row_indexes: Words, width: int, /) -> Floats:
    """Return values in [0, 1) with shape (row_indexes.size, width).

    Each value is a function of the key, its row index and its column only.
    """

def permute_indexes(key: int, positions: Words, size: int, /) -> Words:
    """Return the images of `positions` under the permutation of range(size) that `key` selects."""

def apportion_rows(capacities: Words, row_count: int, /) -> Words:
    """Split `row_count` in proportion to `capacities` by the Sainte-Laguë method.

    Unlike largest remainders, it gives the same result when a silo that gets nothing is removed.
    Ties go to the lower silo index.
    """

def finish_linear(
    products: Words, bias: Words | None, bias_shift: int, shift: int, has_relu: bool, /
) -> NDArray[np.bool] | None:
    """In place, add `bias << bias_shift` to each row, apply a ReLU, then `round_shift`.

    With `has_relu`, return which elements were positive before the ReLU.
    """

def zero_inactive(values: Words, is_active: NDArray[np.bool], /) -> None:
    """Multiply `values` by `is_active` in place."""

def scale_rows(a: Words, factors: Words, shift: int, /) -> Words:
    """Return `round_shift` of each row times its factor."""

def decode_rows(a: Words, first_factors: Floats, second_factors: Floats, /) -> Floats:
    """Return each row in float64 times its first factor, and that times its second factor."""

def update_weights(
    state: Floats,
    gradient_sum: Words | Floats,
    coefficients: tuple[float, float, float, float],
    rates: tuple[float, float, float, float],
    flush_threshold: float,
    next_state: Floats,
    weights: Words | None,
    weight_scale: float,
    normalization: tuple[float, float, float] = ...,
    /,
) -> float:
    """Apply the rule of nn/optimizers/rule.py. `next_state` is `state` or does not overlap it.

    `coefficients` are the value of one unit of `gradient_sum`, `gradient_decay`, `momentum` and
    `square_momentum`; `rates` are the `StepRates`. Magnitudes below `flush_threshold` become 0.
    `normalization` is all 0, or ADOPT's `eps`, 1 / `square_count` and `clip_value`. If only the
    second is 0, the divisor is the state's fourth row.
    Returns the largest magnitude of `next_state[0] * weight_scale`, or NaN. If it is below 2**51,
    `weights` holds those values rounded as by `encode_scaled`.
    """

def sum_limb_products(a: Words, shift: int, limb_bits: int, limb_count: int, /) -> Words:
    """Return the sums of `GradientClipper.sum_squares`, one per power of the limbs' base."""

def evaluate_polynomial(coefficients: ArrayLike, x: ArrayLike, /) -> Floats:
    """Apply Horner's rule, rounding each product and sum. The constant term comes first."""

def compute_checksums(
    records: NDArray[np.int32], factors: Words, first_index: int, /
) -> NDArray[np.int32]:
    """Return (row @ factors) >> 32 for each row, with its 1-based index as its last element."""

def read_records(
    records: NDArray[np.int32], factors: Words, indexes: Words, numeric_count: int, /
) -> tuple[Words, Words, Floats] | None:
    """Return these rows' features, categories and labels, or None if a checksum differs."""
