"""Jobs, and weights, rows and loss gradients that reach the server layers' bounds."""

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.training.model import SplitModel, Sum

SGD = {"type": "sgd", "lr": 0.05, "momentum": 0.9}
HEADROOM_OPTIONS = {"optimizer": {"type": "adam"}, "loss": {"type": "bce", "pos_weight": 1000}}
WEIGHT_PATTERNS = ("uniform", "diagonal", "first_unit", "first_input", "bias", "random")
ROW_PATTERNS = ("uniform", "first_input", "zero", "random")


def list_layers(*widths):
    """Return linear layers with a ReLU between each pair."""
    layers = []
    for width in widths:
        layers += [{"type": "linear", "out_features": width}, {"type": "relu"}]
    return layers[:-1]


def create_job(
    cut_width,
    layers,
    *,
    has_silo_layers=True,
    silo_suffix=(),
    loss=None,
    precision=None,
    **training_options,
):
    widths = [cut_width, *(layer["out_features"] for layer in layers if "out_features" in layer)]
    column_count = 1 if has_silo_layers else cut_width
    loss = loss or {"type": "bce"}
    if widths[-1] > 1:
        loss = {"type": "cross_entropy", "weight": [loss.get("pos_weight", 1)] * widths[-1]}
    content = {
        "data": {"label": "y", "numeric": [f"x{index}" for index in range(column_count)]},
        "model": {
            "silo": [*list_layers(cut_width), *silo_suffix] if has_silo_layers else [],
            "server": layers,
            "loss": loss,
        },
        "training": {"batch_size": 4096, "steps": 10, "optimizer": SGD} | training_options,
        "precision": precision or {},
    }
    return msgspec.convert(content, Job)


def create_model(cut_width, layers, **job_options):
    return SplitModel(create_job(cut_width, layers, **job_options), worker_count=0)


class RecordingRowPort:
    """A `RowPort` for any engine. It serves the given rows of weights and records the terms."""

    def __init__(self, *weight_rows):
        self._weight_rows = weight_rows
        self._terms = {name: [] for name in Sum}

    async def load_weights(self, row_index=0):
        return self._weight_rows[row_index]

    def add_term(self, name, parts):
        self._terms[name] += parts

    def list_parts(self):
        """Return the parts of the server gradient, followed by those of the row checks."""
        return self._terms[Sum.SERVER] + self._terms[Sum.ROW_CHECKS]


def run_owner(first_inputs, second_inputs, revealed_values=None):
    """Yield a row pass's two inputs, and append the values that it reveals to revealed_values."""
    for inputs in first_inputs, second_inputs:
        revealed = yield inputs
        if revealed_values is not None:
            revealed_values.append(revealed)


def create_weight_direction(server, pattern, generator):
    """Return flat weights at which each layer has a norm at its limit, as a fraction of it."""
    directions = [np.empty(0)]
    for layer in server.plan.linears:
        matrix = np.zeros((layer.in_features + layer.has_bias, layer.out_features))
        match pattern:
            case "uniform":
                matrix[:] = 1
            case "diagonal":
                columns = np.arange(layer.out_features)
                matrix[columns % layer.in_features, columns] = 1
            case "first_unit":
                matrix[:, 0] = 1
            case "first_input":
                matrix[0] = 1
            case "bias":
                matrix[-1] = 1
            case "random":
                matrix[:] = generator.choice([-1, 1], matrix.shape)
        outgoing_limit = max(1, layer.out_features / layer.in_features) ** 0.5
        incoming_norm, outgoing_norm = (np.linalg.norm(matrix, axis=axis).max() for axis in (0, 1))
        directions.append(matrix.ravel() / max(incoming_norm, outgoing_norm / outgoing_limit))
    return np.concatenate(directions)


def create_activations(width, pattern, generator):
    """Return one row. Unless it is zero, it leaves about 1% of the norm to the bias input."""
    row = {
        "uniform": np.ones(width),
        "first_input": np.arange(width) == 0,
        "zero": np.zeros(width),
        "random": generator.normal(size=width),
    }[pattern]
    return (row * 2**22.5 / (np.linalg.norm(row) or 1)).astype(np.int64)[None]


def encode_gradient_words(server, words, unit):
    """Pass the loss gradient that rounds to these words through the owner's encoding and check."""
    gradient = np.ldexp(np.trunc(words) * unit, -server.plan.loss_gradient_bits)
    return server.encode_loss_gradient(gradient, unit, np.full(gradient.shape, 0.5))
