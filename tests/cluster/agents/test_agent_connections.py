"""What an operator sees when an agent cannot connect, or cannot listen."""

import asyncio
import signal
import socket

import pytest

from duotrain.agent import channel
from duotrain.net.errors import ConnectionClosed
from duotrain.system.exit_status import EXIT_TRANSIENT_FAILURE
from support.agent_channels import connect_channels
from support.agent_harness import ALPHA, create_agent_consortium
from support.cluster_harness import TIMEOUT_SECONDS, run_cli, wait_until


@pytest.fixture
def agents(tmp_path):
    with create_agent_consortium(tmp_path) as consortium:
        yield consortium


@pytest.mark.cluster
def test_commands_and_log_show_a_lost_connection_and_its_return(agents):
    agents.write_policy(ALPHA, approval="manual")
    for name in "north", "south", ALPHA:
        agents.start_agent(name)
    (run_id,) = agents.submit_job()
    agents.wait_for_run(ALPHA, run_id, "pending", lambda run: "manual" in run.reason)

    def read_warning(*arguments):
        return run_cli(*arguments, "--state-dir", agents.get_state_directory(ALPHA)).stderr

    agents.stop_agent("south", signal.SIGKILL)
    wait_until(lambda: "no connection to that of south" in read_warning("runs"), "warning")
    assert "no connection to that of south" in read_warning("cancel", run_id)
    agents.start_agent("south")
    wait_until(lambda: not read_warning("runs"), "end of the warning")
    lines = (agents.directory / f"{ALPHA}.log").read_text().splitlines()
    assert "synchronized with" in [line for line in lines if "agent of south" in line][-1]


def test_message_to_a_peer_that_reads_nothing_times_out(agents, monkeypatch):
    async def send_large_message():
        sender, receiver = await connect_channels(*map(agents.load_settings, (ALPHA, "north")))
        monkeypatch.setattr(channel, "TIMEOUT_SECONDS", 0.01)
        with pytest.raises(ConnectionClosed, match="no answer"):
            await asyncio.wait_for(
                sender.send_message(channel.Inventory(bytes(2**23))), TIMEOUT_SECONDS
            )
        sender._socket._writer.transport.abort()
        receiver.close()

    asyncio.run(send_large_message())


@pytest.mark.cluster
def test_agent_whose_port_is_in_use_exits_with_the_transient_status(agents):
    with socket.create_server(agents.load_settings("north").agent_addresses["north"]):
        agents.start_agent("north")
        assert agents.processes["north"].wait(TIMEOUT_SECONDS) == EXIT_TRANSIENT_FAILURE
