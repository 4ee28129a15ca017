import itertools

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from duotrain.data.statistics import RAW_VALUE_LIMIT, ColumnMoments, encode_moments
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.training.model import SplitModel
from duotrain.training.setup_sums import normalize_moments
from support.data_fixtures import create_job

MODEL = SplitModel(create_job())
VALUES = st.floats(-RAW_VALUE_LIMIT, RAW_VALUE_LIMIT)


def encode_table(values):
    columns = [ColumnMoments() for _ in MODEL.job.data.numeric]
    for index, column in enumerate(columns):
        column.add_values(np.array(values, np.float64) * (-1) ** index)
    return encode_moments(len(values), columns)


@settings(max_examples=50)
@given(st.lists(st.lists(VALUES, max_size=4), min_size=1, max_size=20))
def test_normalized_moments_are_those_of_one_table(tables):
    summed_moments = np.sum([encode_table(values) for values in tables], axis=0)
    released = run_immediately(normalize_moments(PlainEngine(), summed_moments))
    np.testing.assert_array_equal(released, encode_table(list(itertools.chain(*tables))))
