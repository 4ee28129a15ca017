"""The setup's comparison of all banks' flags from `data/code_spellings.py`, on shares."""

from collections.abc import Mapping, Sequence

import numpy as np

from duotrain.config.job import Job
from duotrain.data.cell_forms import list_compared_columns
from duotrain.data.code_spellings import (
    BOOLEAN_GROUP_COUNT,
    FLAG_COUNT,
    GROUP_COUNT,
    GROUP_SIZE,
    OTHER_VALUE_FLAG,
)
from duotrain.errors import ConfigError
from duotrain.mpc.engine import Engine, T
from duotrain.ring.types import Words

_SILO_COUNT_BITS, _FLAG_COUNT_BITS = 28, 8
_BOOLEAN_PROBLEM = (
    "two spellings of one boolean, like F and N, beside other values. They would be one category; "
    'use one spelling, or set type = "text" for this column in the job if they are codes'
)
_PADDING_PROBLEM = (
    "numbers with different leading zeros, like 007 and 7. They would be one category; set "
    'type = "integer" for this column in the job if they are numbers, or "text" if they are codes'
)
_PROBLEMS = _BOOLEAN_PROBLEM, _PADDING_PROBLEM


def count_spelling_words(job: Job) -> int:
    return len(list_compared_columns(job)) * FLAG_COUNT * job.get_rules().compares_code_spellings


def create_spelling_term(job: Job, flags_by_column: Mapping[str, Sequence[int]]) -> Words:
    names = list_compared_columns(job) if count_spelling_words(job) else []
    term = np.zeros((len(names), FLAG_COUNT), np.int64)
    for index, name in enumerate(names):
        term[index, list(flags_by_column.get(name, ()))] = 1
    return term.ravel()


async def compare_spellings(engine: Engine[T], summed_terms: T) -> T:
    """Return each column's bit for each of _PROBLEMS, and zeros up to the input's size."""
    flags = (await engine.is_positive(summed_terms, _SILO_COUNT_BITS)).reshape((-1, FLAG_COUNT))
    spelling_counts = flags[:, :OTHER_VALUE_FLAG].reshape((-1, GROUP_SIZE)).sum(1)
    conflicts = await engine.is_positive(engine.add_constant(spelling_counts, -1), _FLAG_COUNT_BITS)
    conflicts = conflicts.reshape((-1, GROUP_COUNT))
    # In a column of only booleans, this offsets any count of conflicts.
    offsets = engine.add_constant(flags[:, OTHER_VALUE_FLAG], -1) * BOOLEAN_GROUP_COUNT
    counts = [
        conflicts[:, :BOOLEAN_GROUP_COUNT].sum(1) + offsets,
        conflicts[:, BOOLEAN_GROUP_COUNT:].sum(1),
    ]
    bits = await engine.is_positive(engine.concatenate(counts), _FLAG_COUNT_BITS)
    return engine.concatenate([bits, summed_terms[bits.shape[0] :] * 0])


def check_spellings(job: Job, words: Words) -> None:
    """Raise ConfigError if `words`, the result of `compare_spellings`, has a conflict."""
    names = list_compared_columns(job)
    for index in np.flatnonzero(words):
        problem_index, column_index = divmod(int(index), len(names))
        raise ConfigError(
            f"in the banks' training files, column {names[column_index]!r} has "
            f"{_PROBLEMS[problem_index]}. In a warm start, which keeps its model's type, export "
            "one spelling in every file. Then start a new run with empty state directories"
        )
