"""The work of a product on AMX, and so its running time, does not show a positive label."""

import ctypes
import subprocess
from pathlib import Path

import numpy as np
import pytest

from duotrain import ring
from duotrain.ring import kernels

ROW_COUNT, DEPTH, COLUMN_COUNT = 144, 256, 512


@pytest.mark.skipif("amx" not in kernels.list_instruction_sets(), reason="needs AMX")
def test_large_gradient_row_does_not_change_the_tile_product_count(tmp_path):
    """A chunk's cut gradient has 14 to 19 bits, and up to 27 with a misclassified positive row."""
    source_path = Path(__file__).with_name("count_tile_products.c")
    include_directory, library_path = Path(ring.__file__).parent / "native", tmp_path / "count.so"
    command = ["cc", "-O1", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-I", include_directory]
    subprocess.run([*command, "-o", library_path, source_path], check=True)
    count_tile_products = ctypes.CDLL(str(library_path)).count_tile_products
    count_tile_products.argtypes = [np.ctypeslib.ndpointer(np.int64)] * 3 + [ctypes.c_long] * 3
    count_tile_products.restype = ctypes.c_long

    generator, counts = np.random.default_rng(0), set()
    output = np.empty((ROW_COUNT, COLUMN_COUNT), np.int64)
    for gradient_index in range(2):
        for bit_count in 0, 14, 19, 24, 27, 30:
            shapes = (ROW_COUNT, DEPTH), (DEPTH, COLUMN_COUNT)
            operands = [generator.integers(-(2**20), 2**20, shape) for shape in shapes]
            operands[gradient_index] //= 2**20
            operands[gradient_index][77] = 2**bit_count
            counts.add(count_tile_products(*operands, output, ROW_COUNT, DEPTH, COLUMN_COUNT))
    assert len(counts) == 1
    assert min(counts) > 0
