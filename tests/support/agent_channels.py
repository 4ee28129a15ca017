"""Two agents' channels on a socket pair."""

import asyncio
import socket

from duotrain.agent.channel import Channel, accept_channel
from duotrain.agent.tls_socket import open_tls_socket


async def connect_channels(client, server):
    """Return the channels of the members `client` and `server`."""
    client_socket, server_socket = socket.socketpair()
    tls_socket, server_channel = await asyncio.gather(
        open_tls_socket(client_socket, client.pinned_certificates.client_context),
        accept_channel(server, server_socket),
    )
    return Channel(client, tls_socket), server_channel
