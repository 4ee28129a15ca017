"""What a node's evidence states about its party, its run and its model."""

import contextlib
import hashlib
from pathlib import Path
from typing import NamedTuple

import msgspec

from duotrain.audit.evidence import NodeEvidence
from duotrain.audit.model_summary import ModelReader, ModelSummary
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import load_consortium
from duotrain.errors import ConfigError
from duotrain.launcher.run_directory import RunDirectory
from duotrain.runtime.state_owner import read_state_owner
from duotrain.verification.result import SignedResult, read_blocked_result, read_signed_result


class ConsortiumSummary(msgspec.Struct, frozen=True):
    """The party's consortium file when it wrote the evidence. The setup record names the banks."""

    orchestrator: str
    helper: str
    silo_count: int
    file_hash: str


class Statement(msgspec.Struct, frozen=True):
    """Hashes are hexadecimal. A field is empty if the node does not know it.

    Attributes:
        replica_index: The last `--replica` of a coordinator while its server had a standby.
        certificates: Of the keys that sign the node's evidence, in PEM format.
        version: Of the duotrain package that wrote the evidence.
        setup_hash: The run's first record, which identifies a run without a run_id.
        head_hash: The newest record that the node knows to be committed.
        rewind_count: The rewinds under which a silo accepted that record, or a server
            synchronized its chain with the other server.
        blocked_verification: A later `incomplete`, which did not replace a `failed`.
    """

    party: str = ""
    replica_index: int | None = None
    version: str = ""
    consortium: ConsortiumSummary | None = None
    job_hash: str = ""
    run_id: str | None = None
    setup_hash: str = ""
    head_hash: str = ""
    model: ModelSummary | None = None
    verification: SignedResult | None = None
    certificates: tuple[str, ...] = ()
    rewind_count: int = 0
    blocked_verification: SignedResult | None = None


class PartyFiles(NamedTuple):
    """The party of a state directory, and the files that its node last used, if they exist."""

    name: str
    consortium_path: Path | None
    identity_directory: Path | None


def find_party_files(state_directory: Path) -> PartyFiles:
    """Prefer the layout of a local run, because the status of earlier releases has no paths."""
    directory, owner = state_directory.resolve(), read_state_owner(state_directory)
    for path in (directory, directory.parent):  # A worker's directory is in its server's.
        if (run := RunDirectory(path.parent)).lock_path.exists():
            name = owner.party if owner else path.name
            paths = run.consortium_path, run.get_identity_directory(name)
            return PartyFiles(name, *map(_keep_existing_path, paths))
    if owner is None:
        return PartyFiles("", None, None)
    texts = owner.consortium_path, owner.identity_path
    return PartyFiles(
        owner.party, *(_keep_existing_path(directory / text) if text else None for text in texts)
    )


def _keep_existing_path(path: Path) -> Path | None:
    with contextlib.suppress(OSError):
        return path.resolve(strict=True)
    return None


def summarize_consortium(path: Path) -> ConsortiumSummary:
    consortium = load_consortium(path)
    names = consortium.orchestrator.name, consortium.helper.name
    file_hash = hashlib.sha256(path.read_bytes()).hexdigest()
    return ConsortiumSummary(*names, len(consortium.silos), file_hash)


def create_statement(
    node: NodeEvidence, directory: Path, party_name: str, models: ModelReader
) -> Statement:
    """`node` is the evidence of `directory`."""
    setup_hash, head_hash = node.setup_hash, node.silo_head.record_hash if node.silo_head else b""
    if (chain := node.chain) and chain.confirmed_count:
        setup_hash = chain.entries[0].record_hash
        head_hash = chain.entries[chain.confirmed_count - 1].record_hash
    owner = read_state_owner(directory)
    rewind_count = owner.synchronized_rewind_count if owner and node.chain else 0
    return Statement(
        party=party_name,
        replica_index=owner.replica_index if owner and owner.role in SERVER_NAMES else None,
        job_hash=node.job_hash.hex(),
        run_id=node.run_id,
        setup_hash=setup_hash.hex(),
        head_hash=head_hash.hex(),
        model=models.read_summary(directory),
        verification=read_signed_result(directory),
        rewind_count=node.silo_head.rewind_count if node.silo_head else rewind_count,
        blocked_verification=read_blocked_result(directory),
    )


def load_statement(node: NodeEvidence, models: ModelReader) -> Statement:
    """Return an empty statement for an evidence file of version 3 or earlier."""
    if (directory := node.directory) is not None:
        return create_statement(node, directory, find_party_files(directory).name, models)
    try:
        return msgspec.convert(node.statement, Statement)
    except msgspec.ValidationError as error:
        raise ConfigError(
            f"{node.name} has an invalid statement ({error}); write it with `duotrain evidence`"
        ) from error
