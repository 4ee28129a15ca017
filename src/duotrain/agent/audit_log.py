"""An agent's append-only file of verified statements, which is all of its durable state.

A damaged line is skipped, and replication then fetches its statement again.
"""

import hashlib
import os
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from duotrain.agent.statements import SignedStatement
from duotrain.errors import StorageError
from duotrain.storage.atomic_file import PRIVATE_MODE, sync_path

AUDIT_LOG_FILE_NAME = "audit.jsonl"


class _Line(msgspec.Struct):
    received_at: datetime
    id: str
    statement: msgspec.Raw
    certificate: str
    signature: bytes
    checksum: str


class AuditLog:
    """Keeps only the position of each line in memory, in the order of the file."""

    def __init__(self, state_directory: Path) -> None:
        self.keys: list[bytes] = []
        self._spans: dict[bytes, tuple[int, int]] = {}
        self._path = state_directory / AUDIT_LOG_FILE_NAME
        self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_APPEND, PRIVATE_MODE)
        os.fsync(self._descriptor)  # The previous writer may have been killed before its fsync.
        sync_path(state_directory)

    def __contains__(self, key: bytes) -> bool:
        return key in self._spans

    def load_statements(self) -> Iterator[SignedStatement]:
        """Yield the stored statements. Call it once, before any other method."""
        offset, line = 0, b"\n"
        with self._path.open("rb") as file:
            for line in file:
                if signed := _decode_line(line):
                    self._add_span(signed, offset, len(line))
                    yield signed
                offset += len(line)
        if not line.endswith(b"\n"):
            os.write(self._descriptor, b"\n")

    def append_statements(self, statements: Sequence[SignedStatement]) -> None:
        """Return once the statements are durable."""
        lines = [_encode_line(signed) for signed in statements]
        offset = os.fstat(self._descriptor).st_size
        try:
            with open(self._descriptor, "ab", closefd=False) as file:
                file.writelines(lines)
            os.fsync(self._descriptor)
        except OSError as error:
            raise StorageError(
                f"cannot write {self._path}: {error.strerror}; free disk space"
            ) from error
        for signed, line in zip(statements, lines, strict=True):
            self._add_span(signed, offset, len(line))
            offset += len(line)

    def read_statement(self, key: bytes) -> SignedStatement:
        offset, size_bytes = self._spans[key]
        signed = _decode_line(os.pread(self._descriptor, size_bytes, offset))
        if signed is None or signed.compute_key() != key:
            message = f"{self._path} has changed at byte {offset}; restart the agent"
            raise StorageError(message).mark_transient()
        return signed

    def close(self) -> None:
        os.close(self._descriptor)

    def _add_span(self, signed: SignedStatement, offset: int, size_bytes: int) -> None:
        if (key := signed.compute_key()) not in self._spans:
            self.keys.append(key)
        self._spans[key] = offset, size_bytes


def find_statement(state_directory: Path, statement_id: str) -> SignedStatement | None:
    """Search the file without changing it, so that its agent may be running."""
    with (state_directory / AUDIT_LOG_FILE_NAME).open("rb") as file:
        candidates = (_decode_line(line) for line in file if statement_id.encode() in line)
        return next((s for s in candidates if s and s.compute_id() == statement_id), None)


def _encode_line(signed: SignedStatement) -> bytes:
    fields = signed.statement, signed.certificate, signed.signature, _compute_checksum(signed)
    return msgspec.json.encode(_Line(datetime.now(UTC), signed.compute_id(), *fields)) + b"\n"


def _decode_line(content: bytes) -> SignedStatement | None:
    try:
        line = msgspec.json.decode(content, type=_Line)
    except (msgspec.MsgspecError, UnicodeError):
        return None
    signed = SignedStatement(line.statement, line.certificate, line.signature)
    return signed if line.checksum == _compute_checksum(signed) else None


def _compute_checksum(signed: SignedStatement) -> str:
    return hashlib.sha256(msgspec.json.encode(signed)).hexdigest()[:16]
