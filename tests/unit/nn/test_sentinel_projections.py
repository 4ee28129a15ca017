"""The search for a module's sentinel values finds only those, and costs little memory."""

import numpy as np
import pytest
import torch
from torch import nn

from duotrain.nn.pytorch.eager import ModuleFunction
from duotrain.nn.pytorch.probes import _list_constants
from duotrain.nn.pytorch.projections import compute_sentinel_projections
from duotrain.nn.pytorch.values import draw_probe_values

WIDTH = 13
CONSTANTS = [index / 10 for index in range(1, 100)]


class InputTransform(nn.Linear):
    def __init__(self, transform):
        super().__init__(WIDTH, 4, dtype=torch.float64)
        self.transform = transform

    def forward(self, inputs):
        return super().forward(self.transform(inputs))


def list_constants(transform):
    function = ModuleFunction(InputTransform(transform))
    inputs = draw_probe_values("inputs", 16, WIDTH)
    return _list_constants(function, function.initial_weights, inputs)


def list_sentinels(transform, constants):
    function = ModuleFunction(InputTransform(transform))
    weights = np.zeros_like(function.initial_weights)
    projections = compute_sentinel_projections(function, weights, WIDTH, constants)
    return sorted({each / 2**16 for each in projections[::2]})


@pytest.mark.parametrize(
    "transform",
    [lambda x: x * (x > x.mean(-1, keepdim=True)), lambda x: torch.fft.fft(x).angle()],
    ids=["above_mean", "phase"],
)
def test_rounding_in_a_row_of_equal_values_is_no_sentinel(transform):
    assert list_sentinels(transform, CONSTANTS) == []


@pytest.mark.parametrize("column_index", range(WIDTH))
def test_sentinel_of_one_column_is_found(column_index):
    is_column = torch.arange(WIDTH) == column_index
    constants = [*CONSTANTS, 999]
    assert list_sentinels(lambda x: x.masked_fill(is_column & (x == -999), 0), constants) == [-999]


def test_row_count_of_a_call_does_not_grow_with_the_constants():
    row_counts = []
    list_sentinels(lambda x: row_counts.append(len(x)) or x, CONSTANTS)
    assert max(row_counts) <= 192


def test_column_indexes_are_not_candidates():
    constants = list_constants(lambda x: torch.cat([x[:, i : i + 1] for i in range(WIDTH)], 1))
    assert set(constants).isdisjoint(range(2, WIDTH))


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.parametrize(
    "transform",
    [
        lambda x: torch.func.jvp(lambda y: y * torch.tensor(2.0), (x,), (x,))[1],
        lambda x: x * len(torch.empty(2, device="meta") + 1),
    ],
    ids=["forward_mode", "meta"],
)
def test_tensor_without_storage_is_ignored(transform):
    assert 2 in list_constants(transform)
