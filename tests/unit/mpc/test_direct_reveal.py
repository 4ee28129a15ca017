"""Both servers reveal to the owner, under pads that cancel."""

import numpy as np
import pytest

from duotrain.ring.wire import Ring
from support import mpc_harness

VALUES = np.arange(-600, 600, dtype=np.int64).reshape(2, -1)


async def reveal_value(engine, value):
    await engine.receive_inputs((1,))
    await engine.reveal(value)


def reveal_directly(values, **options):
    revealed = []

    def own_rows():
        revealed.append((yield [np.zeros(1, np.int64)]))

    mpc_harness.run_on_shares(reveal_value, values, owner=own_rows(), is_direct=True, **options)
    return revealed[0]


@pytest.mark.parametrize("primary_index", [0, 1])
@pytest.mark.parametrize("bit_count", [43, 64])
def test_owner_gets_the_value_without_a_round(primary_index, bit_count):
    traffic = mpc_harness.Traffic()
    options = {"primary_index": primary_index, "ring": Ring(bit_count), "traffic": traffic}
    assert np.array_equal(reveal_directly(VALUES, **options), VALUES)
    assert traffic.round_count == 0


def test_each_message_has_a_pad_that_the_dealer_does_not_know(monkeypatch):
    """With every other stream zero, the shares are the value and 0, and neither may show."""
    messages = []

    class RevealOnlyStream(mpc_harness.Stream):
        def __init__(self, seed):
            super().__init__(seed)
            self.is_pad = seed == mpc_harness.Seed(bytes(32)).derive(0).derive("reveal")

        def draw_words(self, shape):
            return super().draw_words(shape) * self.is_pad

    send_to_owner = mpc_harness.MemoryLink.send_to_owner

    def record_message(link, words):
        messages.append(words.copy())
        send_to_owner(link, words)

    monkeypatch.setattr(mpc_harness.MemoryLink, "send_to_owner", record_message)
    assert np.array_equal(reveal_directly(VALUES, stream_type=RevealOnlyStream), VALUES)
    assert len(messages) == 2
    assert all(np.abs(message.astype(float)).min() > 2**30 for message in messages)
