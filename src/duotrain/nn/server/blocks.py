"""Rectangles of the server layers' weight matrices, which parameter tasks work on."""

import math
from typing import NamedTuple

from duotrain.nn.layers import Linear


class Block(NamedTuple):
    """Some rows and columns of a layer's matrix, whose last row is the bias."""

    layer: Linear
    rows: slice
    columns: slice

    @property
    def shape(self) -> tuple[int, int]:
        return self.rows.stop - self.rows.start, self.columns.stop - self.columns.start

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def get_rectangle(self) -> tuple[int, int, int, int]:
        """Return the block's position in the flat parameter vector, for `take_rectangles`."""
        row_stride = self.layer.out_features
        start = self.layer.indexes.start + self.rows.start * row_stride + self.columns.start
        return start, *self.shape, row_stride


def get_row_count(layer: Linear) -> int:
    return layer.in_features + layer.has_bias
