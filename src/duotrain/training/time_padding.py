"""Pads a computation to a fixed duration, so that the time of a reply does not show its input."""

import contextlib
import time
from collections.abc import Iterator

MARGIN = 1.25
"""The padded duration, relative to the processor time for the largest input."""


@contextlib.contextmanager
def pad_duration(largest_input_seconds: float) -> Iterator[None]:
    """Block the thread, because an event loop that answered earlier would show the duration."""
    deadline = time.perf_counter() + MARGIN * largest_input_seconds
    yield
    time.sleep(max(0.0, deadline - time.perf_counter()))
