"""A silo's memory of a private job's validation that no export has followed."""

import pytest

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
