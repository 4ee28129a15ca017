"""The processor time that the operating system allows this process."""

import contextlib
import math
import os
from pathlib import Path

_CGROUP_CPU_LIMIT = Path("/sys/fs/cgroup/cpu.max")


def get_core_count() -> int:
    """Return the cores that this process may use, under its affinity mask and cgroup quota."""
    has_affinity = hasattr(os, "sched_getaffinity")
    core_count = len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1
    with contextlib.suppress(OSError, ValueError):
        quota, period = _CGROUP_CPU_LIMIT.read_text().split()
        core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count
