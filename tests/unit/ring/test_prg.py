import hashlib

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from hypothesis import given
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from duotrain.protocol.sharing import DRAW_BLOCK_SIZE, draw_sum
from duotrain.ring import prg
from duotrain.ring.prg import Seed, Stream

SEED = Seed(bytes(range(32)))


@pytest.mark.parametrize("mode_name", ["_GCM_MODE", "_CTR_MODE"])
def test_stream_is_the_aes_256_counter_mode_keystream(monkeypatch, mode_name):
    monkeypatch.setattr(prg, "_MODE", getattr(prg, mode_name))
    key = hashlib.blake2b(key=SEED.key, person=b"stream", digest_size=32).digest()
    encryptor = Cipher(algorithms.AES256(key), modes.CTR((2).to_bytes(16))).encryptor()
    assert Stream(SEED).draw_words(20_001).tobytes() == encryptor.update(bytes(8 * 20_001))


@given(st.lists(st.integers(0, 9) | st.integers(8190, 8194) | st.integers(0, 30_000), min_size=1))
def test_stream_does_not_depend_on_the_draw_sizes(counts):
    stream = Stream(SEED)
    parts = [stream.draw_words(count) for count in counts]
    assert_array_equal(np.concatenate(parts), Stream(SEED).draw_words(sum(counts)))


@given(st.integers(0, 9) | st.integers(0, 30_000), st.lists(st.integers(0, 9000), max_size=3))
def test_stream_from_start_index_continues_the_stream_from_zero(start_index, counts):
    stream = Stream(SEED, start_index)
    parts = [stream.draw_words(count) for count in [1, *counts]]
    expected = Stream(SEED).draw_words(start_index + 1 + sum(counts))[start_index:]
    assert_array_equal(np.concatenate(parts), expected)


@pytest.mark.parametrize("shape", [(), (0, 4), (3,), (2, 3, 4)])
def test_drawn_arrays_are_writable_words(shape):
    words = Stream(SEED).draw_words(shape)
    assert (words.shape, words.dtype, words.flags.writeable) == (shape, np.int64, True)


def test_distinct_label_sequences_give_distinct_seeds():
    sequences = [(), ("",), (b"",), ("", ""), ("ab",), ("a", "b"), (b"ab",), ("as1:b",)]
    sequences += [(1,), (-1,), ("1",), (b"\x01",), (11,), (1, 1), (2**64 + 1,)]
    seeds = [SEED, SEED.derive("a").derive("b"), *(SEED.derive(*labels) for labels in sequences)]
    assert len(set(seeds)) == len({seed.get_fingerprint() for seed in seeds}) == len(seeds)


def test_numpy_integers_are_the_same_labels_as_python_integers():
    assert SEED.derive(np.int64(5)) == SEED.derive(5)


def test_generated_seeds_differ():
    assert Seed.generate() != Seed.generate()


def test_public_views_do_not_contain_secrets():
    assert repr(SEED) == "Seed()"
    fingerprint = SEED.get_fingerprint()
    assert len(fingerprint) == 16
    assert fingerprint not in SEED.key + SEED.derive().key + Stream(SEED).draw_words(64).tobytes()


def test_short_key_is_refused():
    with pytest.raises(ValueError, match="32 bytes, got 16"):
        Seed(bytes(16))


@pytest.mark.parametrize("size", [0, 5, DRAW_BLOCK_SIZE, 2 * DRAW_BLOCK_SIZE + 3])
def test_a_sum_of_streams_does_not_depend_on_its_blocks(size):
    seeds = [Seed(bytes(32)).derive(index) for index in range(3)]
    expected = sum(Stream(seed, 7).draw_words(size) for seed in seeds)
    assert np.array_equal(draw_sum(seeds, size, 7), expected)
