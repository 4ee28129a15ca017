"""The evidence file: JSON that a party can inspect and hand to an auditor. Bytes are base64."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from blake3 import blake3

from duotrain.audit.evidence import Finding, NodeEvidence
from duotrain.commit.chain import StoredChain, check_links, create_entry
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.silo_head import SiloHead
from duotrain.errors import ConfigError
from duotrain.storage.state_directory import translate_os_errors

FORMAT_VERSION = 4
_Count = Annotated[int, msgspec.Meta(ge=0)]


class _Chain(msgspec.Struct, forbid_unknown_fields=True):
    records: list[bytes]
    confirmed_count: _Count


class _Head(msgspec.Struct):
    index: int
    step: int
    record_hash: bytes
    rewind_hash: None = None
    """Unused, but covered by the checksum in every version."""


class _Node(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    silo_head: _Head | None
    chain: _Chain | None
    payload_count: _Count
    fingerprints: bytes
    findings: list[Finding]
    # Version 1 lacks these two.
    directory_id: str = ""
    collected_at: float = 0.0
    # Version 2 lacks these three.
    is_running: bool = False
    head_time: float = 0.0
    setup_hash: bytes = b""
    # Version 3 lacks these two.
    statement: dict[str, Any] = {}
    signatures: list[bytes] = []


class _Header(msgspec.Struct):
    format: Literal["duotrain evidence"]
    version: int


class _File(_Header, forbid_unknown_fields=True):
    """`checksum` detects accidental damage. Each node has its own signatures."""

    checksum: str
    nodes: Annotated[list[_Node], msgspec.Meta(min_length=1)]


def encode_evidence(nodes: Sequence[NodeEvidence]) -> bytes:
    """Return the content of an evidence file."""
    stored_nodes = [_encode_node(node) for node in nodes]
    file = _File("duotrain evidence", FORMAT_VERSION, _compute_checksum(stored_nodes), stored_nodes)
    return msgspec.json.format(msgspec.json.encode(file), indent=1) + b"\n"


def read_evidence_file(path: Path) -> list[NodeEvidence]:
    """Return the nodes of an evidence file. A chain whose hashes do not link becomes a finding."""
    with translate_os_errors(path):
        content = path.read_bytes()
    try:
        version = msgspec.json.decode(content, type=_Header).version
        if not 1 <= version <= FORMAT_VERSION:
            raise ConfigError(
                f"{path} has format version {version}, but this release reads up to version "
                f"{FORMAT_VERSION}; audit it with the release that wrote it"
            )
        file = msgspec.json.decode(content, type=_File)
        if file.checksum != _compute_checksum(file.nodes):
            raise ValueError("its checksum does not match")
        return [_decode_node(path, node) for node in file.nodes]
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise ConfigError(
            f"{path} is not an intact evidence file ({error}); pass a state directory or a file "
            "that `duotrain evidence` wrote"
        ) from error


def compute_node_hash(node: NodeEvidence) -> bytes:
    """Return the hash that a party signs. It covers every stored field but the signatures."""
    return _hash_stored_node(_encode_node(node))


def _hash_stored_node(stored: _Node) -> bytes:
    unsigned = msgspec.structs.replace(stored, signatures=[])
    return blake3(msgspec.json.encode(unsigned, order="sorted")).digest()


def _compute_checksum(nodes: list[_Node]) -> str:
    return blake3(msgspec.json.encode(nodes)).hexdigest()


def _encode_node(node: NodeEvidence) -> _Node:
    chain = None
    if node.chain is not None:
        chain = _Chain([entry.encoded for entry in node.chain.entries], node.chain.confirmed_count)
    fingerprints, head = node.fingerprints.tobytes(), node.silo_head
    return _Node(
        node.name,
        _Head(head.index, head.step, head.record_hash) if head else None,
        chain,
        node.payload_count,
        fingerprints,
        node.findings,
        node.directory_id,
        node.collected_at,
        node.is_running,
        node.head_time,
        node.setup_hash,
        node.statement,
        node.signatures,
    )


def _decode_node(path: Path, stored: _Node) -> NodeEvidence:
    head = stored.silo_head
    node = NodeEvidence(
        f"{path} ({stored.name})",
        silo_head=SiloHead(head.index, head.step, head.record_hash) if head else None,
        payload_count=stored.payload_count,
        fingerprints=np.frombuffer(stored.fingerprints, np.int64).reshape(-1, 2),
        findings=[Finding(item.check, f"{path}: {item.message}") for item in stored.findings],
        directory_id=stored.directory_id,
        collected_at=stored.collected_at,
        is_running=stored.is_running,
        head_time=stored.head_time,
        setup_hash=stored.setup_hash,
        statement=stored.statement,
        signatures=stored.signatures,
        signed_hash=_hash_stored_node(stored),
    )
    if stored.chain is not None:
        try:
            node.chain = _decode_chain(stored.chain)
        except InvalidChainError as error:
            node.findings.append(Finding("chain", f"{node.name}: {error}"))
    return node


def _decode_chain(chain: _Chain) -> StoredChain:
    entries = [create_entry(encoded, committed_at=0.0) for encoded in chain.records]
    check_links(None, entries)
    if len(entries) - chain.confirmed_count not in (0, 1):
        raise InvalidChainError(
            f"confirmed_count is {chain.confirmed_count}, but there are {len(entries)} records"
        )
    return StoredChain(entries, chain.confirmed_count, prune_index=0)
