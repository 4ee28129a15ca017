"""Runs inside each silo process, and records fingerprints of the seeds and shares that it sends.

The product's own fingerprints cover only root seeds, so they miss a retry that ignores its seed.
"""

import atexit
import json
import os
from pathlib import Path

import blake3

from checker.records import RecordWriter

SETTINGS_VARIABLE = "CHECKER_TAP"
FINGERPRINT_BYTES = 8
FINGERPRINT_WORD_COUNT = 4
FINGERPRINT_BATCH_SIZE = 64
# Far more than the open attempts have. Without a limit, the tap would grow the silo in every step.
MAX_TERM_SEED_COUNT = 4096


def create_tap_environment(node, record_directory):
    package = Path(__file__).resolve().parent
    paths = [package / "startup", os.environ.get("PYTHONPATH"), package.parent]
    return os.environ | {
        "PYTHONPATH": os.pathsep.join(map(str, filter(None, paths))),
        SETTINGS_VARIABLE: json.dumps([str(record_directory.resolve()), node.host, node.name]),
    }


class MaterialTap:
    def __init__(self, record_directory, host, node_name):
        self.writer = RecordWriter(Path(record_directory), host)
        self.node_name = node_name
        self.fingerprints, self.term_seeds = [], {}

    def record_message(self, peer_name, message, arrays):
        """A seed is for one server and attempt. A masked payload may go to each server once."""
        if seed := getattr(message, "seed", None):
            key = peer_name, message.attempt_id, seed
            if key not in self.term_seeds:
                self.add_fingerprint(seed)
            if type(message).__name__ == "TermSeed":  # Each collector of the server gets it.
                self.term_seeds[key] = None
                if len(self.term_seeds) > MAX_TERM_SEED_COUNT:
                    del self.term_seeds[next(iter(self.term_seeds))]
        words = next((array for array in arrays if array.size), None)
        if words is not None and words.size >= FINGERPRINT_WORD_COUNT:
            self.add_fingerprint(peer_name.encode() + words.flat[:FINGERPRINT_WORD_COUNT].tobytes())

    def add_fingerprint(self, content):
        self.fingerprints.append(blake3.blake3(content).hexdigest(FINGERPRINT_BYTES))
        if len(self.fingerprints) >= FINGERPRINT_BATCH_SIZE:
            self.write_fingerprints()

    def write_fingerprints(self):
        items, self.fingerprints = self.fingerprints, []
        self.writer.append_entry("material", node=self.node_name, items=items)


def install_tap(connection_class):
    tap = MaterialTap(*json.loads(os.environ[SETTINGS_VARIABLE]))
    atexit.register(tap.write_fingerprints)

    def wrap_method(name):
        call_original = getattr(connection_class, name)

        def call_method(connection, message, *arrays, **keywords):
            tap.record_message(getattr(connection, "peer_name", ""), message, arrays)
            return call_original(connection, message, *arrays, **keywords)

        setattr(connection_class, name, call_method)

    wrap_method("send")
    wrap_method("send_bulk")
