"""Replaces the operators that PyTorch's ONNX exporter lacks, or converts inexactly in float64."""

import math
import re
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from duotrain.nn.pytorch.graph import AtenOperator

_RESAMPLING_NAME = re.compile(r"(?:upsample_[a-z_]+|adaptive_avg_pool)([123])d(?:_aa)?")
_MAX_DETERMINANT_SIZE = 4


def find_decomposition(operator: AtenOperator) -> Callable[..., Any] | None:
    """Return an equivalent function. Call it with real tensors before it is exported."""
    name = operator.name.partition(".")[0].removeprefix("_")
    if match := _RESAMPLING_NAME.fullmatch(name):
        return _LinearMap(operator, int(match[1]))
    if name == "col2im":
        return _LinearMap(lambda x, *arguments: operator(x[:, 0], *arguments)[:, None], 2)
    if operator.name in ("arange.start", "arange.start_step"):
        return _compute_range
    return _DECOMPOSITIONS.get(name)


class _LinearMap:
    """An operator that is linear in the last `axis_count` axes, as a matrix product."""

    def __init__(self, operator: Callable[..., Tensor], axis_count: int) -> None:
        self._operator, self._axis_count = operator, axis_count
        self._matrix: Tensor | None = None

    def __call__(self, x: Tensor, *arguments: Any) -> Tensor:
        if self._matrix is None:
            shape = x.shape[-self._axis_count :]
            basis = torch.eye(math.prod(shape), dtype=x.dtype).view(-1, 1, *shape)
            self._matrix = self._operator(basis, *arguments)[:, 0]
        product = x.flatten(-self._axis_count) @ self._matrix.flatten(1)
        return torch.unflatten(product, -1, self._matrix.shape[1:])


def _compute_adaptive_max_pool(x: Tensor, output_sizes: Sequence[int]) -> tuple[Tensor, None]:
    for axis, count in enumerate(output_sizes, -len(output_sizes)):
        size = x.size(axis)
        spans = [(index * size // count, -(-(index + 1) * size // count)) for index in range(count)]
        maxima = [x.narrow(axis, start, end - start).amax(axis, True) for start, end in spans]
        x = torch.cat(maxima, axis)
    return x, None


def _compute_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attn_mask: Tensor | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    *,
    scale: float | None = None,
    enable_gqa: bool = False,
) -> Tensor:
    """The exporter needs four axes, and gives NaN if a float mask excludes every key."""
    if enable_gqa:
        key, value = (x.repeat_interleave(query.size(-3) // x.size(-3), -3) for x in (key, value))
    logits = query * (query.size(-1) ** -0.5 if scale is None else scale) @ key.transpose(-1, -2)
    if is_causal:
        attn_mask = torch.arange(query.size(-2))[:, None] >= torch.arange(key.size(-2))
    if attn_mask is not None:
        is_boolean = attn_mask.dtype == torch.bool
        logits = logits.masked_fill(~attn_mask, -math.inf) if is_boolean else logits + attn_mask
    weights = logits.softmax(-1)
    return weights.masked_fill(weights.isnan(), 0) @ value


def _compute_atan2(y: Tensor, x: Tensor) -> Tensor:
    """The exporter's formula is wrong for y = 0. Adding the reciprocal keeps the sign of a zero."""
    angle = (y / x).masked_fill(y == 0, 0).atan()
    y_sign = (y + y.reciprocal()).sign().to(angle.dtype)
    return torch.where(x + x.reciprocal() < 0, angle + math.pi * y_sign, angle)


def _compute_determinant(x: Tensor) -> Tensor:
    """Expand along the first row, because ONNX Runtime's `Det` is float32."""
    if (size := x.size(-1)) > _MAX_DETERMINANT_SIZE:
        return x.float().det().to(x.dtype)
    if size == 1:
        return x[..., 0, 0]
    minors = (torch.cat([x[..., 1:, :index], x[..., 1:, index + 1 :]], -1) for index in range(size))
    terms = (
        (-1) ** index * x[..., 0, index] * _compute_determinant(minor)
        for index, minor in enumerate(minors)
    )
    return torch.stack(list(terms)).sum(0)


def _compute_distances(x: Tensor, y: Tensor, p: float = 2.0, _mode: int | None = None) -> Any:
    return torch.linalg.vector_norm(x[..., None, :] - y[..., None, :, :], p, -1)


def _compute_embedding_bags(
    weight: Tensor,
    indexes: Tensor,
    offsets: Tensor,
    _scales_gradient: bool = False,
    mode: int = 0,
    _is_sparse: bool = False,
    sample_weights: Tensor | None = None,
    includes_last_offset: bool = False,
    padding_index: int | None = None,
) -> tuple[Tensor, None, None, None]:
    """The exporter's loop is float32. The tolerance check refuses bags of unequal sizes."""
    indexes = indexes.reshape(offsets.size(0) - int(includes_last_offset), -1)
    is_used = (indexes != (-1 if padding_index is None else padding_index))[..., None]
    vectors, counts = weight[indexes] * is_used.to(weight.dtype), is_used.to(weight.dtype).sum(1)
    if sample_weights is not None:
        vectors = vectors * sample_weights.reshape(is_used.shape)
    maxima = vectors.masked_fill(~is_used, -math.inf).amax(1).masked_fill(counts == 0, 0)
    return (vectors.sum(1), vectors.sum(1) / counts.clamp(min=1), maxima)[mode], None, None, None


def _compute_range(start: float, end: float, step: float = 1, **options: Any) -> Tensor:
    if not isinstance(start + step, float):
        return torch.arange(start, end, step, **options)
    return start + step * torch.arange(math.ceil((end - start) / step), **options)


def _replace_nonfinite_values(
    x: Tensor, nan: float | None = None, posinf: float | None = None, neginf: float | None = None
) -> Tensor:
    limit = torch.finfo(x.dtype).max
    result = x.masked_fill(x == math.inf, limit if posinf is None else posinf)
    result = result.masked_fill(x == -math.inf, -limit if neginf is None else neginf)
    return result.masked_fill(x.isnan(), nan or 0.0)


def _squeeze_static_axes(x: Tensor, axes: int | Sequence[int] | None = None) -> Tensor:
    """ONNX's Squeeze fails for an axis whose size is not 1, such as the row axis."""
    return x.reshape((x.squeeze() if axes is None else x.squeeze(axes)).shape)  # type: ignore[arg-type]


_DECOMPOSITIONS: dict[str, Callable[..., Any]] = {
    "adaptive_max_pool1d": _compute_adaptive_max_pool,
    "adaptive_max_pool2d": _compute_adaptive_max_pool,
    "adaptive_max_pool3d": _compute_adaptive_max_pool,
    "addcmul": lambda x, first, second, value=1: x + value * first * second,
    "arctan2": _compute_atan2,
    "atan2": _compute_atan2,
    "cdist": _compute_distances,
    "celu": lambda x, alpha=1.0: alpha * torch.nn.functional.elu(x / alpha),
    "det": _compute_determinant,
    "embedding_bag": _compute_embedding_bags,
    "hardtanh": lambda x, minimum=-1, maximum=1: x.clamp(minimum, maximum),
    "hardtanh_": lambda x, minimum=-1, maximum=1: x.clamp_(minimum, maximum),
    "item": lambda x: x.reshape(()) if x.is_floating_point() else x.item(),
    "linalg_det": _compute_determinant,
    "log10": lambda x: x.log() / math.log(10),
    "log2": lambda x: x.log() / math.log(2),
    "log_sigmoid": lambda x: -torch.nn.functional.softplus(-x, threshold=math.inf),
    "nan_to_num": _replace_nonfinite_values,
    "rrelu": lambda x, lower=1 / 8, upper=1 / 3, *_: x.where(x >= 0, x * ((lower + upper) / 2)),
    "scaled_dot_product_attention": _compute_attention,
    "sinc": lambda x: ((math.pi * x).sin() / (math.pi * x)).masked_fill(x == 0, 1),
    "squeeze": _squeeze_static_axes,
}
