"""Signs with an identity's TLS key, and verifies with a certificate of the consortium file.

EC keys use ECDSA and RSA keys use PSS, both with SHA-256. A signature is valid for one `purpose`,
and its input cannot be that of a TLS handshake's signature, which begins with spaces.
"""

import functools
import hashlib

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa

from duotrain.config.consortium import decode_certificate
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import Credential

_PSS = padding.PSS(padding.MGF1(hashes.SHA256()), padding.PSS.DIGEST_LENGTH)


def sign_message(credential: Credential, purpose: str, message: bytes) -> bytes:
    """Return the signature of `message`. `purpose` names its format, such as "evidence 1"."""
    content = _add_purpose(purpose, message)
    key = _load_private_key(credential)
    if isinstance(key, rsa.RSAPrivateKey):
        return key.sign(content, _PSS, hashes.SHA256())
    return key.sign(content, ec.ECDSA(hashes.SHA256()))


def verify_signature(certificate: str, purpose: str, message: bytes, signature: bytes) -> bool:
    """Return whether the key of the PEM `certificate` made `signature`. Expiry is not checked."""
    content = _add_purpose(purpose, message)
    try:
        key = x509.load_pem_x509_certificate(certificate.encode()).public_key()
        if isinstance(key, rsa.RSAPublicKey):
            key.verify(signature, content, _PSS, hashes.SHA256())
        elif isinstance(key, ec.EllipticCurvePublicKey):
            key.verify(signature, content, ec.ECDSA(hashes.SHA256()))
        else:
            return False
    except (InvalidSignature, UnsupportedAlgorithm, ValueError):
        return False
    return True


def compute_fingerprint(certificate: str) -> str:
    """Return the hexadecimal SHA-256 of the PEM `certificate`, as `keygen` prints it."""
    return hashlib.sha256(decode_certificate(certificate)).hexdigest()


def _add_purpose(purpose: str, message: bytes) -> bytes:
    return b"duotrain signature\0" + purpose.encode() + b"\0" + message


@functools.lru_cache(maxsize=4)
def _load_private_key(credential: Credential) -> ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey:
    path, password = credential.key_path, getattr(credential, "password", None)
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey):
        raise ConfigError(f"{path} holds no EC or RSA private key; restore it from a backup")
    return key
