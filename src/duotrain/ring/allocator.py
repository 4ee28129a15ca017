"""Process-wide malloc settings for programs that allocate many large, short-lived arrays."""

import ctypes
import mmap
import platform
import threading
import time
from pathlib import Path

# Parameter numbers of mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_TOP_PAD = -2
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8

_MMAP_THRESHOLD_BYTES = 32 << 20  # The largest value that every 64-bit glibc accepts.
_TRIM_THRESHOLD_BYTES = 256 << 20
_HUGE_PAGE_HEAP_BYTES = 128 << 20
_DEFAULT_TOP_PAD_BYTES = 128 << 10
_GROWTH_BLOCK_BYTES = 4 << 20  # More than the heap has free after the imports.

TRIM_CHECK_SECONDS = 30.0
_MIN_TRIM_GROWTH_BYTES = 16 << 20
_TRIM_GROWTH_FRACTION = 1 / 8


def tune_allocator() -> bool:
    """Make glibc reuse freed arrays instead of returning their pages to the kernel.

    With the default thresholds, each step page-faults its temporaries in again; see
    journal/allocator.md. Returns whether the settings were applied, which is False without glibc.
    """
    if platform.libc_ver()[0] != "glibc":
        return False
    libc = ctypes.CDLL(None)
    if not (
        libc.mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
        and libc.mallopt(_M_TRIM_THRESHOLD, _TRIM_THRESHOLD_BYTES)
    ):
        return False
    _request_huge_pages(libc)
    return True


def limit_heap_growth() -> None:
    """Bound the freed memory of a process whose threads allocate long-lived arrays.

    Each thread's arena would keep its own peak, and malloc_trim does not shorten those arenas. So
    call this before any thread starts. See journal/allocator.md.
    """
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)
        threading.Thread(target=_trim_periodically, name="trim", daemon=True).start()


def _trim_periodically() -> None:
    trimmer = HeapTrimmer()
    while True:
        time.sleep(TRIM_CHECK_SECONDS)
        trimmer.check_growth()


class HeapTrimmer:
    """A trim splits huge pages and causes page faults, so a constant resident size gets none."""

    def __init__(self) -> None:
        self._limit_bytes: float | None = None

    def check_growth(self) -> None:
        """Return free pages if the resident size has grown since the check after the last trim."""
        try:
            resident_bytes = int(Path("/proc/self/statm").read_bytes().split()[1]) * mmap.PAGESIZE
        except (OSError, MemoryError):  # As without a free file descriptor.
            return
        if self._limit_bytes is None:
            growth_bytes = max(_MIN_TRIM_GROWTH_BYTES, _TRIM_GROWTH_FRACTION * resident_bytes)
            self._limit_bytes = resident_bytes + growth_bytes
        elif resident_bytes > self._limit_bytes:
            ctypes.CDLL(None).malloc_trim(ctypes.c_size_t(0))
            self._limit_bytes = None


def _request_huge_pages(libc: ctypes.CDLL) -> None:
    """Extend the heap by untouched address space, and request transparent huge pages for it.

    Later extensions would not inherit the request. If the kernel refuses, small pages remain.
    """
    libc.malloc.restype = libc.sbrk.restype = ctypes.c_size_t
    start = libc.sbrk(ctypes.c_ssize_t(0))
    libc.mallopt(_M_TOP_PAD, _HUGE_PAGE_HEAP_BYTES)
    block = libc.malloc(ctypes.c_size_t(_GROWTH_BLOCK_BYTES))
    libc.mallopt(_M_TOP_PAD, _DEFAULT_TOP_PAD_BYTES)
    libc.free(ctypes.c_size_t(block))
    size = libc.sbrk(ctypes.c_ssize_t(0)) - start
    if size > 0 and hasattr(mmap, "MADV_HUGEPAGE"):
        address = ctypes.c_size_t(start - start % mmap.PAGESIZE)
        libc.madvise(address, ctypes.c_size_t(size), mmap.MADV_HUGEPAGE)
