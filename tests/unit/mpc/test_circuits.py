"""A compiled circuit computes its definition on shares, and every process compiles the same."""

import itertools
import os
import subprocess
import sys

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from duotrain.mpc.borrow_circuits import compare_bits, merge_nodes, open_borrow
from duotrain.mpc.circuit import Circuit
from duotrain.mpc.circuit_compiler import compile_circuit
from support.mpc_harness import Traffic, run_on_shares
from support.mpc_strategies import draw_words, sharings

DIGEST_PROGRAM = """
import hashlib
from duotrain.mpc.decomposition import _compile_circuit
programs = [program for stage in _compile_circuit(2, (12,)).rounds for program in stage]
print(hashlib.sha256(b"".join(program.gates.tobytes() for program in programs)).hexdigest())
"""


@given(st.data(), st.lists(st.integers(1, 3), min_size=2, max_size=5), st.booleans(), sharings)
def test_borrow_is_opened_in_the_round_that_merges_it(data, leaf_sizes, is_joined, sharing):
    circuit, edges = Circuit(), np.cumsum([0, *leaf_sizes]).tolist()
    (word,) = circuit.add_word(edges[-1] + 1)
    nodes = [compare_bits(word, *span) for span in itertools.pairwise(edges)]
    if is_joined:
        borrow = open_borrow(circuit, nodes)
    else:
        borrow = circuit.open_bit(merge_nodes(circuit, nodes).less)
    compiled = compile_circuit(circuit, [borrow ^ ~word.get_equal_bit(edges[-1])])

    async def program(party, value):
        inputs = party.split_word(await party.open_low_bits(value, 64), edges[-1] + 1, [5])
        (plane,) = await party.run_circuit(compiled, inputs)
        return await party.convert_opened(plane, value.shape)

    values, traffic = draw_words(data, 131), Traffic()
    actual = run_on_shares(program, values, traffic=traffic, **sharing)
    np.testing.assert_array_equal(actual, (values + 5) >> edges[-1] & 1)
    assert traffic.round_count == (2 if is_joined else 3)


def test_compilation_does_not_depend_on_the_hash_seed():
    command = [sys.executable, "-c", DIGEST_PROGRAM]
    outputs = [
        subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": seed}) for seed in "12"
    ]
    assert outputs[0] == outputs[1] != b""
