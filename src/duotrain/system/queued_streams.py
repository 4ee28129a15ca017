"""Standard streams whose `write` never blocks, so that an unread log cannot stall a node."""

import atexit
import contextlib
import io
import os
import select
import sys
import threading
from collections.abc import Iterable

MAX_QUEUED_BYTES = 1 << 20
EXIT_TIMEOUT_SECONDS = 5.0


class QueuedStream(io.RawIOBase):
    """A thread writes to `descriptor`. A write is dropped if it fails or if the queue is full."""

    def __init__(self, descriptor: int) -> None:
        self.name = descriptor
        self._queued = bytearray()
        self._condition = threading.Condition()
        threading.Thread(target=self._write_queued_bytes, name="log", daemon=True).start()

    def fileno(self) -> int:
        return self.name

    def isatty(self) -> bool:
        return os.isatty(self.name)

    def writable(self) -> bool:
        return True

    def write(self, content: bytes) -> int:  # type: ignore[override]
        with self._condition:
            if len(self._queued) < MAX_QUEUED_BYTES:
                self._queued += content
                self._condition.notify_all()
        return len(content)

    def wait_until_written(self, timeout_seconds: float) -> bool:
        with self._condition:
            return self._condition.wait_for(lambda: not self._queued, timeout_seconds)

    def _write_queued_bytes(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._queued)
                content = bytes(self._queued)
            consumed_count = len(content)
            with contextlib.suppress(OSError):
                poller = select.poll()  # Another process may have made the descriptor non-blocking.
                poller.register(self, select.POLLOUT)
                poller.poll()
                consumed_count = os.write(self.fileno(), content)
            with self._condition:
                del self._queued[:consumed_count]
                self._condition.notify_all()


def install_queued_streams(names: Iterable[str] = ("stdout", "stderr")) -> None:
    """Replace these attributes of `sys`, which covers libraries and `torch` layers too."""
    for name in names:
        stream = QueuedStream(getattr(sys, name).fileno())
        atexit.register(stream.wait_until_written, EXIT_TIMEOUT_SECONDS)
        setattr(sys, name, io.TextIOWrapper(stream, errors="backslashreplace", line_buffering=True))


def drain_standard_error() -> None:
    """Wait up to EXIT_TIMEOUT_SECONDS, so that queued lines precede later standard output."""
    if isinstance(stream := getattr(sys.stderr, "buffer", None), QueuedStream):
        stream.wait_until_written(EXIT_TIMEOUT_SECONDS)
