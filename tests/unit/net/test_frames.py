import random
from collections import Counter

import msgspec
import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from duotrain.net import frames
from duotrain.net.errors import ProtocolError
from unit.net.frame_reader import iterate_frames
from unit.net.harness import Hello, Tensor

DECODER = msgspec.msgpack.Decoder(Hello | Tensor)


def encode_frame(message, words):
    return b"".join(frames.encode_message(message, [np.array(words, np.int64)])[0])


def decode_stream(content):
    """Return the decoded messages and refusals."""
    results = []
    for kind, header, payload in iterate_frames(content):
        if kind == frames.FrameKind.MESSAGE:
            results.append((frames.decode_message(DECODER, header), payload.tolist()))
        elif kind == frames.FrameKind.REFUSAL:
            results.append(frames.decode_refusal(header))
    return results


@given(
    st.lists(
        st.tuples(
            st.builds(Tensor, st.integers(0, 2**63), st.binary()),
            st.lists(st.integers(-(2**63), 2**63 - 1)),
        )
    ),
)
def test_frames_survive_a_round_trip(messages):
    content = frames.HEARTBEAT_FRAME.join(encode_frame(*message) for message in messages)
    assert decode_stream(content) == messages


def test_contiguous_array_is_not_copied():
    array = np.arange(10_000)
    (_, part), _ = frames.encode_message(Tensor(), [array])
    assert np.shares_memory(array, part)


def test_deeply_nested_header_is_a_protocol_error():
    header = b"\x82\xa4type\xa5hello\xa1x" + b"\x91" * 100_000
    content = (
        frames.PREFIX.pack(frames.PROTOCOL_VERSION, frames.FrameKind.MESSAGE, len(header), 0)
        + header
    )
    assert classify_outcome(content).startswith("malformed frame")


def classify_outcome(content):
    try:
        results = decode_stream(content)
    except ProtocolError as error:
        return str(error)
    assert all(result.isprintable() for result in results if isinstance(result, str))
    return "decoded"


def test_fuzzed_input_raises_only_protocol_errors_that_quote_nothing():
    generator = random.Random(1)
    valid = b"".join(
        [
            encode_frame(Tensor(3, b"SECRET"), [1, 2]),
            frames.HEARTBEAT_FRAME,
            encode_frame(Hello(2**40), []),
            frames.encode_refusal("réason"),
        ]
    )
    outcomes = Counter()
    for _ in range(20_000):
        content = bytearray(valid)
        for _ in range(generator.randint(1, 4)):
            index, removed_count = generator.randrange(len(content)), generator.choice([0, 1, 1, 2])
            inserted = generator.randbytes(generator.choice([0, 1, 1, 2]))
            content[index : index + removed_count] = inserted
        outcome = classify_outcome(bytes(content))
        outcomes["version" if outcome.startswith("the protocol versions") else outcome] += 1
    # Success, the version error, two oversized errors and four malformed errors: each has one
    # fixed text, so none depends on the input.
    assert len(outcomes) == 8
