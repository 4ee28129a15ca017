"""Records what this process's fsync calls have made durable."""

import os
from pathlib import Path


class FsyncRecorder:
    """Everything below `root` counts as volatile until it is fsynced."""

    def __init__(self, monkeypatch, root):
        self._root = root.resolve()
        self._entries, self._contents = {}, {}
        monkeypatch.setattr(os, "fsync", self._record_fsync)
        monkeypatch.setattr(os, "fdatasync", self._record_fsync)

    def is_durable(self, path):
        path = path.resolve()
        if path == self._root:
            return True
        inode = path.stat().st_ino
        if path.is_file() and self._contents.get(inode) != path.read_bytes():
            return False
        is_linked = self._entries.get(path.parent, {}).get(path.name) == inode
        return is_linked and self.is_durable(path.parent)

    def list_volatile_paths(self, directory):
        paths = list(directory.rglob("*"))
        assert paths
        return [path for path in paths if not self.is_durable(path)]

    def _record_fsync(self, descriptor):
        link = Path(f"/proc/self/fd/{descriptor}")
        if link.is_dir():
            self._entries[link.readlink()] = {item.name: item.inode() for item in os.scandir(link)}
        else:
            self._contents[os.fstat(descriptor).st_ino] = link.read_bytes()
