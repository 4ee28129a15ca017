"""Release 0.1.0 validated a private job from logits at the banks, and a replay does so on shares.

docs/validation.md has the differences between the two.
"""

import math

from duotrain.config.job import BceSpec, Job

_TOLERANCE = 1e-6


def is_plain_form_of_metric(job: Job, name: str, value: object, replayed_value: object) -> bool:
    """Return whether 0.1.0 may have reported `value` for a metric of `replayed_value`."""
    if job.get_rules().validates_on_shares:
        return False
    if not isinstance(value, float) or not isinstance(replayed_value, float):
        return False
    loss = job.model.loss
    weight = max(1.0, loss.pos_weight) if name == "loss" and isinstance(loss, BceSpec) else 1.0
    return math.isclose(value, replayed_value, abs_tol=_TOLERANCE * weight)
