"""Array types that all packages share."""

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.int64]
"""Elements of the ring of integers modulo 2**64, in two's complement. Arithmetic wraps."""

WORD_BYTES = 8

Floats = NDArray[np.float64]
