"""The counting of votes. tests/simulation/test_standbys.py runs the rules on whole nodes."""

import itertools

import pytest
from msgspec.structs import replace

from duotrain.coordinator.standby.terms import StoredTerm, TermMachine, outranks_replica
from duotrain.protocol.standby_messages import ChainPosition, Vote


def count_votes(replica_index, votes, term):
    machine = TermMachine(replica_index, len(votes), term)
    for silo_index, vote in enumerate(votes):
        machine.record_vote(silo_index, vote)
    if (next_term := machine.count_votes()) is not None:
        machine.enter_term(next_term, is_linked=False)
    return machine


@pytest.mark.parametrize("silo_count", range(1, 7))
def test_no_votes_elect_both_and_complete_votes_elect_one(silo_count):
    for choices in itertools.product([0, 1, None], repeat=silo_count):
        votes = [Vote(3, choice) for choice in choices]
        winner_count = sum(count_votes(index, votes, StoredTerm(3)).is_alone for index in (0, 1))
        assert winner_count <= 1
        assert winner_count or None in choices


@pytest.mark.parametrize(
    ("term", "is_elected"),
    [(StoredTerm(), True), (StoredTerm(3, is_candidate=False), False), (StoredTerm(4), False)],
)
def test_votes_count_only_until_the_coordinator_has_left_their_term(term, is_elected):
    assert count_votes(1, [Vote(3, 1)], term).is_alone == is_elected


def test_term_gives_no_right_until_it_is_stored():
    machine = TermMachine(0, 1, StoredTerm())
    machine.record_vote(0, Vote(1, 0))
    assert machine.count_votes() == StoredTerm(1, was_elected=True)
    assert (machine.is_active, machine.term) == (False, StoredTerm())


def test_coordinators_with_empty_disks_continue_after_the_term_of_most_banks():
    machine = count_votes(0, [Vote(7), Vote(7), Vote(2**61)], StoredTerm())
    assert machine.is_term_obsolete()
    assert machine.create_state(ChainPosition(0, 0, b"", b"")).term_number == 7


def test_loser_is_a_candidate_again_only_after_a_later_ballot_of_the_other():
    machine = count_votes(0, [Vote(3, 0), Vote(3, 1), Vote(3, 1)], StoredTerm(3))
    assert not machine.term.is_candidate
    machine.record_vote(1, Vote(3, 0))
    assert machine.count_votes() is None
    machine.record_vote(1, Vote(3, 0, ballot_numbers=(0, 1)))
    assert machine.count_votes() == StoredTerm(3)


def test_winner_keeps_the_highest_required_record_count():
    machine = count_votes(0, [Vote(3, 0), Vote(3, 0, 7), Vote(3, 1, 9)], StoredTerm(3))
    assert machine.admit_chain(7)
    assert not machine.admit_chain(6)
    assert not machine.is_active


@pytest.mark.parametrize("replica_index", [0, 1])
@pytest.mark.parametrize("has_pending_record", [False, True])
@pytest.mark.parametrize("required_record_count", [0, 6, 7])
@pytest.mark.parametrize("was_linked", [False, True])
def test_loser_leads_only_with_a_pending_record_that_the_winner_must_copy(
    replica_index, has_pending_record, required_record_count, was_linked
):
    votes, term = [Vote(3, replica_index, required_record_count)], StoredTerm(3)
    winner = count_votes(replica_index, votes, term).create_state(ChainPosition(0, 6, b"", b""))
    winner = replace(winner, was_linked=was_linked)
    position = ChainPosition(0, 6, b"", b"", has_pending_record)
    loser = count_votes(1 - replica_index, votes, term).create_state(position)
    is_loser_expected = has_pending_record and (required_record_count == 7 or not was_linked)
    assert outranks_replica(loser, winner, 1 - replica_index) == is_loser_expected
    assert outranks_replica(winner, loser, replica_index) != is_loser_expected


@pytest.mark.parametrize("replica_index", [0, 1])
def test_restarted_winner_leads_if_both_have_a_pending_record(replica_index):
    votes, position = [Vote(3, replica_index)], ChainPosition(0, 6, b"", b"", True)
    winner = count_votes(replica_index, votes, StoredTerm(3)).create_state(position)
    loser = count_votes(1 - replica_index, votes, StoredTerm(3)).create_state(position)
    loser = replace(loser, was_linked=True)
    assert outranks_replica(winner, loser, replica_index)
    assert not outranks_replica(loser, winner, 1 - replica_index)


def test_winner_keeps_its_stored_required_record_count_if_the_banks_lose_their_votes():
    term = StoredTerm(3, was_elected=True, required_record_count=7)
    machine = count_votes(0, [Vote(3, 0), Vote(3, 0)], term)
    assert machine.is_elected
    assert not machine.admit_chain(6)


def test_replaced_winner_is_no_candidate_after_a_later_ballot_of_the_other():
    machine = count_votes(0, [Vote(3, 0), Vote(3, 1), Vote(3, 1)], StoredTerm(3, was_elected=True))
    assert not machine.term.is_candidate
    machine.record_vote(1, Vote(3, None, ballot_numbers=(0, 1)))
    assert machine.count_votes() is None
