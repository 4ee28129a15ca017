"""Float64 rounding differences between ONNX Runtime and `predict`, against the tolerances."""

import numpy as np

from duotrain.config.job_file import parse_job
from duotrain.data.rows import FEATURE_FRACTION_BITS
from duotrain.data.statistics import Statistics
from duotrain.inference.onnx.graph import build_onnx_model
from duotrain.inference.onnx.module import create_session
from duotrain.model_file import Model
from duotrain.ring import exact_math
from duotrain.ring.fixed import decode_fixed, encode_fixed
from support.module_examples.operators import ParallelLayers
from unit.nn.test_onnx_operators import check_scores


def create_polynomial_layer(*widths):
    return ParallelLayers(*widths, (48,), [lambda hidden: hidden**5])


def test_huge_regression_scores_are_within_the_relative_tolerance():
    values = np.random.default_rng(0).uniform(-7000, 7000, (1000, 3))
    check_scores(create_polynomial_layer, 'type = "mse"', values, relative_tolerance=1e-9)


def test_log1p_at_a_rounding_boundary_is_within_the_tolerance():
    job = parse_job("""
        model.silo = [{ type = "linear", out_features = 1, bias = false }]
        model.server = []
        model.loss.type = "mse"
        training = { batch_size = 8, steps = 1 }
        data = { label = "y", numeric = ["a"], log1p = ["a"] }
    """)
    model = Model(job, {"silo.0.weight": np.ones((1, 1))}, Statistics(np.zeros(1), np.ones(1)), 0)
    values = np.expm1((np.arange(0, 200_000, 7)[:, None] + 0.5) / 2**FEATURE_FRACTION_BITS)
    words = encode_fixed(exact_math.log1p(values), FEATURE_FRACTION_BITS)
    expected = decode_fixed(words, FEATURE_FRACTION_BITS)
    (scores,) = create_session(build_onnx_model(model)).run(["scores"], {"numeric": values})
    np.testing.assert_allclose(scores, expected, rtol=0, atol=1e-9)
