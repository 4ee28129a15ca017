"""Writes signed evidence files, and decides how far a node's evidence can be trusted."""

import functools
import importlib.metadata
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from duotrain.audit.evidence import NodeEvidence, collect_evidence
from duotrain.audit.evidence_file import compute_node_hash, encode_evidence
from duotrain.audit.model_summary import ModelReader
from duotrain.audit.statement import (
    ConsortiumSummary,
    PartyFiles,
    Statement,
    create_statement,
    find_party_files,
    summarize_consortium,
)
from duotrain.config.consortium import Consortium, Role
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import Identity, load_identity
from duotrain.net.identities.signatures import sign_message, verify_signature
from duotrain.storage.output_file import replace_file

SIGNATURE_PURPOSE = "evidence 4"

Source = Literal["directory", "signed", "unchecked", "unsigned", "rejected"]
"""`signed` is by a key that the consortium file pins. Without that file, it is `unchecked`."""


class AuditedNode(NamedTuple):
    """`problem` is why the source is `rejected`."""

    evidence: NodeEvidence
    statement: Statement
    source: Source
    problem: str = ""

    @property
    def is_trusted(self) -> bool:
        return self.source in ("directory", "signed")


class WrittenEvidence(NamedTuple):
    nodes: list[NodeEvidence]
    signer_names: list[str]
    warnings: list[str]


def write_evidence_file(
    directories: Sequence[Path],
    output_path: Path,
    identity_directory: Path | None = None,
    consortium_path: Path | None = None,
    factories: Collection[str] = (),
) -> WrittenEvidence:
    """Sign each node with every key of its party, so that any consortium file of it pins one.

    The two paths default to those that each node last used. If such a default cannot be read,
    the evidence lacks that part, and the result has a warning.
    """
    read_identity = functools.cache(load_identity)
    read_consortium = functools.cache(summarize_consortium)
    version = importlib.metadata.version("duotrain")
    models, signer_names, warnings = ModelReader(True, factories), [], []

    def find_identity(directory: Path, files: PartyFiles) -> Identity | None:
        try:
            if (path := identity_directory or files.identity_directory) is None:
                raise ConfigError(f"the identity of {directory} is unknown; pass --identity")
            identity = read_identity(path)
            if files.name not in ("", identity.name):
                raise ConfigError(
                    f"{directory} is a state directory of {files.name}, and {path} is the identity "
                    f"of {identity.name}; each party signs its own evidence"
                )
        except ConfigError as error:
            if identity_directory:
                raise
            warnings.append(f"the evidence is unsigned: {error}")
            return None
        return identity

    def find_consortium(files: PartyFiles) -> ConsortiumSummary | None:
        try:
            path = consortium_path or files.consortium_path
            return read_consortium(path) if path else None
        except ConfigError as error:
            if consortium_path:
                raise
            warnings.append(f"the evidence names no consortium: {error}")
            return None

    nodes = collect_evidence(directories)
    for node in nodes:
        files = find_party_files(directory := Path(node.name))
        identity = find_identity(directory, files)
        credentials = identity.credentials if identity else ()
        statement = msgspec.structs.replace(
            create_statement(node, directory, identity.name if identity else files.name, models),
            version=version,
            consortium=find_consortium(files),
            certificates=tuple(credential.certificate for credential in credentials),
        )
        node.statement = msgspec.to_builtins(statement)
        node_hash = compute_node_hash(node)
        node.signatures = [sign_message(item, SIGNATURE_PURPOSE, node_hash) for item in credentials]
        signer_names += [identity.name] if identity else []
    replace_file(output_path, encode_evidence(nodes))
    if models.onnx_error:
        warnings.append(f"the evidence names no ONNX export: {models.onnx_error}")
    return WrittenEvidence(nodes, sorted(set(signer_names)), list(dict.fromkeys(warnings)))


def authenticate_node(
    node: NodeEvidence, statement: Statement, consortium: Consortium | None
) -> AuditedNode:
    """A certificate's expiry is ignored, because evidence outlasts it."""
    if node.directory is not None:
        return AuditedNode(node, statement, "directory")
    if not node.signatures and not statement.certificates:
        return AuditedNode(node, statement, "unsigned")

    def is_signed_by(certificates: Sequence[str]) -> bool:
        return any(
            verify_signature(certificate, SIGNATURE_PURPOSE, node.signed_hash, signature)
            for certificate in certificates
            for signature in node.signatures
        )

    name = statement.party
    role, certificates = find_party(consortium, name)
    if not is_signed_by(statement.certificates):
        problem = "was changed after it was signed; take the file from its party again"
    elif consortium is None:
        return AuditedNode(node, statement, "unchecked")
    elif not is_signed_by(certificates):
        problem = (
            f"is signed by no key that the consortium file lists for {name!r}; pass the run's "
            "--consortium, or have the party write its evidence again after a rotation"
        )
    elif node.chain if role == "silo" else statement.model or statement.verification:
        problem = f"has evidence that {name}, whose role is {role}, cannot give"
    else:
        return AuditedNode(node, statement, "signed")
    return AuditedNode(node, statement, "rejected", problem)


def find_party(consortium: Consortium | None, name: str) -> tuple[Role | None, tuple[str, ...]]:
    """Return the party's role and pinned certificates, or (None, ()) if it is unknown."""
    parties = consortium.iterate_parties() if consortium else ()
    return next(((role, x.certificates) for x, role in parties if x.name == name), (None, ()))
