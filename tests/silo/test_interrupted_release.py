"""A silo's memory of a private job's validation that no export has followed."""

import pytest

from duotrain.commit.record import compute_record_hash
from duotrain.protocol.messages import SessionConfig
from follower_harness import JOB, FakeChain

PRIVATE_JOB = JOB | {"model": JOB["model"] | {"silo": []}}


@pytest.mark.parametrize(
    ("server_claims", "checkpoint_index", "is_discarded"),
    [
        ((True, True), 5, True),
        ((True, True), 2, False),
        ((True, False), 5, False),
        ((False, True), 5, False),
        ((False, False), 5, False),
    ],
)
def test_only_a_later_step_of_its_chain_discards_a_validation(
    tmp_path, server_claims, checkpoint_index, is_discarded
):
    kinds = "step", "checkpoint", "validation", "step", "checkpoint"
    chain = FakeChain(tmp_path, *kinds, job=PRIVATE_JOB)
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(4))
    with chain.open_follower() as follower:
        for claims in (True, True), server_claims:  # Only the current session counts.
            settings = [100], 1, checkpoint_index, bytes(32)
            configs = [SessionConfig(*settings, has_release=claim) for claim in claims]
            follower.create_subscription(configs)
        chain.apply_records(follower, [0, checkpoint_index])
        assert (follower.releases.release is None) == is_discarded


@pytest.mark.parametrize("indexes", [range(5), [0, 3, 4]])
def test_validation_names_its_step_record_after_any_replay(tmp_path, indexes):
    chain = FakeChain(tmp_path, "step", "step", "checkpoint", "validation", job=PRIVATE_JOB)
    with chain.open_follower() as follower:
        chain.apply_records(follower, indexes)
    with chain.open_follower() as follower:
        assert follower.releases.release.step_hash == compute_record_hash(chain.entries[2].record)
