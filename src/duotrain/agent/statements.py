"""The statements that parties sign, their limits and their verification."""

import hashlib
import secrets
import time
from collections.abc import Sequence
from typing import Annotated, Literal, TypeAlias

import msgspec
from msgspec import Meta, field

from duotrain.config.run_table import MAX_RELEASE_STEP, MAX_REWIND_COUNT
from duotrain.errors import DuotrainError
from duotrain.net.identities.identity import Credential
from duotrain.net.identities.signatures import compute_fingerprint, sign_message, verify_signature

MAX_SUBMISSION_BYTES = 2**18
MAX_STATEMENT_BYTES = 2**13
"""The limit of every other statement."""
MAX_TEXT_LENGTH = 1000
MAX_SILO_COUNT = 2000
MAX_SLOT_COUNT = 16
ID_LENGTH = 40
DATASET_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9._-]{0,63}\Z"
DIGEST_PATTERN = r"\A[0-9a-f]{64}\Z"
AUTHOR_PURPOSE = "agent statement 1"
ENDORSEMENT_PURPOSE = "agent endorsement 1"
"""With this purpose, a server signs that it verified a statement of a party that has since left."""

Id = Annotated[str, Meta(pattern=rf"\A[0-9a-f]{{{ID_LENGTH}}}\Z")]
Text = Annotated[str, Meta(max_length=MAX_TEXT_LENGTH, pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")]
DatasetName = Annotated[str, Meta(pattern=DATASET_PATTERN)]
Digest = Annotated[str, Meta(pattern=DIGEST_PATTERN)]
SlotCount = Annotated[int, Meta(ge=1, le=MAX_SLOT_COUNT)]
Count = Annotated[int, Meta(ge=0, le=MAX_RELEASE_STEP)]
OutcomeState: TypeAlias = Literal["finished", "failed", "stopped"]
NodeState: TypeAlias = Literal["running", "failed", "finished"]


class InvalidStatementError(DuotrainError):
    """A statement is malformed, exceeds a limit or has no valid signature."""


class _Statement(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    party: Text
    time: Annotated[float, Meta(ge=0, le=2**34)] = field(default_factory=time.time)
    """Unix seconds, by the signer's clock."""


class Submission(_Statement, frozen=True, kw_only=True, tag="submission"):
    """Proposes a run, whose ID is the hash of this statement.

    A verification run has no job or dataset of its own, and names `verified_run_id` instead.
    `parameters` has the job's values that distinguish the run within its sweep.
    """

    orchestrator: Text
    helper: Text
    silos: Annotated[tuple[Text, ...], Meta(min_length=1, max_length=MAX_SILO_COUNT)]
    dataset: DatasetName | None = None
    verified_run_id: Id | None = None
    sweep_id: Id = field(default_factory=lambda: secrets.token_hex(ID_LENGTH // 2))
    parameters: Annotated[dict[Text, Text], Meta(max_length=16)] = {}
    job: str = ""

    @property
    def parties(self) -> tuple[str, ...]:
        return self.orchestrator, self.helper, *self.silos


class Rewind(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    record_hash: Digest
    count: Annotated[int, Meta(ge=1, le=MAX_REWIND_COUNT)]
    lost_release_step: Count | None = None


class Amendment(_Statement, frozen=True, kw_only=True, tag="amendment"):
    """Proposes to start a run's nodes again, with these changes to its `[run]` table."""

    run_id: Id
    release_step: Count | None = None
    rewind: Rewind | None = None


class Approval(_Statement, frozen=True, kw_only=True, tag="approval"):
    """Approves the submission or amendment `proposal_id`, whose ID binds its whole content.

    The run may use a slot below `slot_count`. A bank states its `consents`, and the seed, `dataset`
    and `warm_start` of a private run, so that its own approvals are the complete record of what it
    has disclosed. `repeat_count` is the number of related runs of which its operator knew, and
    `max_private_runs` is the limit under which an automatic approval was made. `warm_start` is
    empty without one, and None in an approval of release 0.3.0, like `dataset`. An approval of an
    amendment has in `departed_silos` the run's banks that the party's consortium file no longer
    lists.
    """

    run_id: Id
    proposal_id: Id
    is_automatic: bool = False
    slot_count: SlotCount = 1
    consents: tuple[Text, ...] = ()
    private_seed: int | None = None
    dataset: DatasetName | None = None
    warm_start: Annotated[str, Meta(pattern=r"\A([0-9a-f]{64})?\Z")] | None = None
    repeat_count: Count = 0
    max_private_runs: Annotated[int, Meta(ge=0)] | None = None
    departed_silos: tuple[Text, ...] = ()


class Rejection(_Statement, frozen=True, kw_only=True, tag="rejection"):
    run_id: Id
    proposal_id: Id
    reason: Text


class Cancellation(_Statement, frozen=True, kw_only=True, tag="cancellation"):
    run_id: Id
    reason: Text = ""


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The workers of each server, and whether the orchestrator and the helper have a standby."""

    worker_count: Annotated[int, Meta(ge=1)]
    has_standbys: tuple[bool, bool]


class Assignment(_Statement, frozen=True, kw_only=True, tag="assignment"):
    """The orchestrator gives a slot to a run that has `revision` approved amendments.

    Every machine uses `layout` for that revision, whatever its consortium file has by then.
    """

    run_id: Id
    revision: Count
    slot: Annotated[int, Meta(ge=0, lt=MAX_SLOT_COUNT)]
    sequence: Count
    layout: Layout | None = None


class Outcome(_Statement, frozen=True, kw_only=True, tag="outcome"):
    """A party's nodes have ended. A bank that has finished holds the release of `step`.

    A bank signs "stopped" if it held the model of `step` when a cancellation stopped its silo.
    """

    run_id: Id
    revision: Count
    state: OutcomeState
    step: Count = 0
    reason: Text = ""


class NodeReport(_Statement, frozen=True, kw_only=True, tag="node"):
    """One machine tells its party's other machines the state of a node in this revision.

    It changes no run's state. The party's agents decide from these reports on its `Outcome`.
    """

    run_id: Id
    revision: Count
    node: Text
    state: NodeState
    reason: Text = ""
    restart_count: Count = 0
    """The node's starts after a reported failure, as on a replaced disk. It orders the reports."""


Statement: TypeAlias = (
    Submission | Amendment | Approval | Rejection | Cancellation | Assignment | Outcome | NodeReport
)
_STATEMENT_DECODER: msgspec.json.Decoder[Statement] = msgspec.json.Decoder(Statement)


class SignedStatement(msgspec.Struct, frozen=True):
    """The exact JSON bytes of a statement, its signature and the certificate's fingerprint."""

    statement: msgspec.Raw
    certificate: str
    signature: bytes

    def compute_id(self) -> str:
        """Return the statement's ID, which no signature affects."""
        return hashlib.sha256(bytes(self.statement)).hexdigest()[:ID_LENGTH]

    def compute_key(self) -> bytes:
        return compute_signature_key(self.compute_id(), self.certificate)

    def has_signature(self, certificates: Sequence[str], purpose: str) -> bool:
        """Return whether the key of one of these PEM certificates signed for `purpose`."""
        return any(
            compute_fingerprint(pem) == self.certificate
            and verify_signature(pem, purpose, bytes(self.statement), self.signature)
            for pem in certificates
        )

    def decode_statement(self) -> Statement:
        """Raise InvalidStatementError unless the bytes are one line within the size limit."""
        content = bytes(self.statement)
        try:
            statement = _STATEMENT_DECODER.decode(content)
        except (msgspec.MsgspecError, UnicodeError, RecursionError) as error:
            raise InvalidStatementError(
                f"the statement is malformed ({sanitize_text(str(error))})"
            ) from None
        limit = MAX_SUBMISSION_BYTES if isinstance(statement, Submission) else MAX_STATEMENT_BYTES
        if len(content) > limit:
            raise InvalidStatementError(
                f"the statement has {len(content):,} bytes and the limit is {limit:,}; shorten it"
            )
        if content.splitlines() != [content.strip()]:
            raise InvalidStatementError("the statement is not a single line of JSON")
        return statement


def compute_signature_key(statement_id: str, fingerprint: str) -> bytes:
    """Return a key that distinguishes a statement's signatures by their certificates."""
    return hashlib.sha256((statement_id + fingerprint).encode()).digest()[:16]


def sign_statement(
    credential: Credential, statement: Statement | msgspec.Raw, purpose: str = AUTHOR_PURPOSE
) -> SignedStatement:
    content = msgspec.json.encode(statement)
    signature = sign_message(credential, purpose, content)
    fingerprint = compute_fingerprint(credential.certificate)
    return SignedStatement(msgspec.Raw(content), fingerprint, signature)


def verify_statement(signed: SignedStatement, certificates: dict[str, Sequence[str]]) -> Statement:
    """Return the statement if its party signed it. `certificates` has each party's PEM texts."""
    statement = signed.decode_statement()
    if not signed.has_signature(certificates.get(statement.party, ()), AUTHOR_PURPOSE):
        raise InvalidStatementError(
            f"the statement has no valid signature of {statement.party!r}; "
            "sign with an identity whose certificate is in the consortium file"
        )
    return statement


def sanitize_text(text: str) -> str:
    """Return `text` as a valid `Text`: one printable line of limited length."""
    return replace_unprintable_characters(text[:MAX_TEXT_LENGTH])


def replace_unprintable_characters(text: str) -> str:
    return "".join(each if each.isprintable() else " " for each in text)
