"""The content of a state directory, in which written data is distinct from durable data."""

from dataclasses import dataclass, field
from random import Random

CORRUPT_CONTENT = b"corrupt!"


@dataclass(eq=False)
class File:
    """`versions` starts with the durable content and ends with the current one.

    A database has a version for each unsynced transaction, because SQLite never tears one.
    `failed_version` is a transaction whose fsync failed, which SQLite may recover after a crash.
    """

    versions: list[bytes] = field(default_factory=lambda: [b""])
    is_database: bool = False
    failed_version: bytes | None = None

    def draw_surviving_content(self, random: Random) -> bytes:
        old, new = self.versions[0], self.versions[-1]
        if self.is_database or old == new:
            return random.choice(self.versions)
        changed = [i for i in range(len(new)) if old[i : i + 1] != new[i : i + 1]] or [0]
        offset = random.choice(changed)
        return random.choice([old, new, new[:offset] + old[offset:]])


@dataclass
class DiskImage:
    """Both maps take a relative path. `durable_files` is as of the last fsync of each directory."""

    files: dict[str, File] = field(default_factory=dict)
    durable_files: dict[str, File] = field(default_factory=dict)

    def copy(self):
        copies = {
            file: File(file.versions.copy(), file.is_database, file.failed_version)
            for file in (*self.files.values(), *self.durable_files.values())
        }
        return DiskImage(
            {path: copies[file] for path, file in self.files.items()},
            {path: copies[file] for path, file in self.durable_files.items()},
        )

    def create_crash_image(self, random: Random, is_power_loss: bool):
        """Return what a restart finds. A power loss keeps, tears or drops each unsynced write."""
        image = self.copy()
        for file in image.files.values():
            if file.failed_version is not None and random.random() < 0.5:
                file.versions.append(file.failed_version)
            file.failed_version = None
        if not is_power_loss:
            return image
        survivor = DiskImage()
        for path in sorted(image.files.keys() | image.durable_files.keys()):
            if file := random.choice([image.files.get(path), image.durable_files.get(path)]):
                survivor.write_file(path, file.draw_surviving_content(random), file.is_database)
        return survivor

    def write_file(self, path: str, content: bytes, is_database: bool = False):
        self.files[path] = self.durable_files[path] = File([content], is_database)

    def read_file(self, path: str) -> bytes:
        return self.files[path].versions[-1] if path in self.files else b""

    def has_durable_name(self, path: str) -> bool:
        return path in self.files and self.files[path] is self.durable_files.get(path)

    def read_durable_file(self, path: str) -> bytes:
        """Return the content that every power loss preserves, or nothing."""
        return self.files[path].versions[0] if self.has_durable_name(path) else b""
