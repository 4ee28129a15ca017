"""The order of a run's records."""

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.job import ValidationSpec
from duotrain.errors import ConfigError
from duotrain.training.schedule import ChainHead, get_next_kind, get_stop_step
from support.scale_harness import create_job, list_layers

intervals = st.integers(1, 7)


def create_scheduled_job(checkpoint_interval=50, validation_interval=None, export_interval=None):
    job = create_job(
        1,
        list_layers(1),
        steps=30,
        checkpoint_interval=checkpoint_interval,
        export_interval=export_interval,
    )
    return msgspec.structs.replace(job, validation=ValidationSpec(validation_interval))


jobs = st.builds(create_scheduled_job, intervals, st.none() | intervals, st.none() | intervals)


def extend_chain(chain, job, stop_step, has_validation_rows):
    while kind := get_next_kind(job, chain[-1], stop_step, has_validation_rows):
        chain.append(ChainHead(len(chain) - 1, kind, chain[-1].step + (kind == "step")))
        assert len(chain) <= 4 * (stop_step + 1)
    return chain


def list_steps(chain, kind):
    return [position.step for position in chain if position.kind == kind]


def list_multiples(interval, stop_step):
    return list(range(interval, stop_step + 1, interval)) if interval else []


@given(jobs, st.integers(0, 30), st.booleans())
def test_each_kind_occurs_exactly_at_its_steps(job, stop_step, has_validation_rows):
    chain = extend_chain([ChainHead()], job, stop_step, has_validation_rows)
    assert (chain[1].kind, chain[-1].kind) == ("setup", "export")
    assert list_steps(chain, "setup") == [0]
    assert list_steps(chain, "step") == list_multiples(1, stop_step)
    checkpoint_steps = list_multiples(job.training.checkpoint_interval, stop_step)
    assert list_steps(chain, "checkpoint") == checkpoint_steps
    export_steps = {*list_multiples(job.training.export_interval, stop_step), stop_step}
    assert list_steps(chain, "export") == sorted(export_steps)
    validation_steps = {*list_multiples(job.validation.interval, stop_step), stop_step}
    assert list_steps(chain, "validation") == sorted(validation_steps) * has_validation_rows


@given(jobs, st.integers(0, 29))
def test_a_pause_only_adds_a_validation_and_an_export(job, pause_step):
    def list_records(chain):
        return [(position.kind, position.step) for position in chain]

    expected = list_records(extend_chain([ChainHead()], job, 30, True))
    paused_chain = extend_chain([ChainHead()], job, pause_step, True)
    actual = list_records(extend_chain(paused_chain, job, 30, True))
    assert [record for record in actual if record in expected] == expected
    assert set(actual) - set(expected) <= {("validation", pause_step), ("export", pause_step)}


def test_stop_step_is_any_step_of_the_job():
    job = create_scheduled_job(export_interval=7)
    assert [get_stop_step(job, step) for step in (None, 30, 0, 29)] == [30, 30, 0, 29]
    for step in -7, 35:
        with pytest.raises(ConfigError, match="0 to 30"):
            get_stop_step(job, step)


@pytest.mark.parametrize(("step", "expected_kind"), [(10, "validation"), (11, "step")])
def test_resumed_run_repeats_a_scheduled_validation_that_a_release_omitted(step, expected_kind):
    job = create_scheduled_job(validation_interval=5)
    position = ChainHead(kind="export", step=step, is_unvalidated_export=True)
    assert get_next_kind(job, position, step, True) == "validation"
    assert get_next_kind(job, position, step, False) is None
    assert get_next_kind(job, position, 30, True) == expected_kind
