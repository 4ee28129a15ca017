"""The report's first sections: the audit, for a reader who does not operate duotrain."""

from pathlib import Path
from xml.etree.ElementTree import Element

from duotrain.audit.model_summary import SHORT_HASH_LENGTH
from duotrain.audit.run_audit import RunAudit
from duotrain.audit.summary import SOURCE_LABELS, describe_run, describe_warm_start
from duotrain.audit.verification_check import BankState
from duotrain.report.markup import create_element, create_note, create_table

_LOG_CHECKS = {"directory", "chain", "payload", "agreement", "silo_head", "randomness"}
_ANSWER_CLASSES = {"Yes": "passed", "No": "failed", "Not shown": "open"}
_ROLE_LABELS = {"silo": "Bank", "orchestrator": "Server", "helper": "Server", None: ""}
_STATE_LABELS: dict[BankState | None, str] = {
    "passed": "Passed, signed",
    "failed": "Failed",
    "incomplete": "Incomplete",
    "unauthenticated": "Passed, signature not authenticated",
    "none": "No result",
    None: "",
}
_LIMITS = (
    "These checks trust the banks, and assume that the two servers' operators do not collude. They "
    "do not show that the banks' data is correct, or that the model is accurate or fair. If the "
    "run starts from an earlier one, they do not cover the state that it starts from. This page is "
    "not signed: duotrain's audit command repeats the checks from the parties' signed evidence."
)

_Answer = tuple[str, str]


def create_conclusion(audit: RunAudit, model_path: Path | None) -> list[Element]:
    if not audit.is_passing:
        style, text = "failed", "Do not rely on this run: its audit has findings, listed below."
    elif audit.is_verified:
        style, text = "passed", "The model is verified, and the audit has no finding."
    elif audit.model:
        style, text = "open", "The audit has no finding, but the model is not verified."
    else:
        style, text = "open", "The audit has no finding, but the evidence names no released model."
    answers = {
        "Is the model the one that training on the pooled rows gives?": _judge_verification(audit),
        "Is the model file the one that this run released?": _judge_model_file(audit, model_path),
        "Did both servers record the same steps, in order?": _judge_logs(audit),
        "Is there authentic evidence from every party?": _judge_sources(audit),
    }
    rows = [
        (question, create_element("span", answer, class_=_ANSWER_CLASSES[answer]), basis)
        for question, (answer, basis) in answers.items()
    ]
    return [
        create_element("p", text, class_=f"conclusion {style}"),
        create_table(("Question", "Answer", "Basis"), rows),
        create_note(_LIMITS),
    ]


def list_run_identifiers(audit: RunAudit) -> list[tuple[str, str]]:
    """Evidence with findings may be another run's."""
    is_known = audit.job_hash and audit.is_passing
    return [("Job hash", audit.job_hash), ("Run", describe_run(audit))] if is_known else []


def list_party_rows(audit: RunAudit) -> list[tuple[str, ...]]:
    """Return each party's name, role, evidence and result. Those that need attention are first."""
    parties = sorted(
        audit.parties, key=lambda x: bool(x.sources) and x.verification in ("passed", None)
    )
    return [
        (
            party.name,
            _ROLE_LABELS[party.role],
            ", ".join(SOURCE_LABELS[source] for source in party.sources) or SOURCE_LABELS[None],
            _STATE_LABELS[party.verification],
        )
        for party in parties
    ]


def _judge_verification(audit: RunAudit) -> _Answer:
    states = [party.verification for party in audit.parties if party.verification]
    if audit.is_verified and (model := audit.model):
        return "Yes", (
            f"All {len(states):,} banks repeated the training in a verification run. Each signed "
            f"that the result is exactly the model of {model.describe_step()}, digest "
            f"{model.digest[:SHORT_HASH_LENGTH]}.{describe_warm_start(audit)}"
        )
    if "failed" in states:
        return "No", f"The verification failed at {states.count('failed'):,} bank(s)."
    return "Not shown", f"The model is not verified: {audit.unverified_reason}."


def _judge_model_file(audit: RunAudit, model_path: Path | None) -> _Answer:
    if model_path is None:
        return "Not shown", "No file was given. The option --model checks the file that you deploy."
    if audit.matches_model_file and not audit.is_model_authenticated:
        return "Not shown", f"Only evidence that is not authenticated names {model_path.name}."
    if audit.matches_model_file and audit.model:
        return "Yes", (
            f"{model_path.name} has the weights and the preprocessing of the model of "
            f"{audit.model.describe_step()}."
        )
    return "No", f"The evidence does not name {model_path.name}."


def _judge_logs(audit: RunAudit) -> _Answer:
    if any(finding.check in _LOG_CHECKS for finding in audit.findings):
        return "No", "The logs have findings."
    log_count = sum(party.record_count >= max(audit.record_count, 1) for party in audit.parties)
    has_later_model = audit.model is not None and audit.model.step > audit.committed_step
    if log_count < 2 or audit.newer_head_count or has_later_model:
        return "Not shown", "That needs authentic evidence of both servers, up to the last step."
    return "Yes", (
        f"Both logs have the same {audit.committed_step:,} steps, with none skipped or doubled, "
        "and no random seed was used twice."
    )


def _judge_sources(audit: RunAudit) -> _Answer:
    if any(finding.check == "signature" for finding in audit.findings):
        return "No", "A signature is invalid or missing."
    count = sum(bool(x.sources) and {*x.sources} <= {"directory", "signed"} for x in audit.parties)
    is_complete = count == len(audit.parties) and all(party.role for party in audit.parties)
    return "Yes" if is_complete else "Not shown", (
        f"{count:,} of {len(audit.parties):,} known parties signed their evidence with a key of "
        "the consortium file, or gave their state directory."
    )
