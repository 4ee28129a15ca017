"""Public pseudorandom values that every party derives from the job's seed.

They determine initial weights, row order, category buckets and dropout. They are stateless and
identical on all platforms. They are not secret, so they must never mask a value.
"""

from duotrain.ring._native import draw_row_uniforms, hash_words, permute_indexes
from duotrain.ring.prg import SEED_BYTES, Label, Seed

__all__ = ["derive_key", "derive_public_seed", "draw_row_uniforms", "hash_words", "permute_indexes"]

_PUBLIC_ROOT = Seed(bytes(SEED_BYTES))


def derive_public_seed(job_seed: int, *labels: Label) -> Seed:
    """Return the seed that `job_seed` and `labels` identify."""
    return _PUBLIC_ROOT.derive(job_seed, *labels)


def derive_key(job_seed: int, *labels: Label) -> int:
    """Return a key in range(2**63) for hash_words, draw_row_uniforms or permute_indexes."""
    return int.from_bytes(derive_public_seed(job_seed, *labels).key[:8], "little") >> 1
