import math
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from duotrain.errors import RangeError
from duotrain.ring.fixed import decode_fixed, encode_fixed

pytestmark = pytest.mark.usefixtures("instruction_set")


@given(st.lists(st.floats(-(2.0**22), 2.0**22), max_size=40), st.integers(0, 40))
@example([-2.5, -1.5, -0.5, 0.5, 1.5, 2.5] * 4, 0)
@example([0.49999999999999994, -0.5000000000000001, 2.0**52 + 1, 2.0**63 - 1024] * 4, 0)
def test_encoding_rounds_half_up_exactly(values, fraction_bits):
    expected = [math.floor(Fraction(value) * 2**fraction_bits + Fraction(1, 2)) for value in values]
    assert encode_fixed(np.array(values), fraction_bits).tolist() == expected


@given(st.lists(st.integers(-(2**53), 2**53), max_size=40), st.integers(-8, 62))
def test_encoding_inverts_decoding(values, fraction_bits):
    floats = decode_fixed(np.array(values, dtype=np.int64), fraction_bits)
    assert encode_fixed(floats, fraction_bits).tolist() == values


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf, 2.0**47, -1e300])
def test_unrepresentable_values_are_refused(value):
    for index in (0, 17, 32):
        floats = np.zeros(33)
        floats[index] = value
        with pytest.raises(RangeError, match=r"2\*\*47"):
            encode_fixed(floats, 16)
