"""The order in which large messages cross a link. The lowest priority is needed first."""

import enum

_MAX_PART_COUNT = 2**16


class Stage(enum.IntEnum):
    """A silo's uploads for one record."""

    MATERIAL = 0
    ROWS = 1
    TERMS = 2


def get_upload_priority(record_index: int, stage: Stage) -> int:
    return record_index * len(Stage) + stage


def get_sum_priority(step: int, part_index: int) -> int:
    """Return the priority of a ReleasedPart on its way to a silo."""
    return step * _MAX_PART_COUNT + part_index
