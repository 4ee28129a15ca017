"""A silo ends its session when either server exits, so it must have the halt's reason by then."""

import asyncio
from unittest import mock

import pytest

from duotrain.coordinator.process import Coordinator
from duotrain.coordinator.silo_admission import SiloAdmission
from duotrain.protocol.messages import Finish


@pytest.mark.parametrize("server_index", [0, 1])
def test_silos_get_a_halt_before_the_other_server(server_index):
    coordinator, message = mock.Mock(), Finish("halt")
    coordinator._node.server_index = server_index
    coordinator._node.range_checks.file.failure = None

    async def announce_halt():
        admission = coordinator._admission = SiloAdmission(coordinator._node)
        admission.connections.add(coordinator.silo)
        admission.wait_for_late_silos = mock.AsyncMock()
        await Coordinator._announce_halt(coordinator, message)

    asyncio.run(announce_halt())
    sends = [call for call in coordinator.mock_calls if call[0].endswith(".send")]
    assert sends == [mock.call.silo.send(message), mock.call._node.peer.send(message)]
