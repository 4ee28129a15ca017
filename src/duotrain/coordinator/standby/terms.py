"""Decides which of one server's two coordinators is active, without I/O. The other server has no
say. silo/vote_rules.py has the voters' half.

A *candidate* of a term has every record that its server has confirmed. That stays true because
the active coordinator confirms a record only once its standby holds it, unless it is *alone*:
certain that the other coordinator cannot become active. There are two ways to be alone.

- The two are *linked*. The one with the shorter chain durably leaves every earlier term, and the
  other begins the next. It is alone until it admits its standby as a second candidate.
- They are not linked, and a majority of the banks has elected it. A bank votes once per term.

If the votes are split, a candidate that has not won durably begins a later *ballot*. It counts no
earlier vote from then on, so those banks may vote again.

Disks can be lost or restored, so four further rules limit the harm of a wrong election.

- Two chains of which neither is a prefix of the other form no link, unless a rewind separates them.
- A coordinator that is neither linked nor alone accepts no client. One that is not alone probes
  its link before it synchronizes with the other server.
- Only a linked coordinator reports that a record is lost. Any other resigns until it is linked.
- A restart looks like a restore. So after the restart of either coordinator, or if they link with
  different terms or chains, one may have lost a disk on which it was elected. They are *current*
  only after a further commit, which the other server must confirm. So is a sole coordinator.

No rule depends on a clock. tests/simulation/election_model.py explores every schedule of a bounded
model, and journal/election-rules.md has the argument.
"""

from collections.abc import Callable, Collection
from typing import Literal, NamedTuple

from duotrain.protocol.standby_messages import ChainPosition, CoordinatorRole, ReplicaState, Vote

TERM_FILE_NAME = "term.v1"
STALE_DETAIL = "cannot reach this server's other coordinator, which may have newer records"

LinkAction = Literal["lead", "follow", "discard", "refuse", "exit"]


class StoredTerm(NamedTuple):
    """The default is that of an empty state directory.

    With fewer records than min_current_record_count, both coordinators may lack confirmed ones.
    required_record_count is the highest of the votes that elected this coordinator.
    lost_ballot_number is the other's ballot with a majority, if only that has ended the candidacy.
    """

    number: int = 0
    is_candidate: bool = True
    was_elected: bool = False
    min_current_record_count: int = 0
    required_record_count: int = 0
    ballot_number: int = 0
    lost_ballot_number: int | None = None


def outranks_replica(own: ReplicaState, other: ReplicaState, replica_index: int) -> bool:
    """Return whether the coordinator with `own` becomes or stays active. Replica 0 wins a tie.

    With equal chains, one that continued without the other can have the open step's final plan.
    If neither did, either may lead, so a handover needs no votes. One that lacks a required record
    has opened no session since its election, and the other's pending record may be the only copy.
    So it may if one has not been linked since its start, because that can follow a restore.
    """

    def get_rank(state: ReplicaState, partner: ReplicaState, index: int) -> tuple[int, ...]:
        may_be_restored = not (partner.was_linked or partner.chain.has_pending_record)
        may_lack_record = partner.lacks_required_record or may_be_restored
        has_only_copy = state.chain.has_pending_record and may_lack_record
        chain_rank = state.chain.rewind_count, state.chain.record_count, has_only_copy
        flags = state.is_alone, state.is_candidate, state.was_elected, not state.is_handing_over
        return *chain_rank, *flags, state.is_active, -index

    return get_rank(own, other, replica_index) > get_rank(other, own, 1 - replica_index)


def choose_link_action(
    own: ReplicaState, other: ReplicaState, replica_index: int, is_prefix: bool
) -> LinkAction:
    """Return what a coordinator does when it meets the other.

    is_prefix tells whether the lower-ranked chain is a prefix of the higher-ranked one. "discard"
    sets the own chain aside. "refuse" and "exit" form no link, and leave both chains as they are.
    """
    if not is_prefix and own.chain.rewind_count == other.chain.rewind_count:
        return "exit" if other.is_alone else "refuse"
    if outranks_replica(own, other, replica_index):
        return "lead"
    return "follow" if is_prefix else "discard"


def compute_min_current_count(record_count: int) -> int:
    """Return the chain length that shows a new commit. The next record may be an earlier one."""
    return record_count + 2 if record_count else 1


def create_sole_role(
    initial_record_count: int, record_count: int, setup_hash: bytes
) -> CoordinatorRole:
    """Return the role of a coordinator without a standby, which started at initial_record_count."""
    is_current = record_count >= compute_min_current_count(initial_record_count)
    return CoordinatorRole(record_count=record_count, setup_hash=setup_hash, is_current=is_current)


def create_link_term(own: ReplicaState, other: ReplicaState, is_leader: bool) -> StoredTerm:
    """The leader may store its term only after the follower has."""
    min_count = max(own.min_current_record_count, other.min_current_record_count)
    shorter, longer = sorted((own, other), key=lambda state: state.chain.record_count)
    shorter_count, longer_count = shorter.chain.record_count, longer.chain.record_count
    # An intact standby's chain differs by at most one record, and so can the other server's.
    # A coordinator that was elected in their common term has continued without the other.
    has_expected_length = longer_count <= shorter_count + 1 or longer.was_elected
    is_reconnection = own.was_linked and other.was_linked and own.term_number == other.term_number
    if not (shorter_count and has_expected_length and is_reconnection):
        min_count = max(min_count, compute_min_current_count(longer_count))
    number = max(own.term_number, other.term_number) + 1
    return StoredTerm(number, is_candidate=is_leader, min_current_record_count=min_count)


class TermMachine:
    """The owner passes a term to `enter_term` only once it is durable. Before it stores one for
    which `must_deactivate` is true, it calls `deactivate`."""

    def __init__(self, replica_index: int, silo_count: int, term: StoredTerm) -> None:
        self.term = term
        self.votes: dict[int, Vote] = {}
        """The newest of each silo index."""
        self.is_active = self.is_alone = self.is_elected = self.is_linked = False
        self.has_resigned = False
        self.end_hash: bytes | None = None
        """The run's last record, once this coordinator is active only to announce the end."""
        self.is_end_final = False
        """Otherwise `end_hash` is an early release, which the other coordinator may have passed."""
        self._was_linked = False
        self._replica_index = replica_index
        self._silo_count = silo_count
        self._responsive_indexes: frozenset[int] = frozenset()
        """The silos from which a vote has arrived since the loss of the link."""

    @property
    def needs_votes(self) -> bool:
        return self.term.is_candidate and not (self.is_alone or self.is_linked or self.has_resigned)

    @property
    def accepts_clients(self) -> bool:
        return self.is_active and (self.is_alone or self.is_linked or self.end_hash is not None)

    def create_state(self, chain: ChainPosition, is_handing_over: bool = False) -> ReplicaState:
        """The banks remember a term that both coordinators have lost with their disks."""
        numbers = {vote.term_number for vote in self.votes.values()}
        number = max([self.term.number, *filter(self._has_majority_reached, numbers)])
        term = self.term
        flags = self.is_alone, term.is_candidate, term.was_elected, self.is_active
        min_count = term.min_current_record_count
        lacks_record = chain.record_count + chain.has_pending_record < term.required_record_count
        return ReplicaState(
            number, chain, *flags, min_count, self._was_linked, is_handing_over, lacks_record
        )

    def create_role(self, chain: ChainPosition, may_ask_for_votes: bool) -> CoordinatorRole:
        """A bank answers each role with its vote. A coordinator that gets no majority of those
        answers asks for no votes, because it would win an election and never learn of it."""
        is_heard = self._is_majority(self._responsive_indexes)
        is_asking = may_ask_for_votes and self.needs_votes and is_heard
        return CoordinatorRole(
            self._replica_index,
            self.term.number if self.term.is_candidate else 0,
            self.accepts_clients,
            self.is_elected,
            chain.record_count + chain.has_pending_record if is_asking else None,
            record_count=chain.record_count if self.is_linked else None,
            link_term_number=self.term.number if self.is_linked else 0,
            setup_hash=chain.setup_hash,
            is_current=self.is_linked and chain.record_count >= self.term.min_current_record_count,
            ballot_number=self.term.ballot_number if self.term.is_candidate else 0,
        )

    def is_term_obsolete(self) -> bool:
        """Return whether the linked coordinators could hold no election in their term."""
        number = self.term.number
        return self._has_majority(
            lambda vote: (vote.term_number, vote.replica_index is not None) > (number, False)
        )

    def record_vote(self, silo_index: int, vote: Vote) -> None:
        self.votes[silo_index] = vote
        self._responsive_indexes |= {silo_index}

    def count_votes(self) -> StoredTerm | None:
        """Return the term that an election leads to, if any.

        An elected coordinator that has lost its disk learns its term from the votes. One that has
        lost the election stops being a candidate, because banks can lose their votes too.
        """
        if self.is_linked or self.has_resigned:
            return None
        if (term := self._find_won_term()) is not None:
            return None if self.is_elected and term == self.term else term
        term = self._update_candidacy()
        return term if term != self.term and self.end_hash is None else None

    def _find_won_term(self) -> StoredTerm | None:
        term, index = self.term, self._replica_index
        for number in {vote.term_number for vote in self.votes.values()}:
            ballot_number = term.ballot_number if number == term.number else 0
            votes = self._select_votes(number, index, ballot_number)
            if number >= term.number + (not term.is_candidate) and self._is_majority(votes):
                counts = [vote.required_record_count for vote in votes.values()]
                count = max(term.required_record_count, *counts)
                min_count = term.min_current_record_count
                return StoredTerm(number, True, True, min_count, count, ballot_number)
        return None

    def _update_candidacy(self) -> StoredTerm:
        """The other's later ballot shows that it has not used the majority of an earlier one."""
        term, other_index = self.term, 1 - self._replica_index
        lost_term = term._replace(is_candidate=False, was_elected=False, lost_ballot_number=None)
        if self._has_majority(lambda vote: vote.term_number > term.number):
            return lost_term
        if not term.is_candidate and term.lost_ballot_number is None:
            return term
        votes = [vote for vote in self.votes.values() if vote.term_number == term.number]
        ballots = [vote.ballot_numbers[other_index] for vote in votes]
        ballot_number = max([term.lost_ballot_number or 0, *ballots])
        other_votes = set(self._select_votes(term.number, other_index, ballot_number).values())
        has_lost = self._has_majority(lambda x: x.term_number > term.number or x in other_votes)
        if has_lost:
            is_final = term.was_elected or self.is_alone
            return lost_term._replace(lost_ballot_number=None if is_final else ballot_number)
        if term.lost_ballot_number is not None and term.lost_ballot_number < ballot_number:
            return term._replace(is_candidate=True, lost_ballot_number=None)
        return term

    def _select_votes(self, number: int, index: int, min_ballot_number: int) -> dict[int, Vote]:
        """Return the votes for replica `index` in term `number`, by silo index."""
        return {
            silo_index: vote
            for silo_index, vote in self.votes.items()
            if (vote.term_number, vote.replica_index) == (number, index)
            and vote.ballot_numbers[index] >= min_ballot_number
        }

    def has_split_votes(self) -> bool:
        """If the other's voters cannot reach this coordinator, only its ballot shows the split."""
        number, other_index = self.term.number, 1 - self._replica_index
        own_votes = self._select_votes(number, self._replica_index, 0).values()
        has_other_votes = bool(self._select_votes(number, other_index, 0))
        return any(has_other_votes or vote.ballot_numbers[other_index] for vote in own_votes)

    def create_next_ballot(self) -> StoredTerm | None:
        """A winner that has forgotten its election with its disk has no more records than the
        other candidate, so it may give up its votes too."""
        term = self.term
        if self.needs_votes and not term.was_elected and self.end_hash is None:
            return term._replace(ballot_number=term.ballot_number + 1)
        return None

    def must_deactivate(self, term: StoredTerm, record_count: int) -> bool:
        """A leader that may have been replaced ends its session, so that its new link confirms no
        pending record from the other server's replaced coordinator."""
        is_current = record_count >= term.min_current_record_count
        return not (term.is_candidate and (is_current or self.is_alone or term.was_elected))

    def enter_term(self, term: StoredTerm, is_linked: bool) -> None:
        """With is_linked, `term` is a result of `create_link_term`."""
        self.term, self.is_linked = term, is_linked
        self._was_linked |= is_linked
        self.has_resigned &= not is_linked
        is_leader = term.is_candidate and (is_linked or term.was_elected)
        self.is_active = self.is_alone = is_leader and not self.has_resigned
        self.is_elected = self.is_active and term.was_elected

    def deactivate(self) -> None:
        self.is_active = self.is_alone = self.is_elected = False
        self.end_hash = None

    def admit_standby(self) -> None:
        """Call before the standby can call `join_term`."""
        self.is_alone = False

    def join_term(self) -> None:
        """The new `term` need not be durable: without it, this coordinator has fewer rights."""
        self.term = self.term._replace(is_candidate=True)

    def lose_link(self) -> None:
        self.is_linked, self._responsive_indexes = False, frozenset()

    def announce_end(self, end_hash: bytes, is_final: bool) -> None:
        """The banks exit at the end, so this needs no votes. It allows no further record."""
        if not self.has_resigned:
            self.is_active, self.end_hash, self.is_end_final = True, end_hash, is_final

    def admit_loss_report(self) -> bool:
        """Return whether this server may report a record as lost, and otherwise resign."""
        if not self.is_linked:
            self.has_resigned = True
            self.deactivate()
        return self.is_linked

    def admit_chain(self, record_count: int) -> bool:
        """Return whether a session may continue from record_count records, and otherwise resign."""
        return record_count >= self.term.required_record_count or self.admit_loss_report()

    def _has_majority_reached(self, number: int) -> bool:
        return self._has_majority(lambda vote: vote.term_number >= number)

    def _has_majority(self, is_counted: Callable[[Vote], object]) -> bool:
        return self._is_majority(frozenset(i for i, vote in self.votes.items() if is_counted(vote)))

    def _is_majority(self, silo_indexes: Collection[int]) -> bool:
        """The first bank breaks a tie, so any two majorities have a bank in common."""
        return 2 * len(silo_indexes) + (0 in silo_indexes) > self._silo_count
