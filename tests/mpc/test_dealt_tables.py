"""The operations of the loss on shares equal the plain results, for extreme values and masks."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from mpc_harness import Traffic
from mpc_strategies import check_program, draw_words, sharings


@pytest.mark.parametrize("shift", [1, 7, 8, 9, 24, 32, 34, 40])
@given(st.data(), sharings)
def test_truncation_rounds_half_up_in_two_rounds(shift, data, sharing):
    half, traffic = 2 ** (shift - 1), Traffic()
    values = draw_words(data, (70,), 2**62 - 2**shift, (half, half - 1, half + 1))
    actual = check_program(
        lambda engine, x: engine.truncate_by_tables(x, shift),
        [values],
        sharing | {"traffic": traffic},
    )
    assert actual.tolist() == [(value + half) >> shift for value in values.tolist()]
    assert traffic.round_count == 2
