"""Process-wide malloc settings for programs that allocate many large, short-lived arrays."""

import ctypes
import mmap
import platform

# Parameter numbers of mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_TOP_PAD = -2
_M_MMAP_THRESHOLD = -3

_MMAP_THRESHOLD_BYTES = 32 << 20  # The largest value that every 64-bit glibc accepts.
_TRIM_THRESHOLD_BYTES = 256 << 20
_HUGE_PAGE_HEAP_BYTES = 128 << 20
_DEFAULT_TOP_PAD_BYTES = 128 << 10
_GROWTH_BLOCK_BYTES = 4 << 20  # More than the heap has free after the imports.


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
