"""The flat parameter vector of one model part, and its PyTorch names and shapes."""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from duotrain.errors import ConfigError
from duotrain.ring.keyed import derive_key, draw_row_uniforms
from duotrain.ring.types import Floats

Initializer = Callable[[int, int], Floats]
"""Maps a public key and an element count to the initial values."""


class Parameter(NamedTuple):
    """shape is PyTorch's. A transposed parameter is stored with its two axes swapped."""

    name: str
    shape: tuple[int, ...]
    indexes: slice
    initializer: Initializer
    is_transposed: bool

    @property
    def stored_shape(self) -> tuple[int, ...]:
        """The shape in a model file, which its digest covers. Readers also accept () for (1,)."""
        return self.shape or (1,)


def create_uniform_initializer(bound: float) -> Initializer:
    return lambda key, count: (2 * draw_row_uniforms(key, np.arange(count), 1)[:, 0] - 1) * bound


class ParameterLayout:
    def __init__(self) -> None:
        self.parameters: list[Parameter] = []
        self.size = 0
        self.unused_indexes: list[slice] = []
        """Of the parameters to which a PyTorch module passes no gradient."""

    def add_parameter(
        self,
        name: str,
        shape: tuple[int, ...],
        initializer: Initializer,
        is_transposed: bool = False,
    ) -> slice:
        """Append a parameter and return its indexes in the flat vector."""
        indexes = slice(self.size, self.size + math.prod(shape))
        self.parameters.append(Parameter(name, shape, indexes, initializer, is_transposed))
        self.size = indexes.stop
        return indexes

    def create_initial_weights(self, job_seed: int) -> Floats:
        weights = np.empty(self.size)
        for parameter in self.parameters:
            key = derive_key(job_seed, "initial weights", parameter.name)
            weights[parameter.indexes] = parameter.initializer(key, math.prod(parameter.shape))
        return weights

    def to_tensors(self, weights: Floats) -> dict[str, Floats]:
        return {name: np.ascontiguousarray(view) for name, view in self.get_views(weights).items()}

    def get_views(self, weights: Floats) -> dict[str, Floats]:
        return {
            parameter.name: weights[parameter.indexes].reshape(
                parameter.stored_shape, order="F" if parameter.is_transposed else "C"
            )
            for parameter in self.parameters
        }

    def from_tensors(self, tensors: Mapping[str, Floats]) -> Floats:
        weights = np.empty(self.size)
        for parameter in self.parameters:
            tensor = tensors.get(parameter.name)
            if tensor is None or np.atleast_1d(tensor).shape != parameter.stored_shape:
                raise ConfigError(
                    f"the model file has no tensor {parameter.name} of shape "
                    f"{parameter.stored_shape}; "
                    "use a model that was trained with the same [data] and [model] tables"
                )
            weights[parameter.indexes] = tensor.ravel("F" if parameter.is_transposed else "C")
        return weights
