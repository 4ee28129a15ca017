"""Errors of the transport. Their messages never quote bytes of a frame."""

from duotrain.errors import DuotrainError


class NetworkError(DuotrainError):
    """An address cannot be bound or reached, or a message exceeds a frame limit."""


class UnresolvedHost(NetworkError):
    """A host name has no IP address, or DNS does not answer."""


class ProxyError(NetworkError):
    """This party's HTTP proxy is unreachable, or refuses."""


class ProxyRefused(ProxyError):
    """This party's HTTP proxy denied a connection, because of its policy or the credentials."""


class ConnectionClosed(NetworkError):
    """The connection has ended. `reason` says why."""

    is_transient = True

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.reason = reason


class PeerRefused(ConnectionClosed):
    """One side ended the connection on purpose, because of a certificate, a job or a frame."""

    is_transient = False


class ProtocolError(Exception):
    """The peer's bytes violate TLS or the frame format. It never leaves this package."""
