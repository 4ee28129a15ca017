"""Observes every node and checks promises P1, P2, P4 and P5 against an independent model."""

from collections import defaultdict
from typing import NamedTuple

from duotrain.commit.record import EMPTY_CHAIN_HASH, Record

BATCH_SIZE = 12
MODULUS = 2**61 - 1


def compute_gradient(silo_index: int, step: int, row_count: int, silo_weight: int) -> int:
    return row_count * (silo_weight * (silo_index + 3) + step) % MODULUS


def update_weight(weight: int, gradient: int) -> int:
    """An update that does not commute, so any skipped, doubled or reordered step changes it."""
    return (weight * 31 + gradient + 1) % MODULUS


class Reported(NamedTuple):
    """A record that a server treated as saved, with the central model's state after it."""

    record_hash: bytes
    step: int
    weight: int


def list_required_digests(chain) -> list[bytes]:
    """Return the payloads without which training or a silo's replay could not continue."""
    headers = [entry.header for entry in chain.entries]
    states = [h.payload_digests["state"] for h in headers if "state" in h.payload_digests]
    exports = [h for h in headers if h.kind == "export"]
    kept = [h for h in headers if h.kind in ("setup", "validation") or h.index >= chain.prune_index]
    return states[-1:] + [header.payload_digests["released"] for header in kept + exports[-1:]]


class Checker:
    def __init__(self):
        self.violations = []
        self.reported: list[Reported] = []
        self._durable_hashes = (set(), set())
        self._used_seeds = set()
        self._contributions = defaultdict(dict)

    def require(self, condition: bool, message: str):
        if not condition:
            self.violations.append(message)

    def is_complete(self, image) -> bool:
        """Whether training could continue from this disk alone, without losing a record."""
        chain = image.chains[0]
        hashes = [entry.record_hash for entry in chain.entries[: len(self.reported)]]
        return (
            not image.is_chain_corrupt
            and hashes == [reported.record_hash for reported in self.reported]
            and all(map(image.has_durable_payload, list_required_digests(chain)))
        )

    def observe_durable_chain(self, node):
        entries = node.image.chains[0].entries
        self._durable_hashes[node.server_index].update(entry.record_hash for entry in entries)

    def observe_record_write(self, image, chain, new_entries):
        new_digests = {d for entry in new_entries for d in entry.header.payload_digests.values()}
        for digest in new_digests.intersection(list_required_digests(chain)):
            is_durable = digest in image.payloads and digest not in image.unsynced_digests
            self.require(is_durable, "P1: a record is written before its payload is fsynced")

    def observe_contribution(self, attempt: bytes, silo_index: int, row_count: int):
        self._contributions[attempt][silo_index] = row_count

    def observe_masking(self, server_index: int, seed_hash: bytes):
        key = (server_index, seed_hash)
        self.require(key not in self._used_seeds, "P4: a mask seed covers a second attempt")
        self._used_seeds.add(key)

    def observe_confirmed(self, record: Record, record_hash: bytes):
        """Check a record that a server's Ledger shows as held by both servers."""
        index = record.index
        is_durable = all(record_hash in hashes for hashes in self._durable_hashes)
        self.require(is_durable, f"P1: record {index} is reported before both servers fsynced it")
        if index < len(self.reported):
            is_same = self.reported[index].record_hash == record_hash
            self.require(is_same, f"P1: reported record {index} was replaced")
            return
        parent_hash, step, weight = (self.reported or [(EMPTY_CHAIN_HASH, 0, 0)])[-1]
        if record.kind == "step":
            step += 1
            contributions = self._contributions[record.attempt]
            plan = {silo: count for silo, count in enumerate(record.row_counts) if count}
            is_full = contributions == plan and sum(plan.values()) == BATCH_SIZE
            self.require(is_full, f"P5: step {step} has rows {contributions}, planned {plan}")
            gradients = [compute_gradient(silo, step, plan[silo], weight) for silo in plan]
            weight = update_weight(weight, sum(gradients))
        is_successor = (index, record.parent_hash) == (len(self.reported), parent_hash)
        self.require(is_successor, f"P2: record {index} does not follow the reported head")
        self.require(record.step == step, f"P2: record {index} has step {record.step}, not {step}")
        self.reported.append(Reported(record_hash, step, weight))

    def observe_weight(self, name: str, index: int, record_hash: bytes, weight: int):
        """Check a node's model, unless a rewind has abandoned the record."""
        for reported in self.reported[index : index + 1]:
            if reported.record_hash == record_hash:
                is_equal = weight == reported.weight
                self.require(is_equal, f"P2: {name} has the wrong weight after record {index}")
