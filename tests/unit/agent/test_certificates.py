"""Agents accept the same certificates as nodes, and say why they refuse one."""

import asyncio
import contextlib
import socket
from unittest import mock

import pytest

from duotrain.agent import channel, replication
from duotrain.agent.service import Agent
from duotrain.agent.store import StatementStore
from duotrain.config.consortium import Address
from duotrain.net import listener
from duotrain.net.errors import ConnectionClosed, PeerRefused
from duotrain.net.identities import certificates
from support.agent_channels import connect_channels
from support.agent_harness import ALPHA, BETA, GAMMA
from support.certificate_authority import CertificateAuthority, create_key


def install_certificate(files, name, day_count=90):
    """The certificate's only extended key usage is serverAuth."""
    directory, key = files.get_identity_directory(name), create_key("ec")
    with mock.patch.object(certificates, "check_validity_period"):
        CertificateAuthority(name).certify_key(directory, key, day_count=day_count)
    files.write_consortium([ALPHA, BETA])


@contextlib.asynccontextmanager
async def serve_north(files, north, client):
    """Yield once `client` has the address of a listening agent of north."""
    replicator = replication.Replicator(north, StatementStore(files.directory, "north"), print)
    with socket.create_server(("127.0.0.1", 0)) as sock:
        client.agent_addresses["north"] = Address(*sock.getsockname())
        with mock.patch.object(replication, "bind_socket", mock.AsyncMock(return_value=sock)):
            task = asyncio.create_task(replicator._accept_clients())
            try:
                yield
            finally:
                task.cancel()
                await asyncio.wait([task])


def test_extended_key_usage_is_ignored(files):
    install_certificate(files, ALPHA)

    async def exchange_message():
        client, server = await connect_channels(*map(files.load_settings, (ALPHA, "north")))
        with contextlib.closing(client), contextlib.closing(server):
            await client.send_message(channel.SubmitReply())
            return server.peer_name, await server.receive_message()

    assert asyncio.run(exchange_message()) == (ALPHA, channel.SubmitReply())


def test_own_expired_certificate_is_named(files):
    install_certificate(files, ALPHA, day_count=-1)
    with pytest.raises(PeerRefused, match=f"certificate of {ALPHA} expired on .* --rotate"):
        asyncio.run(channel.open_channel(files.load_settings(ALPHA), "north"))


def test_expiry_is_announced(files, caplog):
    install_certificate(files, ALPHA, day_count=10)
    agent = Agent(files.load_settings("north"), StatementStore(files.directory, "north"))

    async def run_until_warning():
        task = asyncio.create_task(agent._log_expiry_warnings())
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(run_until_warning())
    assert f"certificate of {ALPHA} expires in 10 days" in caplog.text


def test_unknown_certificate_is_named_on_both_sides(files, caplog):
    north = files.load_settings("north")
    files.write_consortium([ALPHA, GAMMA])
    gamma = files.load_settings(GAMMA)

    async def connect_twice():
        async with serve_north(files, north, gamma):
            for _ in range(2):
                with contextlib.closing(await channel.open_channel(gamma, "north")) as client:
                    await client.send_message(channel.Inventory(b""))
                    with pytest.raises(ConnectionClosed, match="party's certificate is unknown"):
                        await client.receive_message()
            while "its certificate is unknown" not in caplog.text:
                await asyncio.sleep(0.002)

    asyncio.run(asyncio.wait_for(connect_twice(), 60))
    assert caplog.text.count("refused a client at 127.0.0.1") == 1


def test_client_is_dropped_close_to_the_limit_on_open_files(files, monkeypatch):
    monkeypatch.setattr(listener, "RESERVED_FILE_COUNT", 2**62)
    alpha = files.load_settings(ALPHA)

    async def connect_client():
        async with serve_north(files, files.load_settings("north"), alpha):
            await channel.open_channel(alpha, "north")

    with pytest.raises(ConnectionClosed, match="the connection was closed"):
        asyncio.run(connect_client())
