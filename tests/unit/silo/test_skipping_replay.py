"""A replay that skips to a checkpoint passes validations of steps that the weights lack."""

from types import SimpleNamespace

import numpy as np
import pytest

from duotrain.model_file import MODEL_FILE_NAME, read_model
from duotrain.protocol.failures import ProtocolViolation
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.sums.released_sums import MaskedSum
from support.follower_harness import FakeChain


def create_masked_sum(chain, index):
    record, releases, words = chain.entries[index]
    masked = MaskedSum(chain.model, record.step)
    masked.words[:], masked.missing_parts = words, {}
    for server_index, release in enumerate(releases):
        masked.add_seed(server_index, release.mask_seed)
    return masked


def test_report_names_the_record_that_the_weights_follow(tmp_path):
    chain = FakeChain(tmp_path, "step", "step", "validation", "step", "checkpoint")
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, 3])
        assert follower.get_report().index == 0
        chain.apply_records(follower, [5])
        assert follower.get_report().index == 5
        np.testing.assert_array_equal(follower.state.encode_weights(), chain.state.encode_weights())


@pytest.mark.parametrize(("indexes", "is_expected"), [([0, 3], False), ([0, 1, 2, 3], True)])
def test_silo_runs_ahead_only_on_the_weights_of_the_previous_step(tmp_path, indexes, is_expected):
    chain = FakeChain(tmp_path, "step", "step", "validation", "step")
    with chain.open_follower() as follower:
        chain.apply_records(follower, indexes)
        sums = SimpleNamespace(find_sum=lambda attempt_id: create_masked_sum(chain, 4))
        context = SimpleNamespace(model=chain.model, follower=follower, sums=sums)
        attempt = SimpleNamespace(kind="step", index=5, step=4, parent_attempts=[b"parent"])
        assert SiloAttempt(context, attempt, [])._can_run_ahead() == is_expected


def test_export_never_uses_the_weights_of_another_step(tmp_path):
    chain = FakeChain(tmp_path, "step", "step", "validation", "export")
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, 3, 4])
    tensors = read_model(chain.state_directory / MODEL_FILE_NAME).tensors
    weights = chain.model.silo.layout.from_tensors(tensors)
    np.testing.assert_array_equal(weights.view(np.int64), chain.state.export_weights())


def test_early_sum_is_compared_with_its_record_after_a_delayed_validation(tmp_path):
    chain = FakeChain(tmp_path, "step", "validation", "step")
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, 1])
        masked = create_masked_sum(chain, 3)
        masked.words[0] += 1
        weights = follower.state.encode_weights()
        follower.prepare_step(chain.entries[3].record.attempt, masked, weights)
        with pytest.raises(ProtocolViolation, match="workers' sum does not match"):
            chain.apply_records(follower, [2, 3])
