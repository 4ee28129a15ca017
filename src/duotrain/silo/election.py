"""A bank's vote on which of a server's two coordinators continues without the other."""

import asyncio
import contextlib
from collections.abc import Collection

from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.errors import DiskFullError
from duotrain.net.endpoint import Endpoint
from duotrain.protocol.standby_messages import CoordinatorRole, Vote
from duotrain.runtime.coordinator_finder import CoordinatorFinder
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_state_file import RunStateFile
from duotrain.silo.vote_rules import SeenChain, VoteMachine
from duotrain.system.concurrency import create_thread_pool


def create_finders(
    options: NodeOptions, endpoint: Endpoint, heads: SiloHeadStore, replica_index: int
) -> list[CoordinatorFinder]:
    """Return one per server. Only replica 0 votes, because two replicas could vote differently.

    A voter also hears a sole coordinator, to catch up for the other server's elections.
    """
    servers = options.consortium.servers
    is_voter = any(server.standby is not None for server in servers) and not replica_index
    machine = VoteMachine()
    finders: list[CoordinatorFinder] = []
    for server_index, server in enumerate(servers):
        voter = Voter(options, server_index, heads, machine) if is_voter else None
        finders.append(CoordinatorFinder(endpoint, server, voter))
    return finders


class Voter:
    """Stores the silo's one vote in each term of one server."""

    def __init__(
        self, options: NodeOptions, server_index: int, heads: SiloHeadStore, machine: VoteMachine
    ) -> None:
        self._file = RunStateFile(options, f"{SERVER_NAMES[server_index]}-vote.v1", Vote())
        self._server_index = server_index
        self._heads = heads
        self._initial_head = heads.head
        self._machine = machine
        self._pool = create_thread_pool(1, "vote")

    def observe_roles(self, roles: Collection[CoordinatorRole]) -> None:
        self._machine.observe_roles(self._server_index, roles, self._get_seen_chain())

    def is_own_run(self, role: CoordinatorRole) -> bool:
        return self._machine.is_own_run(role, self._get_seen_chain())

    async def update_vote(self, roles: Collection[CoordinatorRole]) -> Vote:
        """Return the vote, which is durable. On a full disk, it stays the previous one."""
        file, seen = self._file, self._get_seen_chain()
        vote = self._machine.choose_vote(self._server_index, file.value, roles, seen)
        if vote != file.value:
            with contextlib.suppress(DiskFullError):
                await asyncio.get_running_loop().run_in_executor(self._pool, file.store_value, vote)
        return file.value

    def _get_seen_chain(self) -> SeenChain:
        heads = self._heads
        if heads.head is None or heads.is_rewinding:
            return SeenChain(is_rewinding=heads.is_rewinding)
        has_advanced = heads.head != self._initial_head
        return SeenChain(heads.head.index + 1, heads.setup_hash, has_advanced=has_advanced)
