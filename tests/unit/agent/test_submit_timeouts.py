"""A frozen proxy leaves a submission enough time for the next IP address."""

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
