"""The setup's comparison of all banks' buckets from `data/code_collisions.py`, on shares.

The n entries of a bucket have equal hashes h exactly if n * sum(h**2) equals sum(h)**2.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from duotrain.config.job import Job
from duotrain.data.cell_forms import list_compared_columns
from duotrain.data.code_collisions import BUCKET_COUNT, BUCKET_STARTS, SHARED_KINDS, BucketEntry
from duotrain.errors import ConfigError
from duotrain.mpc.engine import Engine, T
from duotrain.ring.types import Words

_FIELD_COUNT = 6
# For fewer than 2**16 banks, each difference is below 2**63.
_DIFFERENCE_BITS, _COUNT_BITS = 63, 8


def count_collision_words(job: Job) -> int:
    """An evaluation compares nothing, because it cannot change the model's categories."""
    is_compared = job.get_rules().compares_code_spellings and not job.training.is_evaluation
    return is_compared * _FIELD_COUNT * len(list_compared_columns(job)) * BUCKET_COUNT


def create_collision_term(
    job: Job, entries_by_column: Mapping[str, Sequence[BucketEntry]]
) -> Words:
    names = list_compared_columns(job) if count_collision_words(job) else []
    term = np.zeros((_FIELD_COUNT, len(names), BUCKET_COUNT), np.int64)
    for column_index, name in enumerate(names):
        for bucket_index, first, second, spelling in entries_by_column.get(name, ()):
            fields = 1, first, second, spelling, first**2 + second**2, spelling**2
            term[:, column_index, bucket_index] = fields
    return term.ravel()


async def compare_buckets(engine: Engine[T], summed_terms: T) -> T:
    """Return each column's bit for each of SHARED_KINDS, and zeros up to the input's size."""
    fields = (await engine.mask(summed_terms)).reshape((_FIELD_COUNT, -1))
    count, first, second, spelling, text_squares, spelling_squares = (
        fields[index] for index in range(_FIELD_COUNT)
    )
    multiply = engine.multiply
    differences = [
        multiply(count, text_squares) - multiply(first, first) - multiply(second, second),
        multiply(count, spelling_squares) - multiply(spelling, spelling),
    ]
    differs = await engine.is_positive(engine.concatenate(differences), _DIFFERENCE_BITS)
    differs = differs.reshape((2, -1))
    collisions = await engine.is_positive(differs[1] - differs[0], _COUNT_BITS)
    collisions = collisions.reshape((-1, BUCKET_COUNT))
    counts = [
        collisions[:, start : start + kind.bucket_count].sum(1)
        for start, kind in zip(BUCKET_STARTS, SHARED_KINDS, strict=True)
    ]
    bits = await engine.is_positive(engine.concatenate(counts), _COUNT_BITS)
    return engine.concatenate([bits, summed_terms[bits.shape[0] :] * 0])


def check_bucket_collisions(job: Job, words: Words) -> None:
    """Raise ConfigError if `words`, the result of `compare_buckets`, has a collision."""
    names = list_compared_columns(job)
    for index in np.flatnonzero(words):
        kind_index, column_index = divmod(int(index), len(names))
        kind = SHARED_KINDS[kind_index]
        raise ConfigError(
            f"in the banks' training files, column {names[column_index]!r} has "
            f"{kind.description}. They would be one category; {kind.remedy}. In a warm start, "
            "which keeps its model's settings, export one spelling in every file. Then start a "
            "new run with empty state directories"
        )
