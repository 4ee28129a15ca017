"""Decides a bank's votes, without I/O. coordinator/standby/terms.py has the coordinators' half.

A bank cannot tell a restart from a restore, which loses its head and its votes. So each process
*catches up* before it votes: it must hear both coordinators of either server while they are linked.
That server then has every record, and no election that the process has missed. A record that the
bank receives proves nothing, because a replaced coordinator has records too. Nor does an elected
coordinator, because banks that had lost their votes may have elected it.

A linked pair that has lost a disk can lack records too. So it counts for the other server's
election only if the pair is current, the bank has a head, and the candidate has the pair's records
and not many more. A pair does not report each record, so that upper limit ends once the head
advances: both servers have then synchronized their chains. A sole coordinator counts as a pair.

The helper confirms a record first. So the orchestrator's candidate may lack the helper's last one,
and the vote then requires it to copy that record before it commits another.

A bank changes its vote within a term only if its candidate has begun a later ballot.
"""

from collections.abc import Collection
from typing import NamedTuple

import msgspec

from duotrain.protocol.standby_messages import CoordinatorRole, Vote

MAX_RECORD_COUNT_DIFFERENCE = 2
"""Without a lost disk, two servers' chains differ by at most one record and a pending one."""


class SeenChain(NamedTuple):
    """What a bank's head shows. While is_rewinding, it shows nothing."""

    record_count: int = 0
    setup_hash: bytes = b""
    is_rewinding: bool = False
    has_advanced: bool = False
    """Both servers have delivered the head to this process."""


class VoteMachine:
    """One per process, for both servers. `roles` are those of a server's connected coordinators."""

    def __init__(self) -> None:
        self._min_record_counts: tuple[int, ...] | None = None
        """What a candidate of each server must have, once this process has caught up."""
        self._linked_indexes: frozenset[int] = frozenset()
        """The servers whose coordinators this process has heard while they were linked."""
        self._has_current_pair = False
        self._setup_hash = b""

    def is_own_run(self, role: CoordinatorRole, seen: SeenChain) -> bool:
        """A coordinator with another run's chain gets no vote, and its term does not count."""
        setup_hash = seen.setup_hash or self._setup_hash
        return not setup_hash or role.setup_hash in (b"", setup_hash)

    def observe_roles(
        self, server_index: int, roles: Collection[CoordinatorRole], seen: SeenChain
    ) -> None:
        """Call after each new role. A paused coordinator can have been replaced while its link
        still seems open, so both must report it."""
        roles = [role for role in roles if self.is_own_run(role, seen)]
        witnesses = [role for role in roles if role.term_number is None]
        linked_roles = [role for role in roles if role.link_term_number]
        if len(linked_roles) == 2 and len({role.link_term_number for role in linked_roles}) == 1:
            self._linked_indexes |= {server_index}
            witnesses = [max(linked_roles, key=lambda role: role.is_active)]
        for role in witnesses:
            # The helper confirms a record first, so the other server can have one less.
            counts = [(role.record_count or 0) - (index != server_index) for index in range(2)]
            self._min_record_counts = tuple(map(max, counts, self._min_record_counts or (0, 0)))
            self._has_current_pair |= role.is_current
            self._setup_hash = self._setup_hash or role.setup_hash

    def choose_vote(
        self, server_index: int, vote: Vote, roles: Collection[CoordinatorRole], seen: SeenChain
    ) -> Vote:
        """Return the successor of the stored `vote`. It must be durable before it is sent."""
        roles = [role for role in roles if self.is_own_run(role, seen)]
        number = max([vote.term_number, *(role.term_number or 0 for role in roles)])
        vote = vote if number == vote.term_number else Vote(number)
        roles = [role for role in roles if role.term_number == number]
        heard_ballots = {role.replica_index: role.ballot_number for role in roles}
        first, second = (max(x, heard_ballots.get(i, 0)) for i, x in enumerate(vote.ballot_numbers))
        ballots = first, second
        if vote.replica_index is not None and (
            ballots[vote.replica_index] == vote.ballot_numbers[vote.replica_index]
        ):
            return msgspec.structs.replace(vote, ballot_numbers=ballots)

        def get_order(role: CoordinatorRole) -> tuple[int, ...]:
            return not role.is_elected, role.replica_index == vote.replica_index, role.replica_index

        for role in sorted(roles, key=get_order):
            if role.is_elected or self._has_every_record(server_index, role, seen):
                return Vote(number, role.replica_index, 0, ballots)
            if required_count := self._find_required_count(server_index, role, seen):
                return Vote(number, role.replica_index, required_count, ballots)
        return Vote(number, ballot_numbers=ballots)

    def _find_required_count(
        self, server_index: int, role: CoordinatorRole, seen: SeenChain
    ) -> int | None:
        """Return the helper's record count, if `role` lacks only the helper's last record."""
        record_count = role.candidate_record_count
        if server_index or record_count is None or record_count < seen.record_count:
            return None
        if self._min_record_counts != (record_count, record_count + 1):
            return None
        completed_role = msgspec.structs.replace(role, candidate_record_count=record_count + 1)
        return record_count + 1 if self._has_every_record(0, completed_role, seen) else None

    def _has_every_record(self, server_index: int, role: CoordinatorRole, seen: SeenChain) -> bool:
        """Before a run's start or a rewind there is nothing to catch up with. Only replica 0 is
        elected then, because a standby that has just been added is empty too."""
        if (record_count := role.candidate_record_count) is None:
            return False
        if record_count < seen.record_count:
            return False
        if self._min_record_counts is not None:
            has_head = seen.record_count > 0 or seen.is_rewinding
            pair_record_count = self._min_record_counts[1 - server_index]
            is_similar = record_count <= pair_record_count + MAX_RECORD_COUNT_DIFFERENCE
            is_current = record_count >= pair_record_count and (is_similar or seen.has_advanced)
            has_witness = server_index in self._linked_indexes or (
                self._has_current_pair and has_head and is_current
            )
            is_new = role.term_number == 0 or record_count == 0  # It was never linked, or is empty.
            has_records = record_count >= self._min_record_counts[server_index]
            if has_witness or is_new or not has_records:
                return has_records
        is_start = seen.is_rewinding or record_count == 0
        return is_start and role.replica_index == 0 and role.term_number == 0
