"""A silo accepts no command in a session before it has checked that session's configs."""

import asyncio
from unittest import mock

import pytest

from duotrain.protocol import messages
from duotrain.silo.session import SiloSession
from support.node_harness import RecordingConnection, wait_until

ATTEMPT = messages.Attempt(bytes(32), "checkpoint", 1, 0, [b""], [0], [], [], [])


@pytest.mark.parametrize(
    "message", [messages.Announce(ATTEMPT, b"", b""), messages.Ping(), messages.Members([[1], [1]])]
)
def test_command_before_the_session_configs_ends_the_session(message):
    node, computation = mock.MagicMock(), mock.Mock()  # An earlier session has set its context.

    async def send_command():
        orchestrator = RecordingConnection("orchestrator")
        orchestrator.peer_role = "orchestrator"
        finders = [
            mock.Mock(connect_active=mock.AsyncMock(return_value=orchestrator)),
            mock.Mock(connect_active=lambda hello: asyncio.Event().wait()),
        ]
        hello = mock.Mock(failed_check=node.checks.file.failure)
        session = SiloSession(node, mock.Mock(), computation)
        task = asyncio.create_task(session.run(finders, hello))
        await wait_until(lambda: hasattr(orchestrator, "handler"))
        orchestrator.handler(message, None)
        assert orchestrator.is_closed
        await task

    asyncio.run(send_command())
    assert computation.mock_calls == [mock.call.end_attempts()]
