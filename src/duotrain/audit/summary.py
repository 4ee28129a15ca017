"""The text of `duotrain audit`."""

from pathlib import Path

from duotrain.audit.log_audit import AuditResult
from duotrain.audit.run_audit import RunAudit
from duotrain.audit.signing import Source
from duotrain.inspection.formatting import format_names

SOURCE_LABELS: dict[Source | None, str] = {
    "directory": "State directory",
    "signed": "Signed evidence",
    "unchecked": "Signed evidence, not checked against a consortium file",
    "unsigned": "Unsigned evidence",
    "rejected": "Rejected evidence",
    None: "No evidence",
}


def describe_run(audit: RunAudit) -> str:
    names = [f"ID {audit.run_id}"] if audit.run_id else []
    names += [f"setup record {audit.setup_hash}"] if audit.setup_hash else []
    return ", ".join(names) or "unknown"


def describe_warm_start(audit: RunAudit) -> str:
    """Return the limit of a verification that starts from a model file, or an empty string."""
    if not audit.warm_start_file_hashes:
        return ""
    hashes = format_names(audit.warm_start_file_hashes)
    return f" That does not cover the file that the run starts from, whose SHA-256 is {hashes}."


def list_summary_lines(audit: RunAudit, model_path: Path | None) -> list[str]:
    lines = [describe_audit_evidence(audit)]
    if audit.job_hash:
        lines += [f"Job: {audit.job_hash}", f"Run: {describe_run(audit)}"]
    for source, label in SOURCE_LABELS.items():
        if names := [
            x.name for x in audit.parties if source in x.sources or not (source or x.sources)
        ]:
            lines.append(f"{label}: {format_names(names)}")
    if model := audit.model:
        step = model.describe_step()
        lines.append(f"Released model: {model.job_name}, {step}, digest {model.digest}")
    if audit.matches_model_file:
        lines.append(f"{model_path} is the released model.")
    if audit.is_verified:
        lines.append("The model is verified: every bank signed `passed` for one head and digest.")
        lines[-1] += describe_warm_start(audit)
    elif model:
        lines.append(f"The model is not verified: {audit.unverified_reason}.")
    lines += [f"FAILED {finding.check}: {finding.message}" for finding in audit.findings]
    if audit.is_passing:
        missing = audit.describe_missing_evidence()
        lines.append(
            f"No finding, but the audit is partial: {missing}." if missing else "Audit passed."
        )
    # Another party wrote the names and reasons, which must not forge a line or move the cursor.
    return ["".join(x if x.isprintable() else " " for x in line) for line in lines]


def describe_audit_evidence(result: AuditResult) -> str:
    """Return what an audit has checked, and what it could not."""
    text = (
        f"Checked {result.chain_count} server log(s) with {result.record_count:,} records up to "
        f"step {result.committed_step:,}, {result.payload_count:,} payloads, "
        f"{result.silo_head_count:,} silo head(s) and {result.fingerprint_count:,} seed "
        "fingerprints."
    )
    if result.newer_head_count:
        text += f" {result.newer_head_count:,} newer silo head(s) need later evidence of a server."
    if result.chain_count < 2:
        text += " The servers were not compared: that needs the evidence of both."
    return text
