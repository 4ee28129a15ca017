"""Converts between the flat arrays of a layer and the tensors of a module or its graph."""

import math
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import torch
import torch.fx.experimental.symbolic_shapes  # The first backward pass would import it, in 0.7 s.

from duotrain.ring.types import Floats


@contextmanager
def enable_gradients() -> Iterator[None]:
    """Override the caller's `no_grad` or `inference_mode`, for this thread only."""
    with torch.inference_mode(False), torch.enable_grad():
        yield


def split_weights(weights: torch.Tensor, shapes: Sequence[torch.Size]) -> list[torch.Tensor]:
    parts = weights.split_with_sizes(list(map(math.prod, shapes))) if shapes else ()
    return [part.view(shape) for shape, part in zip(shapes, parts, strict=True)]


def flatten_tensors(tensors: Iterable[torch.Tensor]) -> Floats:
    parts = (tensor.detach().to_dense().numpy().ravel() for tensor in tensors)
    return np.concatenate([np.zeros(0), *parts])


def restore_row_axis(outputs: torch.Tensor, row_count: int) -> torch.Tensor:
    """Undo a `squeeze()` without an axis, which removes the axis of a single row too."""
    return outputs.reshape(1, -1) if row_count == 1 else outputs


def compute_gradients(
    outputs: torch.Tensor,
    output_gradient: Floats,
    inputs: torch.Tensor,
    parameters: Sequence[torch.Tensor],
) -> tuple[Floats, Floats]:
    """Return the gradient of `inputs` and the flat gradient of `parameters`."""
    leaves = [inputs, *parameters]
    input_gradient, *gradients = (
        torch.autograd.grad(
            outputs, leaves, torch.from_numpy(output_gradient), materialize_grads=True
        )
        if outputs.requires_grad
        else map(torch.zeros_like, leaves)
    )
    return input_gradient.detach().numpy(), flatten_tensors(gradients)
