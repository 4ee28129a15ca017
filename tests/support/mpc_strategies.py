"""Hypothesis strategies for extreme words and masks, and the comparison with the plain engine."""

import numpy as np
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.ring.prg import Stream
from support.mpc_harness import ExtremeStream, run_on_shares

sharings = st.fixed_dictionaries(
    {
        "seed": st.integers(0, 2**32),
        "primary_index": st.integers(0, 1),
        "stream_type": st.sampled_from([Stream, ExtremeStream]),
    }
)


def draw_words(data, shape, limit=2**63 - 1, edges=()):
    edges = [v for e in (0, 1, limit, limit - 1, *edges) for v in (e, -e) if abs(v) <= limit]
    elements = st.sampled_from(edges) | st.integers(-limit, limit)
    return data.draw(arrays(np.int64, shape, elements=elements))


def check_program(program, inputs, sharing):
    expected = run_immediately(program(PlainEngine(), *inputs))
    np.testing.assert_array_equal(run_on_shares(program, *inputs, **sharing), expected)
    return expected
