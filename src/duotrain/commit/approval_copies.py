"""Each server's copy of both servers' rewind approvals, which survives the loss of one disk.

The tag lets a server recognize its own approval in the peer's copy. The peer can replay that copy
at any time, so it covers only the silo heads that are in its context or older than the approval.
"""

import hmac
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3

from duotrain.atomic_file import open_replacement
from duotrain.commit.files import add_checksum, read_checked_file, translate_os_errors
from duotrain.commit.messages import ApprovalContext, ApprovalPair, RewindApproval
from duotrain.commit.record import RECORD_TAG_BYTES
from duotrain.commit.rewind import read_server_approval
from duotrain.commit.rewind_history import RewindHistory
from duotrain.ring.prg import Seed

APPROVALS_FILE_NAME = "rewind-approvals.v1"


def get_approval_id(approval: RewindApproval | None, agreed_hash: bytes | None) -> bytes:
    """An earlier release's approval has no tag, so the hash in both rewind.v1 files is its ID."""
    return approval.tag if approval else agreed_hash or b""


class ApprovalCopies:
    def __init__(
        self, state_directory: Path, job_hash: bytes, storage_key: bytes, server_index: int
    ) -> None:
        self._path = state_directory / APPROVALS_FILE_NAME
        self._job_hash = job_hash
        self._storage_key = storage_key
        self._server_index = server_index
        self.history = RewindHistory(state_directory)

    def read_approvals(self) -> ApprovalPair:
        """Return the stored copies, with the approval in rewind.v1 if it is newer."""
        own = None
        if fields := read_server_approval(self._path.parent):
            own = self._create_approval(*fields)
        return _select_newest(self._read_file(), (None, own) if self._server_index else (own, None))

    def merge_approvals(
        self, own: ApprovalPair, peer: ApprovalPair, agreed_hash: bytes | None
    ) -> ApprovalPair:
        """Return each server's newest approval, and store the two if they have the same hash."""
        if claim := peer[self._server_index]:
            expected = self._create_approval(claim.rewind_hash, claim.approved_at, claim.context)
            if not hmac.compare_digest(claim.tag, expected.tag):
                peer = (peer[0], None) if self._server_index else (None, peer[1])
        first, second = merged = _select_newest(own, peer)
        is_agreed = first and second and first.rewind_hash == second.rewind_hash
        if is_agreed and merged != self._read_file():
            with translate_os_errors(self._path), open_replacement(self._path) as file:
                file.write(add_checksum(msgspec.msgpack.encode(merged)))
        own_newest = merged[self._server_index]
        approval_ids = (get_approval_id(item, agreed_hash) for item in merged)
        self.history.set_approvals(approval_ids, own_newest.rank if own_newest else 0.0)
        return merged

    def _read_file(self) -> ApprovalPair:
        """A missing or corrupt file has no approvals."""
        approvals: ApprovalPair = None, None
        with translate_os_errors(self._path), suppress(FileNotFoundError, msgspec.DecodeError):
            approvals = msgspec.msgpack.decode(read_checked_file(self._path), type=ApprovalPair)
        return approvals

    def _create_approval(
        self, rewind_hash: bytes, approved_at: float, context: ApprovalContext
    ) -> RewindApproval:
        """The tag omits an empty context, so the copies that earlier releases stored stay valid."""
        key = Seed(self._storage_key).derive("rewind approval", self._job_hash).key
        fields = rewind_hash, approved_at, context
        content = msgspec.msgpack.encode(fields[:2] if context == ApprovalContext() else fields)
        tag = blake3(content, key=key).digest(RECORD_TAG_BYTES)
        return RewindApproval(rewind_hash, approved_at, tag, context)


def _select_newest(*pairs: ApprovalPair) -> ApprovalPair:
    first, second = (
        max(filter(None, items), key=lambda item: (item.rank, item.approved_at), default=None)
        for items in zip(*pairs, strict=True)
    )
    return first, second
