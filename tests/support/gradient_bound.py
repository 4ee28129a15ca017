"""The gradient tolerance of docs/numerics.md for any weights, from float64 values and the job."""

import math

import numpy as np
import torch

from duotrain.data.rows import FEATURE_FRACTION_BITS
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.layers import Relu, RescaledRelu, Tape
from duotrain.nn.resolution import count_lost_bits
from duotrain.ring.fixed import decode_fixed
from support.tolerance_harness import (
    compute_fixed_gradients,
    compute_torch_gradients,
    group_by_layer,
)
from support.torch_oracle import TorchModel, append_torch_bins, compute_row_losses


def trace_layers(torch_model, rows, layer_type):
    """Return the name, module, inputs and outputs of each layer of layer_type."""
    values = torch.tensor(decode_fixed(rows.numeric, FEATURE_FRACTION_BITS), requires_grad=True)
    values = append_torch_bins(values, torch_model.job.data.bin_count)
    trace = []
    for part in "silo", "server":
        for index, layer in enumerate(getattr(torch_model, part)):
            inputs, values = values, layer(values)
            if isinstance(layer, layer_type):
                trace.append((f"{part}.{index}", layer, inputs, values))
    return trace


def remove_switched_rows(model, torch_model, rows):
    """Return the rows whose ReLU inputs have the same signs in fixed point and in float64."""
    silo, server, tensors = model.silo, model.server, torch_model.get_tensors()
    weights = silo.encode_weights(silo.layout.from_tensors(tensors))
    activations, silo_tape = silo.forward(weights, rows, np.arange(len(rows)), 1)
    signs = [is_positive for *_, is_positive in silo_tape.saved if is_positive is not None]
    values, unit = server.encode_activations(activations)
    tape = Tape(PlainEngine(), server.create_state(server.layout.from_tensors(tensors))[0], unit)
    for layer in server.plan.layers:
        values = run_immediately(layer.forward(tape, values))
        if isinstance(layer, Relu | RescaledRelu):
            signs.append(values > 0)
    is_equal, relus = np.ones(len(rows), bool), trace_layers(torch_model, rows, torch.nn.ReLU)
    for actual, (*_, outputs) in zip(signs, relus, strict=True):
        is_equal &= (actual == (outputs > 0).numpy()).all(axis=1)
    return rows[np.flatnonzero(is_equal)]


def compute_jacobian_norms(outputs, inputs):
    """Return the Frobenius norm of each row's derivative of outputs with respect to inputs."""
    parts = [torch.autograd.grad(each.sum(), inputs, retain_graph=True)[0] for each in outputs.T]
    return torch.cat(parts, dim=1).norm(dim=1).numpy()


def get_rounding_units(job):
    """Return the documented u, v and t."""
    scale, headroom = job.get_gradient_scale(), 2 ** job.get_headroom_bits()
    return (
        max(2**-14, 2**-16 * headroom, 2**-20 * job.get_weight_limit()),
        2**-19 * scale * headroom * max(1, job.training.batch_size / 4096),
        2**-7 * min(scale, 4 * scale / 2 ** count_lost_bits(job)),
    )


def compute_gradient_bounds(torch_model, rows):
    """Return each layer's bound on the L2 norm of its mean gradient's error."""
    job = torch_model.job
    value_unit, gradient_unit, dither_unit = get_rounding_units(job)
    names, layers, inputs, outputs = zip(
        *trace_layers(torch_model, rows, torch.nn.Linear), strict=True
    )
    logits = outputs[-1]
    loss = compute_row_losses(job.model.loss, logits, rows).sum()
    (loss_gradient,) = torch.autograd.grad(loss, logits, create_graph=True)
    slope = loss_gradient.detach().norm(dim=1).numpy()
    curvature = compute_jacobian_norms(loss_gradient, logits)
    input_gain, *gains = (compute_jacobian_norms(logits, each) for each in (inputs[0], *outputs))
    weight_norms = [np.linalg.norm(layer.weight.detach().numpy(), 2) for layer in layers]
    input_norms = [np.hypot(each.detach().norm(dim=1).numpy(), 1) for each in inputs]
    cut_norm = input_norms[names.index("server.0")] if job.model.server else math.inf
    value_error = value_unit * np.max(input_norms, axis=0)
    logit_error = value_error * (input_gain + sum(gains))

    input_errors = [value_error * math.sqrt(layers[0].in_features)]
    for layer, weight_norm in zip(layers[:-1], weight_norms, strict=False):
        rounding_error = value_error * math.sqrt(layer.out_features)
        input_errors.append(weight_norm * input_errors[-1] + rounding_error)

    bounds, gradient_error = {}, gradient_unit * math.sqrt(logits.shape[1])
    for index in reversed(range(len(layers))):
        input_norm, gain = input_norms[index], gains[index]
        row_errors = input_norm * (gain * curvature * logit_error + gradient_error)
        row_errors += slope * gain * input_errors[index]
        noise = 2 * dither_unit * np.linalg.norm(input_norm * gain / cut_norm)
        bounds[names[index]] = (row_errors.sum() + noise) / len(rows)
        rounding_error = value_unit * slope * gain + gradient_unit
        gradient_error = weight_norms[index] * gradient_error
        gradient_error += rounding_error * math.sqrt(layers[index].in_features)
    return bounds


def measure_gradient_errors(model, tensors, rows):
    """Return a row per layer: the L2 norm of the error, its bound, and the gradient's norm."""
    torch_model = TorchModel(model.job, tensors)
    rows = remove_switched_rows(model, torch_model, rows)[: model.job.training.batch_size]
    actual = group_by_layer(compute_fixed_gradients(model, tensors, rows))
    expected = group_by_layer(compute_torch_gradients(torch_model, rows))
    return np.array(
        [
            (np.linalg.norm(actual[name] - expected[name]), bound, np.linalg.norm(expected[name]))
            for name, bound in compute_gradient_bounds(torch_model, rows).items()
        ]
    )
