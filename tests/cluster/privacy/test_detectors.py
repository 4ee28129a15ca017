"""The search and the statistical tests detect small leaks, and accept random data."""

import base64
import json

import msgspec
import numpy as np
import pytest

from cluster.privacy.jobs import create_job_workspace
from cluster.privacy.plaintext import Plaintext
from cluster.privacy.statistics import find_bias, find_close_pairs, find_correlations
from duotrain.ring.prg import Seed, Stream

LEAKED_VALUE_COUNT = 16
ENCODERS = {
    "words": lambda words: words.tobytes(),
    "big-endian words": lambda words: words.astype(">i8").tobytes(),
    "negated and rescaled words": lambda words: (words * -16).tobytes(),
    "float64": lambda words: (words / 2**24).tobytes(),
    "float32": lambda words: (words / 2**24).astype(np.float32).tobytes(),
    "repr": lambda words: repr(words).encode(),
    "JSON floats": lambda words: json.dumps((words / 2**24).tolist()).encode(),
    "hex": lambda words: words.tobytes().hex().encode(),
    "base64": lambda words: base64.b64encode(words.tobytes()),
    "MessagePack bytes": lambda words: msgspec.msgpack.encode({"value": words.tobytes()}),
}


def draw_words(count: int, label: int = 0):
    return Stream(Seed(bytes(32)).derive(label)).draw_words(count)


@pytest.fixture(scope="module")
def plaintext(tmp_path_factory):
    return Plaintext(create_job_workspace(tmp_path_factory.mktemp("job"), "linear_server"))


@pytest.mark.parametrize("encoding", ENCODERS)
def test_search_finds_a_few_values(plaintext, encoding):
    tensor = next(
        tensor.ravel()
        for tensor in plaintext.get_word_tensors()
        if tensor.size > 100 and np.all((np.abs(tensor) > 2**12) & (np.abs(tensor) < 2**56))
    )
    noise = draw_words(1000).tobytes()[3:] + b" "
    assert plaintext.search_bytes(noise) == []
    assert plaintext.search_bytes(noise + ENCODERS[encoding](tensor[:LEAKED_VALUE_COUNT]))


def test_search_finds_one_metric(plaintext):
    assert plaintext.search_bytes(f"loss: {plaintext.result['validation']['loss']}".encode())


def test_statistics_accept_a_keystream(plaintext):
    words = draw_words(2**17)
    assert find_bias(np.split(words, 1024)) + find_close_pairs([words]) == []
    assert find_correlations(words, plaintext.get_word_tensors()) == []


def test_statistics_detect_weak_masks():
    words, values = draw_words(2**17), draw_words(1024, 1) >> 44
    assert find_bias([words, values[:2]]), "two unmasked values"
    assert find_bias([words >> 1]), "a 63-bit mask"
    assert find_close_pairs([words, values[:32] - words[:32]]), "a pad that is used twice"
    balanced = np.concatenate([words, (words[:1024] << 1) + (values & 1)])
    assert find_correlations(balanced, [values]), "an unmasked lowest bit"
