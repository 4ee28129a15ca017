"""Each server's copy of both servers' rewind approvals, which survives the loss of one disk.

The tag lets a server recognize its own approval in the peer's copy. The peer can replay that copy
at any time, so it covers only the silo heads that are older than the approval.
"""

import hmac
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from duotrain.atomic_file import open_replacement
from duotrain.commit.files import add_checksum, read_checked_file, translate_os_errors
from duotrain.commit.messages import ApprovalPair, RewindApproval
from duotrain.commit.record import RECORD_TAG_BYTES
from duotrain.commit.rewind import read_server_approval
from duotrain.ring.prg import Seed

APPROVALS_FILE_NAME = "rewind-approvals.v1"


def covers_head(approvals: ApprovalPair, rewind_hash: bytes, head_time: float) -> bool:
    """Return whether both servers approved rewind_hash after head_time, which is 0 if unknown."""
    return all(approvals) and head_time > 0 and not excludes_head(approvals, rewind_hash, head_time)


def excludes_head(approvals: ApprovalPair, rewind_hash: bytes, head_time: float) -> bool:
    """Return whether a server's newest approval is of another hash, or not after head_time.

    Its rewind.v1 is then that of an earlier loss, which a restore in place has left.
    """
    return head_time != 0 and not all(
        item.rewind_hash == rewind_hash and head_time < item.approved_at
        for item in filter(None, approvals)
    )


class ApprovalCopies:
    def __init__(
        self, state_directory: Path, job_hash: bytes, storage_key: bytes, server_index: int
    ) -> None:
        self._path = state_directory / APPROVALS_FILE_NAME
        self._job_hash = job_hash
        self._storage_key = storage_key
        self._server_index = server_index

    def read_approvals(self) -> ApprovalPair:
        """Return the stored copies, with the approval in rewind.v1 if it is newer."""
        own = None
        if fields := read_server_approval(self._path.parent):
            own = RewindApproval(*fields, self._compute_tag(*fields))
        return _select_newest(self._read_file(), (None, own) if self._server_index else (own, None))

    def merge_approvals(self, own: ApprovalPair, peer: ApprovalPair) -> ApprovalPair:
        """Return each server's newest approval, and store the two if they have the same hash."""
        if claim := peer[self._server_index]:
            expected_tag = self._compute_tag(claim.rewind_hash, claim.approved_at)
            if not hmac.compare_digest(claim.tag, expected_tag):
                peer = (peer[0], None) if self._server_index else (None, peer[1])
        first, second = merged = _select_newest(own, peer)
        is_agreed = first and second and first.rewind_hash == second.rewind_hash
        if is_agreed and merged != self._read_file():
            with translate_os_errors(self._path), open_replacement(self._path) as file:
                file.write(add_checksum(msgspec.msgpack.encode(merged)))
        return merged

    def _read_file(self) -> ApprovalPair:
        """A missing or corrupt file has no approvals."""
        approvals: ApprovalPair = None, None
        with translate_os_errors(self._path), suppress(FileNotFoundError, msgspec.DecodeError):
            approvals = msgspec.msgpack.decode(read_checked_file(self._path), type=ApprovalPair)
        return approvals

    def _compute_tag(self, rewind_hash: bytes, approved_at: float) -> bytes:
        key = Seed(self._storage_key).derive("rewind approval", self._job_hash).key
        content = msgspec.msgpack.encode((rewind_hash, approved_at))
        return blake3(content, key=key).digest(RECORD_TAG_BYTES)


def _select_newest(*pairs: ApprovalPair) -> ApprovalPair:
    first, second = (
        max(filter(None, items), key=lambda item: item.approved_at, default=None)
        for items in zip(*pairs, strict=True)
    )
    return first, second
