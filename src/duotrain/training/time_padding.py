"""Pads a computation to a fixed duration, so that the time of a reply does not show its input."""

import contextlib
import time
from collections.abc import Iterator

MARGIN = 1.25
"""The padded duration, relative to the processor time for the largest input."""


@contextlib.contextmanager
def pad_duration(largest_input_seconds: float) -> Iterator[None]:
    """Pad the thread's processor time, which a busy machine stretches equally for every input.

    A sleep would end before a large input's computation there. See journal/sparse-embeddings.md.
    """
    deadline = time.thread_time() + MARGIN * largest_input_seconds
    yield
    while time.thread_time() < deadline:
        pass
