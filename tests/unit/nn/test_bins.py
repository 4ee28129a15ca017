"""`append_bins` equals its definition in rational arithmetic, and `data.bins` is validated."""

import math
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from duotrain.config.job_file import get_job_hash
from duotrain.data.rows import FEATURE_LIMIT
from duotrain.errors import ConfigError
from duotrain.nn.bins import append_bins
from duotrain.nn.metrics.metric_bounds import compute_logit_margins
from duotrain.training.central.plain_rows import create_central_model
from support.data_fixtures import create_job

ONE, HALF = 2**16, Fraction(1, 2)
FEATURES = st.integers(-4 * ONE, 4 * ONE) | st.sampled_from(
    [sign * value * ONE for sign in (-1, 1) for value in (0, 3, FEATURE_LIMIT)]
)


def compute_bin_input(feature, bin_count, bin_index):
    position = (Fraction(feature, ONE) + 3) * bin_count / 6 - bin_index
    return math.floor((min(max(position, 0), 1) - HALF) * ONE + HALF)


@given(
    arrays(np.int64, st.tuples(st.integers(0, 3), st.integers(0, 3)), elements=FEATURES),
    st.integers(0, 256),
)
def test_bins_are_rounded_once(features, bin_count):
    expected = [
        row + [compute_bin_input(x, bin_count, index) for x in row for index in range(bin_count)]
        for row in features.tolist()
    ]
    assert append_bins(features, bin_count).tolist() == expected


def test_only_a_positive_bin_count_changes_the_job_hash():
    unset, zero, one = (
        get_job_hash(create_job(data=data)) for data in ({}, {"bins": 0}, {"bins": 1})
    )
    assert unset == zero != one


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ({"bins": 257}, "data.bins: 257 is invalid"),
        ({"bins": -1}, "data.bins: -1 is invalid"),
        ({"bins": 256, "numeric": list("abcdefghijklmnop")}, "4112 model inputs .* lower bins"),
        ({"bins": 4, "numeric": [], "categorical": {"c": {"buckets": 4}}}, "bins has no effect"),
    ],
)
def test_invalid_bin_count_is_refused(data, message):
    with pytest.raises(ConfigError, match=message):
        create_job(data=data)


@pytest.mark.parametrize(
    ("bin_count", "silo_layer_count", "factor"), [(0, 0, 1), (48, 0, 6), (256, 0, 13), (48, 1, 1)]
)
def test_bins_in_the_cut_widen_the_logit_margin(bin_count, silo_layer_count, factor):
    layer = {"type": "linear", "out_features": 1}
    job = create_job(
        data={"numeric": list("abcdefghij"), "bins": bin_count},
        model={"silo": [layer] * silo_layer_count, "server": [layer]},
    )
    assert compute_logit_margins(job, np.zeros(1)).tolist() == [factor / 256]


def test_scaling_of_a_row_rounds_no_saturated_bin():
    job = create_job(
        data={"bins": 64}, model={"silo": [], "server": [{"type": "linear", "out_features": 1}]}
    )
    activations = append_bins(np.arange(-(2**18), 2**18, 1001)[:, None], 64)
    inputs, unit = create_central_model(job).server.encode_activations(activations)
    is_saturated = np.abs(activations) == 2**15
    np.testing.assert_array_equal((inputs << 16)[is_saturated], (activations * unit)[is_saturated])
