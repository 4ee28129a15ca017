"""Searches a server's files for plaintext.

Known values (weights and statistics of the central model) are searched by value. Activations and
gradients are not visible from outside, so they are searched by form: a payload must be uniform,
a text file must hold no array, a binary file must have its documented format, and no undocumented
file may exist.
"""

import base64
import itertools
import json
import re

import numpy as np
from safetensors import safe_open

from checker.formats import find_format_errors

BLOCK_SIZE_BYTES = 2048
MIN_BLOCK_SIZE_BYTES = 512
# Uniform bytes give a chi-square statistic of 255 with a standard deviation of 23.
MAX_CHI_SQUARE = 600
METRICS_SLOT_BYTES = 288
FRACTION_BIT_COUNTS = (16, 24, 32, 36, 40)
PAIR_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
DECIMAL = r"-?\d+\.\d+(?:e[-+]?\d+)?"
ARRAY_TEXT = re.compile(r"(?:-?\d[\d.e+-]*[,\s]+){8}|[A-Za-z0-9+/]{200}")
TEXT_FILE = re.compile(
    r"(events|timing|progress)\.jsonl(\.1)?|fingerprints\.v1\.log|output\.log|\.?status\.json.*"
)
BINARY_FILE = re.compile(
    r"chain\.sqlite(-wal|-shm)?|(finished|deferred-plans|pending-nodes)\.v1|state\.lock"
    r"|module-fingerprint|(term|standby|final-plan|owner)\.v1"
)
SILO_FILE = re.compile(
    r"(head|snapshot-\d+|table-digest|finished|deferred-plans|owner)\.v1|state\.lock|cache"
    r"|(profile|result|bank-metrics)\.json|(release|own-metrics|orchestrator-vote|helper-vote)\.v1"
    r"|continuation\.safetensors|(unmasked-plan|comparison)\.v1"
    r"|model(-before-rewind(-\d+){1,2})?\.safetensors|validation(-before-rewind)?\.jsonl"
)


def find_undocumented_silo_files(state_directory):
    names = [path.name for path in state_directory.glob("*")]
    return [
        name for name in names if not SILO_FILE.fullmatch(name) and not TEXT_FILE.fullmatch(name)
    ]


def read_secret_arrays(model_path, has_trained_weights):
    with safe_open(model_path, "numpy") as model:
        metadata = json.loads(model.metadata()["duotrain"])
        names = model.keys() if has_trained_weights else []
        arrays = [model.get_tensor(name).ravel() for name in names]
    return arrays + [np.array(metadata[name], np.float64) for name in ("mean", "std")]


def hash_word_pairs(words):
    return words[:-1] * PAIR_MULTIPLIER + words[1:]


def iterate_triples(values):
    rounded = [f"{value:.3e}" for value in values]
    return zip(rounded, rounded[1:], rounded[2:], strict=False)


class LeakScanner:
    """Matches runs of consecutive values, since single values would match by chance."""

    def __init__(self, secret_arrays, keys=()):
        self.key_encodings = [
            encoding
            for key in keys
            for encoding in (key, key.hex().encode(), base64.b64encode(key))
        ]
        hashes = []
        for values in secret_arrays:
            values = values[np.abs(values) > 1e-3]
            singles = values.astype(np.float32).tobytes()
            encodings = [values.tobytes(), singles, singles[4:]]
            encodings += [
                np.rint(values * 2.0**bit_count).astype(np.int64).tobytes()
                for bit_count in FRACTION_BIT_COUNTS
            ]
            hashes += [
                hash_word_pairs(np.frombuffer(encoding, np.uint64, len(encoding) // 8))
                for encoding in encodings
            ]
        self.pair_hashes = np.sort(np.concatenate(hashes))
        triples = itertools.chain.from_iterable(map(iterate_triples, secret_arrays))
        self.triples = {triple for triple in triples if len(set(triple)) == 3}

    def count_binary_matches(self, content, offsets):
        if not len(self.pair_hashes):
            return 0
        match_count = 0
        for offset in offsets:
            words = np.frombuffer(content[offset:], np.uint64, max(0, len(content) - offset) // 8)
            hashes = np.sort(hash_word_pairs(words))
            indexes = np.searchsorted(self.pair_hashes, hashes) % len(self.pair_hashes)
            match_count += int((self.pair_hashes[indexes] == hashes).sum())
        return match_count

    def scan_file(self, path):
        """Returns a description of each kind of leak in the file."""
        content, findings = path.read_bytes(), []
        is_payload = path.parent.name == "payloads" or "damaged" in path.parts
        is_payload = is_payload and not BINARY_FILE.fullmatch(path.name)
        if is_payload:
            if block_count := count_nonuniform_blocks(content):
                findings.append(f"{block_count} blocks are not uniform")
        elif path.parent.name == "encrypted-metrics" and path.name.isdecimal():
            if count_readable_slots(content):
                findings.append("has a slot that is neither empty nor a ciphertext")
        elif TEXT_FILE.fullmatch(path.name):
            text = content.decode(errors="replace")
            if ARRAY_TEXT.search(text):
                findings.append("holds an array as text")
            if self.triples.intersection(iterate_triples(map(float, re.findall(DECIMAL, text)))):
                findings.append("holds weights or statistics as text")
        elif not BINARY_FILE.fullmatch(path.name):
            findings.append("is not a documented file")
        if "damaged" not in path.parts:
            findings += find_format_errors(path, content)
        if any(encoding in content for encoding in self.key_encodings):
            findings.append("holds a storage key")
        if match_count := self.count_binary_matches(content, range(1 if is_payload else 8)):
            findings.append(f"holds {match_count} pairs of weights or statistics")
        return [f"{path.name[:24]}: {finding}" for finding in findings]


def count_readable_slots(content):
    """A ciphertext has 173 distinct bytes on average, with a standard deviation of 5.

    Leading or trailing zeros are those of an absent slot or of a power loss.
    """
    offsets = range(0, len(content), METRICS_SLOT_BYTES)
    slots = (content[offset : offset + METRICS_SLOT_BYTES].strip(b"\0") for offset in offsets)
    return sum(len(set(slot)) < len(slot) // 3 for slot in slots)


def is_uniform(block):
    """Ignores zeros at the end of a block, which a power loss leaves in an unsynced file."""
    block = block.rstrip(b"\0")
    if len(block) < MIN_BLOCK_SIZE_BYTES:
        return True
    counts = np.bincount(np.frombuffer(block, np.uint8), minlength=256)
    expected_count = len(block) / 256
    return ((counts - expected_count) ** 2).sum() / expected_count <= MAX_CHI_SQUARE


def count_nonuniform_blocks(content):
    offsets = range(0, len(content), BLOCK_SIZE_BYTES)
    blocks = (content[offset : offset + BLOCK_SIZE_BYTES] for offset in offsets)
    return sum(not is_uniform(block) for block in blocks)
