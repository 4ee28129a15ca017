"""A step that is prepared before its commit equals one that is applied after it."""

import numpy as np
import pytest

from duotrain.config.job_file import parse_job
from duotrain.errors import RangeError
from duotrain.training.model import SplitModel
from duotrain.training.silo_state import SiloState

JOB = """
seed = 1
data = { label = "y", numeric = ["a", "b", "c"] }
model.silo = [{ type = "linear", out_features = 5 }]
model.server = [{ type = "linear", out_features = 1 }]
model.loss.type = "bce"
training = { batch_size = 4, steps = 9, optimizer = { type = "sgd", lr = 0.25, momentum = 0.5 } }
"""


def create_sum(model, gradient):
    """Return a silo sum whose mean gradient is at most `gradient` in magnitude."""
    unit = 4 * 2**model.silo.gradient_fraction_bits
    return (np.linspace(-gradient, gradient, model.silo.layout.size) * unit).astype(np.int64)


@pytest.mark.parametrize("gradient", [1, 200])  # The second needs the norm checks.
def test_prepared_steps_equal_applied_steps(gradient):
    model = SplitModel(parse_job(JOB))
    expected, actual = SiloState(model), SiloState(model)
    weights = np.empty(model.silo.layout.size, np.int64)
    for step in range(1, 5):
        released, before = create_sum(model, gradient / step), actual.create_checkpoint()
        expected.apply_step(released, step)
        actual.prepare_step(released * 2, step, weights)
        if step != 3:  # Otherwise the prepared sum is not the one that commits.
            actual.prepare_step(released, step, weights)
            np.testing.assert_array_equal(weights, expected.encode_weights())
        np.testing.assert_array_equal(actual.create_checkpoint(), before)
        actual.apply_step(released, step)
        np.testing.assert_array_equal(actual.create_checkpoint(), expected.create_checkpoint())


def test_prepared_weights_past_the_norm_limit_are_refused():
    model = SplitModel(parse_job(JOB))
    weights = np.empty(model.silo.layout.size, np.int64)
    with pytest.raises(RangeError, match=r"silo\.0\.weight exceeds the norm limit"):
        SiloState(model).prepare_step(create_sum(model, 5000), 1, weights)
