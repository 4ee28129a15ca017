"""Writes the files that users receive, such as models, scores and reports."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from duotrain.errors import ConfigError
from duotrain.storage.atomic_file import PRIVATE_MODE, create_directory, open_replacement
from duotrain.storage.state_directory import translate_os_errors


@contextmanager
def open_output(path: Path, mode: int = PRIVATE_MODE) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path` atomically and durably. Missing directories are created."""
    if path.is_dir():
        raise ConfigError(f"{path} is a directory; give the path of the file to write")
    with translate_os_errors(path):
        create_directory(path.parent)
        with open_replacement(path, mode=mode) as file:
            yield file


def replace_file(path: Path, content: bytes, mode: int = PRIVATE_MODE) -> None:
    """Write `content` through `open_output`."""
    with open_output(path, mode) as file:
        file.write(content)
