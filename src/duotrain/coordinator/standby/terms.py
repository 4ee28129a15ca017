"""Decides which of one server's two coordinators is active. The other server has no say.

A *candidate* of a term has every record that its server has confirmed. That stays true because
the active coordinator confirms a record only once its standby holds it, unless it is *alone*:
certain that the other coordinator cannot become active. There are two ways to be alone.

- The two are connected. The one with the shorter chain durably leaves every earlier term, and the
  other begins the next. It is alone until it admits its standby as a second candidate.
- They are not connected, and a majority of the banks has elected it. A bank votes once per term.

No rule depends on a clock. journal/standby-coordinators.md has the argument.
"""

from collections.abc import Callable
from typing import NamedTuple

from duotrain.protocol.standby_messages import ReplicaState, Vote


class StoredTerm(NamedTuple):
    """The default is that of an empty state directory."""

    number: int = 0
    is_candidate: bool = True
    was_elected: bool = False


def outranks_replica(own: ReplicaState, other: ReplicaState, replica_index: int) -> bool:
    """Return whether the coordinator with `own` becomes or stays active. Replica 0 wins a tie.

    With equal chains, one that continued without the other can have the open step's final plan.
    """

    def get_rank(state: ReplicaState, index: int) -> tuple[int, ...]:
        flags = state.is_alone, state.is_candidate, state.was_elected, state.is_active
        return state.rewind_count, state.record_count, *flags, -index

    return get_rank(own, replica_index) > get_rank(other, 1 - replica_index)


class TermMachine:
    """store_term makes a term durable. If it raises, the coordinator gains no right."""

    def __init__(
        self,
        replica_index: int,
        silo_count: int,
        term: StoredTerm,
        store_term: Callable[[StoredTerm], None],
    ) -> None:
        self.term = term
        self.votes: dict[int, Vote] = {}
        """The newest of each silo index."""
        self.is_active = self.is_alone = self.is_elected = False
        self.end_hash: bytes | None = None
        """The run's final record, once this coordinator is active only to announce the end."""
        self._replica_index = replica_index
        self._silo_count = silo_count
        self._store_term = store_term

    @property
    def needs_votes(self) -> bool:
        """Whether this coordinator should ask for votes once it has lost the other."""
        return self.term.is_candidate and not self.is_alone

    def get_newest_number(self) -> int:
        """The banks remember a term that both coordinators have lost with their disks."""
        numbers = {vote.term_number for vote in self.votes.values()}
        return max([self.term.number, *filter(self._has_majority_reached, numbers)])

    def is_term_obsolete(self) -> bool:
        """Return whether the connected coordinators could hold no election in their term."""
        number = self.term.number
        return self._has_majority(
            lambda vote: vote.term_number >= number and vote != Vote(number, None)
        )

    def follow_replica(self, number: int) -> None:
        self.is_active = self.is_alone = self.is_elected = False
        self._set_term(StoredTerm(number, is_candidate=False))

    def begin_term(self, number: int) -> None:
        """Call once the other coordinator has returned from `follow_replica(number)`."""
        self._set_term(StoredTerm(number, is_candidate=True))
        self.is_active, self.is_alone, self.is_elected = True, True, False

    def admit_standby(self) -> None:
        """Call before the standby can call `join_term`."""
        self.is_alone = False

    def join_term(self) -> None:
        self._set_term(StoredTerm(self.term.number, is_candidate=True))

    def announce_end(self, end_hash: bytes) -> None:
        """The banks exit at the end, so this needs no votes. It allows no further record."""
        self.is_active, self.end_hash = True, end_hash

    def count_votes(self) -> None:
        """Call only while the two coordinators are not connected.

        An elected coordinator that has lost its disk learns its term from the votes. One that has
        lost the election stops being a candidate, because banks can lose their votes too.
        """
        min_number = self.term.number + (not self.term.is_candidate)
        for vote in set(self.votes.values()):
            is_own = vote.replica_index == self._replica_index and vote.term_number >= min_number
            if is_own and self._has_majority(vote.__eq__):
                self._set_term(StoredTerm(vote.term_number, is_candidate=True, was_elected=True))
                self.is_active = self.is_alone = self.is_elected = True
                return
        if self.end_hash is not None:
            return
        number, other_vote = self.term.number, Vote(self.term.number, 1 - self._replica_index)
        if self._has_majority(lambda vote: vote.term_number > number or vote == other_vote):
            self.follow_replica(number)

    def _set_term(self, term: StoredTerm) -> None:
        if term != self.term:
            self._store_term(term)
            self.term = term

    def _has_majority_reached(self, number: int) -> bool:
        return self._has_majority(lambda vote: vote.term_number >= number)

    def _has_majority(self, is_counted: Callable[[Vote], object]) -> bool:
        """The first bank breaks a tie, so any two majorities have a bank in common."""
        indexes = [index for index, vote in self.votes.items() if is_counted(vote)]
        return 2 * len(indexes) + (0 in indexes) > self._silo_count
