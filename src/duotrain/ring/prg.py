"""Seeds and the cryptographic pseudorandom generator that expands them into masks and shares."""

import hashlib
import operator
import secrets
from dataclasses import dataclass, field
from typing import Self, SupportsIndex

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from duotrain.ring.kernels import list_instruction_sets
from duotrain.ring.types import WORD_BYTES, Words

SEED_BYTES = 32
FINGERPRINT_BYTES = 16

Label = str | bytes | SupportsIndex

# Both modes give the same keystream. OpenSSL's GCM code is over twice as fast as its CTR code with
# AVX-512, and slower without (journal/pseudorandom-generator.md). The tag is never computed. The
# nonce can be constant because each key produces one stream.
_FIRST_COUNTER = 2  # GCM's counter for its first block of text (NIST SP 800-38D, section 7.1).
_GCM_MODE, _CTR_MODE = modes.GCM(bytes(12)), modes.CTR(_FIRST_COUNTER.to_bytes(16))
_MODE = _GCM_MODE if "avx512" in list_instruction_sets() else _CTR_MODE
_ZERO_BYTES = memoryview(bytes(1 << 16))


@dataclass(frozen=True, slots=True)
class Seed:
    """A 256-bit key. Derivation, fingerprints and streams use it in separate BLAKE2b domains."""

    key: bytes = field(repr=False)

    def __post_init__(self) -> None:
        if len(self.key) != SEED_BYTES:
            raise ValueError(f"a seed key must have {SEED_BYTES} bytes, got {len(self.key)}")

    @classmethod
    def generate(cls) -> Self:
        """Return a new seed from the operating system's random number generator."""
        return cls(secrets.token_bytes(SEED_BYTES))

    def derive(self, *labels: Label) -> "Seed":
        """Return a child seed. Distinct label sequences give independent seeds."""
        message = b"".join(map(_encode_label, labels))
        return Seed(_compute_keyed_hash(self, b"derive", SEED_BYTES, message))

    def get_fingerprint(self) -> bytes:
        """Return a one-way identifier of this seed that is safe to log."""
        return _compute_keyed_hash(self, b"fingerprint", FINGERPRINT_BYTES)


class Stream:
    """The AES-256 counter-mode keystream of a seed, read sequentially as words.

    Two streams of one seed are identical. Drawing more than 64 GiB, GCM's limit, may raise
    ValueError.
    """

    __slots__ = ("_encryptor",)

    def __init__(self, seed: Seed, start_index: int = 0) -> None:
        """The first word drawn is word start_index of the keystream."""
        cipher = algorithms.AES(_compute_keyed_hash(seed, b"stream", SEED_BYTES))
        block_index, skipped_count = divmod(start_index, 2)
        counter = (_FIRST_COUNTER + block_index).to_bytes(16)
        self._encryptor = Cipher(cipher, modes.CTR(counter) if start_index else _MODE).encryptor()
        if skipped_count:
            self._encryptor.update(_ZERO_BYTES[:WORD_BYTES])

    def draw_words(self, shape: int | tuple[int, ...]) -> Words:
        """Return the next words of the keystream as a new writable array."""
        words = np.empty(shape, np.int64)
        byte_count = words.nbytes
        if 0 < byte_count <= len(_ZERO_BYTES):  # A task with a few rows pays mostly for overhead.
            self._encryptor.update_into(_ZERO_BYTES[:byte_count], words.data.cast("B"))
        elif byte_count:
            output = words.data.cast("B")
            for offset in range(0, len(output), len(_ZERO_BYTES)):
                self._encryptor.update_into(_ZERO_BYTES[: len(output) - offset], output[offset:])
        return words


def _compute_keyed_hash(seed: Seed, domain: bytes, size: int, message: bytes = b"") -> bytes:
    return hashlib.blake2b(message, key=seed.key, person=domain, digest_size=size).digest()


def _encode_label(label: Label) -> bytes:
    """Prefix `label` with its type and length, so that concatenated labels are unambiguous."""
    if isinstance(label, str):
        encoded = label.encode()
        return b"s%d:%b" % (len(encoded), encoded)
    if isinstance(label, bytes):
        return b"b%d:%b" % (len(label), label)
    return b"i%d;" % operator.index(label)
