"""The messages of a verification run.

A *session* is one bank's pair of connections to the servers. An *attempt* is one session of every
bank. It has its own keys and pads, and ends when any of its connections does.
"""

from typing import Annotated

import msgspec

from duotrain.protocol import messages
from duotrain.protocol.messages import BaseMessage
from duotrain.ring.prg import SEED_BYTES
from duotrain.training.continued_runs.sealed_state import NO_SEAL, Seal

Key = Annotated[bytes, msgspec.Meta(min_length=SEED_BYTES, max_length=SEED_BYTES)]
Count = Annotated[int, msgspec.Meta(ge=0, lt=2**40)]


class ChainRequest(BaseMessage, frozen=True):
    """A bank's hello, which asks for the records up to head_index."""

    head_index: Count


class ChainPart(BaseMessage, frozen=True):
    """Encoded records, from the newest to the oldest. An empty list ends the reply."""

    records: list[bytes]


class Seals(msgspec.Struct, frozen=True):
    """Of the optimizer state that a continued run starts from, and of the run's last export."""

    initial: Seal = NO_SEAL
    final: Seal = NO_SEAL


class SessionHello(BaseMessage, frozen=True):
    """A bank's hello. Both servers get the same nonce, and each its own pad_seed."""

    nonce: Key
    pad_seed: Key
    head_hash: bytes
    snapshot_steps: list[Count]
    has_result: bool
    seals: Seals = Seals()


class ServerHello(BaseMessage, frozen=True):
    """The helper's hello to the orchestrator."""


class SessionsReady(BaseMessage, frozen=True):
    """Between the servers: the sender has a session of every bank. attempt_id hashes the nonces."""

    attempt_id: bytes


class AttemptStart(BaseMessage, frozen=True):
    """Server to banks: a new random key, and the newest snapshot that all banks have, or 0."""

    key: Key
    snapshot_step: Count
    initial_seed: Key | None = None
    final_seed: Key | None = None
    """This server's seeds of the `Seals`, only if every bank has presented the same."""


class TermHalf(BaseMessage, frozen=True):
    """Bank to server: that server's half of a padded term. The other half has other_size words."""

    sum_index: Count
    other_size: Count
    completed_step: Count


class PadSum(BaseMessage, frozen=True):
    """Between the servers: the sum of all banks' pads on the receiver's half."""

    attempt_id: bytes
    sum_index: Count


class TotalHalf(BaseMessage, frozen=True):
    """Server to banks: its half of the masked sum."""


class ResultStored(BaseMessage, frozen=True):
    """Bank to servers: it needs no further sum. After a wrong tag or seed, it sends no term."""

    has_detected_deviation: bool = False


VerificationMessage = (
    ChainRequest | ChainPart | SessionHello | ServerHello | SessionsReady | AttemptStart
    | TermHalf | PadSum | TotalHalf | ResultStored
    | messages.Ping | messages.Pong | messages.Finish
    | messages.SiloHello | messages.PeerHello | messages.CopyHello | messages.WorkerHello
)  # fmt: skip
"""It includes a training node's hellos, so that their refusal can name the cause."""
