"""Errors that the command line prints as one line with the cause and the remedy."""

import re
from typing import Self


class DuotrainError(Exception):
    """Base class. The message never contains a value that promise P3 protects."""

    is_transient = False
    """Whether the cause may pass by itself, so that a supervisor should restart the node."""

    def mark_transient(self, is_transient: bool = True) -> Self:
        """Set `is_transient` on an error that has no `__cause__` to show it, and return it."""
        self.is_transient = is_transient
        return self


class ConfigError(DuotrainError):
    """The job file, the consortium file, an identity or an option is invalid."""


class DataError(DuotrainError):
    """A data file is invalid. The message stays at the silo, because it may quote a cell."""


class RangeError(DuotrainError):
    """A value exceeded its fixed-point limit. The step is refused and is never retried."""


class StorageError(DuotrainError):
    """A state directory is locked, full, corrupt or belongs to another run."""


class CorruptFileError(StorageError):
    """The content of a state file does not match its checksum or its type."""


class DiskFullError(StorageError):
    """A write failed for lack of space. Nothing was lost, and the operation can be retried."""

    is_transient = True


class HaltError(DuotrainError):
    """Continuing could break a promise, so the run needs an operator's decision."""


def quote_claim(sender_name: str, text: str) -> str:
    """Mark another party's text, which this node cannot verify. The text cannot end the quote."""
    quoted_text = text.replace('"', "'")
    return f'{sender_name} reports: "{quoted_text}"'


def find_claim_origin(name: str, text: str) -> tuple[str, str]:
    """Undo `quote_claim` while it covers the whole text. Return the first sender and its text."""
    while match := re.fullmatch(r"""(\S+) reports: ["'](.*)["']""", text):
        name, text = match.groups()
    return name, text
