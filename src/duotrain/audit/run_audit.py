"""The whole audit of a run: its logs, who signed them, its model and the model's verification."""

import contextlib
import copy
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from duotrain.audit.evidence import (
    NO_RECORD_TEXT,
    UNCOPIED_RECORDS_TEXT,
    Finding,
    NodeEvidence,
    reduce_to_head,
)
from duotrain.audit.log_audit import (
    AuditResult,
    audit_evidence,
    has_newer_head,
    list_compared_servers,
)
from duotrain.audit.model_summary import (
    SHORT_HASH_LENGTH,
    ModelReader,
    ModelSummary,
    describe_mismatch,
    is_onnx_path,
)
from duotrain.audit.signing import AuditedNode, Source, authenticate_node, find_party
from duotrain.audit.statement import find_party_files, load_statement, summarize_consortium
from duotrain.audit.verification_check import BankState, check_verification
from duotrain.commit.record import SERVER_NAMES, decode_record
from duotrain.config.consortium import Consortium, Role, load_consortium
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError
from duotrain.inspection.formatting import format_names

_NO_MODEL_MESSAGE = (
    "no evidence names a model that a record of this run released; finish the run, and add a "
    "bank's state directory or its evidence of version 4"
)
_UNCONFIRMED_MODEL_MESSAGE = (
    "release 0.1.0 did not store which record the banks' model is from; confirm the model with a "
    "verification run and write the banks' evidence again, or check it with `duotrain verify`"
)
_REWOUND_MESSAGE = (
    "precedes the run's newest rewind, which may have discarded its records; add a server's "
    "current evidence, or write this evidence again"
)


class _RunName(NamedTuple):
    """The identifiers that `source` gives for its run."""

    source: str
    job_hash: str
    setup_hash: str
    run_id: str | None


class PartyAudit(msgspec.Struct):
    """`sources` is empty if the audit has no evidence of the party.

    `record_count` is that of a server's longest log in authenticated evidence.
    """

    name: str
    role: Role | None
    sources: list[Source]
    verification: BankState | None
    record_count: int


class RunAudit(AuditResult):
    """Hashes are hexadecimal, and empty if no evidence names them.

    Attributes:
        model: The newest model that a bank holds from a record of the run.
        is_model_authenticated: A state directory or a pinned key vouches for `model`.
        matches_model_file: None unless a file was given.
        is_verified: The audit passes, and every bank has signed `passed` for `model`.
        warm_start_file_hashes: Of the files that the banks' verifications start from.
        missing_parties: Those without an authenticated log or silo head.
    """

    job_hash: str = ""
    run_id: str | None = None
    setup_hash: str = ""
    model: ModelSummary | None = None
    is_model_authenticated: bool = False
    matches_model_file: bool | None = None
    is_verified: bool = False
    unverified_reason: str = ""
    warm_start_file_hashes: list[str] = msgspec.field(default_factory=list)
    parties: list[PartyAudit] = msgspec.field(default_factory=list)
    missing_parties: list[str] = msgspec.field(default_factory=list)

    def describe_missing_evidence(self) -> str:
        """Return "" if the audit has authenticated evidence of every party, and no other."""
        sources = {source for party in self.parties for source in party.sources}
        if "unchecked" in sources:
            return "the signatures were not checked against a --consortium file"
        if "unsigned" in sources:
            return "some evidence is unsigned"
        if self.missing_parties:
            return f"there is no authenticated record of {format_names(self.missing_parties)}"
        return "" if self.chain_count >= 2 else "the servers' logs were not compared"

    def add_findings(self, findings: Sequence[Finding]) -> None:
        self.findings += findings
        if self.findings and not self.unverified_reason:
            self.unverified_reason = "the audit has findings"
        self.is_verified = not self.unverified_reason


def audit_run(
    evidence: Sequence[NodeEvidence],
    consortium_path: Path | None = None,
    model_path: Path | None = None,
    factories: Collection[str] = (),
) -> RunAudit:
    """With `consortium_path`, an unsigned file is a finding.

    Without it, the certificates are those in the consortium file of the first state directory.
    """
    default_path = None if consortium_path else _find_consortium_path(evidence)
    consortium = load_consortium(path) if (path := consortium_path or default_path) else None
    models = ModelReader(bool(model_path and is_onnx_path(model_path)), factories)
    nodes = [authenticate_node(x, load_statement(x, models), consortium) for x in evidence]
    chains = [{x.record_hash.hex() for x in node.chain.entries} for node in evidence if node.chain]
    rewound_nodes = _find_rewound_nodes(nodes, consortium.run if consortium else RunTable())
    if consortium and default_path:
        _check_default_consortium(default_path, consortium.run, nodes, chains)
    reduced_evidence = [_reduce_replaced_coordinator(node, nodes) for node in nodes]
    current_nodes = _list_current_nodes(nodes, reduced_evidence, rewound_nodes, chains)
    holders = _find_model_holders(current_nodes, chains)
    bank_names = _list_bank_names(nodes, consortium)
    verification = check_verification(nodes, bank_names, consortium, chains)
    result = audit_evidence(reduced_evidence)
    audit = RunAudit(**msgspec.structs.asdict(result))
    audit.parties = _list_parties(nodes, bank_names, consortium, verification.states)
    audit.missing_parties = _list_missing_parties(nodes, audit.parties)
    run_names = [name for node in nodes for name in _list_run_names(node)]
    audit.job_hash = next((x.job_hash for x in run_names if x.job_hash), "")
    audit.setup_hash = next((x.setup_hash for x in run_names if x.setup_hash), "")
    audit.run_id = next((x.run_id for x in run_names if x.run_id), None)

    findings = [*_check_sources(nodes, consortium_path is not None)]
    if not any(finding.check in ("agreement", "silo_head") for finding in audit.findings):
        findings += _check_runs(run_names, consortium if consortium_path else None)
        findings += [
            Finding("agreement", f"{node.evidence.name} {_REWOUND_MESSAGE}")
            for node in rewound_nodes[:1]
        ]
    findings += _check_models(holders)
    # Where a trusted node has a model, no other node may name the model or its ONNX export.
    trusted_summaries = [model for node, model in holders if node.is_trusted]
    summaries = _select_newest_models(trusted_summaries or [model for _, model in holders])
    audit.is_model_authenticated = bool(trusted_summaries)
    if summaries:
        audit.model = msgspec.structs.replace(summaries[0], onnx_hash="")
    later_release = _describe_later_release(evidence, audit.model)
    if model_path is not None:
        mismatch = (
            describe_mismatch(model_path, summaries) if summaries else _describe_no_model(nodes)
        )
        mismatch = later_release or mismatch
        audit.matches_model_file = mismatch is None
        findings += [Finding("model", mismatch)] if mismatch else []
    audit.unverified_reason = verification.unverified_reason or later_release or ""
    audit.warm_start_file_hashes = verification.warm_start_file_hashes
    trusted_nodes = [node for node in nodes if node.is_trusted]
    if not audit.unverified_reason and not _has_passed_for(trusted_nodes, audit.model):
        audit.unverified_reason = "the verification is of an earlier model"
    audit.add_findings(findings + verification.findings)
    return audit


def _reduce_replaced_coordinator(node: AuditedNode, nodes: Sequence[AuditedNode]) -> NodeEvidence:
    """A coordinator counts as a standby if its server's other one has more confirmed records.

    It has no standby marker if it was replaced while it was down, and no record if that was
    during the setup. It lacks old records if that was during a backfill of release 0.3.0.
    """
    evidence, replica_index = copy.copy(node.evidence), node.statement.replica_index
    evidence.party, chain = node.statement.party, evidence.chain
    if replica_index is not None and any(
        (statement.party, statement.replica_index) == (evidence.party, 1 - replica_index)
        and other.chain is not None
        and other.chain.confirmed_count > (chain.confirmed_count if chain else 0)
        for other, statement, *_ in nodes
    ):
        evidence.findings = [
            finding
            for finding in evidence.findings
            if not any(x in finding.message for x in (NO_RECORD_TEXT, UNCOPIED_RECORDS_TEXT))
        ]
        if chain is not None:
            reduce_to_head(chain, evidence)
    return evidence


def _find_consortium_path(evidence: Sequence[NodeEvidence]) -> Path | None:
    """Ignore another run's file, and raise ConfigError if signatures cannot be checked then.

    A directory without a job_hash, such as a worker's, takes its run.id from the other evidence.
    """
    error = None
    run_ids = [node.run_id for node in evidence if node.job_hash] or [
        node.statement.get("run_id") for node in evidence if node.statement.get("job_hash")
    ]
    for node in evidence:
        if node.directory and (path := find_party_files(node.directory).consortium_path):
            with contextlib.suppress(ConfigError):
                consortium = load_consortium(path)
                expected_ids = [node.run_id] if node.job_hash else run_ids
                if not expected_ids or consortium.run.id in expected_ids:
                    return path
                error = ConfigError(
                    f"{path} has another run.id than the run in {node.directory}; pass that "
                    "run's consortium file as --consortium"
                )
    if error and any(node.signatures for node in evidence):
        raise error
    return None


def _check_default_consortium(
    path: Path, run: RunTable, nodes: Sequence[AuditedNode], chains: Sequence[set[str]]
) -> None:
    """Raise ConfigError instead of a finding that rests on a file that may be a later run's.

    Without a run.id, only its hash in a statement or its rewind_hash in a log identifies the file.
    """
    if run.id:
        return
    file_hash = summarize_consortium(path).file_hash
    disputed_nodes = [
        node
        for node in nodes
        if node.source == "rejected"
        and not authenticate_node(node.evidence, node.statement, None).problem
        and (node.statement.consortium and node.statement.consortium.file_hash) != file_hash
    ]
    own_hashes = {
        x for node in nodes for x in (node.statement.setup_hash, node.statement.head_hash)
    }
    if run.rewind_hash not in own_hashes.union(*chains):
        rewound_ids = set(map(id, _find_rewound_nodes(nodes, RunTable())))
        disputed_nodes += [x for x in _find_rewound_nodes(nodes, run) if id(x) not in rewound_ids]
    if disputed_nodes:
        raise ConfigError(
            f"{path} does not match {disputed_nodes[0].evidence.name}, and has no run.id, so it "
            "may be of another run; pass that run's consortium file as --consortium"
        )


def _list_missing_parties(nodes: Sequence[AuditedNode], parties: Sequence[PartyAudit]) -> list[str]:
    """A worker's or a standby's evidence does not represent its server."""
    names_with_head = {
        node.statement.party or node.evidence.name
        for node in nodes
        if node.is_trusted and node.evidence.silo_head
    }
    return [
        party.name
        for party in parties
        if not party.record_count
        and (party.role in SERVER_NAMES or party.name not in names_with_head)
    ]


def _list_bank_names(nodes: Sequence[AuditedNode], consortium: Consortium | None) -> list[str]:
    """A run may have fewer banks than the consortium, but only a server's log can show that."""
    names = set[str]()
    for node in nodes:
        if (node.is_trusted or consortium is None) and (chain := node.evidence.chain):
            names.update(x.name for e in chain.entries[:1] for x in decode_record(e.encoded).roster)
    if not names and consortium:
        names.update(silo.name for silo in consortium.silos)
    for node in nodes:
        if signed := node.statement.verification:
            names.update(signed.result.silo_names)
    return sorted(names)


def _list_parties(
    nodes: Sequence[AuditedNode],
    bank_names: Sequence[str],
    consortium: Consortium | None,
    states: dict[str, BankState],
) -> list[PartyAudit]:
    server_names = [server.name for server in consortium.servers] if consortium else []
    sources: dict[str, set[Source]] = {name: set() for name in (*server_names, *bank_names)}
    record_counts = Counter[str]()
    for node in nodes:
        name = node.statement.party or node.evidence.name
        sources.setdefault(name, set()).add(node.source)
        if node.is_trusted and (chain := node.evidence.chain):
            record_counts[name] = max(record_counts[name], len(chain.entries))
    return [
        PartyAudit(
            name,
            find_party(consortium, name)[0],
            sorted(items),
            states.get(name),
            record_counts[name],
        )
        for name, items in sources.items()
    ]


def _check_sources(nodes: Sequence[AuditedNode], requires_signatures: bool) -> Iterator[Finding]:
    for node in nodes:
        name = node.evidence.name
        if node.problem:
            yield Finding("signature", f"{name} {node.problem}")
        elif node.source == "unsigned" and requires_signatures:
            remedy = "have its party run `duotrain evidence` with --identity"
            yield Finding("signature", f"{name} is unsigned; {remedy}")


def _list_run_names(node: AuditedNode) -> Iterator[_RunName]:
    """A server names its run twice: in its statement, and in its log's first record."""
    name, statement, chain = node.evidence.name, node.statement, node.evidence.chain
    if statement.job_hash or statement.setup_hash or statement.run_id:
        yield _RunName(name, statement.job_hash, statement.setup_hash, statement.run_id)
    if chain and chain.confirmed_count:
        setup, setup_hash = decode_record(chain.entries[0].encoded), chain.entries[0].record_hash
        yield _RunName(f"the log of {name}", setup.job_hash.hex(), setup_hash.hex(), setup.run_id)


def _check_runs(run_names: Sequence[_RunName], consortium: Consortium | None) -> list[Finding]:
    """Return at most one finding. The heads of early releases lack hashes, and had no run ID."""
    run_ids = {name.run_id: name.source for name in run_names}
    if consortium and consortium.run.id:
        run_ids[consortium.run.id] = "the --consortium file"
    for sources in (
        {name.job_hash: name.source for name in run_names if name.job_hash}.values(),
        {name.setup_hash: name.source for name in run_names if name.setup_hash}.values(),
        run_ids.values(),
    ):
        if len(sources) > 1:
            first, second, *_ = sources
            return [Finding("agreement", f"{first} and {second} are of different runs")]
    return []


def _get_head(node: AuditedNode) -> tuple[str, int] | None:
    """Return the hash of the node's newest record, and the rewinds under which it has that."""
    if (chain := node.evidence.chain) and chain.confirmed_count:
        entry = chain.entries[chain.confirmed_count - 1]
        rewind_count = max(decode_record(entry.encoded).rewind_count, node.statement.rewind_count)
        return entry.record_hash.hex(), rewind_count
    head = node.evidence.silo_head
    return (head.record_hash.hex(), node.statement.rewind_count) if head else None


def _find_rewound_nodes(nodes: Sequence[AuditedNode], run: RunTable) -> list[AuditedNode]:
    """Return the nodes whose head may be discarded by the newest rewind that `run` or a node has.

    A chain that ends in a current head is current, even if the rewind added no record to it.
    """
    heads = [(node, *head) for node in nodes if (head := _get_head(node))]
    rewind_count = max([run.rewind_count, *(count for _, _, count in heads)])
    if not rewind_count:
        return []
    current_hashes = {head_hash for _, head_hash, count in heads if count == rewind_count}
    if run.rewind_count == rewind_count and run.rewind_hash:
        current_hashes.add(run.rewind_hash)
    for node, head_hash, _ in heads:
        if head_hash in current_hashes and (chain := node.evidence.chain):
            current_hashes.update(entry.record_hash.hex() for entry in chain.entries)
    return [node for node, head_hash, _ in heads if head_hash not in current_hashes]


def _list_current_nodes(
    nodes: Sequence[AuditedNode],
    reduced_evidence: Sequence[NodeEvidence],
    rewound_nodes: Sequence[AuditedNode],
    chains: Sequence[set[str]],
) -> list[AuditedNode]:
    """Omit each node whose head is rewound, or is missing from chains that should have it."""
    servers = list_compared_servers(reduced_evidence)
    rewound_ids = set(map(id, rewound_nodes))
    return [
        node
        for node in nodes
        if id(node) not in rewound_ids
        and (
            not any(chains)
            or any(node.statement.head_hash in chain for chain in chains)
            or has_newer_head(node.evidence, servers)
        )
    ]


def _describe_no_model(nodes: Sequence[AuditedNode]) -> str:
    is_unconfirmed = any(x.statement.model and not x.statement.model.export_hash for x in nodes)
    return _UNCONFIRMED_MODEL_MESSAGE if is_unconfirmed else _NO_MODEL_MESSAGE


def _describe_later_release(
    evidence: Sequence[NodeEvidence], model: ModelSummary | None
) -> str | None:
    export_steps = [
        entry.header.step
        for node in evidence
        if node.chain
        for entry in node.chain.entries[: node.chain.confirmed_count]
        if entry.header.kind == "export"
    ]
    if model is None or max(export_steps, default=0) <= model.step:
        return None
    return (
        f"the banks' evidence has the model of step {model.step}, and the run has released step "
        f"{max(export_steps)} since; have the banks write their evidence again"
    )


def _find_model_holders(
    nodes: Sequence[AuditedNode], chains: Sequence[set[str]]
) -> list[tuple[AuditedNode, ModelSummary]]:
    """Return the nodes whose model is from their own head, or from a record of its chain."""
    holders = []
    for node in nodes:
        model, head_hash = node.statement.model, node.statement.head_hash
        if model is None or not head_hash or node.source == "rejected":
            continue
        hashes = {model.export_hash, head_hash}
        is_of_run = len(hashes) == 1 or any(hashes <= chain for chain in chains)
        if is_of_run or _has_passed_for([node], model):  # Early releases stored no export_hash.
            holders.append((node, model))
    return holders


def _has_passed_for(nodes: Sequence[AuditedNode], model: ModelSummary | None) -> bool:
    return model is not None and any(
        (signed.result.state, signed.result.head_hash, signed.result.model_file_hash)
        == ("passed", node.statement.head_hash, model.file_hash)
        for node in nodes
        if (signed := node.statement.verification)
    )


def _select_newest_models(summaries: Sequence[ModelSummary]) -> list[ModelSummary]:
    newest = max(summaries, key=lambda summary: summary.step, default=None)
    return [item for item in summaries if newest and item.scoring_digest == newest.scoring_digest]


def _check_models(holders: Sequence[tuple[AuditedNode, ModelSummary]]) -> Iterator[Finding]:
    first_by_step: dict[int, tuple[AuditedNode, ModelSummary]] = {}
    for node, model in holders:
        first_node, first = first_by_step.setdefault(model.step, (node, model))
        if model.scoring_digest != first.scoring_digest:
            digests = " and ".join(x.digest[:SHORT_HASH_LENGTH] for x in (first, model))
            difference = "statistics or job" if model.digest == first.digest else digests
            yield Finding(
                "model",
                f"{first_node.evidence.name} and {node.evidence.name} hold different models for "
                f"step {model.step} ({difference}); use neither before a verification run",
            )
