"""PyTorch's `nn.GELU()` in fixed point, from two tables with an entry for every input.

The value table holds gelu(x) - relu(x), which is 0 at both ends. See
journal/gelu-and-row-weights.md.
"""

import functools
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from duotrain.nn.silo_layers import SiloTape
from duotrain.nn.silo_limits import ACTIVATION_FRACTION_BITS, ACTIVATION_ONE
from duotrain.ring.exact_math import compute_normal_distribution
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.types import Words

_ZERO_INDEX = 7 * ACTIVATION_ONE  # Beyond 7, the slope is within 1e-10 of ReLU's.
_BLOCK_SIZE = 2**13  # Limits the temporary arrays of `_create_tables`.


@functools.cache
def _create_tables() -> tuple[NDArray[np.int16], NDArray[np.float32]]:
    """Return the table of the values and that of the slopes, 5.5 MB in all."""
    values, slopes = np.empty(2 * _ZERO_INDEX, np.int16), np.empty(2 * _ZERO_INDEX, np.float32)
    for start in range(0, len(values), _BLOCK_SIZE):
        indexes = np.arange(start, start + _BLOCK_SIZE)
        x = (indexes - _ZERO_INDEX) / ACTIVATION_ONE
        cdf, density = compute_normal_distribution(x)
        values[indexes] = encode_fixed(x * cdf - np.maximum(x, 0.0), ACTIVATION_FRACTION_BITS)
        slopes[indexes] = cdf + x * density
    return values, slopes


@dataclass(frozen=True)
class Gelu:
    name: str

    def forward(self, tape: SiloTape, inputs: Words) -> Words:
        indexes = inputs + _ZERO_INDEX
        tape.saved.append(indexes)
        outputs: Words = np.maximum(inputs, 0)
        outputs += _create_tables()[0].take(indexes, mode="clip")
        return outputs

    def backward(self, tape: SiloTape, gradient: Words) -> Words:
        tape.plan.check_gradient(self.name, gradient)
        slopes = _create_tables()[1].take(tape.saved.pop(), mode="clip")
        return tape.encode_gradient(self.name, np.multiply(gradient, slopes, dtype=np.float64), 0)
