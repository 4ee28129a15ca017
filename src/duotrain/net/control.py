"""The transport's own messages. A connection decodes only these until both greetings are valid."""

import hashlib
from typing import Annotated, TypeVar

import msgspec

from duotrain.config.consortium import Consortium
from duotrain.config.run_table import DEFAULT_RUN_TABLE, RunTable
from duotrain.net.connection import Connection
from duotrain.net.errors import ProtocolError
from duotrain.ring.types import Words


class ConsortiumSummary(msgspec.Struct, frozen=True):
    """What all nodes' consortium files must share. Addresses and certificates may differ."""

    silo_count: int = 0
    worker_count: int = 0
    party_digest: bytes = b""
    run: RunTable = DEFAULT_RUN_TABLE
    single_host: bool = False


def summarize_consortium(consortium: Consortium) -> ConsortiumSummary:
    parties = [(party.name, role) for party, role in consortium.iterate_parties()]
    party_digest = hashlib.sha256(msgspec.msgpack.encode(parties)).digest()
    counts = len(consortium.silos), len(consortium.helper.workers)
    return ConsortiumSummary(*counts, party_digest, consortium.run, consortium.single_host)


def check_consortium_summary(own: ConsortiumSummary, peer: ConsortiumSummary) -> None:
    """Raise ProtocolError with the first difference. Its text is the same on both sides."""
    if own.silo_count != peer.silo_count:
        subject = "the silo count ({} and {})".format(*sorted([own.silo_count, peer.silo_count]))
    elif own.worker_count != peer.worker_count:
        worker_counts = sorted([own.worker_count, peer.worker_count])
        subject = "the worker count ({} and {})".format(*worker_counts)
    elif own.party_digest != peer.party_digest:
        subject = "their parties: one has a wrong name or a wrong role"
    elif difference := own.run.describe_difference(peer.run):
        subject = difference
    elif own.single_host != peer.single_host:
        subject = "the key single_host"
    else:
        return
    raise ProtocolError(
        f"the consortium files differ in {subject}; restart the node that has the wrong file "
        "with this run's file"
    )


class Greeting(msgspec.Struct, tag="_greeting"):
    """The first message in each direction. The listener answers only a greeting that it accepts.

    worker_index tells a server's processes apart, because they share one certificate.
    process_nonce is random, so it changes when the process restarts.
    starvation_seconds is the longest time for which native code has prevented its heartbeats.
    has_run_begun is True at a coordinator whose chain has the run's setup.
    """

    job_hash: bytes
    is_probe: bool = False
    module_fingerprint: str = ""
    consortium: ConsortiumSummary = ConsortiumSummary()
    worker_index: int | None = None
    process_nonce: int = 0
    starvation_seconds: Annotated[int, msgspec.Meta(ge=0)] = 0
    has_run_begun: bool = False


class Probe(msgspec.Struct, tag="_probe"):
    """A request for a payload of `reply_bytes` bytes, or the reply to one."""

    reply_bytes: Annotated[int, msgspec.Meta(ge=0)] = 0


CONTROL_DECODER = msgspec.msgpack.Decoder(Greeting | Probe)

ControlT = TypeVar("ControlT", Greeting, Probe)


async def receive_control(
    connection: Connection, expected_type: type[ControlT]
) -> tuple[ControlT, Words]:
    """Receive a message. Raise ProtocolError unless it is of `expected_type`."""
    message, payload = await connection.receive()
    if not isinstance(message, expected_type):
        raise ProtocolError(f"malformed handshake: expected a {expected_type.__name__} message")
    return message, payload
