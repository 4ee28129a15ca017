"""Decides whether the model and the metrics in a state directory are from its own run."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from duotrain.audit.evidence import Finding, NodeEvidence
from duotrain.commit.chain import Entry
from duotrain.errors import ConfigError
from duotrain.inspection.formatting import format_model_step
from duotrain.model_file import MODEL_FILE_NAME, Model, compute_model_digest, read_model
from duotrain.silo.state_files.release_store import read_export_hash, read_verified_result
from duotrain.silo.state_files.validation_log import VALIDATION_FILE_NAME
from duotrain.verification.result import read_result

_TITLE = "Released model"


class ReleasedModel(NamedTuple):
    """The summary's rows, and a finding if the model file contradicts the evidence.

    `model` is None unless the directory has the intact outputs of an export, without a finding.
    """

    rows: list[tuple[str, str]]
    findings: list[Finding]
    model: Model | None = None


def describe_released_model(state_directory: Path, nodes: Sequence[NodeEvidence]) -> ReleasedModel:
    """The rows describe the model only if its export record is the silo's head or in its chain."""
    path = state_directory / MODEL_FILE_NAME
    if not path.exists():
        return ReleasedModel([], [])

    def refuse_model(cause: str) -> ReleasedModel:
        message = f"{path} {cause}; finish the run with this silo, which then writes it again"
        return ReleasedModel([(_TITLE, "none; see the audit")], [Finding("model", message)])

    export_hash = read_export_hash(state_directory)
    try:
        model = read_model(path)
    except ConfigError:
        return refuse_model("is unreadable or corrupt")
    if not read_verified_result(state_directory, export_hash):
        return refuse_model("or its result file is not the one that this silo received")
    record_hashes = {entry.record_hash for entry in _find_own_chain(state_directory, nodes)}
    head_hash, digest = _find_head_hash(state_directory, nodes), compute_model_digest(model.tensors)
    if not export_hash and head_hash and (result := read_result(state_directory)):
        expected = "passed", head_hash.hex(), digest  # Release 0.1.0 stored no export_hash.
        if (result.state, result.head_hash, result.model_digest) == expected:
            export_hash = head_hash
    if export_hash not in record_hashes | {head_hash}:
        if not export_hash:
            text = f"unconfirmed: nothing ties {path.name} to a record of this run"
            return ReleasedModel([(_TITLE, text)], [], model)
        if record_hashes:
            return refuse_model("is from another run, or from before a rewind")
        text = "unconfirmed: add a server's current evidence to the report"
        return ReleasedModel([(_TITLE, text)], [], model)
    step = format_model_step(model.step, model.best_step)
    rows = [
        ("Job", f"{model.job.name} ({model.job.mode} mode)"),
        ("Label", model.job.data.label),
        ("Input columns", ", ".join([*model.job.data.numeric, *model.job.data.categorical])),
        (_TITLE, f"{step}, digest {digest}"),
    ]
    return ReleasedModel(rows, [], model)


def confirm_validations(
    state_directory: Path, nodes: Sequence[NodeEvidence], validations: list[dict[str, Any]]
) -> tuple[list[dict[str, Any]] | None, list[Finding]]:
    """Return the `validations` that the silo's chain has, or None if `nodes` lack that chain.

    Any other validation is a finding, unless it may be newer than the evidence.
    """
    if not (chain := _find_own_chain(state_directory, nodes)):
        return None, []
    attempts = {entry.header.attempt.hex() for entry in chain if entry.header.kind == "validation"}
    head = chain[-1].header
    stop_step = head.step + (head.kind in ("validation", "export"))
    findings = [
        Finding(
            "model",
            f"step {item['step']} in {state_directory / VALIDATION_FILE_NAME} is from another run, "
            "or from before a rewind; run this silo with an empty --state-dir to rebuild it",
        )
        for item in validations
        if item.get("attempt") not in attempts and item["step"] < stop_step
    ]
    return [item for item in validations if item.get("attempt") in attempts], findings[:1]


def _find_head_hash(state_directory: Path, nodes: Sequence[NodeEvidence]) -> bytes | None:
    heads = (node.silo_head for node in nodes if node.directory == state_directory.resolve())
    return next((head.record_hash for head in heads if head), None)


def _find_own_chain(state_directory: Path, nodes: Sequence[NodeEvidence]) -> Sequence[Entry]:
    """Return the longest chain that has the head of the silo in `state_directory`, if any."""
    head_hash = _find_head_hash(state_directory, nodes)
    chains = (node.chain.entries for node in nodes if node.chain is not None)
    own_chains = (chain for chain in chains if any(e.record_hash == head_hash for e in chain))
    return max(own_chains, key=len, default=[])
