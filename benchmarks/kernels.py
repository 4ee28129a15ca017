"""Measure the ring kernels and the pseudorandom generator on one core.

Usage: python benchmarks/kernels.py [--instruction-set NAME]
"""

import argparse
import statistics
import timeit
from collections.abc import Callable
from functools import partial

import numpy as np

from duotrain.ring import kernels, keyed
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words

SAMPLE_COUNT = 25
SAMPLE_SECONDS = 0.002
SMALL_OPERAND_BITS = 20

# (rows, depth, columns, layout): the products of the main job, then thin and tiny products.
PRODUCTS = [
    (256, 64, 256, "A@B"),
    (256, 256, 512, "A@B"),
    (256, 512, 128, "A@B"),
    (512, 256, 128, "A.T@B"),
    (256, 256, 512, "A.T@B"),
    (256, 128, 512, "A@B.T"),
    (256, 512, 256, "A@B.T"),
    (4096, 512, 128, "A@B"),
    (256, 128, 1, "A@B"),
    (256, 1, 128, "A@B"),
    (1, 256, 128, "A@B"),
    (4, 256, 512, "A@B"),
    (4, 16, 32, "A@B"),
]


def measure_seconds(function: Callable[[], object]) -> tuple[float, float]:
    """Return the best and the median time of one call."""
    call_count = max(1, int(SAMPLE_SECONDS / timeit.timeit(function, number=1)))
    samples = timeit.repeat(function, number=call_count, repeat=SAMPLE_COUNT)
    return min(samples) / call_count, statistics.median(samples) / call_count


def draw_operand(stream: Stream, shape: tuple[int, int], bits: int, transposed: bool) -> Words:
    words = stream.draw_words(shape[::-1]).T if transposed else stream.draw_words(shape)
    return words >> (63 - bits)


def report_products(stream: Stream) -> None:
    print(f"{'GMAC/s, best (median)':28}{'any words':>16}{f'{SMALL_OPERAND_BITS}-bit words':>16}")
    for row_count, depth, column_count, layout in PRODUCTS:
        line = f"{row_count} x {depth} x {column_count}".ljust(20) + layout.ljust(8)
        for bits in (63, SMALL_OPERAND_BITS):
            a = draw_operand(stream, (row_count, depth), bits, "A.T" in layout)
            b = draw_operand(stream, (depth, column_count), bits, "B.T" in layout)
            if not np.array_equal(kernels.matmul(a, b), a @ b):
                raise SystemExit(f"matmul differs from NumPy for {line}")
            best, median = measure_seconds(partial(kernels.matmul, a, b))
            giga_operations = row_count * depth * column_count / 1e9
            line += f"{giga_operations / best:9.1f} ({giga_operations / median:4.1f})"
        print(line)


def report_elementwise(stream: Stream, shape: tuple[int, int]) -> None:
    words = stream.draw_words(shape)
    small_words = words >> (63 - SMALL_OPERAND_BITS)
    operands = [stream.draw_words(shape) for _ in range(4)]
    plane = kernels.to_bit_planes(words, 1)[0]
    functions = {
        "round_shift": partial(kernels.round_shift, words, 16),
        "to_bit_planes": partial(kernels.to_bit_planes, words, 48),
        "from_bit_plane": partial(kernels.from_bit_plane, plane, words.size),
        "get_row_maxima": partial(kernels.get_row_maxima, words),
        "get_row_norms": partial(kernels.get_row_norms, small_words),
        "select_share": partial(kernels.select_share, words & 1, *operands),
        "encode_fixed": partial(encode_fixed, small_words / 3, 16),
        "hash_words": partial(keyed.hash_words, 1, words),
        "draw_row_uniforms": partial(keyed.draw_row_uniforms, 1, np.arange(shape[0]), shape[1]),
        "permute_indexes": partial(keyed.permute_indexes, 1, np.arange(words.size), 60_000_000),
        "Stream.draw_words": partial(stream.draw_words, shape),
        "Stream(seed)": partial(Stream, Seed.generate()),
        "Seed.derive": partial(Seed.generate().derive, "mask", 1),
    }
    print(f"\nMicroseconds per call on {shape[0]} x {shape[1]} words, best (median)")
    for name, function in functions.items():
        best, median = measure_seconds(function)
        print(f"{name:20}{best * 1e6:9.2f} ({median * 1e6:.2f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--instruction-set",
        choices=kernels.list_instruction_sets(),
        default=kernels.get_instruction_set(),
    )
    kernels.set_instruction_set(parser.parse_args().instruction_set)
    tune_allocator()
    print(f"Instruction set: {kernels.get_instruction_set()}")
    stream = Stream(Seed.generate())
    report_products(stream)
    report_elementwise(stream, (256, 512))
    report_elementwise(stream, (4, 32))


if __name__ == "__main__":
    main()
