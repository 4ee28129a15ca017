"""Creates and inspects self-signed certificates. Only commands import this module, not nodes."""

import secrets
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from duotrain.errors import ConfigError

_CLOCK_SKEW_MARGIN = timedelta(days=1)


@dataclass(frozen=True)
class CertificateInfo:
    """The party name given to `keygen`, the validity period and the SHA-256 fingerprint in hex."""

    name: str
    not_before: datetime
    not_after: datetime
    fingerprint: str


def create_key_and_certificate(name: str, validity: timedelta) -> tuple[bytes, bytes]:
    """Return a P-256 private key and its certificate, both in PEM format.

    The certificate cannot sign others and names no host. Its common name is random, because
    OpenSSL finds a pinned certificate by its subject and a party may have several.
    """
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, name),
            x509.NameAttribute(NameOID.COMMON_NAME, f"duotrain {secrets.token_hex(8)}"),
        ]
    )
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
    now = datetime.now(UTC)
    certificate = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_MARGIN)
        .not_valid_after(now + validity)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .sign(key, hashes.SHA256())
    )
    key_pem = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return key_pem, certificate.public_bytes(serialization.Encoding.PEM)


def inspect_certificate(pem: str) -> CertificateInfo:
    """Parse a certificate that `create_key_and_certificate` made."""
    try:
        certificate = x509.load_pem_x509_certificate(pem.encode())
        (name,) = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)
    except ValueError as error:
        raise ConfigError(
            "not a duotrain certificate; use the certificate.pem that `duotrain keygen` made"
        ) from error
    return CertificateInfo(
        name=str(name.value),
        not_before=certificate.not_valid_before_utc,
        not_after=certificate.not_valid_after_utc,
        fingerprint=certificate.fingerprint(hashes.SHA256()).hex(),
    )
