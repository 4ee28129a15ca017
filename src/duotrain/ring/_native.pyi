from numpy.typing import ArrayLike

from duotrain.ring.types import Floats, Words

def list_instruction_sets() -> list[str]:
    """Return the instruction sets that this processor supports, the default first."""

def get_instruction_set() -> str:
    """Return the name of the instruction set in use."""

def set_instruction_set(name: str, /) -> None:
    """Use the instruction set `name` for all later calls in this process."""

def matmul(a: Words, b: Words, /) -> Words:
    """Return the product of two 2-D arrays modulo 2**64. Operands may have any strides."""

def round_shift(a: Words, shift: int, /) -> Words:
    """Return (a + 2**(shift - 1)) >> shift, for `shift` in 1..63. The addition wraps."""

def to_bit_planes(a: Words, bit_count: int, /) -> Words:
    """Return the low `bit_count` bits of `a` with shape (bit_count, ceil(a.size / 64)).

    Bit e % 64 of word e // 64 of plane i is bit i of flat element e. Padding bits are 0.
    """

def from_bit_plane(plane: Words, count: int, /) -> Words:
    """Return the first `count` bits of one plane as words that are 0 or 1."""

def pack_low_bits(a: Words, bit_count: int, /) -> Words:
    """Return the low bits of each block of 512 elements in 8 * bit_count words, then the rest."""

def unpack_low_bits(packed: Words, count: int, bit_count: int, /) -> Words:
    """Invert `pack_low_bits`, modulo 2**bit_count."""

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
