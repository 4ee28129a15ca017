"""A process's state directory: real files, with a record of what fsync has made durable.

The production storage code runs unchanged. Each system call and SQLite transaction that writes is
a point for a fault, and fails while the disk is full. Each process has its own copy of the
directory, so that what a killed process still executes has no effect.
"""

# Paths are strings, because pathlib is several times slower and these calls are frequent.
# ruff: noqa: PTH102, PTH103, PTH112, PTH115, PTH118, PTH120, PTH123
import contextlib
import errno
import functools
import os
import re
import sqlite3

from duotrain.ring.memory_file import create_memory_file
from duotrain.silo.executor import group
from simulation.disk_image import CORRUPT_CONTENT, DiskImage, File
from simulation.process import Process, get_current_process

# The versions of a database replace its journals, and no node reads what it has set aside.
_IGNORED_PATHS = re.compile(r".*-(wal|shm|journal)$|damaged/")
_SYNCHRONOUS_FULL = 2


class Disk:
    """`observer` is told of each transaction, and of each fsync of a database."""

    def __init__(self, process: Process, directory: str, image: DiskImage, observer):
        self.process, self.directory, self.image = process, directory, image
        self.observer = observer
        self.descriptors = {}
        """The inodes of the descriptors that the process's exit would close."""
        os.mkdir(directory)
        for path, file in image.files.items():
            self._write_real_file(path, file.versions[-1])

    def capture_image(self) -> DiskImage:
        paths = self._list_files("")
        self.image.files = {path: self._refresh_file(path) for path in paths}
        return self.image.copy()

    def corrupt_file(self, path: str):
        self._write_real_file(path, CORRUPT_CONTENT)
        self.image.write_file(path, CORRUPT_CONTENT)

    def close_descriptors(self):
        for descriptor, inode in self.descriptors.items():
            with contextlib.suppress(OSError):
                if os.fstat(descriptor).st_ino == inode:
                    os.close(descriptor)
        self.descriptors.clear()

    def get_relative_path(self, path) -> str | None:
        """Return None for a path outside the directory. `path` may be a file descriptor."""
        path = os.readlink(f"/proc/self/fd/{path}") if isinstance(path, int) else os.fspath(path)
        is_inside = f"{path}/".startswith(f"{self.directory}/")
        return path[len(self.directory) + 1 :] if is_inside else None

    def reach_point(self, moment: str, call: str, path: str):
        name = re.sub(r"[0-9a-f]{8,}", "*", path) or "."
        self.process.reach_point(f"{moment} {call} {name}")

    def begin_write(self, call: str, path: str):
        self.reach_point("before", call, path)
        if self.process.time() < self.process.node.full_until:
            self.observer.observe_full_disk(self.process, call)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def sync_path(self, path: str):
        self.reach_point("before", "fsync", path)
        image = self.image
        if os.path.isdir(os.path.join(self.directory, path)):
            for old_path in [key for key in image.durable_files if os.path.dirname(key) == path]:
                del image.durable_files[old_path]
            for child in self._list_files(path, is_recursive=False):
                image.durable_files[child] = image.files.setdefault(child, File())
        else:
            del self._refresh_file(path.removesuffix("-wal")).versions[:-1]
        self.observer.observe_fsync(self.process)
        self.reach_point("after", "fsync", path)

    def move_entries(self, source: str, destination: str | None):
        files = self.image.files
        files.pop(destination, None)
        for path in [key for key in files if f"{key}/".startswith(f"{source}/")]:
            file = files.pop(path)
            if destination is not None:
                files[destination + path[len(source) :]] = file

    def _list_files(self, directory, is_recursive=True):
        paths = []
        for entry in os.scandir(os.path.join(self.directory, directory)):
            path = os.path.join(directory, entry.name)
            if entry.is_dir():
                paths += self._list_files(path) if is_recursive else []
            elif not _IGNORED_PATHS.match(path):
                paths.append(path)
        return sorted(paths)

    def _refresh_file(self, path) -> File:
        file = self.image.files.setdefault(path, File())
        if not file.is_database:
            with open(os.path.join(self.directory, path), "rb", buffering=0) as real_file:
                content = real_file.read()
            file.versions[1:] = [content] if content != file.versions[0] else []
        return file

    def _write_real_file(self, path, content):
        real_path = os.path.join(self.directory, path)
        if "/" in path:
            os.makedirs(os.path.dirname(real_path), exist_ok=True)
        with open(real_path, "wb", buffering=0) as real_file:
            real_file.write(content)


def _find_file(path) -> tuple[Disk | None, str | None]:
    """Return the running process's disk and the relative path, if `path` is on that disk."""
    process = get_current_process()
    if process is None or not process.is_alive:
        return None, None
    relative_path = process.disk.get_relative_path(path)
    return (None, None) if relative_path is None else (process.disk, relative_path)


def _track_descriptor(descriptor):
    if process := get_current_process():
        process.disk.descriptors[descriptor] = os.fstat(descriptor).st_ino
    return descriptor


def _sync_descriptor(descriptor):
    disk, path = _find_file(descriptor)
    if disk:
        disk.sync_path(path)


def _open_file(real_open, path, flags, *arguments, **keywords):
    disk, relative_path = _find_file(path) if flags & os.O_CREAT else (None, None)
    # Running out of space for the first, empty files of a process is not simulated.
    if disk and not flags & (os.O_APPEND | os.O_RDWR):
        disk.begin_write("create", relative_path)
    descriptor = real_open(path, flags, *arguments, **keywords)
    return _track_descriptor(descriptor) if flags & os.O_APPEND else descriptor


def _close_descriptor(real_close, descriptor):
    if process := get_current_process():
        process.disk.descriptors.pop(descriptor, None)
    real_close(descriptor)


def _write_at_offset(real_pwrite, descriptor, content, offset):
    disk, path = _find_file(descriptor)
    if disk:
        disk.begin_write("write", path)
    byte_count = real_pwrite(descriptor, content, offset)
    if disk:
        disk.reach_point("after", "write", path)
    return byte_count


def _move_entry(real_call, source, *destination, **keywords):
    """Rename `source`, or unlink it if there is no `destination`."""
    disk, path = _find_file(source)
    real_call(source, *destination, **keywords)
    if disk:
        disk.move_entries(path, disk.get_relative_path(*destination) if destination else None)
        disk.reach_point("after", "rename" if destination else "unlink", path)


class _Database(sqlite3.Connection):
    """Adds a version to its file for each transaction, which synchronous=FULL makes durable."""

    def __init__(self, path, *arguments, **keywords):
        super().__init__(path, *arguments, **keywords)
        self._path = path
        self._change_count = 0

    def execute(self, statement, *parameters):
        if statement.upper() == "COMMIT":
            return self.commit()
        cursor = super().execute(statement, *parameters)
        if not self.in_transaction and (self._has_changes() or statement.startswith("CREATE")):
            self._add_version()
        return cursor

    def executescript(self, script):
        cursor = super().executescript(script)
        self._add_version()
        return cursor

    def __exit__(self, error_type, error, traceback):
        self.commit() if error is None else self.rollback()

    def rollback(self):
        super().rollback()
        self._change_count = self.total_changes

    def commit(self):
        disk, path = _find_file(self._path)
        if disk is None or not self._has_changes():
            return super().commit()
        try:
            disk.begin_write("transaction", path)
        except OSError:
            if self._is_durable():
                disk.image.files[path].failed_version = self.serialize()
            self.rollback()
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error from None
        super().commit()
        return self._add_version()

    def _has_changes(self):
        return self.total_changes != self._change_count

    def _is_durable(self):
        return super().execute("PRAGMA synchronous").fetchone()[0] >= _SYNCHRONOUS_FULL

    def _add_version(self):
        self._change_count = self.total_changes
        disk, path = _find_file(self._path)
        if disk:
            file = disk.image.files.setdefault(path, File())
            file.is_database, file.failed_version = True, None
            file.versions.append(self.serialize())
            disk.observer.observe_write(disk.process)
            disk.reach_point("during", "transaction", path)
            if self._is_durable():
                del file.versions[:-1]
            disk.observer.observe_transaction(disk.process)
            disk.reach_point("after", "transaction", path)


def _connect_database(real_connect, path, *arguments, **keywords):
    if _find_file(path)[0]:
        keywords["factory"] = _Database
    return real_connect(path, *arguments, **keywords)


def list_disk_substitutes():
    """Return (module, attribute name, substitute) for each call that the simulation intercepts."""
    return [
        (os, "fsync", _sync_descriptor),
        (os, "fdatasync", _sync_descriptor),
        (os, "open", functools.partial(_open_file, os.open)),
        (os, "close", functools.partial(_close_descriptor, os.close)),
        (os, "pwrite", functools.partial(_write_at_offset, os.pwrite)),
        (group, "create_memory_file", lambda name: _track_descriptor(create_memory_file(name))),
        *(
            (os, name, functools.partial(_move_entry, getattr(os, name)))
            for name in ("rename", "replace", "unlink")
        ),
        (sqlite3, "connect", functools.partial(_connect_database, sqlite3.connect)),
    ]
