"""Gives PyTorch the ReLU signs of a fixed-point run.

A ReLU input within rounding error of 0 can have either sign, and its row's gradient then differs by
far more than that error. Equal signs leave only the arithmetic's own error to compare.
"""

import threading
from collections import defaultdict

import numpy as np
import torch

from duotrain import reference
from duotrain.nn.layers import Relu, RescaledRelu
from duotrain.nn.silo_layers import SiloLinear


class ReluReplay:
    """Records the signs of a `CentralRun` in which each silo ReLU follows a linear layer."""

    def __init__(self, monkeypatch):
        self._signs = defaultdict(dict)  # By step and row index, one array per ReLU.
        self._chunk_state = threading.local()
        self.switched_inputs = []
        """The magnitudes of PyTorch's ReLU inputs whose sign the replay changed."""
        add_chunk_terms, forward_linear = reference.add_chunk_terms, SiloLinear.forward

        def record_chunk(model, inputs, chunk, sums):
            self._chunk_state.signs = signs = []
            key_arrays = add_chunk_terms(model, inputs, chunk, sums)
            if inputs.kind == "step":
                rows = zip(*signs, strict=True)
                self._signs[inputs.step].update(zip(chunk.indexes, rows, strict=True))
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
        pending_signs = []

        def load_signs(_, arguments):
            *_, step, row_indexes = arguments
            rows = (self._signs[step][index] for index in row_indexes)
            pending_signs[:] = map(np.array, zip(*rows, strict=True))

        def apply_signs(_, arguments, __):
            (inputs,), is_positive = arguments, torch.from_numpy(pending_signs.pop(0))
            self.switched_inputs += inputs[is_positive != (inputs > 0)].abs().tolist()
            return inputs * is_positive

        model.register_forward_pre_hook(load_signs)
        for module in model.modules():
            if isinstance(module, torch.nn.ReLU):
                module.register_forward_hook(apply_signs)
