"""Text that the commands and the report share."""

import math
from collections.abc import Mapping, Sequence
from datetime import timedelta

from duotrain.nn.metrics.metric_bounds import BOUND_NAMES, get_bounds

MAX_NAMES_PER_MESSAGE = 5


def format_names(names: Sequence[str]) -> str:
    """Join the first few names, and count the others."""
    omitted_count = len(names) - MAX_NAMES_PER_MESSAGE
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_NAMES_PER_MESSAGE]) + suffix


def format_model_step(step: int, best_step: int | None) -> str:
    """Name the step of a release, and that of its weights if `release_best` chose earlier ones."""
    is_earlier = best_step not in (None, step)
    return f"step {step:,}" + (f" (weights of step {best_step:,})" if is_earlier else "")


def format_duration(seconds: float) -> str:
    return f"{seconds:.1f} s" if seconds < 60 else str(timedelta(seconds=round(seconds)))


def format_metric(metrics: Mapping[str, float], name: str) -> str:
    """Return a metric's value, and its bounds if they differ. The bounds are rounded outward."""
    if (value := metrics.get(name)) is None:
        return "undefined"
    text = f"{value:,.0f}" if name.endswith("_count") else f"{value:.4f}"
    lower, upper = get_bounds(metrics, name)
    if lower < upper:
        text += f" ({math.floor(lower * 1e4) / 1e4:.4f} to {math.ceil(upper * 1e4) / 1e4:.4f})"
    return text


def format_metrics(metrics: Mapping[str, float]) -> str:
    """Return every metric with its name and its bounds, on one line."""
    names = [name for name in metrics if name not in BOUND_NAMES]
    return ", ".join(f"{name} {format_metric(metrics, name)}" for name in names)
