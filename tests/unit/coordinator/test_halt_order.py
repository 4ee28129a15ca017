"""A silo ends its session when either server exits, so it must have the halt's reason by then."""

from unittest import mock

from duotrain.coordinator.process import Coordinator
from duotrain.protocol.messages import Finish


def test_silos_get_a_halt_before_the_other_server():
    coordinator, message = mock.Mock(), Finish("halt")
    coordinator._admission.connections = [coordinator.silo]
    coordinator._node.range_checks.file.failure = None
    Coordinator._broadcast(coordinator, message)
    sends = [call for call in coordinator.mock_calls if call[0].endswith(".send")]
    assert sends == [mock.call.silo.send(message), mock.call._node.peer.send(message)]
