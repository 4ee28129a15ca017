"""The processor time and the memory that the operating system allows this process."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_CGROUP_CPU_LIMIT = Path("/sys/fs/cgroup/cpu.max")


class MemoryLimits(NamedTuple):
    """available_bytes is the part of total_bytes that is free or can be reclaimed now."""

    total_bytes: int
    available_bytes: int


def get_core_count() -> int:
    """Return the cores that this process may use, under its affinity mask and cgroup quota."""
    has_affinity = hasattr(os, "sched_getaffinity")
    core_count = len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1
    with contextlib.suppress(OSError, ValueError):
        quota, period = _CGROUP_CPU_LIMIT.read_text().split()
        core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count


def read_memory_limits(root: Path = Path("/")) -> MemoryLimits | None:
    """Return the tightest limits of the machine and this process's cgroups, if any is known."""
    limits = []
    with contextlib.suppress(OSError, ValueError, KeyError):
        kibibytes = _read_counters(root / "proc/meminfo")
        limits.append((1024 * kibibytes["MemTotal:"], 1024 * kibibytes["MemAvailable:"]))
    for limit_path, usage_key in _iterate_memory_cgroups(root):
        with contextlib.suppress(OSError, ValueError, KeyError):  # No limit reads as "max".
            limit = int(limit_path.read_text())
            used_bytes = _read_counters(limit_path.with_name("memory.stat"))[usage_key]
            limits.append((limit, max(0, limit - used_bytes)))
    return MemoryLimits(*map(min, zip(*limits, strict=True))) if limits else None


def _iterate_memory_cgroups(root: Path) -> Iterator[tuple[Path, str]]:
    """Yield the limit file and the counter of anonymous memory, for each enclosing cgroup."""
    lines = []
    with contextlib.suppress(OSError):
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    for line in lines:
        _, controllers, name = line.split(":", 2)
        group = Path(name.lstrip("/"))
        for directory in group, *group.parents:
            if not controllers:
                yield root / "sys/fs/cgroup" / directory / "memory.max", "anon"
            elif "memory" in controllers.split(","):
                mount = root / "sys/fs/cgroup/memory"
                yield mount / directory / "memory.limit_in_bytes", "total_rss"


def _read_counters(path: Path) -> dict[str, int]:
    return {name: int(value) for name, value, *_ in map(str.split, path.read_text().splitlines())}
