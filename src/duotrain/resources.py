"""The limits that the operating system sets for this process."""

import contextlib
import math
import os
import resource
from pathlib import Path

_CGROUP_CPU_LIMIT = Path("/sys/fs/cgroup/cpu.max")
_MAX_OPEN_FILES = 65536


def get_core_count() -> int:
    """Return the cores that this process may use, under its affinity mask and cgroup quota."""
    has_affinity = hasattr(os, "sched_getaffinity")
    core_count = len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1
    with contextlib.suppress(OSError, ValueError):
        quota, period = _CGROUP_CPU_LIMIT.read_text().split()
        core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count


def raise_open_file_limit() -> None:
    """Raise the soft limit, often 1,024: a server holds one connection per silo."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    is_unlimited = hard_limit == resource.RLIM_INFINITY
    limit = _MAX_OPEN_FILES if is_unlimited else min(hard_limit, _MAX_OPEN_FILES)
    if 0 <= soft_limit < limit:
        with contextlib.suppress(OSError, ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
