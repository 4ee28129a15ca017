"""An owner's input returns unchanged through a narrow upload and a split reveal."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from duotrain.mpc.party import MIN_SPLIT_REVEAL_SIZE
from duotrain.ring.wire import Ring
from support import mpc_harness

SHAPES = [(1, 1), (3, 171), (1, MIN_SPLIT_REVEAL_SIZE), (33, MIN_SPLIT_REVEAL_SIZE // 32 + 1)]


@settings(derandomize=True, max_examples=60, deadline=None)
@given(
    st.sampled_from(SHAPES),
    st.sampled_from([43, 64]),
    st.integers(2, 40),
    st.integers(0, 1),
    st.integers(0, 2**32),
)
def test_owner_gets_its_input_back(shape, ring_bit_count, bit_count, primary_index, seed):
    limit, revealed = 2 ** (bit_count - 1), []
    values = np.random.default_rng(seed).integers(-2 * limit, 2 * limit, shape)
    values = values.clip(-limit, limit - 1)  # Half of the values are extreme.

    async def reveal_input(engine):
        await engine.reveal(*await engine.receive_inputs(shape))

    def own_rows():
        revealed.append((yield [values]))

    mpc_harness.run_on_shares(
        reveal_input,
        owner=own_rows(),
        seed=seed,
        primary_index=primary_index,
        ring=Ring(ring_bit_count),
        narrow_bit_count=bit_count,
    )
    assert np.array_equal(revealed[0], values)
