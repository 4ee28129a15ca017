"""A reason may quote a column name or a path, and must still reach the other parties."""

import typing

import msgspec
import pytest

from duotrain.protocol.data_messages import Message

FIELD_VALUES = {"attempt_id": b"", "index": 0, "is_halt": True}
each_type = pytest.mark.parametrize(
    "message_type",
    [each for each in typing.get_args(Message) if "reason" in each.__struct_fields__],
)


def create_message(message_type, reason):
    names = FIELD_VALUES.keys() & message_type.__struct_fields__
    return message_type(reason=reason, **{name: FIELD_VALUES[name] for name in names})


@each_type
def test_sender_escapes_control_characters(message_type):
    encoded = msgspec.msgpack.encode(create_message(message_type, "Händler\ncode\t\x85\udcff"))
    assert msgspec.msgpack.decode(encoded, type=Message).reason == r"Händler\ncode\t\x85\udcff"


@each_type
def test_receiver_refuses_control_characters(message_type):
    encoded = msgspec.msgpack.encode(create_message(message_type, "merchant code"))
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(encoded.replace(b"t c", b"t\nc"), type=Message)
