"""Decides whether the model file in a state directory is the one that its run released."""

from collections.abc import Sequence
from pathlib import Path

from duotrain.commit.evidence import Finding, NodeEvidence
from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest, read_model
from duotrain.silo.release_store import read_export_hash, read_verified_result

_TITLE = "Released model"


def describe_released_model(
    state_directory: Path, nodes: Sequence[NodeEvidence]
) -> tuple[list[tuple[str, str]], list[Finding]]:
    """Return the summary's rows, and a finding if the file contradicts the evidence of `nodes`.

    The rows describe the model only if its export record is a silo's head or in a server's chain.
    """
    path = state_directory / MODEL_FILE_NAME
    if not path.exists():
        return [], []

    def refuse_model(cause: str) -> tuple[list[tuple[str, str]], list[Finding]]:
        message = f"{path} {cause}; finish the run with this silo, which then writes it again"
        return [(_TITLE, "none; see the audit")], [Finding("model", message)]

    export_hash = read_export_hash(state_directory)
    try:
        model = read_model(path)
    except ConfigError:
        return refuse_model("is unreadable or corrupt")
    if not read_verified_result(state_directory, export_hash):
        return refuse_model("or its result file is not the one that this silo received")
    chains = [node.chain.entries for node in nodes if node.chain is not None]
    heads = [node.silo_head for node in nodes if node.silo_head is not None]
    record_hashes = {entry.record_hash for entries in chains for entry in entries}
    if export_hash not in record_hashes.union(head.record_hash for head in heads):
        if not export_hash:
            return [(_TITLE, f"unconfirmed: nothing ties {path.name} to a record of this run")], []
        if chains and all(head.record_hash in record_hashes for head in heads):
            return refuse_model("is from another run, or from before a rewind")
        return [(_TITLE, "unconfirmed: add a server's current evidence to the report")], []
    return [
        ("Job", f"{model.job.name} ({model.job.mode} mode)"),
        ("Label", model.job.data.label),
        ("Input columns", ", ".join([*model.job.data.numeric, *model.job.data.categorical])),
        (_TITLE, f"step {model.step:,}, digest {compute_model_digest(model.tensors)}"),
    ], []
