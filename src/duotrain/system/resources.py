"""The processor time, memory and core dumps that the operating system allows this process."""

import contextlib
import math
import os
import resource
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple


class MemoryLimits(NamedTuple):
    """available_bytes is the part of total_bytes that is free or can be reclaimed now."""

    total_bytes: int
    available_bytes: int


def get_core_count(root: Path = Path("/")) -> int:
    """Return the cores that this process may use, under its affinity mask and cgroup quota."""
    has_affinity = hasattr(os, "sched_getaffinity")
    core_count = len(os.sched_getaffinity(0)) if has_affinity else os.cpu_count() or 1
    for directory, is_version_2 in _iterate_cgroups(root, "cpu"):
        file_names = ["cpu.max"] if is_version_2 else ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
        with contextlib.suppress(OSError, ValueError):  # No quota reads as "max" or -1.
            text = " ".join((directory / name).read_text() for name in file_names)
            quota, period = map(int, text.split())
            if quota > 0:
                core_count = min(core_count, math.ceil(quota / period))
    return core_count


def disable_core_dumps() -> None:
    """Keep keys, shares and rows off the disk after a crash. Child processes inherit the limit."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def read_memory_limits(root: Path = Path("/")) -> MemoryLimits | None:
    """Return the tightest limits of the machine and this process's cgroups, if any is known."""
    limits = []
    with contextlib.suppress(OSError, ValueError, KeyError):
        kibibytes = _read_counters(root / "proc/meminfo")
        limits.append((1024 * kibibytes["MemTotal:"], 1024 * kibibytes["MemAvailable:"]))
    for directory, is_version_2 in _iterate_cgroups(root, "memory"):
        limit_path = directory / ("memory.max" if is_version_2 else "memory.limit_in_bytes")
        usage_key = "anon" if is_version_2 else "total_rss"
        with contextlib.suppress(OSError, ValueError, KeyError):  # No limit reads as "max".
            limit = int(limit_path.read_text())
            used_bytes = _read_counters(limit_path.with_name("memory.stat"))[usage_key]
            limits.append((limit, max(0, limit - used_bytes)))
    return MemoryLimits(*map(min, zip(*limits, strict=True))) if limits else None


def _iterate_cgroups(root: Path, controller: str) -> Iterator[tuple[Path, bool]]:
    """Yield the directory of each enclosing cgroup, and whether it is of cgroup version 2."""
    lines = []
    with contextlib.suppress(OSError):
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    for line in lines:
        _, controllers, name = line.split(":", 2)
        group = Path(name.lstrip("/"))
        for directory in group, *group.parents:
            if not controllers:
                yield root / "sys/fs/cgroup" / directory, True
            elif controller in controllers.split(","):
                yield root / "sys/fs/cgroup" / controller / directory, False


def _read_counters(path: Path) -> dict[str, int]:
    return {name: int(value) for name, value, *_ in map(str.split, path.read_text().splitlines())}
