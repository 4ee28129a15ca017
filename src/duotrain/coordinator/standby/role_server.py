"""A coordinator's listener, which tells each client whether it is active and receives votes."""

from collections.abc import Callable
from typing import Any

import msgspec

from duotrain.config.consortium import Consortium
from duotrain.net.connection import Connection
from duotrain.net.endpoint import ConnectionCallback, Endpoint
from duotrain.protocol.standby_messages import CoordinatorRole, Vote
from duotrain.ring.types import Words
from duotrain.runtime.links import refuse_message
from duotrain.runtime.options import NodeOptions


async def listen_as_coordinator(
    options: NodeOptions, endpoint: Endpoint, on_connection: ConnectionCallback
) -> None:
    consortium = options.consortium
    is_helper = options.identity.name == consortium.helper.name
    address = consortium.servers[is_helper].coordinators[options.replica_index]
    roles = ["silo", "orchestrator", *["helper"] * is_helper]
    await endpoint.listen(options.bind or address, roles, on_connection)


class RoleServer:
    """on_vote gets a silo index and its vote. The default role is that of a sole coordinator."""

    def __init__(
        self, consortium: Consortium, on_vote: Callable[[int, Vote], None] = lambda *_: None
    ) -> None:
        self.role = CoordinatorRole()
        self._silo_indexes = {silo.name: index for index, silo in enumerate(consortium.silos)}
        self._on_vote = on_vote
        self._connections: set[Connection] = set()

    def set_role(self, role: CoordinatorRole) -> None:
        previous, self.role = self.role, role
        if previous.record_count is not None and role.record_count is not None:
            previous = msgspec.structs.replace(previous, record_count=role.record_count)
        if role != previous:
            for connection in self._connections:
                connection.send(role)

    def get_client_names(self) -> frozenset[str]:
        return frozenset(connection.peer_name for connection in self._connections)

    async def serve_client(self, connection: Connection) -> None:
        def handle_message(message: Any, payload: Words) -> None:
            if isinstance(message, Vote) and connection.peer_role == "silo":
                self._on_vote(self._silo_indexes[connection.peer_name], message)
            else:
                refuse_message(connection, message)

        self._connections.add(connection)
        try:
            connection.send(self.role)
            connection.set_handler(handle_message)
            await connection.wait_closed()
        finally:
            self._connections.discard(connection)
