"""Encrypts a bank's own validation metrics for its replicas, which share its storage key."""

import contextlib
import secrets
from collections.abc import Iterable

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from duotrain.nn.metrics.metric_bounds import BOUND_NAMES, RANKING_METRIC_NAMES
from duotrain.protocol.messages import ENCRYPTED_METRICS_BYTES
from duotrain.ring.prg import Seed

_NONCE_BYTES = 12
_TAG_BYTES = 16
_METRIC_NAMES = (
    *("row_count", "loss", "positive_count", "accuracy", "mean_absolute_error", "r2"),
    *RANKING_METRIC_NAMES,
    *BOUND_NAMES,
)
"""The servers store indexes of this tuple, because the names do not fit into a ciphertext."""


def encrypt_metrics(storage_key: bytes, attempt_id: bytes, metrics: dict[str, float]) -> bytes:
    """Return ENCRYPTED_METRICS_BYTES bytes, so the size shows neither a value nor an absence."""
    nonce = secrets.token_bytes(_NONCE_BYTES)
    content = _encode_metrics(metrics).ljust(ENCRYPTED_METRICS_BYTES - len(nonce) - _TAG_BYTES)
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
                return _decode_metrics(content)
    return {}


def _encode_metrics(metrics: dict[str, float]) -> bytes:
    content = msgspec.msgpack.encode({_METRIC_NAMES.index(name): metrics[name] for name in metrics})
    return len(content).to_bytes(2) + content


def _decode_metrics(content: bytes) -> dict[str, float]:
    if content.startswith(b"{"):  # Release 0.2.0 wrote JSON.
        return dict(msgspec.json.decode(content))
    values = msgspec.msgpack.decode(content[2 : 2 + int.from_bytes(content[:2])])
    return {_METRIC_NAMES[index]: value for index, value in values.items()}


def _create_cipher(storage_key: bytes, attempt_id: bytes) -> AESGCM:
    return AESGCM(Seed(storage_key).derive("own metrics", attempt_id).key)
