"""Coverage-guided fuzzing of the frame decoder and the message decoders. Needs atheris.

    PYTHONPATH=tests python -m unit.net.fuzz_decoders CORPUS_DIRECTORY -max_total_time=120
    -keep_seed=1

Any input must give frames and messages or a ProtocolError, and each decoded message must survive a
round trip. The corpus starts with one frame of each message type.
msgspec's native code gives no coverage feedback, so -keep_seed=1 keeps those frames in the corpus.
"""

import contextlib
import sys
from pathlib import Path
from typing import get_args

import atheris
import msgspec
from msgspec import inspect

with atheris.instrument_imports(include=["duotrain.net.frames"]):
    from duotrain.net import frames

from duotrain.protocol.links import Message

from duotrain.net.control import CONTROL_DECODER, Greeting, Probe
from duotrain.net.errors import ProtocolError
from unit.net.frame_reader import iterate_frames

DECODERS = CONTROL_DECODER, msgspec.msgpack.Decoder(Message)
SCALARS = {
    inspect.IntType: 1,
    inspect.FloatType: 1.0,
    inspect.BoolType: True,
    inspect.StrType: "text",
    inspect.BytesType: b"bytes",
}


def create_example(info):
    match info:
        case inspect.StructType():
            return info.cls(*(create_example(field.type) for field in info.fields))
        case inspect.ListType() | inspect.VarTupleType():
            return [create_example(info.item_type)]
        case inspect.TupleType():
            return list(map(create_example, info.item_types))
        case inspect.DictType():
            return {create_example(info.key_type): create_example(info.value_type)}
        case inspect.UnionType():
            return create_example(info.types[0])
        case inspect.LiteralType():
            return info.values[0]
        case inspect.EnumType():
            return next(iter(info.cls))
    return SCALARS[type(info)]


@atheris.instrument_func
def check_header(header):
    frames.decode_refusal(header)
    for decoder in DECODERS:
        try:
            message = frames.decode_message(decoder, header)
        except ProtocolError:
            continue
        encoded = msgspec.msgpack.encode(message)
        assert msgspec.msgpack.encode(decoder.decode(encoded)) == encoded


@atheris.instrument_func
def check_input(data):
    results = []
    with contextlib.suppress(ProtocolError):
        results.extend(iterate_frames(data))
    # A mutation that changes a header's length breaks its frame, so the rest is also a header.
    for header in [data[frames.PREFIX.size :], *(header for _, header, _ in results)]:
        check_header(bytearray(header))


if __name__ == "__main__":
    corpus_directory = Path(sys.argv[1])
    corpus_directory.mkdir(exist_ok=True)
    for message_type in (Greeting, Probe, *get_args(Message)):
        example = create_example(inspect.type_info(message_type))
        frame_parts, _ = frames.encode_message(example, [])
        (corpus_directory / message_type.__name__).write_bytes(b"".join(frame_parts))
    # Zeroing the largest header would take most of the time.
    frames.MAX_HEADER_BYTES = frames.MAX_PAYLOAD_BYTES = 2**16
    atheris.Setup(sys.argv, check_input)
    atheris.Fuzz()
