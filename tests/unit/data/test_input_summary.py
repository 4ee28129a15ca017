import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.run_rules import RunRules
from duotrain.data.input_summary import InputSummary
from support.data_fixtures import create_job

JOB = create_job(data={"validation_fraction": 0.1}).replace_rules(RunRules(5, 3))
VALUES = np.arange(40.0 * len(JOB.data.column_names)).reshape(-1, 40)
ROW_INDEXES = st.integers(0, 39)


@given(st.sets(ROW_INDEXES))
def test_summary_does_not_depend_on_the_batches(batch_starts):
    summary = InputSummary()
    for values in np.split(VALUES, sorted(batch_starts), axis=1):
        summary = summary.add_values(JOB, values)
    assert summary == InputSummary().add_values(JOB, VALUES)


@given(st.lists(ROW_INDEXES, min_size=2, max_size=2, unique=True))
def test_row_hash_covers_the_order_of_the_inputs_and_no_label(row_indexes):
    values, expected = VALUES.copy(), InputSummary().add_values(JOB, VALUES).row_hash
    values[-1] = 0
    assert InputSummary().add_values(JOB, values).row_hash == expected
    values[:, row_indexes] = values[:, row_indexes[::-1]]
    assert InputSummary().add_values(JOB, values).row_hash != expected
