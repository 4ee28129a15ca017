"""Chooses how a node reaches a server's process: directly, or through one or two proxies.

A server with a public address has a routing proxy there, which forwards each TCP connection by
the TLS server name. The client's own network may also require an HTTP CONNECT proxy. Neither
terminates TLS, so neither is trusted. Only silos use them, because a proxy's delay would add to
every round between the servers (journal/proxies.md).
"""

import contextlib
import functools
import hashlib
import ipaddress
import socket
from typing import NamedTuple

from duotrain.config.consortium import Address, Consortium, encode_host
from duotrain.net.proxies.http_proxy import HttpProxy, load_http_proxy
from duotrain.net.sockets import AddressFailures, connect_socket

_PLACEHOLDER_DOMAIN = "duotrain.invalid"


class NetworkPath(NamedTuple):
    """The proxies, if any, between a client and the process that listens at `address`."""

    address: Address
    routing_proxy: Address | None = None
    http_proxy: HttpProxy | None = None

    def __str__(self) -> str:
        text = str(self.address)
        if self.routing_proxy is not None:
            text += f" behind {self.routing_proxy}"
        if self.http_proxy is not None:
            text += f" through the proxy {self.http_proxy.address}"
        return text

    @property
    def destination(self) -> Address:
        """The address that the client or its HTTP proxy connects to."""
        return self.routing_proxy or self.address

    @property
    def tls_name(self) -> str | None:
        """The TLS server name, which only a routing proxy needs."""
        return get_tls_name(self.routing_proxy, self.address) if self.routing_proxy else None

    async def open_socket(self) -> socket.socket:
        """Return a socket whose bytes reach `destination`."""
        failures = _get_address_failures(self)
        if self.http_proxy is not None:
            return await self.http_proxy.open_tunnel(self.destination, failures)
        description = "the server's routing proxy" if self.routing_proxy else "the node"
        return await connect_socket(self.destination, description, failures)

    def record_failure(self, sock: socket.socket) -> contextlib.AbstractContextManager[None]:
        """After a NetworkError in the block, `open_socket` prefers another IP address."""
        return _get_address_failures(self).record_failure(sock)


@functools.cache
def _get_address_failures(path: NetworkPath) -> AddressFailures:
    """One per path, so that a lost process does not move its neighbors to another proxy."""
    return AddressFailures()


class Router:
    """Finds the paths from one node, with the proxy settings of the environment.

    Callers name a process by its address in `consortium`, the file that the node started with.
    """

    def __init__(self, consortium: Consortium, is_silo: bool) -> None:
        self._initial_servers = consortium.servers
        self._is_silo = is_silo
        self._http_proxy = load_http_proxy() if is_silo else None
        self._paths: dict[Address, NetworkPath] = {}
        self.update_addresses(consortium)

    def update_addresses(self, consortium: Consortium) -> None:
        """Lead later connections to the address that `consortium` has for each process."""
        for initial, server in zip(self._initial_servers, consortium.servers, strict=True):
            addresses = server.get_process_addresses()
            routing_proxy = server.public_address if self._is_silo else None
            for label, address in initial.get_process_addresses().items():
                self._paths[address] = NetworkPath(addresses.get(label, address), routing_proxy)

    def find_path(self, address: Address) -> NetworkPath:
        """Return the current path to the process whose initial address is `address`."""
        path = self._paths.get(address, NetworkPath(address))
        if self._http_proxy is None or self._http_proxy.is_bypassed(path.destination):
            return path
        return path._replace(http_proxy=self._http_proxy)


def get_tls_name(public_address: Address, address: Address) -> str:
    """Return the TLS server name that selects the process at `address`.

    It derives from the address and not from the process's role, so that concurrent runs can share
    a public address. It is a subdomain of the public host, which a firewall can allow by suffix.
    RFC 6066, section 3, forbids an IP address in it.
    """
    try:
        ipaddress.ip_address(public_address.host)
        domain = _PLACEHOLDER_DOMAIN
    except ValueError:
        domain = encode_host(public_address.host).lower().removesuffix(".")
    return f"node-{hashlib.sha256(str(address).encode()).hexdigest()[:16]}.{domain}"
