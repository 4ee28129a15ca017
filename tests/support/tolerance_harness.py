"""Seeded random jobs, and one batch's gradient in fixed point and in PyTorch float64."""

import math

import numpy as np
import torch

from duotrain.config.job import BceSpec, CrossEntropySpec, MseSpec
from duotrain.data.rows import FEATURE_FRACTION_BITS, Rows
from duotrain.errors import ConfigError
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.resolution import count_lost_bits
from duotrain.ring.fixed import decode_fixed, encode_fixed
from duotrain.training.central.plain_rows import RowInputs, add_chunk_terms, create_central_model
from duotrain.training.model import SILO_TERM_SUMS, Sum
from duotrain.training.silo_rows.silo_data import Chunk
from support.scale_harness import create_job, list_layers
from support.torch_oracle import TorchModel, compute_row_losses

RELU_MARGIN = 1e-3


def draw_job(generator):
    def choose(*values):
        return values[generator.integers(len(values))]

    class_weight = choose(1, 1, 10, 17, 300, 5000)
    loss, output_width = choose(
        ({"type": "bce", "pos_weight": class_weight}, choose(1, 1, 3)),
        ({"type": "bce", "pos_weight": class_weight}, 1),
        ({"type": choose("focal", "mse")}, 1),
    )
    momentum = choose(0, 0.5, 0.9, 0.99, 0.9999)
    betas = choose([0.9, 0.95], [0.1, 0.02], [0.5, 0.3], [0, 0.99999], [0.999, 0.99999], [0, 0])
    optimizer = choose(
        {"type": "sgd", "momentum": momentum, "nesterov": momentum > 0 and choose(False, True)},
        {
            "type": choose("adam", "adamw"),
            "betas": choose([0.9, 0.999], [0.9, 0.9999], betas, betas),
            "eps": choose(1e-8, 1e-8, 1e-12, 1e-4, 1),
        },
    )
    optimizer |= {"lr": choose(2e-7, 1e-4, 1e-3, 0.05, 3), "weight_decay": choose(0, 0, 1e-4, 0.1)}
    return create_job(
        choose(8, 32, 64),
        list_layers(*choose((), (32,), (32,), (32, 16), (32, 16, 16)), output_width),
        has_silo_layers=choose(False, True),
        loss=loss,
        precision={"gradient_scale": choose(None, None, choose(1, 4, 16, 256, 4096, 65536))},
        batch_size=choose(1, 32, 256, 256, 4096, 4096, 16384),
        steps=100,
        optimizer=optimizer,
        max_grad_norm=choose(None, None, choose(1e-4, 0.01, 1, 1e4)),
        schedule=choose({}, {"type": "cosine", "warmup_steps": 10}),
    )


def draw_accepted_model(generator):
    while True:
        try:
            model = create_central_model(draw_job(generator))
        except ConfigError:
            continue
        # A gradient_scale below the default leaves a weighted row too little range.
        if not model.server.resolution_refusal and count_lost_bits(model.job) >= 0:
            return model


def draw_batch(torch_model, generator):
    """Return standardized rows, without those on which a rounding could switch a ReLU."""
    job = torch_model.job
    batch_size, loss = job.training.batch_size, job.model.loss
    features = generator.normal(size=(3 * batch_size + 64, len(job.data.numeric)))
    numeric = encode_fixed(features, FEATURE_FRACTION_BITS)
    values, has_margin = torch.tensor(features), np.ones(len(features), bool)
    for layer in (*torch_model.silo, *torch_model.server):
        if isinstance(layer, torch.nn.ReLU):
            has_margin &= (values.abs().amin(1) > RELU_MARGIN).numpy()
        values = layer(values)
    numeric = numeric[has_margin][:batch_size]
    assert len(numeric) == batch_size
    labels = decode_fixed(numeric[:, 0], FEATURE_FRACTION_BITS)
    if not isinstance(loss, MseSpec):
        labels = (labels > 2).astype(np.float64)
    return Rows(numeric, np.empty((batch_size, 0), np.int64), labels)


def get_largest_class_weight(loss):
    if isinstance(loss, CrossEntropySpec):
        return max(loss.weight or [1])
    return max(1, loss.pos_weight) if isinstance(loss, BceSpec) else 1


def compute_torch_gradients(torch_model, rows):
    """Return the mean gradient of each tensor."""
    features = decode_fixed(rows.numeric, FEATURE_FRACTION_BITS)
    logits = torch_model(features, rows.categories, 1, np.arange(len(rows)))
    loss = torch_model.job.model.loss
    torch_model.zero_grad()
    compute_row_losses(loss, logits, rows).mean().backward()
    return {name: tensor.grad.numpy() for name, tensor in torch_model.named_parameters()}


def compute_fixed_gradients(model, tensors, rows):
    """Return the mean gradient of each tensor."""
    silo, server = model.silo, model.server
    silo_weights = silo.encode_weights(silo.layout.from_tensors(tensors))
    server_weights = server.create_state(server.layout.from_tensors(tensors))[0]
    weight_rows = [server_weights]
    if model.fused is not None:
        weight_rows.append(run_immediately(model.fused.fold_weights(PlainEngine(), server_weights)))
    sizes = model.get_sum_sizes("step")
    sums = {name: np.zeros(sizes.get(name, 0), np.int64) for name in SILO_TERM_SUMS}
    chunk = Chunk(rows, np.arange(len(rows)))
    add_chunk_terms(model, RowInputs("step", 1, silo_weights, weight_rows), chunk, sums)
    server_sum = sums[Sum.SERVER]
    if model.fused is not None:
        server_sum = run_immediately(
            model.fused.expand_terms(PlainEngine(), server_weights, server_sum)
        )
    silo_gradient = decode_fixed(sums[Sum.SILO], silo.gradient_fraction_bits) / len(rows)
    server_gradient = decode_fixed(server_sum, server.plan.gradient_fraction_bits) / len(rows)
    return silo.layout.to_tensors(silo_gradient) | server.layout.to_tensors(server_gradient)


def group_by_layer(tensors):
    """Return each layer's weight and bias as one vector."""
    layers = {}
    for name in sorted(tensors):
        layers.setdefault(name.rpartition(".")[0], []).append(tensors[name].ravel())
    return {name: np.concatenate(parts) for name, parts in layers.items()}


def compute_rms(values):
    return math.sqrt(np.square(values).mean())


def assert_gradient_within_tolerance(model, generator):
    job, torch_model = model.job, TorchModel(model.job)
    rows = draw_batch(torch_model, generator)
    actual = group_by_layer(compute_fixed_gradients(model, torch_model.get_tensors(), rows))
    noise = 2**-7 * get_largest_class_weight(job.model.loss) / math.sqrt(len(rows))
    if job.precision.gradient_scale is None:
        noise /= 4
    for name, expected in group_by_layer(compute_torch_gradients(torch_model, rows)).items():
        tolerance = (1e-3 * compute_rms(expected) + noise) * max(1, job.get_weight_limit() / 32)
        assert compute_rms(actual[name] - expected) <= tolerance, (name, job)
