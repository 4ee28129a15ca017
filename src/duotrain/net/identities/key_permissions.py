"""Decides whether users outside a node's own account can access a key file."""

import os
import stat
from pathlib import Path


def is_exposed(path: Path, is_administrator: bool = False) -> bool:
    """Return whether the mode of `path` gives access that its operator may not have intended.

    The node's group may read a file that the node cannot write, which is how Kubernetes' `fsGroup`
    and an administrator's `root:duotrain` grant access. A secret volume may have any mode.
    With `is_administrator`, root maintains the file for a node, whose group is any but root's own.
    """
    status = path.stat()
    shared_bits = status.st_mode & (stat.S_IRWXG | stat.S_IRWXO)
    is_writable = status.st_uid == os.geteuid() and status.st_mode & stat.S_IWUSR
    is_node_group = status.st_gid in (os.getegid(), *os.getgroups()) and not is_writable
    if is_node_group or (is_administrator and not os.geteuid() and status.st_gid != os.getegid()):
        shared_bits &= ~stat.S_IRGRP
    return bool(shared_bits) and not _is_on_secret_volume(path.resolve())


def _is_on_secret_volume(path: Path) -> bool:
    """Container runtimes and systemd mount a service's secrets read-only and from memory."""
    import psutil

    mounts = [m for m in psutil.disk_partitions(all=True) if path.is_relative_to(m.mountpoint)]
    mount = max(reversed(mounts), key=lambda item: len(item.mountpoint), default=None)
    if mount is None:
        return False
    return mount.fstype in ("tmpfs", "ramfs") and "ro" in mount.opts.split(",")
