"""Conditions of a vote that the bounds of tests/simulation/election_model.py do not reach."""

import pytest

from duotrain.protocol.standby_messages import CoordinatorRole, Vote
from duotrain.silo.vote_rules import SeenChain, VoteMachine


def create_candidate_role(replica_index, ballot_number=0):
    return CoordinatorRole(
        replica_index, 3, is_active=False, candidate_record_count=6, ballot_number=ballot_number
    )


def create_machine(helper_record_count, is_current=True):
    """Return a machine that has heard only a helper without a standby."""
    machine = VoteMachine()
    role = CoordinatorRole(record_count=helper_record_count, is_current=is_current)
    machine.observe_roles(1, [role], SeenChain())
    return machine


@pytest.mark.parametrize(
    ("seen_record_count", "is_current", "expected"),
    [(6, True, Vote(3, 1, 7)), (7, True, Vote(3)), (0, True, Vote(3)), (6, False, Vote(3))],
)
def test_required_record_needs_a_current_helper_and_a_head_that_the_candidate_has(
    seen_record_count, is_current, expected
):
    machine, seen = create_machine(7, is_current), SeenChain(seen_record_count)
    assert machine.choose_vote(0, Vote(3), [create_candidate_role(1)], seen) == expected


def test_vote_stays_with_a_candidate_whose_restore_has_lowered_its_ballot_number():
    vote, roles = Vote(3, 0, 0, (2, 0)), [create_candidate_role(0, 1), create_candidate_role(1)]
    assert create_machine(6).choose_vote(0, vote, roles, SeenChain(6)) == vote
