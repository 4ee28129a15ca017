"""Signatures with an identity's key."""

from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from duotrain.net.identities.identity import Credential, generate_identity
from duotrain.net.identities.signatures import sign_message, verify_signature


def create_credential(key, path):
    subject, now = x509.Name.from_rfc4514_string("CN=alpha"), datetime.now(UTC)
    builder = x509.CertificateBuilder(
        subject, subject, key.public_key(), 1, now, now + timedelta(1)
    )
    pem = serialization.Encoding.PEM
    path.write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return Credential(builder.sign(key, hashes.SHA256()).public_bytes(pem).decode(), path)


@pytest.mark.parametrize("curve", [ec.SECP256R1(), ec.SECP521R1(), None])
def test_signature_binds_key_purpose_and_message(tmp_path, curve):
    key = ec.generate_private_key(curve) if curve else rsa.generate_private_key(65537, 2048)
    credential = create_credential(key, tmp_path / "key.pem")
    signature = sign_message(credential, "test 1", b"message")
    assert verify_signature(credential.certificate, "test 1", b"message", signature)
    assert not verify_signature(credential.certificate, "test 2", b"message", signature)
    assert not verify_signature(credential.certificate, "test 1", b"other", signature)
    assert not verify_signature(credential.certificate, "test 1", b"message", signature[:-1])
    other_certificate = generate_identity("beta", tmp_path / "beta").certificate
    assert not verify_signature(other_certificate, "test 1", b"message", signature)
    assert not verify_signature("no certificate", "test 1", b"message", signature)
