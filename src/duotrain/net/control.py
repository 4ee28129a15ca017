"""The transport's own messages. A connection decodes only these until both greetings are valid."""

from typing import Annotated, TypeVar

import msgspec

from duotrain.net.connection import Connection
from duotrain.net.errors import ProtocolError
from duotrain.ring.types import Words


class Greeting(msgspec.Struct, tag="_greeting"):
    """The first message in each direction. The listener answers only a greeting that it accepts."""

    job_hash: bytes
    is_probe: bool = False
    module_fingerprint: str = ""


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
