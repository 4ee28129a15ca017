"""Checks the nodes' evidence against the promises that leave some on disk (P1, P2 and P4)."""

import dataclasses
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import combinations
from pathlib import Path

import msgspec
import numpy as np

from duotrain.audit.evidence import Finding, NodeEvidence, collect_evidence, remove_duplicate_paths
from duotrain.audit.evidence_file import read_evidence_file
from duotrain.commit.chain import StoredChain
from duotrain.commit.persistence.database import read_chain

_Server = tuple[NodeEvidence, StoredChain]


class AuditResult(msgspec.Struct):
    """The findings, and how much evidence was checked.

    `chain_count` counts a server's two coordinators once. It must be 2 for "agreement".
    """

    findings: list[Finding] = []
    chain_count: int = 0
    record_count: int = 0
    committed_step: int = 0
    payload_count: int = 0
    silo_head_count: int = 0
    newer_head_count: int = 0
    """Silo heads that were not compared, because they are newer than the servers' evidence."""
    fingerprint_count: int = 0

    @property
    def is_passing(self) -> bool:
        return not self.findings


def audit_directories(paths: Iterable[Path]) -> AuditResult:
    """Audit state directories of one run, each given itself or as an evidence file."""
    return audit_evidence(read_evidence(paths))


def read_evidence(paths: Iterable[Path]) -> list[NodeEvidence]:
    distinct_paths = remove_duplicate_paths(paths)
    file_paths = [path for path in distinct_paths if path.is_file()]
    nodes = [node for path in file_paths for node in read_evidence_file(path)]
    return nodes + collect_evidence(path for path in distinct_paths if not path.is_file())


def audit_evidence(nodes: Sequence[NodeEvidence]) -> AuditResult:
    """Return the nodes' own findings, and those from comparing the nodes."""
    own_findings = [finding for node in nodes for finding in node.findings]
    nodes = _remove_repeated_evidence(nodes)
    servers = _list_servers(nodes)
    silos = [node for node in nodes if node.silo_head is not None]
    compared_silos = [node for node in silos if not has_newer_head(node, servers)]
    result = AuditResult(
        findings=own_findings,
        chain_count=len({node.party or id(node) for node, _ in servers}),
        payload_count=sum(node.payload_count for node in nodes),
        silo_head_count=len(compared_silos),
        newer_head_count=len(silos) - len(compared_silos),
        fingerprint_count=sum(len(node.fingerprints) for node in nodes),
    )
    for node, chain in servers:
        result.findings += _check_attempts(node.name, chain)
        if chain.confirmed_count > result.record_count:
            result.record_count = chain.confirmed_count
            result.committed_step = chain.entries[chain.confirmed_count - 1].header.step
    result.findings += _check_lengths(servers, result.record_count)
    result.findings += _check_agreement(servers)
    result.findings += _check_silo_heads(compared_silos, servers)
    result.findings += _check_server_fingerprints(nodes, servers)
    result.findings += _check_fingerprints(nodes)
    return result


def list_compared_servers(nodes: Sequence[NodeEvidence]) -> list[_Server]:
    """Return the chains with which `audit_evidence` compares the silo heads."""
    return _list_servers(_remove_repeated_evidence(nodes))


def _list_servers(nodes: Sequence[NodeEvidence]) -> list[_Server]:
    return [(node, node.chain) for node in nodes if node.chain is not None]


def _remove_repeated_evidence(nodes: Sequence[NodeEvidence]) -> list[NodeEvidence]:
    """Of a directory's earlier evidence, keep only what its later evidence has lost.

    A party may restore one directory from another, so the start of their fingerprint logs counts
    once. `directory_id` is unique only within a party. Evidence before version 4 names no party,
    so it is compared within every party that has its `directory_id`.
    """
    remainders: dict[int, NodeEvidence] = {}
    later_by_party: dict[str, list[NodeEvidence]] = {}
    chains = [hashes for node in nodes if (hashes := _list_record_hashes(node))]
    parties_by_directory: dict[str, set[str]] = {}
    for node in nodes:
        if node.party and node.directory_id:
            parties_by_directory.setdefault(node.directory_id, set()).add(node.party)
    for node in sorted(nodes, key=lambda item: (item.directory is None, -item.collected_at)):
        remainder, repeated_count = node, 0
        parties = [node.party] if node.party else parties_by_directory.get(node.directory_id, ())
        groups = [later_by_party.setdefault(x, []) for x in sorted(parties) or [node.directory_id]]
        for later in (item for group in groups for item in group):
            repeated_count = max(repeated_count, _count_common_fingerprints(node, later))
            if later.directory_id == node.directory_id:
                remainder = _subtract_evidence(remainder, later, chains)
        fingerprints = node.fingerprints[repeated_count:]
        remainders[id(node)] = dataclasses.replace(
            remainder, fingerprints=fingerprints, party=min(parties, default="")
        )
        for group in groups if node.directory_id else ():
            group.append(node)
    return [remainders[id(node)] for node in nodes]


def _count_common_fingerprints(node: NodeEvidence, other: NodeEvidence) -> int:
    """Return the length of the common start of the two logs."""
    count = min(len(node.fingerprints), len(other.fingerprints))
    differs = (node.fingerprints[:count] != other.fingerprints[:count]).any(axis=1)
    return int(differs.argmax()) if differs.any() else count


def _subtract_evidence(
    earlier: NodeEvidence, later: NodeEvidence, chains: Sequence[list[bytes]]
) -> NodeEvidence:
    """A higher index does not replace a head at whose index `chains` have only other records."""
    hashes, head, later_head = _list_record_hashes(earlier), earlier.silo_head, later.silo_head
    has_chain = hashes == _list_record_hashes(later)[: len(hashes)]
    if head and later_head:
        logged_hashes = {chain[head.index] for chain in chains if 0 <= head.index < len(chain)}
        is_discarded = bool(logged_hashes) and head.record_hash not in logged_hashes
        is_earlier = head.index < later_head.index and not is_discarded
        head = None if is_earlier or head.record_hash == later_head.record_hash else head
    chain = None if has_chain else earlier.chain
    return dataclasses.replace(earlier, silo_head=head, chain=chain, payload_count=0)


def _list_record_hashes(node: NodeEvidence) -> list[bytes]:
    return [entry.record_hash for entry in node.chain.entries] if node.chain else []


def _check_attempts(node_name: str, chain: StoredChain) -> Iterator[Finding]:
    headers = [entry.header for entry in chain.entries]
    values_by_label = {
        "attempt ID": [header.attempt for header in headers],
        "mask seed": [seed_hash for header in headers for seed_hash in header.seed_hashes],
    }
    for label, values in values_by_label.items():
        for value, count in Counter(values).items():
            if count > 1:
                yield Finding("randomness", f"{node_name}: {label} {value.hex()} has {count} uses")


def _has_advanced_since(server: NodeEvidence, other: NodeEvidence) -> bool:
    """Both servers held the head of `other` at its `head_time`, so a loss would be later still."""
    return server.is_running and server.collected_at < other.head_time


def has_newer_head(silo: NodeEvidence, servers: list[_Server]) -> bool:
    """Return whether the silo's head has committed since every server's chain was read."""
    head_index = silo.silo_head.index if silo.silo_head else -1
    return bool(servers) and all(
        0 < len(chain.entries) <= head_index
        and chain.entries[0].record_hash == silo.setup_hash
        and _has_advanced_since(server, silo)
        for server, chain in servers
    )


def _check_lengths(servers: list[_Server], record_count: int) -> Iterator[Finding]:
    longest_nodes = [node for node, chain in servers if chain.confirmed_count == record_count]
    for node, chain in servers:
        length = len(chain.entries)
        if length >= record_count or any(_has_advanced_since(node, n) for n in longest_nodes):
            continue
        remedy = "start both servers so that it copies the rest"
        if node.directory is None:
            remedy = f"if the file was written after the run had stopped, {remedy}"
        elif len(read_chain(node.directory).entries) >= record_count:
            continue  # A running server has appended records while the longer chain was read.
        yield Finding(
            "agreement", f"{node.name} has {length} of {record_count} confirmed records; {remedy}"
        )


def _check_agreement(servers: list[_Server]) -> Iterator[Finding]:
    for (first_node, first), (second_node, second) in combinations(servers, 2):
        # One server's unconfirmed record counts toward its length, so it is compared too.
        confirmed_count = max(first.confirmed_count, second.confirmed_count)
        for index in range(min(confirmed_count, len(first.entries), len(second.entries))):
            if first.entries[index].record_hash != second.entries[index].record_hash:
                message = f"{first_node.name} and {second_node.name} differ from record {index} on"
                yield Finding("agreement", message)
                break


def _check_silo_heads(nodes: Sequence[NodeEvidence], servers: list[_Server]) -> Iterator[Finding]:
    known_hashes = {entry.record_hash for _, chain in servers for entry in chain.entries}
    has_only_files = all(node.directory is None for node, _ in servers)
    hint = "; check that the servers wrote their evidence files after the run had stopped"
    for node in nodes:
        if servers and (head := node.silo_head) and head.record_hash not in known_hashes:
            yield Finding(
                "silo_head",
                f"{node.name} saw record {head.index} (step {head.step}) committed, "
                f"but no audited server holds it{hint if has_only_files else ''}",
            )


def _check_server_fingerprints(
    nodes: Sequence[NodeEvidence], servers: list[_Server]
) -> Iterator[Finding]:
    """A coordinator that only copies records creates no seed, so any coordinator's log counts."""
    names = [node.name for node, chain in servers if chain.entries]
    parties = {node.party or id(node) for node, _ in servers}
    coordinators = [node for node in nodes if (node.party or id(node)) in parties]
    if len(names) > 1 and not any(len(node.fingerprints) for node in coordinators):
        yield Finding(
            "directory",
            f"{' and '.join(names)} have records but no seed fingerprint, "
            "so the servers' seeds cannot be checked",
        )


def _is_log_prefix(node: NodeEvidence, other: NodeEvidence) -> bool:
    """The first row alone rules out nearly every pair of long logs."""
    return all(
        np.array_equal(node.fingerprints[:row_count], other.fingerprints[:row_count])
        for row_count in (1, len(node.fingerprints))
    )


def _check_fingerprints(nodes: Sequence[NodeEvidence]) -> Iterator[Finding]:
    for node in [node for node in nodes if not node.directory_id and len(node.fingerprints)]:
        others = [other for other in nodes if other is not node]
        for other in others:
            if _is_log_prefix(node, other):
                yield Finding(
                    "directory",
                    f"{node.name} repeats the fingerprint log of {other.name}, and evidence of "
                    "version 1 cannot show whether one directory was given twice; omit that "
                    "file, or write it again with `duotrain evidence`",
                )
                nodes = others
                break
    # A run with 1,000 silos logs tens of millions of seeds, so only candidates become objects.
    prefixes = np.concatenate([np.empty(0, np.int64), *(node.fingerprints[:, 0] for node in nodes)])
    prefixes.sort()
    repeated_prefixes = prefixes[1:][prefixes[1:] == prefixes[:-1]]
    first_names: dict[str, str] = {}
    for node in nodes:
        for row in node.fingerprints[np.isin(node.fingerprints[:, 0], repeated_prefixes)]:
            fingerprint = row.tobytes().hex()
            if fingerprint in first_names:
                yield Finding(
                    "randomness",
                    f"seed fingerprint {fingerprint} appears in {first_names[fingerprint]} "
                    f"and again in {node.name}",
                )
            first_names.setdefault(fingerprint, node.name)
