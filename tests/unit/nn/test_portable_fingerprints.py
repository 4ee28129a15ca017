"""A module's fingerprint depends on neither the processor's rounding nor its core count."""

import numpy as np
import pytest
import torch
from torch import nn

from duotrain.config.job_file import parse_job
from duotrain.nn.pytorch.eager import ModuleFunction
from duotrain.nn.pytorch.layer import isolate_module_state
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
from duotrain.nn.pytorch.projections import compute_projections, compute_range_projections
from duotrain.nn.pytorch.values import draw_probe_values

WIDTH = 12


class CrossNetwork(nn.Module):
    """Each layer multiplies the head's inputs by the module's."""

    def __init__(self, apply_head, layer_count):
        super().__init__()
        self.layers = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(layer_count))
        self.apply_head = apply_head

    def forward(self, inputs):
        values = inputs
        for layer in self.layers:
            values = inputs * layer(values) + values
        return self.apply_head(values)


def apply_attention(values):
    tokens = values.view(-1, 1, 3, WIDTH // 3)
    return nn.functional.scaled_dot_product_attention(tokens, tokens, tokens).flatten(1)


class RoundedFunction(ModuleFunction):
    """Changes the last bit of each weight, as another order of summation changes a result's."""

    def forward(self, weights, inputs, is_training):
        return super().forward(np.nextafter(weights, np.inf), inputs, is_training)


def compute_rounded_projections(compute, module):
    """Return the results of `compute` without and with a change of the last bits."""
    functions = ModuleFunction(module.double()), RoundedFunction(module)
    weights = draw_probe_values("test", 1, functions[0].initial_weights.size)[0] / 4
    return [compute(function, weights, WIDTH) for function in functions]


@pytest.mark.parametrize("apply_head", [torch.sin, apply_attention])
def test_range_projections_do_not_depend_on_the_last_bit(apply_head):
    module = CrossNetwork(apply_head, 2)
    expected, actual = compute_rounded_projections(compute_range_projections, module)
    assert actual == expected
    assert expected.count(None) < len(expected) / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gradient's terms cancel at 32")
def test_fingerprint_of_an_ill_conditioned_module_does_not_depend_on_the_last_bit():
    module = CrossNetwork(apply_attention, 6)
    expected, actual = compute_rounded_projections(compute_projections, module)
    assert actual == expected


def test_fingerprint_of_a_model_file_is_computed_on_one_thread():
    job = parse_job("""
        model.silo = [{ type = "torch", factory = "torch.nn:Linear", out_features = 1 }]
        model.server = []
        training = { batch_size = 8, steps = 1 }
        data = { label = "y", numeric = ["x"] }
    """)
    thread_count = torch.get_num_threads()
    torch.set_num_threads(3)
    try:
        with isolate_module_state():
            compute_module_fingerprint(job, {})
            assert torch.get_num_threads() == 1
    finally:
        torch.set_num_threads(thread_count)
