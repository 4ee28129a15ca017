"""The `[run]` table of the consortium file: which run this is, and what its operators approved.

A restore can reset any file of a state directory, so approvals are configuration. Peers connect
only if their tables are equal. A party therefore approves a table by installing it.
"""

import re
from typing import NamedTuple

import msgspec
from blake3 import blake3

from duotrain.errors import ConfigError, StorageError

MAX_REWIND_COUNT = 2**16 - 1
MAX_RELEASE_STEP = 2**62

_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_HASH_PATTERN = re.compile(r"[0-9a-f]{64}")


class InvalidRunTableError(ConfigError, ValueError):
    """As a ValueError, it also makes msgspec reject a peer's message that has such a table."""


def check_record_hash(text: str) -> None:
    if not _HASH_PATTERN.fullmatch(text):
        raise InvalidRunTableError(
            f"{text[:80]!r} is not a record hash of 64 lower-case hexadecimal digits; "
            "copy it from the halt message"
        )


class RunId(NamedTuple):
    """Names the run of a stored file or of a silo's head. A hash is empty if it is unknown."""

    job_hash: bytes = b""
    run_hash: bytes = b""

    def differs_from(self, other: "RunId") -> bool:
        return any(a and b and a != b for a, b in zip(self, other, strict=True))


class RunTable(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A file without the table has these defaults.

    Attributes:
        id: The run's name. Without one, the hash of the setup record identifies the run.
        rewind_count: How many rewinds are approved. Only a head with a lower count is discarded.
        rewind_hash: The record, in hexadecimal, that survived the newest rewind.
        release_step: The step whose model is released. None means training.steps, or with every
            bank's consent the servers' --steps.
        lost_release_step: The step of a private job's release that a rewind has discarded. 0
            states that there is none, and None that it is unknown.
    """

    id: str | None = None
    rewind_count: int = 0
    rewind_hash: str | None = None
    release_step: int | None = None
    lost_release_step: int | None = None

    def __post_init__(self) -> None:
        if self.id is not None and not _ID_PATTERN.fullmatch(self.id):
            raise InvalidRunTableError(
                f"run.id is {self.id[:80]!r}; use 1 to 64 ASCII letters, digits, '.', '_' or '-', "
                "starting with a letter or a digit"
            )
        for name, value, maximum in (
            ("rewind_count", self.rewind_count, MAX_REWIND_COUNT),
            ("release_step", self.release_step or 0, MAX_RELEASE_STEP),
            ("lost_release_step", self.lost_release_step or 0, MAX_RELEASE_STEP),
        ):
            if not 0 <= value <= maximum:
                raise InvalidRunTableError(f"run.{name} is {value}; use 0 to {maximum}")
        if self.rewind_hash is not None:
            check_record_hash(self.rewind_hash)
        if bool(self.rewind_count) != bool(self.rewind_hash):
            raise InvalidRunTableError(
                "run.rewind_count and run.rewind_hash need each other; `duotrain rewind` sets both"
            )

    def add_rewind(self, count: int, record_hash: str, lost_release_step: int | None) -> "RunTable":
        """A lost release outlives further rewinds. The statement that there is none does not."""
        is_repeated = (count, record_hash) == (self.rewind_count, self.rewind_hash)
        if lost_release_step is None and (self.lost_release_step or is_repeated):
            lost_release_step = self.lost_release_step
        elif lost_release_step == 0:
            lost_release_step = self.lost_release_step or 0
        return RunTable(self.id, count, record_hash, self.release_step, lost_release_step)

    def get_rewind_hash(self) -> bytes | None:
        return None if self.rewind_hash is None else bytes.fromhex(self.rewind_hash)

    def get_run_id(self, job_hash: bytes, setup_hash: bytes) -> RunId:
        """A rewind can replace the setup record, so its hash identifies no rewound run."""
        if self.id is not None:
            return RunId(job_hash, blake3(self.id.encode()).digest())
        return RunId(job_hash, b"" if self.rewind_count else setup_hash)

    def bind_job_hash(self, job_hash: bytes) -> bytes:
        """Return the key of a file that is valid only for this run, until its next rewind."""
        if self.id is None and not self.rewind_count:
            return job_hash
        return blake3(msgspec.msgpack.encode((job_hash, self.id, self.rewind_count))).digest()

    def check_stored_run(self, run_id: str | None, rewind_count: int, subject: str) -> None:
        """Raise StorageError if `subject` was written in another run or after a later rewind."""
        if run_id != self.id:
            stored, own = (f"run {x!r}" if x else "a run without run.id" for x in (run_id, self.id))
            raise StorageError(
                f"{subject} belongs to {stored}, and the consortium file to {own}; "
                "use that run's consortium file, or an empty state directory."
            )
        if rewind_count > self.rewind_count:
            raise StorageError(
                f"{subject} was written after rewind {rewind_count}, and run.rewind_count is "
                f"{self.rewind_count}; copy the [run] table from another party's consortium file."
            )

    def describe_difference(self, other: "RunTable") -> str | None:
        """Name the first field that differs, and its values. The order of the tables is ignored."""
        for name in self.__struct_fields__:
            values = getattr(self, name), getattr(other, name)
            if values[0] != values[1]:
                texts = sorted("unset" if value is None else repr(value) for value in values)
                return f"run.{name} ({' and '.join(texts)})"
        return None


DEFAULT_RUN_TABLE = RunTable()
