"""Which failed handshakes make a client prefer another IP address."""

from unittest import mock

import pytest

from duotrain.net import sockets
from duotrain.net.errors import NetworkError


@pytest.mark.parametrize(
    ("has_worked", "durations", "expected"),
    [(True, [0.1] * 90, False), (True, [0.1] * 110, True), (True, [5], True), (False, [0.1], True)],
)
def test_working_proxy_stays_first_while_its_node_restarts(
    monkeypatch, has_worked, durations, expected
):
    clock, sock, failures = mock.Mock(return_value=1.0), mock.Mock(), sockets.AddressFailures()
    monkeypatch.setattr(sockets, "time", mock.Mock(monotonic=clock))
    failures.peer_hosts[sock] = "127.0.0.2"

    def fail_handshake(seconds):
        with failures.record_failure(sock):
            clock.return_value += seconds
            raise NetworkError("closed")

    with failures.record_failure(sock, is_handshake=has_worked):
        pass
    for seconds in durations:
        with pytest.raises(NetworkError):
            fail_handshake(seconds)
    assert bool(failures.get_failure_time("127.0.0.2")) == expected
