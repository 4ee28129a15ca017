"""Learning-rate schedules, with the same bits on every platform."""

import math

from duotrain.config.job import TrainingSpec
from duotrain.ring import exact_math


def compute_learning_rate(training: TrainingSpec, step: int) -> float:
    """Return the rate of a 1-based step that includes `step_offset`. It is at most `lr`.

    The warm-up reaches `lr` at its last step. The decay starts from `lr` at the next step and would
    reach `end_factor * lr` one step after the last, as PyTorch's LinearLR and CosineAnnealingLR do.
    """
    schedule, peak_rate = training.schedule, training.optimizer.lr
    if step <= schedule.warmup_steps:
        return peak_rate * (step / schedule.warmup_steps)
    if schedule.type == "constant":
        return peak_rate
    decay_step_count = max(1, training.get_total_step(training.steps) - schedule.warmup_steps)
    progress = min(1.0, (step - 1 - schedule.warmup_steps) / decay_step_count)
    if schedule.type == "cosine":
        progress = (1 - float(exact_math.cos(math.pi * progress))) / 2
    return peak_rate * (1 - (1 - schedule.end_factor) * progress)
