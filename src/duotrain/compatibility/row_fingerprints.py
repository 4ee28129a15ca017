"""The hash of all silos' inputs in order, which confirms a positional split in a warm start.

The setup sum of versions 3 to 5 ends with one fingerprint, or two in a warm start. From version 6
it has one, with which an evaluation recognizes the rows of training. From version 7, a second one
ignores their order.
"""

from collections.abc import Mapping, Sequence
from itertools import takewhile

import numpy as np
from numpy.typing import NDArray

from duotrain.config.job import Job
from duotrain.errors import ConfigError
from duotrain.ring.types import Floats, Words

_HASH_MODULUS = 2**64
_HASH_BASE = 0x9E3779B97F4A7C15  # It is 5 modulo 8, so its order is maximal.
_MIXING_FACTOR = np.uint64(0xBF58476D1CE4E5B9)
# Terms of this width sum to less than 2**62, the limit of `truncate`, for 2**14 silos.
_TERM_BITS = 48
# Without the low bits, two runs' fingerprints do not give the hash of a joining silo's table.
DISCARDED_BITS = 28
FINGERPRINT_BITS = _TERM_BITS - DISCARDED_BITS


def count_fingerprints(job: Job) -> int:
    if job.get_rules().hashes_holdout:
        return 1 + job.get_rules().has_unordered_fingerprint
    if not job.get_rules().has_row_fingerprint or not job.data.validation_fraction:
        return 0
    return 1 if job.model.warm_start is None else 2


def hash_each_row(columns: Sequence[Floats]) -> NDArray[np.uint64]:
    hashes = np.ones(len(columns[0]), np.uint64)
    for column in columns:
        hashes += column.view(np.uint64)
        hashes ^= hashes >> np.uint64(32)
        hashes *= _MIXING_FACTOR
    hashes ^= hashes >> np.uint64(32)
    return hashes


def hash_inputs(columns: Sequence[Floats]) -> tuple[int, int]:
    """Return the sums of the rows' hashes, with and without the factor _HASH_BASE ** row_index."""
    hashes = hash_each_row(columns)
    powers = np.full_like(hashes, _HASH_BASE)
    powers[:1] = 1
    return int(hashes @ powers.cumprod()), int(hashes.sum())


def join_row_hashes(row_hash: int, row_count: int, later_hash: int) -> int:
    """Return the hash of a table of `row_count` rows after appending one with `later_hash`."""
    return (row_hash + _shift_row_hash(later_hash, row_count)) % _HASH_MODULUS


def list_fingerprint_terms(
    job: Job, silo_name: str, row_hash: int, row_counts: Mapping[str, int], unordered_hash: int = 0
) -> list[int]:
    """Return a silo's terms for a replay, which does not repeat `check_fingerprint`."""
    # With the total in the exponent, tables of different sizes keep unrelated bits.
    names = [*takewhile(silo_name.__ne__, row_counts), *row_counts]
    term = _shift_row_hash(row_hash, sum(row_counts[name] for name in names)) % 2**_TERM_BITS
    is_unordered = job.get_rules().has_unordered_fingerprint
    second_term = _shift_row_hash(unordered_hash, sum(row_counts.values())) if is_unordered else 0
    return [term, second_term % 2**_TERM_BITS][: count_fingerprints(job)]


def decode_fingerprint(job: Job, released: Words) -> int | None:
    """Return the fingerprint of all silos in the released setup sum, if the run has one."""
    return _decode_word(released[-count]) if (count := count_fingerprints(job)) else None


def list_unordered_fingerprints(job: Job, released: Words) -> tuple[int, ...]:
    """Return the fingerprint that ignores the rows' order and silos, if the run has one."""
    return (_decode_word(released[-1]),) if job.get_rules().has_unordered_fingerprint else ()


def check_fingerprint(job: Job, released: Words, expected: int | None) -> None:
    """Raise ConfigError if a stored setup found other rows than the warm-start file's `expected`.

    The second fingerprint is 0 if the setup compared no silo.
    """
    if count_fingerprints(job) < 2 or job.get_rules().hashes_holdout or expected is None:
        return
    if _decode_word(released[-1]) not in (0, expected):
        raise ConfigError(
            "model.warm_start: validation could use rows of training, as the silos' rows differ in "
            "order or content from those that the file was trained on; start a new run with empty "
            "state directories, data.validation_fraction = 0 and validation files of new rows"
        )


def _decode_word(word: int) -> int:
    return int(word) % 2**64 >> (64 - FINGERPRINT_BITS)


def _shift_row_hash(row_hash: int, row_offset: int) -> int:
    """Return the hash of the same rows if the first has the index `row_offset`."""
    return row_hash * pow(_HASH_BASE, row_offset, _HASH_MODULUS) % _HASH_MODULUS
