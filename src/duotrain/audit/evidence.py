"""Collects from a state directory what the audit compares: no key, seed, payload or row."""

import socket
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from blake3 import blake3

from duotrain.commit.chain import StoredChain, find_retained_digests
from duotrain.commit.fingerprints import FINGERPRINT_FILE_NAME, read_fingerprints
from duotrain.commit.persistence.database import DATABASE_FILE_NAME, read_chain, read_database
from duotrain.commit.persistence.payload_files import read_payload_file
from duotrain.commit.persistence.queries import select_copied_chain
from duotrain.commit.record import compute_payload_digest, decode_record
from duotrain.commit.silo_head import HEAD_FILE_NAME, SiloHead, find_current_slot
from duotrain.commit.standby_marker import is_standby_directory
from duotrain.errors import StorageError
from duotrain.ring.types import Words
from duotrain.storage.state_directory import DirectoryLock, translate_os_errors

CheckName = Literal[
    "directory", "chain", "payload", "agreement", "silo_head", "randomness", "model",
    "signature", "verification", "completeness",
]  # fmt: skip
NO_RECORD_TEXT = "has seed fingerprints but no record"
UNCOPIED_RECORDS_TEXT = "has yet to copy records"  # The evidence of release 0.3.0 has it too.


class Finding(msgspec.Struct, frozen=True):
    """One violation. `message` names the directories and records concerned."""

    check: CheckName
    message: str


@dataclass
class NodeEvidence:
    """The evidence of one node.

    Attributes:
        name: What findings call the node.
        directory: Its state directory, or None if the evidence comes from a file.
        payload_count: Retained payloads that matched their digests.
        findings: The violations that need the node's own files to detect.
        directory_id: Equal in all evidence from one directory of one host, or empty if unknown.
        collected_at: The Unix time on that host, or 0 if unknown.
        is_running: The node is a server, and ran at that time.
        head_time: The Unix time of its newest confirmed record or its silo head, or 0 if unknown.
        setup_hash: The hash of the first record of a silo's chain, or empty if unknown.
        job_hash, run_id: Known only for a directory. A file has them in `statement`.
        statement: The fields of `audit.statement.Statement`. Empty before version 4.
        signed_hash: What `signatures` must cover, if the evidence comes from a file.
        party: That of the statement, for the audit of the logs. Empty if it is unknown.
    """

    name: str
    directory: Path | None = None
    silo_head: SiloHead | None = None
    chain: StoredChain | None = None
    payload_count: int = 0
    fingerprints: Words = field(default_factory=lambda: np.empty((0, 2), np.int64))
    findings: list[Finding] = field(default_factory=list)
    directory_id: str = ""
    collected_at: float = field(default_factory=time.time)
    is_running: bool = False
    head_time: float = 0.0
    setup_hash: bytes = b""
    job_hash: bytes = b""
    run_id: str | None = None
    statement: dict[str, Any] = field(default_factory=dict)
    signatures: list[bytes] = field(default_factory=list)
    signed_hash: bytes = b""
    party: str = ""


def remove_duplicate_paths(paths: Iterable[Path]) -> list[Path]:
    return list({path.resolve(): path for path in paths}.values())


def has_evidence(directory: Path) -> bool:
    return _has_file(directory, DATABASE_FILE_NAME, HEAD_FILE_NAME, FINGERPRINT_FILE_NAME)


def collect_evidence(state_directories: Iterable[Path]) -> list[NodeEvidence]:
    """Return the evidence of each distinct directory. Its node may be running."""
    nodes = {
        directory: NodeEvidence(
            str(directory), directory, directory_id=_compute_directory_id(directory)
        )
        for directory in remove_duplicate_paths(state_directories)
    }
    # Heads are read before chains, so that a running silo cannot appear to be ahead.
    for directory, node in nodes.items():
        if not has_evidence(directory):
            message = f"{directory} has no chain, silo head or fingerprint log"
            node.findings.append(Finding("directory", message))
        if (path := directory / HEAD_FILE_NAME).is_file():
            _read_silo_head(path, node)
    for directory, node in sorted(nodes.items(), key=lambda x: not is_standby_directory(x[0])):
        if (directory / DATABASE_FILE_NAME).is_file():
            try:
                _read_server_chain(directory, node)
            except StorageError as error:
                node.findings.append(Finding("chain", f"{directory}: {error}"))
    for directory, node in nodes.items():
        if node.chain is not None:
            _check_payloads(directory, node.chain, node)
            if is_standby_directory(directory):
                reduce_to_head(node.chain, node)
        if (path := directory / FINGERPRINT_FILE_NAME).is_file():
            node.fingerprints = read_fingerprints(path)
        elif node.silo_head or (node.chain and node.chain.entries):
            message = f"{path} is missing, so this node's seeds cannot be checked"
            node.findings.append(Finding("directory", message))
        # Only coordinators and silos create seeds.
        if len(node.fingerprints) and not node.findings and _lacks_records(directory, node):
            message = (
                f"{directory} {NO_RECORD_TEXT} in {DATABASE_FILE_NAME} or "
                f"{HEAD_FILE_NAME}; start its node and the servers so that it catches up"
            )
            node.findings.append(Finding("directory", message))
    return list(nodes.values())


def reduce_to_head(chain: StoredChain, node: NodeEvidence) -> None:
    """Like a silo, a standby may lag. Its chain is no substitute for the other server's."""
    node.chain = None
    for entry in [x for x in chain.entries[-2:] if x.header.index == chain.confirmed_count - 1]:
        header, rewind_count = entry.header, decode_record(entry.encoded).rewind_count
        node.silo_head = SiloHead(header.index, header.step, entry.record_hash, rewind_count)
        node.setup_hash = chain.entries[0].record_hash


def _lacks_records(directory: Path, node: NodeEvidence) -> bool:
    """A running node with an empty file may be about to commit or copy its first record."""
    if node.silo_head or (node.chain and node.chain.entries):
        return False
    has_file = _has_file(directory, DATABASE_FILE_NAME, HEAD_FILE_NAME)
    return not has_file or DirectoryLock.find_holder(directory) is None


def _has_file(directory: Path, *names: str) -> bool:
    return any((directory / name).is_file() for name in names)


def _compute_directory_id(directory: Path) -> str:
    inode = directory.stat().st_ino if directory.exists() else 0
    return blake3(
        ascii((socket.gethostname(), str(directory.resolve()), inode)).encode()
    ).hexdigest(16)


def _read_silo_head(path: Path, node: NodeEvidence) -> None:
    with translate_os_errors(path):
        content = path.read_bytes()
    if (slot := find_current_slot(content)) is not None:
        node.silo_head, node.head_time = slot.head, slot.written_at
        node.setup_hash, node.job_hash, node.run_id = slot.setup_hash, slot.job_hash, slot.run_id
    elif content:
        node.findings.append(Finding("silo_head", f"{path} is corrupt"))


def _read_server_chain(directory: Path, node: NodeEvidence) -> None:
    """A chain that release 0.3.0 left in mid-backfill is a finding, and counts only as a head."""
    node.chain = chain = read_database(directory, select_copied_chain) or StoredChain([], 0, 0)
    node.is_running = DirectoryLock.find_holder(directory) is not None
    uncopied_count = chain.entries[-1].header.index + 1 - len(chain.entries) if chain.entries else 0
    if chain.confirmed_count:
        node.head_time = chain.entries[chain.confirmed_count - uncopied_count - 1].committed_at
        setup = decode_record(chain.entries[0].encoded)
        node.job_hash, node.run_id = setup.job_hash, setup.run_id
    if uncopied_count:
        reduce_to_head(chain, node)
        message = (
            f"{directory} {UNCOPIED_RECORDS_TEXT} 1 to {uncopied_count}; start both servers so "
            "that it copies them, or add the evidence of the coordinator that replaced it"
        )
        node.findings.append(Finding("chain", message))


def _check_payloads(directory: Path, chain: StoredChain, node: NodeEvidence) -> None:
    invalid_digests = []
    for digest in find_retained_digests(chain.entries, chain.prune_index):
        payload = read_payload_file(directory, digest)
        if payload is not None and compute_payload_digest(payload) == digest:
            node.payload_count += 1
        else:
            invalid_digests.append(digest)
    if invalid_digests:
        # A running server may have pruned them since its chain was read.
        current = read_chain(directory)
        retained = find_retained_digests(current.entries, current.prune_index)
        node.findings += [
            Finding(
                "payload",
                f"{directory}: payload {digest.hex()} of record "
                f"{retained[digest].header.index} is missing or corrupt",
            )
            for digest in invalid_digests
            if digest in retained
        ]
