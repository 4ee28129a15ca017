"""The model's input vector: numeric features, their bins, then the categoricals in sorted order."""

import math
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import DataSpec
from duotrain.nn.parameters import ParameterLayout
from duotrain.ring import exact_math
from duotrain.ring.keyed import draw_row_uniforms
from duotrain.ring.lazy_words import iterate_spans
from duotrain.ring.types import Floats, Words

Scalar = TypeVar("Scalar", np.int64, np.float64)


class CategoricalInput(NamedTuple):
    """`positions` index the input vector; `table` indexes the weights, or is None for one-hot."""

    name: str
    positions: slice
    table: slice | None


def get_embedding_name(column_name: str) -> str:
    """Return the tensor name of a column's [category_count, embedding_dim] table."""
    return f"embeddings.{column_name}.weight"


class InputEncoder:
    """Selects and copies values without arithmetic, so it serves words and floats alike."""

    def __init__(self, data: DataSpec, layout: ParameterLayout, omits_sparse: bool = False) -> None:
        """Append the embedding tables to `layout`. With omits_sparse, call `add_table` for those
        with `sparse = true`; `add_gradient` then skips them."""
        self._data = data
        self._omitted_names = {n for n, s in data.categorical.items() if s.sparse and omits_sparse}
        self.columns: list[CategoricalInput] = []
        self.width = data.numeric_width
        for name, spec in sorted(data.categorical.items()):
            positions = slice(self.width, self.width + spec.width)
            self.columns.append(CategoricalInput(name, positions, None))
            self.width = positions.stop
            if spec.embedding_dim is not None and name not in self._omitted_names:
                self.add_table(layout, len(self.columns) - 1)
        self.has_embeddings = any(spec.embedding_dim for spec in data.categorical.values())

    def add_table(self, layout: ParameterLayout, column_index: int) -> slice:
        """Append a column's embedding table to `layout`, and return its indexes."""
        column = self.columns[column_index]
        spec = self._data.categorical[column.name]
        shape = spec.category_count, spec.width
        table = layout.add_parameter(get_embedding_name(column.name), shape, _draw_normals)
        self.columns[column_index] = column._replace(table=table)
        return table

    def encode_categories(
        self, weights: NDArray[Scalar], categories: Words, one: int
    ) -> NDArray[Scalar]:
        """Return the categorical part of the input. `one` is 1.0 at the scale of `weights`."""
        parts = []
        for column, indexes in zip(self.columns, categories.T, strict=True):
            width = column.positions.stop - column.positions.start
            if column.table is None:
                part = np.zeros((len(indexes), width), dtype=weights.dtype)
                part[np.arange(len(indexes)), indexes] = one
            else:
                part = weights[column.table].reshape(-1, width).take(indexes, axis=0)
            parts.append(part)
        return np.concatenate(parts, axis=1)

    def add_gradient(
        self, gradient: NDArray[Scalar], categories: Words, input_gradient: NDArray[Scalar]
    ) -> None:
        """Add the rows' `input_gradient` to the tables' part of the flat `gradient`."""
        for column, indexes in zip(self.columns, categories.T, strict=True):
            if column.table is not None and column.name not in self._omitted_names:
                terms = input_gradient[:, column.positions]
                width = terms.shape[1]
                # Flat indexes select the fast path of `at`.
                flat_indexes = indexes[:, None] * width + np.arange(width)
                np.add.at(gradient[column.table], flat_indexes.ravel(), terms.ravel())


def _draw_normals(key: int, count: int) -> Floats:
    """Return standard normal values, PyTorch's default for embeddings, by Box-Muller."""
    values = np.empty(count)
    for span in iterate_spans(count):
        radii, angles = draw_row_uniforms(key, np.arange(span.start, span.stop), 2).T
        cosines = exact_math.cos(2.0 * math.pi * angles)
        values[span] = np.sqrt(-2.0 * exact_math.log(1.0 - radii)) * cosines
    return values
