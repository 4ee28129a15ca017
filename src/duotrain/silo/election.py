"""A bank's vote on which of a server's two coordinators continues without the other."""

import contextlib
from collections.abc import Sequence

from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.errors import DiskFullError
from duotrain.net.endpoint import Endpoint
from duotrain.protocol.standby_messages import CoordinatorRole, Vote
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_state_file import RunStateFile


def create_finders(
    options: NodeOptions, endpoint: Endpoint, heads: SiloHeadStore, replica_index: int
) -> list[CoordinatorFinder]:
    """Return one per server. Only replica 0 votes, because two replicas could vote differently."""
    finders: list[CoordinatorFinder] = []
    for server_index, server in enumerate(options.consortium.servers):
        is_voter = server.standby is not None and not replica_index
        update_vote = Voter(options, server_index, heads, finders).update_vote if is_voter else None
        finders.append(CoordinatorFinder(endpoint, server, update_vote))
    return finders


class Voter:
    """Casts the silo's one vote in each term of one server."""

    def __init__(
        self,
        options: NodeOptions,
        server_index: int,
        heads: SiloHeadStore,
        finders: Sequence[CoordinatorFinder],
    ) -> None:
        self._file = RunStateFile(options, f"{SERVER_NAMES[server_index]}-vote.v1", Vote())
        self._heads = heads
        self._finders = finders
        self._other_index = 1 - server_index

    def update_vote(self, role: CoordinatorRole) -> Vote:
        """Return the vote, which is durable. On a full disk, it stays the previous one."""
        vote = self._file.value
        if role.term_number is not None and role.term_number > vote.term_number:
            vote = Vote(role.term_number)
        is_open = vote.term_number == role.term_number and vote.replica_index is None
        if is_open and (role.is_elected or self._has_every_record(role)):
            vote = Vote(vote.term_number, role.replica_index)
        if vote != self._file.value:
            with contextlib.suppress(DiskFullError):
                self._file.store_value(vote)
        return self._file.value

    def _has_every_record(self, role: CoordinatorRole) -> bool:
        """A candidate cannot know that its disk is an old backup, but the silo's head shows it.

        After the setup, a silo without a head has lost its disk, and perhaps a vote with it.
        """
        if (record_count := role.candidate_record_count) is None:
            return False
        if (head := self._heads.head) is None:
            return record_count <= 1
        return self._heads.is_rewinding or (
            head.index < record_count and self._is_confirmed(record_count)
        )

    def _is_confirmed(self, record_count: int) -> bool:
        """Restored silos could elect a stale coordinator at each server, and that pair would fork.

        So a silo that has not caught up compares the candidate with the other server, which can be
        one record ahead. If that has no standby, its sole coordinator has every record.
        """
        other_finder = self._finders[self._other_index]
        if self._heads.has_accepted_record or other_finder.has_sole_coordinator():
            return True
        other_count = other_finder.find_record_count()
        return other_count is not None and other_count <= record_count + 1
