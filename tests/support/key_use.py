"""Promise P4 on every seed and keystream of a run, for the privacy tests and the simulation."""

import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator

from duotrain.commit.record import SERVER_NAMES
from duotrain.protocol import sharing
from duotrain.ring.prg import SEED_BYTES, Seed, Stream

UNMASKING_FUNCTIONS = (
    "CoordinatorAttempt._read_share",
    "RowTasks._receive_weights",
    "StateOrigin.unseal_slots",
)
"""The only functions that may repeat a server's mask. None opens a value under it."""


def list_key_wrappers(record_event: Callable[..., None]) -> list[tuple[type, str, Callable]]:
    """Return arguments and wrappers for `wrap_function` that record the events of a KeyLog."""
    positions: dict[int, tuple[bytes, int]] = {}

    def generate_seed(original):
        seed = original()
        record_event("generate", seed.key)
        return seed

    def derive_seed(original, parent, *labels):
        seed = original(parent, *labels)
        record_event("derive", seed.key, parent.key)
        return seed

    def create_stream(original, stream, seed, start_index=0):
        original(stream, seed, start_index)
        positions[id(stream)] = seed.key, start_index
        record_event("stream", seed.key)

    def draw_words(original, stream, shape):
        words = original(stream, shape)
        key, offset = positions[id(stream)]
        positions[id(stream)] = key, offset + words.size
        if words.size:
            record_event("draw", key, offset, words.size, words.item(0), get_caller_name())
        return words

    return [
        (Seed, "generate", generate_seed),
        (Seed, "derive", derive_seed),
        (Stream, "__init__", create_stream),
        (Stream, "draw_words", draw_words),
    ]


def get_caller_name() -> str:
    """Return the innermost product function on the stack that does more than draw words."""
    frame = sys._getframe()
    while frame := frame.f_back:
        module_name = frame.f_globals["__name__"]
        if module_name.startswith("duotrain.") and module_name != sharing.__name__:
            return frame.f_code.co_qualname
    return ""


class KeyLog:
    """Checks each use of a key against the two legitimate lifetimes.

    A key from a silo's fresh seed has one stream at that silo and one at one server, and the other
    server cannot derive it. Each word of a key from a server's storage key masks one value, and may
    unmask it any number of times. The other server gets no such key. The one exception is an
    attempt's reveal_seed: each server has one stream per key from it, and no silo has any.
    """

    def __init__(self) -> None:
        self.storage_key_owners: dict[bytes, str] = {}
        self.reveal_seeds: set[bytes] = set()
        self._events: dict[str, list[tuple]] = defaultdict(list)
        self._received_keys: dict[str, set[bytes]] = defaultdict(set)
        self._parents: dict[bytes, bytes] = {}

    def add_event(self, party_name: str, kind: str, *fields) -> None:
        self._events[kind].append((party_name, *fields))
        if kind == "derive":
            self._parents[fields[0]] = fields[1]

    def add_received_values(self, server_name: str, header_values: Iterable) -> None:
        self._received_keys[server_name].update(
            value for value in header_values if type(value) is bytes and len(value) == SEED_BYTES
        )

    def find_misuse(self) -> list[str]:
        root_counts = Counter(key for _, key in self._events["generate"])
        findings = {"a root seed repeats" for count in root_counts.values() if count > 1}
        findings.update(self._check_streams(root_counts), self._check_holders(root_counts))
        for party_name, key, _ in self._events["derive"]:
            if key in self.reveal_seeds and party_name != "helper":
                findings.add("a party other than the helper derives a reveal_seed")
        return sorted(findings.union(self._check_draws()))

    def _list_ancestors(self, key: bytes) -> list[bytes]:
        """Return key, its parent and so on, up to a root or a reveal_seed."""
        keys = [key]
        while keys[-1] in self._parents and keys[-1] not in self.reveal_seeds:
            keys.append(self._parents[keys[-1]])
        return keys

    def _check_streams(self, silo_roots: Counter) -> Iterator[str]:
        uses = Counter(
            (name if name in SERVER_NAMES else "silo", key) for name, key in self._events["stream"]
        )
        for (name, key), count in uses.items():
            root = self._list_ancestors(key)[-1]
            if root in self.reveal_seeds:
                if count > 1 or name == "silo":
                    yield "a reveal_seed has another stream"
            elif root in silo_roots:
                if count > 1:
                    yield "a silo's key has a second stream"
            elif root not in self.storage_key_owners:
                yield "a key derives from neither a fresh seed nor a storage key"

    def _check_holders(self, silo_roots: Counter) -> Iterator[str]:
        held_keys = {
            name: self._received_keys[name].union(
                key for party_name, key in self._events["stream"] if party_name == name
            )
            for name in SERVER_NAMES
        }
        for name, other_name in SERVER_NAMES, SERVER_NAMES[::-1]:
            for keys in map(self._list_ancestors, held_keys[name]):
                if self.storage_key_owners.get(keys[-1], name) != name:
                    yield "a server has a key of the other server"
                if keys[-1] in silo_roots and not held_keys[other_name].isdisjoint(keys):
                    yield "both servers have a silo's key"

    def _check_draws(self) -> Iterator[str]:
        masking_spans, keys_by_word = defaultdict(list), {}
        for party_name, key, offset, size, word, caller in self._events["draw"]:
            root = self._list_ancestors(key)[-1]
            if keys_by_word.setdefault((offset, word), key) != key:
                yield "two keys have the same keystream"
            if root in self.reveal_seeds and caller != "ServerEngine.reveal":
                yield "a reveal_seed masks a value outside a direct reveal"
            is_masking = party_name in SERVER_NAMES and caller not in UNMASKING_FUNCTIONS
            if is_masking and root in self.storage_key_owners:
                masking_spans[key].append((offset, offset + size, caller))
        for spans in masking_spans.values():
            for (_, stop, _), (start, _, caller) in itertools.pairwise(sorted(spans)):
                if start < stop:
                    yield f"a storage mask is reused in {caller}"
