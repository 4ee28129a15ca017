"""Gives PyTorch the ReLU signs of a fixed-point run.

A ReLU input within rounding error of 0 can have either sign, and its row's gradient then differs by
far more than that error. Equal signs leave only the arithmetic's own error to compare.

The two runs' weights drift apart, so the recorded signs are checked against a float64 pass at the
fixed-point run's own weights. Only the rounding errors of one forward pass separate those.
"""

import copy
import threading
from collections import defaultdict

import numpy as np
import torch

from duotrain.nn.layers import Relu, RescaledRelu
from duotrain.nn.server.scales import get_weight_fraction_bits
from duotrain.nn.silo_layers import SiloLinear
from duotrain.nn.silo_limits import WEIGHT_FRACTION_BITS
from duotrain.reference import fixed_point as reference
from duotrain.ring.fixed import decode_fixed
from support.torch_oracle import append_torch_bins

ROUNDING_UNIT = 2**-14
"""Of a server layer's inputs and outputs, relative to the row's norm. See docs/numerics.md."""


def decode_weights(model, inputs):
    """Return the tensors that the forward pass of a `RowInputs` multiplies by."""
    silo = decode_fixed(inputs.silo_weights, WEIGHT_FRACTION_BITS)
    server = decode_fixed(inputs.server_weights[0], get_weight_fraction_bits(model.job))
    return model.silo.layout.to_tensors(silo) | model.server.layout.to_tensors(server)


def compute_rounding_bounds(linear, inputs):
    """Return the bound on each output's rounding error, for the first layer of a part.

    Rounding the output adds at most half a unit. Rounding the inputs adds an error with a standard
    deviation of at most the weights' norm / sqrt(12) units, of which the bound allows 3.5.
    """
    units = ROUNDING_UNIT * (inputs.square().sum(dim=1, keepdim=True) + 1).sqrt()
    return units * (0.5 + linear.weight.norm(dim=1))


class ReluReplay:
    """Records the signs of a `CentralRun` with numeric features, and a ReLU after linear layers."""

    def __init__(self, monkeypatch):
        self._signs = defaultdict(dict)  # By step and row index, one array per ReLU.
        self._chunk_state = threading.local()
        self.step_tensors = {}
        """The rounded weights of each step's forward pass."""
        self.switched_inputs = []
        """Each float64 ReLU input at step_tensors with another sign: its magnitude and bound."""
        add_chunk_terms, forward_linear = reference.add_chunk_terms, SiloLinear.forward

        def record_chunk(model, inputs, chunk, sums):
            self._chunk_state.signs = signs = []
            key_arrays = add_chunk_terms(model, inputs, chunk, sums)
            if inputs.kind == "step":
                rows = zip(*signs, strict=True)
                self._signs[inputs.step].update(zip(chunk.indexes, rows, strict=True))
                self.step_tensors[inputs.step] = decode_weights(model, inputs)
            return key_arrays

        def record_linear(layer, tape, inputs):
            outputs = forward_linear(layer, tape, inputs)
            if layer.has_relu:
                self._chunk_state.signs.append(tape.saved[-1][-1] != 0)
            return outputs

        monkeypatch.setattr(reference, "add_chunk_terms", record_chunk)
        monkeypatch.setattr(SiloLinear, "forward", record_linear)
        for layer_type in Relu, RescaledRelu:
            monkeypatch.setattr(layer_type, "forward", self._wrap_relu(layer_type.forward))

    def _wrap_relu(self, forward):
        async def record_relu(layer, tape, inputs):
            index = len(tape.saved)
            outputs = await forward(layer, tape, inputs)
            self._chunk_state.signs.append(tape.saved[index] != 0)
            return outputs

        return record_relu

    def attach_to(self, model):
        """Make each ReLU of a `TorchModel` use the recorded signs in training."""
        pending_signs, model_copy = [], copy.deepcopy(model)

        def load_signs(_, arguments):
            *_, step, row_indexes = arguments
            rows = (self._signs[step][index] for index in row_indexes)
            pending_signs[:] = map(np.array, zip(*rows, strict=True))
            self._find_switched_inputs(model_copy, arguments, pending_signs)

        def apply_signs(_, arguments, __):
            (inputs,), is_positive = arguments, torch.from_numpy(pending_signs.pop(0))
            return inputs * is_positive

        model.register_forward_pre_hook(load_signs)
        for module in model.modules():
            if isinstance(module, torch.nn.ReLU):
                module.register_forward_hook(apply_signs)

    @torch.no_grad()
    def _find_switched_inputs(self, model, arguments, signs):
        numeric, _, step, _ = arguments
        tensors = self.step_tensors[step]
        model.load_state_dict({name: torch.as_tensor(value) for name, value in tensors.items()})
        values = append_torch_bins(torch.as_tensor(numeric), model.job.data.bin_count)
        remaining_signs = iter(signs)
        for layer in (*model.silo, *model.server):
            if isinstance(layer, torch.nn.Linear):
                bounds = compute_rounding_bounds(layer, values)
            else:
                is_switched = torch.from_numpy(next(remaining_signs)) != (values > 0)
                pairs = torch.stack([values.abs(), bounds], dim=-1)
                self.switched_inputs += pairs[is_switched].tolist()
            values = layer(values)
