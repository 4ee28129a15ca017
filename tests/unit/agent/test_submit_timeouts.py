"""A submission outlasts a frozen proxy, a slow agent and a slow link."""

import asyncio
from unittest import mock

import pytest

from duotrain.agent import submitter
from duotrain.agent.channel import TIMEOUT_SECONDS, SubmitReply, SubmitRequest
from duotrain.net.errors import ConnectionClosed


@pytest.mark.parametrize(("frozen_count", "handshake_seconds"), [(2, 0), (0, 20)])
def test_submission_outlasts_frozen_proxies_and_slow_agents(
    monkeypatch, frozen_count, handshake_seconds
):
    clock, delays = mock.Mock(return_value=0.0), [float("inf")] * frozen_count
    channel = mock.AsyncMock(close=mock.Mock(), **{"receive_message.return_value": SubmitReply()})

    async def open_channel(_member, _name, max_handshake_seconds=TIMEOUT_SECONDS):
        timeout_seconds = min(max_handshake_seconds, TIMEOUT_SECONDS)
        if (delays.pop() if delays else handshake_seconds) > timeout_seconds:
            clock.return_value += timeout_seconds + 0.01
            raise ConnectionClosed("no answer")
        return channel

    monkeypatch.setattr(submitter, "time", mock.Mock(monotonic=clock))
    monkeypatch.setattr(submitter, "open_channel", open_channel)
    monkeypatch.setattr(submitter, "RETRY_DELAY_SECONDS", 0)
    member = mock.Mock(agent_addresses=["north", "south"])
    asyncio.run(submitter._send_request(member, SubmitRequest([])))
    assert channel.send_message.await_count == 2


def test_second_server_gets_a_sweep_whose_upload_exceeds_the_idle_timeout(monkeypatch):
    clock, receiver_names = mock.Mock(return_value=0.0), []

    async def open_channel(_member, name, _max_handshake_seconds=TIMEOUT_SECONDS):
        async def send_message(_):
            if clock() > open_time + TIMEOUT_SECONDS:
                raise ConnectionClosed("the connection was closed")
            clock.return_value += 2 * TIMEOUT_SECONDS
            receiver_names.append(name)

        open_time, receive_message = clock(), mock.AsyncMock(return_value=SubmitReply())
        return mock.Mock(send_message=send_message, receive_message=receive_message)

    monkeypatch.setattr(submitter, "time", mock.Mock(monotonic=clock))
    monkeypatch.setattr(submitter, "open_channel", open_channel)
    member = mock.Mock(agent_addresses=["north", "south"])
    asyncio.run(submitter._send_request(member, SubmitRequest([])))
    assert receiver_names == ["north", "south"]
