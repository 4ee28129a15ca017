"""Checks state directories against the promises that leave evidence on disk (P1, P2 and P4)."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import combinations
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from duotrain.commit.chain import StoredChain, find_retained_digests
from duotrain.commit.database import DATABASE_FILE_NAME, read_chain
from duotrain.commit.files import translate_os_errors
from duotrain.commit.fingerprints import FINGERPRINT_FILE_NAME, read_fingerprints
from duotrain.commit.payload_files import read_payload_file
from duotrain.commit.record import compute_payload_digest
from duotrain.commit.silo_head import HEAD_FILE_NAME, SiloHead, find_current_slot
from duotrain.errors import StorageError

CheckName = Literal["directory", "chain", "payload", "agreement", "silo_head", "randomness"]


class Finding(msgspec.Struct, frozen=True):
    """One violation. `message` names the directories and records concerned."""

    check: CheckName
    message: str


class AuditResult(msgspec.Struct):
    """The findings, and how much evidence was checked. Two chains are needed for "agreement"."""

    findings: list[Finding] = []
    chain_count: int = 0
    record_count: int = 0
    committed_step: int = 0
    payload_count: int = 0
    silo_head_count: int = 0
    fingerprint_count: int = 0

    @property
    def is_passing(self) -> bool:
        return not self.findings


def audit_directories(state_directories: Iterable[Path]) -> AuditResult:
    """Audit the state directories of any parties of one run, whose nodes may be running."""
    directories = list({path.resolve(): path for path in state_directories}.values())
    result = AuditResult()
    for directory in directories:
        names = (DATABASE_FILE_NAME, HEAD_FILE_NAME, FINGERPRINT_FILE_NAME)
        if not any((directory / name).is_file() for name in names):
            message = f"{directory} has no chain, silo head or fingerprint log"
            result.findings.append(Finding("directory", message))
    # Heads are read before chains, so that a running silo cannot appear to be ahead.
    heads = _read_silo_heads(directories, result)
    chains = _read_chains(directories, result)
    for directory, chain in chains.items():
        result.findings += _check_payloads(directory, chain, result)
        result.findings += _check_attempts(directory, chain)
    result.findings += _check_lengths(chains, result.record_count)
    result.findings += _check_agreement(chains)
    result.findings += _check_silo_heads(heads, chains)
    result.findings += _check_fingerprints(directories, result)
    return result


def _read_silo_heads(directories: list[Path], result: AuditResult) -> dict[Path, SiloHead]:
    heads = {}
    for directory in directories:
        if (path := directory / HEAD_FILE_NAME).is_file():
            with translate_os_errors(path):
                content = path.read_bytes()
            if (slot := find_current_slot(content)) is not None:
                heads[directory] = slot.head
            elif content:
                result.findings.append(Finding("silo_head", f"{path} is corrupt"))
    result.silo_head_count = len(heads)
    return heads


def _read_chains(directories: list[Path], result: AuditResult) -> dict[Path, StoredChain]:
    chains = {}
    for directory in directories:
        if (directory / DATABASE_FILE_NAME).is_file():
            try:
                chains[directory] = chain = read_chain(directory)
            except StorageError as error:
                result.findings.append(Finding("chain", f"{directory}: {error}"))
                continue
            if chain.confirmed_count > result.record_count:
                result.record_count = chain.confirmed_count
                result.committed_step = chain.entries[chain.confirmed_count - 1].header.step
    result.chain_count = len(chains)
    return chains


def _check_payloads(directory: Path, chain: StoredChain, result: AuditResult) -> Iterator[Finding]:
    invalid_digests = []
    for digest in find_retained_digests(chain.entries, chain.prune_index):
        payload = read_payload_file(directory, digest)
        if payload is not None and compute_payload_digest(payload) == digest:
            result.payload_count += 1
        else:
            invalid_digests.append(digest)
    if invalid_digests:
        # A running server may have pruned them since its chain was read.
        current = read_chain(directory)
        retained = find_retained_digests(current.entries, current.prune_index)
        for digest in invalid_digests:
            if digest in retained:
                yield Finding(
                    "payload",
                    f"{directory}: payload {digest.hex()} of record "
                    f"{retained[digest].header.index} is missing or corrupt",
                )


def _check_attempts(directory: Path, chain: StoredChain) -> Iterator[Finding]:
    headers = [entry.header for entry in chain.entries]
    values_by_label = {
        "attempt ID": [header.attempt for header in headers],
        "mask seed": [seed_hash for header in headers for seed_hash in header.seed_hashes],
    }
    for label, values in values_by_label.items():
        for value, count in Counter(values).items():
            if count > 1:
                yield Finding("randomness", f"{directory}: {label} {value.hex()} has {count} uses")


def _check_lengths(chains: dict[Path, StoredChain], record_count: int) -> Iterator[Finding]:
    for directory, chain in chains.items():
        length = len(chain.entries)
        # A running server may have appended records while the longer chain was read.
        if length < record_count and len(read_chain(directory).entries) < record_count:
            yield Finding(
                "agreement",
                f"{directory} has {length} of {record_count} confirmed records; "
                "start both servers so that it copies the rest",
            )


def _check_agreement(chains: dict[Path, StoredChain]) -> Iterator[Finding]:
    for (first_directory, first), (second_directory, second) in combinations(chains.items(), 2):
        for index in range(min(first.confirmed_count, second.confirmed_count)):
            if first.entries[index].record_hash != second.entries[index].record_hash:
                message = f"{first_directory} and {second_directory} differ from record {index} on"
                yield Finding("agreement", message)
                break


def _check_silo_heads(
    heads: dict[Path, SiloHead], chains: dict[Path, StoredChain]
) -> Iterator[Finding]:
    known_hashes = {entry.record_hash for chain in chains.values() for entry in chain.entries}
    for directory, head in heads.items():
        if chains and head.record_hash not in known_hashes:
            yield Finding(
                "silo_head",
                f"{directory} saw record {head.index} (step {head.step}) committed, "
                "but no audited server holds it",
            )


def _check_fingerprints(directories: list[Path], result: AuditResult) -> Iterator[Finding]:
    logs = {
        directory: read_fingerprints(path)
        for directory in directories
        if (path := directory / FINGERPRINT_FILE_NAME).is_file()
    }
    # A run with 1,000 silos logs tens of millions of seeds, so only candidates become objects.
    prefixes = np.concatenate([np.empty(0, np.int64), *(log[:, 0] for log in logs.values())])
    prefixes.sort()
    result.fingerprint_count = len(prefixes)
    repeated_prefixes = prefixes[1:][prefixes[1:] == prefixes[:-1]]
    first_directories: dict[str, Path] = {}
    for directory, log in logs.items():
        for row in log[np.isin(log[:, 0], repeated_prefixes)]:
            fingerprint = row.tobytes().hex()
            if fingerprint in first_directories:
                yield Finding(
                    "randomness",
                    f"seed fingerprint {fingerprint} appears in {first_directories[fingerprint]} "
                    f"and again in {directory}",
                )
            first_directories.setdefault(fingerprint, directory)
