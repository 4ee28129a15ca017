"""The certificates of one version of the consortium file, as TLS contexts."""

import contextlib

from duotrain.config.consortium import Consortium, Role, decode_certificate
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import Credential, Identity
from duotrain.net.tls import TlsContext


class PinnedCertificates:
    """A node replaces this object as a whole, so no handshake sees a partial reload."""

    def __init__(self, identity: Identity, consortium: Consortium) -> None:
        self.parties_by_certificate: dict[bytes, tuple[str, Role]] = {}
        self.consortium = consortium
        self._credential = select_credential(identity, consortium)
        self.client_context = self._create_context(is_server=False)
        is_silo = consortium.get_party(identity.name)[1] == "silo"
        self._server_context = None if is_silo else self._create_context(is_server=True)

    def get_server_context(self) -> TlsContext:
        if self._server_context is None:
            raise ConfigError("a silo accepts no connections; use a server's identity")
        return self._server_context

    def _create_context(self, is_server: bool) -> TlsContext:
        """Pin every party for a listener. A client parses only the servers' certificates."""
        context = TlsContext(self._credential.key_path, self._credential.password, is_server)
        for party, role in self.consortium.iterate_parties():
            if is_server or role != "silo":
                for der in map(decode_certificate, party.certificates):
                    context.trust_certificate(der, party.name)
                    self.parties_by_certificate[der] = party.name, role
        return context


def select_credential(identity: Identity, consortium: Consortium) -> Credential:
    """Return the newest credential of `identity` that `consortium` pins."""
    party, _ = consortium.get_party(identity.name)
    pinned = set(map(decode_certificate, party.certificates))
    for credential in identity.credentials:
        with contextlib.suppress(ValueError):
            if decode_certificate(credential.certificate) in pinned:
                return credential
    raise ConfigError(
        f"the consortium file lists no certificate of the identity in {identity.directory} for "
        f"{identity.name!r}; add its certificate.pem, or use the party's original identity"
    )
