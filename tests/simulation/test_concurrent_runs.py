"""Under agents, several runs of one job share each server's storage key."""

import pytest

from simulation.scripted import start_run


def list_stream_keys(seed, **fields):
    with start_run(step_count=4, checkpoint_interval=2, validation_interval=3, **fields) as run:
        run.world.random.seed(seed)
        run.check_end()
        keys = run.world.checker.keys
        return {key for _, key in keys._events["stream"]}, keys.storage_key_owners


@pytest.mark.parametrize("model", ["fused", "private"])
def test_two_runs_of_one_job_share_no_keystream(model):
    """Only the operating system's randomness differs: even the run IDs and the data are equal."""
    (first_keys, first_owners), (second_keys, second_owners) = (
        list_stream_keys(seed, model=model) for seed in (1, 2)
    )
    assert first_owners == second_owners
    assert min(len(first_keys), len(second_keys)) > 50
    assert first_keys.isdisjoint(second_keys)
