"""Central training with PyTorch's own layers, autograd, optimizers, schedulers and clipping.

From duotrain it takes only what defines a run: the job, the batches, the initial weights, the
category indexes and the dropout masks.
"""

import pkgutil

import numpy as np
import torch
import torch.nn.functional as F
from torch import nn

from duotrain.config.job import (
    BceSpec,
    CrossEntropySpec,
    DropoutSpec,
    FocalSpec,
    LayerNormSpec,
    LinearSpec,
    ReluSpec,
    get_output_width,
)
from duotrain.nn.float_model import FloatModel
from duotrain.nn.silo_layers import draw_dropout_factors


def compute_torch_losses(spec, logits, labels):
    """Return the loss of each row."""
    if isinstance(spec, CrossEntropySpec):
        weight = None if spec.weight is None else logits.new_tensor(spec.weight)
        return F.cross_entropy(logits, labels.long(), weight, reduction="none")
    outputs = logits[:, 0]
    if isinstance(spec, BceSpec):
        pos_weight = outputs.new_tensor(spec.pos_weight)
        return F.binary_cross_entropy_with_logits(
            outputs, labels, pos_weight=pos_weight, reduction="none"
        )
    if isinstance(spec, FocalSpec):
        margins = outputs * (2 * labels - 1)
        class_weights = spec.alpha * labels + (1 - spec.alpha) * (1 - labels)
        return -class_weights * torch.sigmoid(-margins) ** spec.gamma * F.logsigmoid(margins)
    return F.mse_loss(outputs, labels, reduction="none")


class TorchModel(nn.Module):
    """The job's model, whose `state_dict` has the names of model.safetensors."""

    def __init__(self, job, tensors=None, dtype=torch.float64):
        super().__init__()
        self.job, self.dtype = job, dtype
        self.embeddings = nn.ModuleDict(
            {
                name: nn.Embedding(spec.category_count, spec.embedding_dim)
                for name, spec in job.data.categorical.items()
                if spec.embedding_dim
            }
        )
        self.silo = _create_layers(job.model.silo, job.data.input_width)
        self.server = _create_layers(job.model.server, job.get_cut_width())
        self.to(dtype)
        if tensors is None:
            layout = FloatModel(job).layout
            tensors = layout.to_tensors(layout.create_initial_weights(job.seed))
        self.load_state_dict({name: torch.as_tensor(value) for name, value in tensors.items()})

    def compute_activations(self, numeric, categories, step=None, row_indexes=None):
        """Return the cut activations. `step` is None in evaluation."""
        self.train(step is not None)
        parts = [torch.as_tensor(numeric, dtype=self.dtype)]
        columns = sorted(self.job.data.categorical.items())
        for (name, spec), indexes in zip(columns, torch.as_tensor(categories).T, strict=True):
            if spec.embedding_dim:
                parts.append(self.embeddings[name](indexes))
            else:
                parts.append(F.one_hot(indexes, spec.category_count).to(self.dtype))
        values = torch.cat(parts, dim=1)
        for index, (spec, layer) in enumerate(zip(self.job.model.silo, self.silo, strict=True)):
            if isinstance(spec, DropoutSpec) and step is not None:
                factors = draw_dropout_factors(
                    self.job.seed, f"silo.{index}", spec, step, row_indexes, values.shape[1]
                )
                values = values * torch.from_numpy(factors != 0) / (1 - spec.p)
            else:
                values = layer(values)
        return values

    def forward(self, numeric, categories, step=None, row_indexes=None):
        return self.server(self.compute_activations(numeric, categories, step, row_indexes))

    def get_tensors(self):
        return {name: value.double().numpy().copy() for name, value in self.state_dict().items()}


def _create_layers(specs, width):
    layers = nn.Sequential()
    for spec in specs:
        if isinstance(spec, LinearSpec):
            layers.append(nn.Linear(width, spec.out_features, spec.bias))
        elif isinstance(spec, ReluSpec):
            layers.append(nn.ReLU())
        elif isinstance(spec, DropoutSpec):
            layers.append(nn.Dropout(spec.p))
        elif isinstance(spec, LayerNormSpec):
            layers.append(nn.LayerNorm(width, spec.eps))
        else:
            layers.append(pkgutil.resolve_name(spec.factory)(width, spec.out_features))
        width = get_output_width([spec], width)
    return layers


def compute_distance(tensors, expected_tensors):
    """Return the relative L2 distance of all weights."""
    assert tensors.keys() == expected_tensors.keys()
    squared_error = sum(np.sum((tensors[name] - expected_tensors[name]) ** 2) for name in tensors)
    squared_norm = sum(np.sum(tensor**2) for tensor in expected_tensors.values())
    return float(np.sqrt(squared_error / squared_norm))
