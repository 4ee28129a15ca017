"""Creates and inspects certificates and signing requests. Nodes do not import this module."""

import base64
import codecs
import contextlib
import re
import secrets
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TypeAlias

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import pkcs7
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from duotrain.errors import ConfigError
from duotrain.net.tls import compute_name_hashes

_CLOCK_SKEW_MARGIN = timedelta(days=1)
MAX_CHAIN_BYTES = 65536
MIN_RSA_BITS = 2048
_TLS_CURVES = (ec.SECP256R1, ec.SECP384R1, ec.SECP521R1)
_USAGES = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH])
_PEM_BODY_PATTERN = re.compile(rb"-----BEGIN [^-]+-----([^-]+)-----END ")
_CERTIFICATE_BOUNDARY_PATTERN = re.compile(rb"(?:BEGIN|END) (?:[A-Z0-9 ]*CERTIFICATE|PKCS7)-")
_NOT_A_CERTIFICATE = (
    "not a duotrain certificate; use the certificate.pem that `duotrain keygen` made, or a "
    "CA's certificate in PEM, DER or PKCS #7 format"
)

PrivateKey: TypeAlias = ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey


@dataclass(frozen=True)
class CertificateInfo:
    """The subject's organization or else common name, the validity and the SHA-256 fingerprint."""

    name: str
    not_before: datetime
    not_after: datetime
    fingerprint: str


def create_key_and_certificate(name: str, validity: timedelta) -> tuple[PrivateKey, str]:
    """Return a P-256 private key and its self-signed certificate in PEM format.

    The certificate cannot sign others and names no host. Its common name is random, so that a
    party's certificates have distinct subjects.
    """
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _create_subject(name)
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
        .add_extension(_USAGES, critical=False)
        .sign(key, hashes.SHA256())
    )
    return key, _encode_certificate(certificate)


def encode_private_key(key: PrivateKey, password: bytes | None) -> bytes:
    """Return `key` as PKCS #8 in PEM format."""
    encryption = (
        serialization.BestAvailableEncryption(password)
        if password
        else serialization.NoEncryption()
    )
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, encryption
    )


def read_private_key(path: Path, password: bytes | None) -> PrivateKey:
    """Read a PEM private key of a type that TLS 1.3 supports."""
    try:
        key = serialization.load_pem_private_key(convert_utf16(path.read_bytes()), password)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        raise ConfigError(f"{path} holds no usable private key; pass one in PEM format") from None
    if isinstance(key, rsa.RSAPrivateKey) and key.key_size >= MIN_RSA_BITS:
        return key
    if isinstance(key, ec.EllipticCurvePrivateKey) and isinstance(key.curve, _TLS_CURVES):
        return key
    raise ConfigError(
        f"the key in {path} is not supported; use RSA with at least {MIN_RSA_BITS} bits, "
        "or EC with P-256, P-384 or P-521"
    )


def create_signing_request(name: str, key: PrivateKey) -> bytes:
    """Return a PKCS #10 request in PEM format for the party `name`."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(_create_subject(name))
    request = builder.add_extension(_USAGES, critical=False).sign(key, hashes.SHA256())
    return request.public_bytes(serialization.Encoding.PEM)


def parse_leaf_certificate(content: bytes, path: Path) -> str:
    """Return, in PEM format, the one certificate in `content` that has issued no other."""
    chain = set(_parse_chain(content))
    if not chain:
        raise ConfigError(f"{path}: {_NOT_A_CERTIFICATE}")
    # `cryptography` cannot decode a name with Latin-1 text in a TeletexString.
    names = {
        item: compute_name_hashes(item.public_bytes(serialization.Encoding.DER)) for item in chain
    }
    issuers = {issuer for subject, issuer in names.values() if issuer != subject}
    leaves = [item for item, (subject, _) in names.items() if subject not in issuers]
    if len(leaves) != 1:
        raise ConfigError(f"{path} holds {len(leaves)} leaf certificates; use one file for each")
    return _encode_certificate(leaves[0])


def check_validity_period(pem: str, path: Path) -> None:
    """A node presents its newest pinned certificate, so an invalid one would disconnect it."""
    info, now = inspect_certificate(pem), datetime.now(UTC)
    if info.not_after < now:
        raise ConfigError(f"{path} expired on {info.not_after:%F}; have the CA issue a new one")
    if info.not_before > now:
        raise ConfigError(
            f"{path} is valid only from {info.not_before:%F %T} UTC; install it after that time, "
            "or check the clock"
        )


def has_expired(pem: str) -> bool:
    return inspect_certificate(pem).not_after < datetime.now(UTC)


def matches_private_key(pem: str, key: PrivateKey) -> bool:
    """Return whether the certificate `pem` holds the public key of `key`."""
    return x509.load_pem_x509_certificate(pem.encode()).public_key() == key.public_key()


def inspect_certificate(pem: str) -> CertificateInfo:
    """Parse one PEM certificate. Its `name` is empty if the subject has no decodable one."""
    try:
        certificate = x509.load_pem_x509_certificate(pem.encode())
    except ValueError as error:
        raise ConfigError(_NOT_A_CERTIFICATE) from error
    try:
        get_attributes = certificate.subject.get_attributes_for_oid
        names = get_attributes(NameOID.ORGANIZATION_NAME) or get_attributes(NameOID.COMMON_NAME)
    except ValueError:
        names = []
    return CertificateInfo(
        name=str(names[0].value) if names else "",
        not_before=certificate.not_valid_before_utc,
        not_after=certificate.not_valid_after_utc,
        fingerprint=certificate.fingerprint(hashes.SHA256()).hex(),
    )


def convert_utf16(content: bytes) -> bytes:
    """Return `content` in UTF-8 if it is UTF-16 text, as from PowerShell's `>`."""
    is_utf16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return content.decode("utf-16", "replace").encode() if is_utf16 else content


def _create_subject(name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, name),
            x509.NameAttribute(NameOID.COMMON_NAME, f"duotrain {secrets.token_hex(8)}"),
        ]
    )


def _encode_certificate(certificate: x509.Certificate) -> str:
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def _parse_chain(content: bytes) -> list[x509.Certificate]:
    """PEM labels are ignored, because a Windows CA labels its PKCS #7 chain `CERTIFICATE`.

    Return nothing if a certificate's block is damaged, because its issuer would pass for the leaf.
    """
    if chain := _parse_der(content):
        return chain
    text, blocks = convert_utf16(content), []
    for body in _PEM_BODY_PATTERN.findall(text) or [text]:
        with contextlib.suppress(ValueError):
            if block := _parse_der(base64.b64decode(body)):
                blocks.append(block)
    if len(_CERTIFICATE_BOUNDARY_PATTERN.findall(text)) > 2 * len(blocks):
        return []
    return [certificate for block in blocks for certificate in block]


def _parse_der(content: bytes) -> list[x509.Certificate]:
    with contextlib.suppress(ValueError):
        return [x509.load_der_x509_certificate(content)]
    with contextlib.suppress(ValueError, UnsupportedAlgorithm):
        return pkcs7.load_der_pkcs7_certificates(content)
    return []
