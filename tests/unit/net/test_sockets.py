"""Connection attempts to a listener whose full backlog makes Linux drop each SYN."""

import asyncio
import contextlib
import errno
import gc
import socket
from unittest import mock

import pytest

from duotrain.config.consortium import Address
from duotrain.net import sockets
from duotrain.net.errors import NetworkError
from unit.net.harness import run_on_network, wait_until


@pytest.fixture
def created_sockets(monkeypatch):
    created, configure_socket = [], sockets.configure_socket

    def record_socket(sock, peer_host):
        created.append(sock)
        configure_socket(sock, peer_host)

    monkeypatch.setattr(sockets, "configure_socket", record_socket)
    monkeypatch.setattr(sockets, "CONNECT_TIMEOUT_SECONDS", 3600)
    return created


@pytest.fixture
def full_listener():
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        yield listener


async def start_attempts(listener, created_sockets):
    task = asyncio.create_task(sockets.connect_socket(Address(*listener.getsockname())))
    await wait_until(lambda: len(created_sockets) >= 3)
    assert not task.done()
    return task


def list_open_sockets(created_sockets):
    return [sock for sock in created_sockets if sock.fileno() != -1]


@run_on_network
async def test_attempts_overlap_and_only_the_result_stays_open(
    network, full_listener, created_sockets
):
    task = await start_attempts(full_listener, created_sockets)
    assert list_open_sockets(created_sockets) == created_sockets
    full_listener.listen(64)
    with await task as sock:
        assert sock.getpeername() == full_listener.getsockname()
        await wait_until(lambda: list_open_sockets(created_sockets) == [sock])


@run_on_network
async def test_attempts_that_succeed_together_leave_one_socket(
    network, full_listener, created_sockets, monkeypatch
):
    open_socket, may_return, connected = sockets._open_socket, asyncio.Event(), []

    async def delay_result(*arguments):
        connected.append(sock := await open_socket(*arguments))
        await may_return.wait()
        return sock

    monkeypatch.setattr(sockets, "_open_socket", delay_result)
    full_listener.listen(4096)
    task = await start_attempts(full_listener, created_sockets)
    await wait_until(lambda: len(connected) >= 3)
    may_return.set()
    with await task as sock:
        await wait_until(lambda: list_open_sockets(created_sockets) == [sock])


@run_on_network
async def test_attempts_that_fail_together_give_one_error(network, monkeypatch):
    may_fail, tasks = asyncio.Event(), []

    async def delay_refusal(*arguments):
        tasks.append(asyncio.current_task())
        if len(tasks) == 3:
            may_fail.set()
        await may_fail.wait()
        raise OSError(errno.ECONNREFUSED, "")

    monkeypatch.setattr(sockets, "_open_socket", delay_refusal)
    monkeypatch.setattr(sockets, "CONNECT_TIMEOUT_SECONDS", 3600)
    with pytest.raises(NetworkError, match="connection refused"):
        await sockets.connect_socket(await network.listen())
    # A task reports an exception that nobody has retrieved to the event loop when it is collected.
    tasks.clear()
    gc.collect()


@run_on_network
async def test_refusal_ends_all_attempts(network, full_listener, created_sockets):
    task = await start_attempts(full_listener, created_sockets)
    full_listener.close()
    with pytest.raises(NetworkError, match="connection refused"):
        await task
    await wait_until(lambda: not list_open_sockets(created_sockets))


@run_on_network
async def test_cancellation_closes_every_socket(network, full_listener, created_sockets):
    task = await start_attempts(full_listener, created_sockets)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    await wait_until(lambda: not list_open_sockets(created_sockets))


@run_on_network
async def test_timeout_closes_every_socket(network, full_listener, created_sockets, monkeypatch):
    monkeypatch.setattr(sockets, "CONNECT_TIMEOUT_SECONDS", 0.5)
    with pytest.raises(NetworkError, match=r"no answer within 0\.5 s"):
        await sockets.connect_socket(Address(*full_listener.getsockname()))
    assert created_sockets
    await wait_until(lambda: not list_open_sockets(created_sockets))


@run_on_network
async def test_listener_reports_no_refusal_for_a_surplus_connection(network):
    address = await network.listen()
    (await sockets.connect_socket(address)).close()
    client, server = await network.connect(address)
    await wait_until(lambda: server.bytes_received)
    assert (client.peer_name, network.refusals["orchestrator"]) == ("orchestrator", [])


@pytest.mark.parametrize("algorithm", [b"bbr", b"cubic"])
def test_only_bbr_gets_a_shorter_retransmission_timeout(algorithm):
    with socket.socket() as sock:
        try:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
            default_microseconds = sock.getsockopt(socket.IPPROTO_TCP, sockets._TCP_RTO_MIN_US)
        except OSError:
            pytest.skip("the kernel lacks this algorithm or the option")
        sockets.configure_socket(sock, "192.0.2.1")
        microseconds = sock.getsockopt(socket.IPPROTO_TCP, sockets._TCP_RTO_MIN_US)
    assert default_microseconds == 200_000
    assert (40_000 < microseconds < 60_000) if algorithm == b"bbr" else (microseconds == 200_000)


@run_on_network
async def test_receive_buffer_grows_only_after_the_syn(network, monkeypatch):
    """Linux 6.1 derives the window scale from an earlier SO_RCVLOWAT."""
    address, states = await network.listen(), []

    def set_option(sock, level, option, value):
        if (level, option) == (socket.SOL_SOCKET, socket.SO_RCVLOWAT):
            states.append(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0])

    monkeypatch.setattr(sockets, "is_loopback_host", lambda _: False)
    monkeypatch.setattr(socket.socket, "setsockopt", set_option)
    await network.connect(address)
    tcp_close_state = 7
    assert len(states) >= 4
    assert tcp_close_state not in states


@pytest.mark.parametrize(
    ("name", "allowed_names", "expected_names"),
    [
        (b"bbr", [b"reno", b"bbr"], [b"reno", b"bbr"]),
        (b"bbr", [b"reno", b"cubic"], []),
        (b"cubic", [b"reno", b"cubic", b"bbr"], []),
    ],
)
def test_only_bbr_is_restarted_and_only_if_it_can_be_selected_again(
    monkeypatch, name, allowed_names, expected_names
):
    monkeypatch.setattr(sockets, "_list_allowed_congestion_controls", lambda: allowed_names)
    sock = mock.Mock()
    sock.getsockopt.return_value = name.ljust(16, b"\0")
    sockets.restart_bbr(sock)
    assert [call.args[2] for call in sock.setsockopt.call_args_list] == expected_names
