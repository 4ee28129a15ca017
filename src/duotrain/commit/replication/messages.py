"""Messages between the two servers' ledgers. All of their content is public or masked."""

import re
from typing import Annotated, Any, get_args

import msgspec

from duotrain.commit.record import RECORD_TAG_BYTES

PrintableText = Annotated[str, msgspec.Meta(pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")]
"""Text that the receiver prints. A control character could forge a log line."""

_Tag = Annotated[bytes, msgspec.Meta(min_length=RECORD_TAG_BYTES, max_length=RECORD_TAG_BYTES)]
_UNPRINTABLE_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]")


def escape_reason(message: Any) -> None:
    """Make a new message's reason PrintableText. It may quote a column name or a path."""
    if message.reason is not None:
        reason = _UNPRINTABLE_PATTERN.sub(lambda match: ascii(match[0])[1:-1], message.reason)
        msgspec.structs.force_setattr(message, "reason", reason)


class _Message(msgspec.Struct, frozen=True, tag=True):
    """The tag is the class name."""


class ChainSummary(_Message, frozen=True):
    """Starts a synchronization. The orchestrator sends its own, and the helper replies.

    Attributes:
        head_hash: Hash of the last of the `confirmed_count` confirmed records.
        pending_record: The encoded record after those, if its payloads are intact.
        refuses_pending: The pending record in the peer's summary lacks this server's tag.
    """

    confirmed_count: int
    head_hash: bytes
    pending_record: bytes | None
    pending_committed_at: float
    prune_index: int
    refuses_pending: bool = False


class ChainTag(_Message, frozen=True):
    """Either way, before the decision: the sender's tag of the record that it has built."""

    attempt: bytes
    tag: _Tag


class ChainRecordsRequest(_Message, frozen=True):
    start_index: int


class ChainRecords(_Message, frozen=True):
    """The first `size_bytes` of the array are a MessagePack list of (record, committed_at)."""

    size_bytes: int


class ChainPayloadRequest(_Message, frozen=True):
    digest: bytes


class ChainPayload(_Message, frozen=True):
    """The array is the payload, unless the sender has no intact copy."""

    digest: bytes
    is_available: bool


class ChainSynchronized(_Message, frozen=True):
    """The sender durably holds the chain up to `head_hash` and all its retained payloads."""

    head_hash: bytes


class ChainCommit(_Message, frozen=True):
    """The orchestrator durably holds this record and will never abort it."""

    attempt: bytes
    record_hash: bytes


class ChainAcknowledgement(_Message, frozen=True):
    """The helper durably holds this record too."""

    record_hash: bytes


class ChainProbe(_Message, frozen=True):
    """Asks whether this session is still the peer's current one. The reply repeats `number`."""

    number: int
    is_reply: bool


class ChainFailure(_Message, frozen=True):
    """The sender ended the session. If `is_halt`, the receiver must stop too."""

    reason: PrintableText
    is_halt: bool
    is_data_lost: bool = False
    """The halt is a LostDataError, which the receiver passes on to its clients."""

    def __post_init__(self) -> None:
        escape_reason(self)


LedgerMessage = (
    ChainSummary
    | ChainRecordsRequest
    | ChainRecords
    | ChainPayloadRequest
    | ChainPayload
    | ChainSynchronized
    | ChainTag
    | ChainCommit
    | ChainAcknowledgement
    | ChainProbe
    | ChainFailure
)
LEDGER_MESSAGE_TYPES: tuple[type[msgspec.Struct], ...] = get_args(LedgerMessage)
