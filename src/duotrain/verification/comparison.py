"""Compares a released model with that of a replay, beyond the weights' digest."""

from itertools import compress

from duotrain.data.statistics import ALL_NULL_STD
from duotrain.model_file import Model


def find_differing_columns(model: Model, replayed: Model) -> tuple[str, ...]:
    """Return the columns whose statistics differ. They change the scores, but not the digest."""
    actual, expected = model.statistics, replayed.statistics
    differs = actual.std != expected.std
    if model.job.setup_version == 1:  # Model format 1 stores 1 for an all-null column.
        differs &= (actual.std != 1) | (expected.std != ALL_NULL_STD)
    differs |= actual.mean != expected.mean
    names = set(actual.untrained_columns or ()) ^ set(expected.untrained_columns or ())
    return tuple(dict.fromkeys([*compress(model.job.data.numeric, differs), *sorted(names)]))
