"""A limit on the memory of the messages that a process has received and not yet used."""

import asyncio
import functools
import gc
from typing import Any

import msgspec
import numpy as np

from duotrain.errors import DuotrainError
from duotrain.system.resources import read_memory_limits

ITEM_BYTES = 1024
"""The memory of a queue's entry, without its content."""
DEFAULT_LIMIT_BYTES = 2**32
CHECK_INTERVAL_BYTES = 2**26
"""A process that holds more reads the available memory each time that it has added this much."""
RESERVE_FRACTION = 1 / 16

_encoder = msgspec.msgpack.Encoder(enc_hook=lambda _: None)


class BacklogFullError(DuotrainError):
    """The item was not queued."""

    is_transient = True


@functools.cache
def read_backlog_limit() -> int:
    """Return half of the process's memory, because a job's own need has no smaller fixed bound."""
    limits = read_memory_limits()
    return DEFAULT_LIMIT_BYTES if limits is None else limits.total_bytes // 2


class Backlog:
    """Counts the items of one container toward the process's limit, for as long as it exists.

    An item is an array, a message or a tuple of those. Any other object counts as empty.
    """

    _process_bytes = [0]  # noqa: RUF012
    _unchecked_bytes = 0

    def __init__(self) -> None:
        self._byte_count = 0

    def __del__(self) -> None:
        self._process_bytes[0] -= self._byte_count

    def add_item(self, item: object) -> int:
        """Return the item's bytes, with which `remove_bytes` is faster than `remove_item`."""
        byte_count = ITEM_BYTES + _count_bytes(item)
        if self._describe_excess(byte_count):
            gc.collect()  # A closed attempt's queues may be part of a reference cycle.
            if limit := self._describe_excess(byte_count):
                raise BacklogFullError(
                    f"the receiver's unused messages exceed {limit}; add memory or workers, or "
                    "lower batch_size"
                )
        self._byte_count += byte_count
        self._process_bytes[0] += byte_count
        return byte_count

    @classmethod
    def _describe_excess(cls, added_bytes: int) -> str | None:
        """Return the limit that added_bytes would exceed, or None.

        The available memory also covers the machine's other processes. Once it is below the
        reserve, a process may hold only as much as is available, so together they leave some.
        """
        total_bytes = cls._process_bytes[0] + added_bytes
        if total_bytes > read_backlog_limit():
            return f"{read_backlog_limit() / 1e9:,.1f} GB, half of its memory"
        cls._unchecked_bytes += added_bytes
        if min(total_bytes, cls._unchecked_bytes) < CHECK_INTERVAL_BYTES:
            return None
        if limits := read_memory_limits():
            memory_bytes, available_bytes = limits
            if available_bytes < min(total_bytes, RESERVE_FRACTION * memory_bytes):
                return f"the {available_bytes / 1e9:,.1f} GB of memory that are still available"
        cls._unchecked_bytes = 0
        return None

    def remove_item(self, item: object) -> None:
        self.remove_bytes(ITEM_BYTES + _count_bytes(item))

    def remove_bytes(self, byte_count: int) -> None:
        self._byte_count -= byte_count
        self._process_bytes[0] -= byte_count


class CountedQueue(asyncio.Queue[Any]):
    """A queue whose items count toward the process's limit."""

    def __init__(self) -> None:
        super().__init__()
        self._backlog = Backlog()

    def put_nowait(self, item: Any) -> None:
        self._backlog.add_item(item)
        super().put_nowait(item)

    def get_nowait(self) -> Any:
        self._backlog.remove_item(item := super().get_nowait())
        return item


def _count_bytes(item: object) -> int:
    byte_count = 0
    for part in item if isinstance(item, tuple) else (item,):
        if isinstance(part, np.ndarray):
            byte_count += part.nbytes
        elif isinstance(part, tuple):
            byte_count += _count_bytes(part)
        elif isinstance(part, msgspec.Struct):
            byte_count += len(_encoder.encode(part))
    return byte_count
