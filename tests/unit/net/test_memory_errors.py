"""A failed allocation in mid-frame ends the connection, so no later byte is misread."""

import asyncio
import contextlib
import math
import threading
from unittest import mock

import numpy as np
import pytest
import uvloop

from duotrain.net import frames
from duotrain.net.errors import ConnectionClosed
from duotrain.net.send_thread import SendThread
from duotrain.net.tls import TlsSession
from duotrain.net.uplink.access_link import LinkRates
from duotrain.system.exit_status import EXIT_TRANSIENT_FAILURE
from duotrain.system.internal_errors import install_error_handlers
from unit.net.harness import Tensor, run_on_network, wait_until

PAYLOAD = np.arange(2**17)


@run_on_network
async def test_failed_allocation_in_the_decoder_closes_the_connection(network):
    client, server = await network.create_pair()
    errors = []
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(lambda loop, context: errors.append(context["exception"]))
    client.send(Tensor(0), PAYLOAD[:8])
    with mock.patch.object(frames, "np", mock.Mock(empty=mock.Mock(side_effect=MemoryError))):
        await wait_until(lambda: errors)
    client.send(Tensor(1))
    with pytest.raises(ConnectionClosed, match="out of memory"):
        await server.receive()
    assert [type(error) for error in errors] == [MemoryError]


@pytest.mark.parametrize("mode", ["ordinary", "bulk", "paced"])
@run_on_network
async def test_later_messages_do_not_complete_a_partly_sent_payload(network, mode):
    client, server = await network.create_pair()
    encrypt = TlsSession.encrypt

    def encrypt_only_headers(session, parts, offset):
        offset = encrypt(session, parts[:1], offset)
        if len(parts) > 1:
            raise MemoryError
        return offset

    rate = 1e7 if mode == "paced" else math.inf
    network.endpoints["bank"].link.set_measured_rates(LinkRates(), rate)
    # The scheduler may write for any connection, so it raises nothing.
    expectation = contextlib.nullcontext() if mode == "paced" else pytest.raises(MemoryError)
    with mock.patch.object(TlsSession, "encrypt", encrypt_only_headers), expectation:
        if mode == "ordinary":
            client.send(Tensor(0), PAYLOAD)
        else:
            client.send_bulk(Tensor(0), PAYLOAD, priority=0)
    assert client.queued_bytes == 0
    client.send(Tensor(1), -PAYLOAD)
    with pytest.raises(ConnectionClosed, match="lost the connection"):
        await server.receive()


def test_lack_of_memory_in_a_callback_gives_the_transient_exit_status(capsys):
    loop = uvloop.new_event_loop()
    with mock.patch("threading.excepthook"), mock.patch("sys.unraisablehook"):
        install_error_handlers(loop)
    loop.call_soon(mock.Mock(side_effect=MemoryError))
    with pytest.raises(SystemExit) as raised:
        loop.run_forever()
    loop.close()
    assert raised.value.code == EXIT_TRANSIENT_FAILURE
    assert capsys.readouterr().err.startswith("error: a system resource is unavailable")


def test_send_thread_starts_after_a_failed_start():
    has_run = threading.Event()

    async def start_twice():
        thread = SendThread(has_run.set)
        failure = mock.patch.object(threading.Thread, "start", side_effect=MemoryError)
        with failure, pytest.raises(MemoryError):
            thread.start()
        thread.start()
        assert has_run.wait(10)
        thread.stop()

    asyncio.run(start_twice())
