"""Outbound connections through the HTTP CONNECT proxy that HTTPS_PROXY names (RFC 9110, 9.3.6)."""

import asyncio
import base64
import contextlib
import ipaddress
import os
import re
import socket
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit

from duotrain.config.consortium import Address, encode_host, is_loopback_host
from duotrain.errors import ConfigError
from duotrain.net.errors import NetworkError, ProxyError, ProxyRefused
from duotrain.net.sockets import AddressFailures, connect_socket, describe_os_error

DIRECT_ENVIRONMENT = {"https_proxy": "", "HTTPS_PROXY": ""}
"""Environment variables with which a process uses no proxy."""
DEFAULT_PORT = 80
RESPONSE_TIMEOUT_SECONDS = 5.0
MAX_RESPONSE_BYTES = 16384

_PREFIX = "the proxy in HTTPS_PROXY"
# Interim (1xx) responses, then the status code and the header fields of the final response.
_RESPONSE_PATTERN = re.compile(
    rb"(?:HTTP/1\.[01] 1\d\d[^\n]*\n(?:[^\r\n]+\r?\n)*\r?\n)*"
    rb"HTTP/1\.[01] ([2-5]\d\d)[^\n]*\n((?:[^\r\n]+\r?\n)*)\r?\n"
)
_SCHEME_PATTERN = re.compile(
    rb"^proxy-authenticate:[ \t]*([\w-]{1,32})", re.IGNORECASE | re.MULTILINE
)
_BASIC_PATTERN = re.compile(rb"^proxy-authenticate:.*\bbasic\b", re.IGNORECASE | re.MULTILINE)


@dataclass(frozen=True)
class HttpProxy:
    """A proxy's address, its Basic credentials in base64 or "", and the entries of NO_PROXY."""

    address: Address
    credentials: str = field(repr=False)
    exclusions: tuple[str, ...]

    def is_bypassed(self, destination: Address) -> bool:
        """Return whether to connect to `destination` directly. No name is resolved."""
        from urllib.request import proxy_bypass_environment  # type: ignore[attr-defined]

        # A proxy on another machine would connect to its own loopback interface.
        if is_loopback_host(destination.host) and not is_loopback_host(self.address.host):
            return True
        return any(
            proxy_bypass_environment(str(destination), {"no": entry.removeprefix("*.")})
            or _is_in_network(destination.host, entry)
            for entry in self.exclusions
        )

    async def open_tunnel(self, destination: Address, failures: AddressFailures) -> socket.socket:
        """Return a socket whose bytes reach `destination`. The proxy resolves its name."""
        try:
            sock = await connect_socket(self.address, "the proxy", failures)
        except NetworkError as error:
            raise ProxyError(f"{_PREFIX} is unreachable: {error}") from error
        with contextlib.ExitStack() as cleanup, failures.record_failure(sock, is_handshake=False):
            cleanup.enter_context(sock)
            try:
                async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
                    status, header_fields = await self._request_tunnel(sock, destination)
            except TimeoutError:
                problem = f"no answer within {RESPONSE_TIMEOUT_SECONDS:g} s"
            except OSError as error:
                problem = describe_os_error(error)
            else:
                if status < 300:
                    cleanup.pop_all()
                    return sock
                if status < 500 or status == 501:
                    raise ProxyRefused(self._describe_refusal(destination, status, header_fields))
                problem = f"status {status}"
            raise NetworkError(
                f"{_PREFIX} ({self.address}) cannot connect to {destination}: {problem}; check "
                "that the server is running and that the proxy can reach it, or add the host to "
                "NO_PROXY"
            )

    async def _request_tunnel(self, sock: socket.socket, destination: Address) -> tuple[int, bytes]:
        """Return the response's status code and header fields.

        A TLS server sends nothing before its client does, so no byte of the tunnel is read.
        """
        target = Address(encode_host(destination.host), destination.port)
        lines = [f"CONNECT {target} HTTP/1.1", f"Host: {target}", "User-Agent: duotrain"]
        if self.credentials:
            lines.append(f"Proxy-Authorization: Basic {self.credentials}")
        loop = asyncio.get_running_loop()
        await loop.sock_sendall(sock, "\r\n".join([*lines, "", ""]).encode())
        response = b""
        while len(response) < MAX_RESPONSE_BYTES and b"HTTP/".startswith(response[:5]):
            if not (chunk := await loop.sock_recv(sock, MAX_RESPONSE_BYTES - len(response))):
                raise ConnectionError("the proxy closed the connection")
            response += chunk
            if match := _RESPONSE_PATTERN.match(response):
                return int(match[1]), match[2]
        raise ProxyRefused(
            f"{_PREFIX} ({self.address}) sent no HTTP response header of at most "
            f"{MAX_RESPONSE_BYTES} bytes; check that this address is an HTTP proxy"
        )

    def _describe_refusal(self, destination: Address, status: int, header_fields: bytes) -> str:
        """The proxy's reason phrase and body are left out, because nothing authenticates them."""
        schemes = b" or ".join(_SCHEME_PATTERN.findall(header_fields)[:4]).decode()
        if status not in (401, 407):  # Tinyproxy answers a wrong password with 401.
            remedy = "ask its operator to allow this host and port, or add the host to NO_PROXY"
        elif schemes and not _BASIC_PATTERN.search(header_fields):
            remedy = (
                f"it requires {schemes} authentication and duotrain supports Basic, so ask its "
                "operator for a Basic account or for an exemption of this machine"
            )
        elif self.credentials:
            remedy = "correct the user name and password in HTTPS_PROXY"
        else:
            remedy = f"set HTTPS_PROXY=http://USER:PASSWORD@{self.address}"
        return (
            f"{_PREFIX} ({self.address}) refused CONNECT {destination} with status {status}; "
            f"{remedy}"
        )


def load_http_proxy() -> HttpProxy | None:
    """Read HTTPS_PROXY and NO_PROXY. No error quotes the URL, which may hold a password."""
    if not (os.environ.get("https_proxy") or os.environ.get("HTTPS_PROXY")):
        return None
    # This module loads `ssl` and `email`, which a node without a proxy does not need.
    from urllib.request import getproxies_environment

    settings = getproxies_environment()
    if not (text := settings.get("https", "").strip()):
        return None
    try:
        url = urlsplit(text if "://" in text else f"http://{text}")
        if url.scheme != "http" or not url.hostname or "@" in url.path + url.query + url.fragment:
            raise ValueError("not the URL of an HTTP proxy")
        address = Address(url.hostname, url.port or DEFAULT_PORT)
    except ValueError:
        raise ConfigError(
            "HTTPS_PROXY is not of the form http://[USER:PASSWORD@]HOST[:PORT]; correct it, with "
            "special characters of the password percent-encoded, or unset it for this process"
        ) from None
    user_info = "" if url.username is None else f"{url.username}:{url.password or ''}"
    credentials = base64.b64encode(unquote_to_bytes(os.fsencode(user_info))).decode()
    return HttpProxy(address, credentials, tuple(settings.get("no", "").replace(",", " ").split()))


def _is_in_network(host: str, network: str) -> bool:
    """Return whether `host` is an IP address in `network`, an IP address or a CIDR range."""
    try:
        return ipaddress.ip_address(host) in ipaddress.ip_network(network, strict=False)
    except ValueError:
        return False
