"""Encrypts a bank's own validation metrics for its replicas, which share its storage key."""

import contextlib
import secrets
from collections.abc import Iterable

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from duotrain.protocol.messages import ENCRYPTED_METRICS_BYTES
from duotrain.ring.prg import Seed

_NONCE_BYTES = 12
_TAG_BYTES = 16


def encrypt_metrics(storage_key: bytes, attempt_id: bytes, metrics: dict[str, float]) -> bytes:
    """Return ENCRYPTED_METRICS_BYTES bytes, so the size shows neither a value nor an absence."""
    nonce = secrets.token_bytes(_NONCE_BYTES)
    content = msgspec.json.encode(metrics).ljust(ENCRYPTED_METRICS_BYTES - len(nonce) - _TAG_BYTES)
    return nonce + _create_cipher(storage_key, attempt_id).encrypt(nonce, content, None)


def decrypt_metrics(
    storage_key: bytes, attempt_id: bytes, ciphertexts: Iterable[bytes]
) -> dict[str, float]:
    """Return the metrics in the first authentic ciphertext of attempt_id, or else no metrics."""
    cipher = _create_cipher(storage_key, attempt_id)
    for ciphertext in ciphertexts:
        if len(ciphertext) == ENCRYPTED_METRICS_BYTES:
            with contextlib.suppress(InvalidTag):
                content = cipher.decrypt(ciphertext[:_NONCE_BYTES], ciphertext[_NONCE_BYTES:], None)
                return dict(msgspec.json.decode(content))
    return {}


def _create_cipher(storage_key: bytes, attempt_id: bytes) -> AESGCM:
    return AESGCM(Seed(storage_key).derive("own metrics", attempt_id).key)
