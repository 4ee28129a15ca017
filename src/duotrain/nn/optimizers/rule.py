"""The update rules, and their coefficients at each step. PyTorch's SGD, Adam and AdamW are:

    gradient = clip_factor * mean_gradient + gradient_decay * weight
    velocity = momentum * velocity + gradient
    squares  = square_momentum * squares + gradient**2                       (adaptive rules only)
    change   = velocity_rate * velocity + gradient_rate * gradient
    weight  -= change / (sqrt(squares) + epsilon) + weight_rate * weight     (divisor: likewise)

Adam's moments are `velocity` and `squares` times constants, which `StepRates` absorbs together
with the bias corrections. silo.py evaluates the rule in float64 and server.py in fixed point.

ADOPT is momentum SGD on a normalized gradient, whose divisor depends on earlier gradients only:

    divisor  = max(sqrt(squares / square_count), eps)      (only in a step that takes a new root)
    velocity = momentum * velocity + clamp(gradient / divisor, -clip_value, clip_value)
    squares  = square_decay * squares + gradient**2
    weight  -= velocity_rate * velocity + weight_rate * weight
"""

import math
from fractions import Fraction
from typing import NamedTuple

from duotrain.config.job import AdamWSpec, AdoptSpec, SgdSpec, TrainingSpec
from duotrain.nn.optimizers.schedule import compute_learning_rate

ROOT_AGE_DIVISOR = 4
"""ADOPT's divisor changes quickly at first, so an interval is at most 1/4 of the steps so far."""


class StepRates(NamedTuple):
    """The coefficients that depend on the step."""

    velocity_rate: float
    gradient_rate: float = 0.0
    weight_rate: float = 0.0
    epsilon: float = 0.0


class Root(NamedTuple):
    """ADOPT's divisor from the gradients up to `step`. The next step_count steps use it."""

    step: int
    step_count: int
    square_count: float
    """The sum of the weights of those gradients in `squares`."""
    square_decay: Fraction
    """The first step applies the decay of all step_count steps."""
    clip_value: float


class UpdateRule:
    """Every coefficient comes from IEEE-exact operations, so all parties agree on its bits."""

    def __init__(self, training: TrainingSpec) -> None:
        self.spec = spec = training.optimizer
        self._training = training
        self.get_total_step = training.get_total_step
        schedule = training.schedule
        self.has_constant_rate = schedule.type == "constant" and not schedule.warmup_steps
        self.is_adaptive = not isinstance(spec, SgdSpec)
        self.momentum, self.square_momentum = (
            (spec.momentum, 0.0) if isinstance(spec, SgdSpec) else spec.betas
        )
        self.eps = 0.0 if isinstance(spec, SgdSpec) else spec.eps
        self.root_interval = spec.root_interval if isinstance(spec, AdoptSpec) else 0
        """0 unless the rule is ADOPT."""
        self.decoupled_decay = spec.weight_decay if isinstance(spec, AdamWSpec | AdoptSpec) else 0.0
        self.gradient_decay = spec.weight_decay - self.decoupled_decay

    def compute_rates(self, step: int) -> StepRates:
        spec, rate = self.spec, compute_learning_rate(self._training, step)
        if isinstance(spec, SgdSpec):
            return StepRates(rate * spec.momentum, rate) if spec.nesterov else StepRates(rate)
        if self.root_interval:  # The first step only measures the gradient.
            weight_rate = rate * self.decoupled_decay if step > 1 else 0.0
            return StepRates(rate * (1 - self.momentum), weight_rate=weight_rate)
        root_scale = math.sqrt(sum_powers(self.square_momentum, step))
        return StepRates(
            velocity_rate=rate * root_scale / sum_powers(self.momentum, step),
            weight_rate=rate * self.decoupled_decay,
            epsilon=self.eps * root_scale,
        )

    def find_root(self, step: int) -> Root:
        """Return the root that ADOPT uses in a 1-based step."""
        root_step, count = 0, 0.0
        while True:
            step_count = max(1, min(root_step // ROOT_AGE_DIVISOR, self.root_interval))
            decay = Fraction(self.square_momentum) ** step_count
            interval_count = (step - 1 - root_step) // step_count
            if not interval_count:
                break
            if step_count < self.root_interval:
                interval_count = 1
            increment = step_count - count * float(1 - decay)
            count += sum_powers(float(decay), interval_count) * increment
            root_step += interval_count * step_count
        return Root(root_step, step_count, max(1.0, count), decay, math.sqrt(math.sqrt(root_step)))


class SparseUpdateRule(UpdateRule):
    """PyTorch's SparseAdam, or its SGD on a sparse gradient. Neither has weight decay.

    It applies only to the rows that occur in the batch. The bias corrections count all steps, and
    SparseAdam adds eps before the correction of the squares.
    """

    def __init__(self, training: TrainingSpec) -> None:
        super().__init__(training)
        self.decoupled_decay = self.gradient_decay = 0.0

    def compute_rates(self, step: int) -> StepRates:
        epsilon = self.eps / math.sqrt(1 - self.square_momentum)
        return super().compute_rates(step)._replace(epsilon=epsilon)


def sum_powers(base: float, count: int) -> float:
    """Return 1 + base + ... + base**(count - 1), without the platform's `pow`."""
    total, power = 0.0, 1.0
    for digit in f"{count:b}":
        total, power = total + total * power, power * power
        if digit == "1":
            total, power = total + power, power * base
    return total
