"""The order in which large messages cross a link. The lowest priority is needed first."""

import enum

from duotrain.training.model import Sum

_MAX_PART_COUNT = 2**16
MAX_SLOW_UPLOAD_BYTES_PER_SECOND = 20e6
"""On a faster uplink, the server sum's update takes longer than the upload of the silo term."""


class Stage(enum.IntEnum):
    """A silo's uploads for one record."""

    MATERIAL = 0
    ROWS = 1
    TERMS = 2
    LATE_TERMS = 3


def get_upload_priority(record_index: int, stage: Stage) -> int:
    return record_index * len(Stage) + stage


def choose_term_stage(name: Sum, upload_bytes_per_second: float) -> Stage:
    """A slow silo sends its term of the server sum last, while the silo sum makes its round trip.

    journal/term-order.md has the measurements.
    """
    is_slow = upload_bytes_per_second <= MAX_SLOW_UPLOAD_BYTES_PER_SECOND
    return Stage.LATE_TERMS if is_slow and name is Sum.SERVER else Stage.TERMS


def get_sum_priority(step: int, part_index: int) -> int:
    """Return the priority of a ReleasedPart on its way to a silo."""
    return step * _MAX_PART_COUNT + part_index
