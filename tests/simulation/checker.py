"""Checks promises P1 to P5 on what the nodes store, send, report and apply."""

import contextlib
import json
from collections import defaultdict

import msgspec

from duotrain.commit.record import EMPTY_CHAIN_HASH, Record, compute_record_hash
from duotrain.model_file import MODEL_FILE_NAME
from duotrain.protocol.data_messages import ReleasedPart
from duotrain.reference.fixed_point import run_reference
from simulation.disk_image import CORRUPT_CONTENT
from simulation.outputs import describe_model
from simulation.stored_chain import get_payload_path, is_payload_durable, read_chain
from support.key_use import KeyLog

MIN_TESTED_PAYLOAD_BYTES = 64
MAX_SIGN_BYTE_FRACTION = 0.4
"""Small integers consist mostly of the bytes 0 and 255, and uniform words have 1 in 128."""


class Checker:
    """A record is reported once a server's log shows it as confirmed, or a silo is sent it."""

    def __init__(self, job, record_event):
        self.violations = []
        self.keys = KeyLog()
        self.reported_records: list[Record] = []
        self.reported_hashes: list[bytes] = []
        self.required_approvers = set()
        """The parties that must approve a rewind before another record may be committed."""
        self.restored_hashes = None
        """The records in both servers' restored backups. Completing one is not a new commit."""
        self.ignored_nodes = []
        """Standbys that still have the records which a rewind has discarded."""
        self._job = job
        self._record_event = record_event
        self._durable_hashes = (set(), set())
        self._highest_durable_steps = [0, 0]
        self._highest_reported_step = 0
        self._fingerprints = set()
        self._sums_by_step = defaultdict(set)
        self._reference_sums = {}
        self._rewound_steps = set()

    @property
    def reported_step(self):
        return self.reported_records[-1].step if self.reported_records else 0

    def require(self, condition, message: str):
        if not condition:
            self.violations.append(message)
            self._record_event("VIOLATION", message)

    def is_complete(self, image) -> bool:
        """Whether training could continue from this disk alone, without losing a record."""
        chain = read_chain(image, is_durable=True)
        return (
            chain.has_intact_hashes
            and chain.hashes[: len(self.reported_hashes)] == self.reported_hashes
            and all(is_payload_durable(image, digest) for digest in chain.list_required_digests())
        )

    def rewind_to(self, restored_hashes):
        """Both servers were restored from backups. Return the hashes of the lost records."""
        self.restored_hashes = restored_hashes
        lost_hashes = [item for item in self.reported_hashes if item not in restored_hashes]
        kept_count = len(self.reported_hashes) - len(lost_hashes)
        del self.reported_hashes[kept_count:], self.reported_records[kept_count:]
        if self._job.training.straggler_policy == "defer":  # These may now get other plans.
            self._rewound_steps.update(range(self.reported_step + 1, self._job.training.steps + 1))
        return lost_hashes

    def observe_full_disk(self, process, call):
        self._record_event(f"disk full in {call}", process.node.name)

    def observe_write(self, process):
        """A transaction is written, so it can survive a crash."""
        if process.node.is_coordinator:
            image = process.disk.image
            chain, old_chain = (read_chain(image, is_durable) for is_durable in (False, True))
            new_digests = {
                digest
                for record, record_hash in zip(chain.records, chain.hashes, strict=True)
                if record_hash not in old_chain.hashes
                for digest in record.payload_digests.values()
            }
            for digest in sorted(new_digests.intersection(chain.list_required_digests())):
                content = image.read_durable_file(get_payload_path(digest))
                is_durable = content == CORRUPT_CONTENT or is_payload_durable(image, digest)
                self.require(is_durable, "P1: a record is written before its payload is fsynced")
                self.require(self._is_masked(content), f"P3: {process.node.name} stores plaintext")

    def _is_observed(self, process):
        node = process.node
        return node.is_coordinator and process.is_alive and node not in self.ignored_nodes

    def observe_fsync(self, process):
        if self._is_observed(process):
            chain = read_chain(process.disk.image, is_durable=True)
            index, steps = process.node.server_index, self._highest_durable_steps
            self._durable_hashes[index].update(chain.hashes)
            steps[index] = max([steps[index], *(record.step for record in chain.records)])
            self._observe_confirmed(chain)

    def observe_transaction(self, process):
        if self._is_observed(process):
            self.observe_fsync(process)
            self._observe_confirmed(read_chain(process.disk.image, is_durable=False))

    def observe_message(self, sender, receiver, message, payload: bytes):
        if receiver.node.server_index is None:
            if isinstance(message, ReleasedPart) and self._job.training.straggler_policy == "defer":
                is_due = message.step <= min(self._highest_durable_steps) + 1
                self.require(is_due, f"step {message.step} has a sum before its parent's commit")
            for value in msgspec.structs.astuple(message):
                if isinstance(value, Record):
                    self._observe_report(value, compute_record_hash(value))
            return
        self.keys.add_received_values(receiver.node.party_name, msgspec.structs.astuple(message))
        self.keys.reveal_seeds.add(getattr(message, "reveal_seed", b""))
        if sender.node.party_name != receiver.node.party_name and not self._is_masked(payload):
            self.require(
                False, f"P3: {receiver.node.name} gets plaintext in {type(message).__name__}"
            )

    def observe_commit(self, process, step):
        """A node's status shows `step` as committed."""
        is_saved = step <= self._highest_reported_step or not process.is_alive
        self.require(is_saved, f"P1: {process.node.name} reports the uncommitted step {step}")

    def observe_seed(self, process, seed):
        if process.is_alive:
            fingerprint = seed.get_fingerprint()
            is_fresh = fingerprint not in self._fingerprints
            self.require(is_fresh, f"P4: {process.node.name} uses a seed for a second time")
            self._fingerprints.add(fingerprint)

    def observe_sum(self, process, released, step, *_):
        """A silo, or the reference if `process` is None, applies the summed gradient of `step`."""
        if process is None:
            self._reference_sums[step] = released.tobytes()
        elif process.is_alive:
            sums = self._sums_by_step[step]
            sums.add(released.tobytes())
            is_unique = len(sums) == 1 or step in self._rewound_steps
            self.require(is_unique, f"P2: silos have unmasked two different sums of step {step}")

    def check_keys(self):
        for finding in self.keys.find_misuse():
            self.require(False, f"P4: {finding}")

    def check_results(self, silos, data_directory, output_directory, last_step):
        """Compare each applied sum and each silo's model with the reference on the logged plans."""
        plans = [record.row_counts for record in self.reported_records if record.kind == "step"]
        self.require(len(plans) == last_step, f"the log has {len(plans)} steps")
        if self.violations:
            return
        expected = run_reference(self._job, data_directory, output_directory, plans=plans)
        for step, expected_sum in self._reference_sums.items():
            is_equal = expected_sum in self._sums_by_step[step]
            message = f"P2 or P5: the sum of step {step} differs from the reference's"
            self.require(is_equal, message)
        for node in silos:
            result = {}
            with contextlib.suppress(ValueError):
                result = json.loads(node.get_image().read_file("result.json"))
            is_equal = all(result.get(key) == expected[key] for key in ("steps", "model_digest"))
            model = describe_model(node.get_image().read_file(MODEL_FILE_NAME))
            is_equal &= model == (expected["steps"], expected["model_digest"])
            self.require(is_equal, f"P2: the model of {node.name} differs from the reference's")

    def _is_masked(self, payload: bytes):
        """A coarse test. tests/cluster/privacy/ has the exact ones."""
        if self._job.mode == "plaintext" or len(payload) < MIN_TESTED_PAYLOAD_BYTES:
            return True
        return payload.count(0) + payload.count(255) <= MAX_SIGN_BYTE_FRACTION * len(payload)

    def _observe_confirmed(self, chain):
        for index in range(chain.confirmed_count):
            self._observe_report(chain.records[index], chain.hashes[index])

    def _observe_report(self, record: Record, record_hash: bytes):
        index, hashes = record.index, self.reported_hashes
        if index < len(hashes):
            self.require(hashes[index] == record_hash, f"P1: reported record {index} was replaced")
            return
        self._record_event(f"{record.kind} committed", f"{index} {record_hash.hex()[:8]}")
        is_durable = all(record_hash in durable for durable in self._durable_hashes)
        self.require(is_durable, f"P1: record {index} is reported before both servers fsynced it")
        is_allowed = not self.required_approvers or record_hash in self.restored_hashes
        self.require(is_allowed, "P1: an unapproved rewind continues")
        parent = len(hashes), hashes[-1] if hashes else EMPTY_CHAIN_HASH
        is_successor = (index, record.parent_hash) == parent
        self.require(is_successor, f"P2: record {index} does not follow the reported head")
        step = self.reported_step + (record.kind == "step")
        self.require(record.step == step, f"P2: record {index} has step {record.step}, not {step}")
        is_full = record.kind != "step" or sum(record.row_counts) == self._job.training.batch_size
        self.require(is_full, f"P5: step {step} has the row counts {record.row_counts}")
        self.require(not record.sum_bit_count, f"step {step} has a narrow sum")
        if record.debts:
            self._record_event("rows deferred", str(record.debts))
        self.reported_records.append(record)
        hashes.append(record_hash)
        self._highest_reported_step = max(self._highest_reported_step, step)
