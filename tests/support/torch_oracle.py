"""Central training with PyTorch's own layers, autograd, optimizers, schedulers and clipping.

From duotrain it takes only what defines a run: the job, the batches, the initial weights, the
category indexes and the dropout masks. It standardizes the raw columns itself.
"""

import pkgutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import torch
import torch.nn.functional as F
from torch import nn
from torch.optim import lr_scheduler

from duotrain.config.job import (
    AdamSpec,
    AdoptSpec,
    BceSpec,
    CrossEntropySpec,
    DropoutSpec,
    FocalSpec,
    GeluSpec,
    LayerNormSpec,
    LinearSpec,
    ReluSpec,
    ResidualSpec,
    SgdSpec,
    get_output_width,
)
from duotrain.data.batching.batches import BatchStream
from duotrain.data.categories import CategoryEncoder
from duotrain.data.preparation.holdout import concatenate_holdouts
from duotrain.data.preparation.table import scan_table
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


def compute_row_losses(spec, logits, rows):
    """Return the loss of each row of a `Rows`, times its weight."""
    losses = compute_torch_losses(spec, logits, torch.tensor(rows.labels))
    return losses if rows.weights is None else losses * torch.tensor(rows.weights)


def append_torch_bins(x, bin_count):
    """The definition in docs/models.md."""
    bins = ((x[:, :, None] + 3) * bin_count / 6 - torch.arange(bin_count)).clamp(0, 1) - 0.5
    return torch.cat([x, bins.flatten(1)], dim=1)


class TorchModel(nn.Module):
    """The job's model, whose `state_dict` has the names of model.safetensors."""

    def __init__(self, job, tensors=None, dtype=torch.float64):
        super().__init__()
        self.job, self.dtype = job, dtype
        self.embeddings = nn.ModuleDict(
            {
                name: nn.Embedding(
                    spec.category_count, spec.embedding_dim, sparse=bool(spec.sparse)
                )
                for name, spec in job.data.categorical.items()
                if spec.embedding_dim
            }
        )
        self.silo = _create_layers(job.model.silo, job.data.input_width)
        self.server = _create_layers(job.model.server, job.get_cut_width())
        self.to(dtype)
        for part in (self.embeddings, self.silo):
            part.requires_grad_(not job.model.freeze_silo)
        if tensors is None:
            layout = FloatModel(job).layout
            tensors = layout.to_tensors(layout.create_initial_weights(job.seed))
        self.load_state_dict({name: torch.as_tensor(value) for name, value in tensors.items()})

    def compute_activations(self, numeric, categories, step=None, row_indexes=None):
        """Return the cut activations. `step` is None in evaluation."""
        self.train(step is not None)
        numeric = torch.as_tensor(numeric, dtype=self.dtype)
        parts = [append_torch_bins(numeric, self.job.data.bin_count)]
        columns = sorted(self.job.data.categorical.items())
        for (name, spec), indexes in zip(columns, torch.as_tensor(categories).T, strict=True):
            if spec.embedding_dim:
                parts.append(self.embeddings[name](indexes))
            else:
                parts.append(F.one_hot(indexes, spec.category_count).to(self.dtype))
        values = torch.cat(parts, dim=1)
        return self._apply_layers("silo", self.job.model.silo, values, step, row_indexes)

    def _apply_layers(self, prefix, specs, values, step, row_indexes):
        for index, (spec, layer) in enumerate(zip(specs, self.get_submodule(prefix), strict=True)):
            if isinstance(spec, DropoutSpec) and step is not None:
                factors = draw_dropout_factors(
                    self.job.seed, f"{prefix}.{index}", spec, step, row_indexes, values.shape[1]
                )
                values = values * torch.from_numpy(factors != 0) / (1 - spec.p)
            elif isinstance(spec, ResidualSpec):
                name = f"{prefix}.{index}.layers"
                values = values + self._apply_layers(name, spec.layers, values, step, row_indexes)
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
        elif isinstance(spec, GeluSpec):
            layers.append(nn.GELU())
        elif isinstance(spec, ResidualSpec):
            layers.append(nn.ModuleDict({"layers": _create_layers(spec.layers, width)}))
        elif isinstance(spec, DropoutSpec):
            layers.append(nn.Dropout(spec.p))
        elif isinstance(spec, LayerNormSpec):
            layers.append(nn.LayerNorm(width, spec.eps))
        else:
            layers.append(pkgutil.resolve_name(spec.factory)(width, spec.out_features))
        width = get_output_width([spec], width)
    return layers


class OracleData:
    """A directory of Parquet files as one table, standardized in float64 without rounding."""

    def __init__(self, job, data_directory):
        paths = sorted(data_directory.glob("*.parquet"), key=lambda path: path.stem)
        tables = [pyarrow.parquet.read_table(path) for path in paths]
        table = pa.concat_tables(tables)
        with tempfile.TemporaryDirectory() as cache:
            holdouts = [scan_table(job, path, Path(cache), isolate=False).holdout for path in paths]
        holdout = concatenate_holdouts(holdouts, [len(each) for each in tables])
        self.held_out_rows = holdout.list_held_out_rows()
        self.training_rows = np.delete(np.arange(len(table)), self.held_out_rows)
        self.stream = BatchStream(job, [len(self.training_rows)])
        self.labels = table[job.data.label].to_numpy().astype(np.float64)
        self.weights = table[job.data.weight].to_numpy() if job.data.weight else np.ones(len(table))
        self.numeric = np.empty((len(table), len(job.data.numeric)))
        for index, name in enumerate(job.data.numeric):
            values = table[name].to_numpy().astype(np.float64)
            if name in job.data.log1p:
                values = np.sign(values) * np.log1p(np.abs(values))
            if job.data.standardize:
                values = (values - np.nanmean(values)) / np.nanstd(values)
            self.numeric[:, index] = np.nan_to_num(values)
        self.categories = np.empty((len(table), len(job.data.categorical)), dtype=np.int64)
        for index, (name, spec) in enumerate(sorted(job.data.categorical.items())):
            self.categories[:, index] = CategoryEncoder(spec).encode_cells(table[name].to_pylist())

    def score_holdout(self, model):
        """Return the logits and the labels of the held-out rows."""
        rows = self.held_out_rows
        with torch.no_grad():
            parts = np.array_split(rows, len(rows) // 4096 + 1)
            logits = torch.cat([model(self.numeric[part], self.categories[part]) for part in parts])
        return logits.double().numpy(), self.labels[rows]


class OracleRun:
    """Trains `model` on the batches of the "wait" policy."""

    def __init__(self, job, data, dtype=torch.float64, tensors=None):
        self.job, self.data, self.step = job, data, 0
        self.model = TorchModel(job, tensors, dtype)
        spec = job.training.optimizer
        tables = [table.weight for table in self.model.embeddings.values() if table.sparse]
        others = [item for item in self.model.parameters() if not any(item is t for t in tables)]
        self._optimizers = [_create_optimizer(spec, others)]
        if tables and isinstance(spec, SgdSpec):
            self._optimizers.append(torch.optim.SGD(tables, spec.lr))
        elif tables:
            self._optimizers.append(torch.optim.SparseAdam(tables, spec.lr, spec.betas, spec.eps))
        self._schedulers = [_create_scheduler(job.training, each) for each in self._optimizers]

    def train_until(self, last_step):
        """Return the tensors after `last_step`."""
        job, data, model = self.job, self.data, self.model
        while self.step < last_step:
            self.step += 1
            rows = data.training_rows[data.stream.get_stream_rows(self.step)]
            logits = model(data.numeric[rows], data.categories[rows], self.step, rows)
            labels = torch.as_tensor(data.labels[rows], dtype=model.dtype)
            model.zero_grad()
            weights = labels.new_tensor(data.weights[rows])
            (compute_torch_losses(job.model.loss, logits, labels) * weights).mean().backward()
            if job.training.max_grad_norm is not None:
                _clip_gradients(list(model.parameters()), job.training.max_grad_norm)
            for each in self._optimizers + self._schedulers:
                each.step()
        return model.get_tensors()


def _clip_gradients(parameters, max_norm):
    """`clip_grad_norm_` takes no sparse gradient, so it clips a dense copy."""
    masks = {p: p.grad.coalesce() for p in parameters if p.grad is not None and p.grad.is_sparse}
    for parameter, mask in masks.items():
        parameter.grad = mask.to_dense()
    nn.utils.clip_grad_norm_(parameters, max_norm)
    for parameter, mask in masks.items():
        parameter.grad = parameter.grad.sparse_mask(mask)


class Adopt(torch.optim.Optimizer):
    """Algorithm 2 of arXiv 2411.02853, with the weighted mean square of docs/optimizers.md."""

    def __init__(self, parameters, spec):
        super().__init__(parameters, {"lr": spec.lr})
        self._spec, self._step_count, self._total_weight = spec, 0, 0.0
        self._next_root_step = 1

    @torch.no_grad()
    def step(self):
        spec, (group,) = self._spec, self.param_groups
        self._step_count += 1
        self._total_weight += 1
        takes_root = self._step_count == self._next_root_step
        for parameter in group["params"]:
            if (gradient := parameter.grad) is None:
                continue
            if state := self.state[parameter]:
                normalized = (gradient / state["divisor"]).clamp(-state["clip"], state["clip"])
                state["exp_avg"].lerp_(normalized, 1 - spec.betas[0])
                parameter -= group["lr"] * (state["exp_avg"] + spec.weight_decay * parameter)
            else:
                state.update(exp_avg=torch.zeros_like(gradient), exp_avg_sq=gradient * 0)
            state["exp_avg_sq"].lerp_(gradient * gradient, 1 / self._total_weight)
            if takes_root:
                state["divisor"] = state["exp_avg_sq"].sqrt().clamp(min=spec.eps)
                state["clip"] = self._step_count**0.25
        if takes_root:
            interval = min(self._step_count // 4, spec.root_interval) or 1
            self._next_root_step += interval
            self._total_weight *= spec.betas[1] ** interval


def _create_optimizer(spec, parameters):
    if isinstance(spec, AdoptSpec):
        return Adopt(parameters, spec)
    if isinstance(spec, SgdSpec):
        options = {"weight_decay": spec.weight_decay, "nesterov": spec.nesterov}
        return torch.optim.SGD(parameters, spec.lr, spec.momentum, **options)
    optimizer_type = torch.optim.Adam if isinstance(spec, AdamSpec) else torch.optim.AdamW
    return optimizer_type(parameters, spec.lr, spec.betas, spec.eps, spec.weight_decay)


def _create_scheduler(training, optimizer):
    spec, warmup_steps = training.schedule, training.schedule.warmup_steps
    decay_steps = training.steps - warmup_steps
    if spec.type == "cosine":
        end_rate = spec.end_factor * training.optimizer.lr
        decay = lr_scheduler.CosineAnnealingLR(optimizer, decay_steps, end_rate)
    else:
        end_factor = spec.end_factor if spec.type == "linear" else 1.0
        decay = lr_scheduler.LinearLR(optimizer, 1.0, end_factor, decay_steps)
    if not warmup_steps:
        return decay
    warmup = lr_scheduler.LambdaLR(optimizer, lambda index: (index + 1) / warmup_steps)
    return lr_scheduler.SequentialLR(optimizer, [warmup, decay], [warmup_steps])


def compute_distance(tensors, expected_tensors):
    """Return the relative L2 distance of all weights."""
    assert tensors.keys() == expected_tensors.keys()
    squared_error = sum(np.sum((tensors[name] - expected_tensors[name]) ** 2) for name in tensors)
    squared_norm = sum(np.sum(tensor**2) for tensor in expected_tensors.values())
    return float(np.sqrt(squared_error / squared_norm))


torch.set_num_threads(1)  # Its threads spin, which is very slow beside parallel tests.
