"""The dimensions of a sparse embedding's sketch, which a job's limits and defaults depend on."""

import itertools

HASH_COUNT = 7
FAILURE_BITS = 46
"""With `capacity` distinct indexes, decoding fails with a probability below 2**-FAILURE_BITS."""
MAX_SKETCH_COUNT = 2 ** (FAILURE_BITS - 40)
"""A step with this many sketches fails with a probability below 2**-40."""
FACTOR_COUNT = 2
"""One factor is too often divisible by a large power of two, which erases bits of the index."""
HEADER_WORD_COUNT = 2 * FACTOR_COUNT


def count_subtable_cells(capacity: int) -> int:
    """Return a size at which neither two indexes nor a large set of them hide each other."""
    sizes = itertools.count(5 * capacity // 16 + 8)
    return next(size for size in sizes if size**HASH_COUNT >= capacity**2 << FAILURE_BITS)


def count_sketch_words(capacity: int, width: int) -> int:
    return HASH_COUNT * count_subtable_cells(capacity) * (HEADER_WORD_COUNT + width)
