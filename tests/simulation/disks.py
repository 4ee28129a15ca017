"""In-memory substitutes for ServerDisk and SiloDisk that separate written from durable data.

A crash replaces a node's `DiskImage` with a copy. The dead process keeps the original, so what it
still executes has no effect.
"""

from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random

import numpy as np

from duotrain.commit.chain import StoredChain
from duotrain.commit.errors import DiskFullError, InvalidChainError
from duotrain.commit.record import compute_payload_digest
from duotrain.commit.silo_head import SLOT_SIZE_BYTES

EMPTY_CHAIN = StoredChain([], 0, 0)
CORRUPT_PAYLOAD = np.array([-1], dtype=np.int64)


@dataclass
class DiskImage:
    """The content of one state directory. Stored values are never modified in place."""

    # The durable version of the database, followed by each unsynced version.
    chains: list = field(default_factory=lambda: [EMPTY_CHAIN])
    # A transaction whose fsync failed. SQLite may still recover it after a crash.
    failed_chain: StoredChain | None = None
    is_chain_corrupt: bool = False
    pins: bytes = b""
    payloads: dict = field(default_factory=dict)
    unsynced_digests: list = field(default_factory=list)
    slots: list = field(default_factory=lambda: [b"", b""])
    durable_slots: list = field(default_factory=lambda: [b"", b""])
    rewind_hash: bytes | None = None

    def copy(self):
        names = ("chains", "payloads", "unsynced_digests", "slots", "durable_slots")
        return replace(self, **{name: getattr(self, name).copy() for name in names})

    def create_crash_image(self, random: Random, is_power_loss: bool):
        """Return what a restart finds. A power loss keeps, tears or drops each unsynced write."""
        image = self.copy()
        if image.failed_chain is not None and random.random() < 0.5:
            image.chains.append(image.failed_chain)
        image.failed_chain = None
        if is_power_loss:
            image.chains = [random.choice(image.chains)]
            while image.unsynced_digests:
                digest = image.unsynced_digests.pop()
                payload = random.choice([image.payloads.pop(digest, None), CORRUPT_PAYLOAD, None])
                if payload is not None:
                    image.payloads[digest] = payload
            image.slots = [
                old if old == new else random.choice([old, new, new[:50] + old[50:]])
                for old, new in zip(image.durable_slots, image.slots, strict=True)
            ]
            image.durable_slots = image.slots.copy()
        return image

    def has_durable_payload(self, digest: bytes) -> bool:
        return (
            digest in self.payloads
            and digest not in self.unsynced_digests
            and compute_payload_digest(self.payloads[digest]) == digest
        )

    def read_slots(self, is_durable: bool) -> bytes:
        first, second = self.durable_slots if is_durable else self.slots
        return first.ljust(SLOT_SIZE_BYTES, b"\0") + second


class SimulatedDisk:
    """Implements ServerDisk, with its `database` and `payloads`, and SiloDisk."""

    def __init__(self, node, checker, count_event):
        self.state_directory = Path(node.name)
        self.database = self.payloads = self
        self._node, self._image, self._process = node, node.image, node.process
        self._checker = checker
        self._count_event = count_event

    def load_chain(self):
        if self._image.is_chain_corrupt:
            raise InvalidChainError("simulated corruption")
        self.sync_chain()
        chain = self._image.chains[-1]
        return chain._replace(entries=list(chain.entries))

    def write_records(self, start_index, entries, is_confirmed, prune_index):
        all_entries = [*self._image.chains[-1].entries[:start_index], *entries]
        confirmed_count = len(all_entries) if is_confirmed else start_index
        chain = StoredChain(all_entries, confirmed_count, prune_index)
        self._checker.observe_record_write(self._image, chain, entries)
        self._write_chain("write_records", chain)

    def write_prune_index(self, prune_index):
        chain = self._image.chains[-1]._replace(prune_index=prune_index)
        self._write_chain("write_prune_index", chain)

    def mark_confirmed(self, index, committed_at):
        self._begin_write("mark_confirmed")
        self._image.failed_chain = None
        self._image.chains.append(self._image.chains[-1]._replace(confirmed_count=index + 1))
        self._process.reach_point("after mark_confirmed")

    def read_entries(self, start_index, stop_index):
        return self._image.chains[-1].entries[start_index:stop_index]

    def read_pins(self):
        return self._image.pins

    def write_pins(self, content):
        self._begin_write("write_pins")
        self._image.pins = content

    def sync_chain(self):
        del self._image.chains[:-1]
        if self._process.is_alive:
            self._checker.observe_durable_chain(self._node)

    def quarantine_chain(self):
        image = self._image
        image.payloads, image.unsynced_digests = {}, []
        self._process.reach_point("during quarantine_chain")
        image.chains, image.is_chain_corrupt = [EMPTY_CHAIN], False
        image.pins = b""

    def load_digests(self):
        return set(self._image.payloads)

    def read_payload(self, digest):
        return self._image.payloads.get(digest)

    def write_payload(self, digest, payload):
        self._begin_write("write_payload")
        self._image.payloads[digest] = payload
        self._mark_unsynced(digest)
        self._process.reach_point("during write_payload")
        self.sync_payload(digest)
        self._process.reach_point("after write_payload")

    def sync_payload(self, digest):
        if digest in self._image.unsynced_digests:
            self._image.unsynced_digests.remove(digest)

    def remove_payload(self, digest):
        # Without a directory fsync, a recycled file can reappear under its old name.
        self._image.payloads.pop(digest, None)
        self._mark_unsynced(digest)
        self._process.reach_point("after remove_payload")

    def quarantine_payload(self, digest):
        del self._image.payloads[digest]

    def read_slots(self):
        self.sync_slots()
        return self._image.read_slots(is_durable=True)

    def write_slot(self, slot_index, content):
        self._begin_write("write_slot")
        self._image.slots[slot_index] = content
        self._process.reach_point("during write_slot")

    def sync_slots(self):
        self._image.durable_slots = self._image.slots.copy()

    def read_rewind_hash(self):
        return self._image.rewind_hash

    def remove_rewind_hash(self):
        self._process.reach_point("before remove_rewind_hash")
        self._image.rewind_hash = None

    def close(self):
        """There is no descriptor, lock or spare file to release."""

    unlock = remove_spares = close

    def _mark_unsynced(self, digest):
        if digest not in self._image.unsynced_digests:
            self._image.unsynced_digests.append(digest)

    def _begin_write(self, name):
        self._process.reach_point(f"before {name}")
        if self._process.loop.time() < self._node.full_until:
            self._count_event(f"disk full in {name}")
            raise DiskFullError("simulated full disk")

    def _write_chain(self, name, chain):
        try:
            self._begin_write(name)
        except DiskFullError:
            self._image.failed_chain = chain
            raise
        self._image.failed_chain = None
        self._image.chains.append(chain)
        self._process.reach_point(f"during {name}")
        self.sync_chain()
        self._process.reach_point(f"after {name}")
