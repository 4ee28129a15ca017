"""Decides from the banks' signed results whether the released model is verified.

A server can fail or stall the verification at single banks. So any result but `passed` is a
finding, and so is a bank without a result once another has one.
"""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from duotrain.audit.evidence import Finding
from duotrain.audit.signing import AuditedNode, find_party
from duotrain.config.consortium import Consortium
from duotrain.inspection.formatting import format_names
from duotrain.verification.result import SignedResult

BankState = Literal["passed", "failed", "incomplete", "unauthenticated", "none"]
_PRECEDENCE: tuple[BankState, ...] = ("none", "incomplete", "unauthenticated", "passed", "failed")


class VerificationCheck(NamedTuple):
    """`unverified_reason` is empty only if every bank has passed for one head and digest."""

    states: dict[str, BankState]
    findings: list[Finding]
    unverified_reason: str
    warm_start_file_hashes: list[str]


def check_verification(
    nodes: Sequence[AuditedNode],
    bank_names: Sequence[str],
    consortium: Consortium | None,
    chains: Sequence[set[str]],
) -> VerificationCheck:
    """`chains` has the record hashes of each server's log."""
    states: dict[str, BankState] = {
        node.statement.party: "none" for node in nodes if node.statement.party in bank_names
    }
    messages: dict[str, str] = {}
    passes = []
    for node in nodes:
        name = node.statement.party
        candidates = node.statement.verification, node.statement.blocked_verification
        signed = next((x for x in candidates if x and _is_relevant(node, x, chains)), None)
        if signed is None:
            continue
        state, message = _judge_result(node, signed, consortium)
        if state in ("passed", "unauthenticated"):
            passes.append(signed.result)
        if _PRECEDENCE.index(state) >= _PRECEDENCE.index(states.get(name, "none")):
            states[name], messages[name] = state, message
    if not messages:
        return VerificationCheck(states, [], "no bank's evidence has a verification of it", [])
    for name in states.keys() - messages.keys():
        messages[name] = f"{name} has no result, unlike other banks; repeat the verification"
    findings = [Finding("verification", messages[x]) for x in sorted(messages) if messages[x]]
    if len({(result.head_hash, result.model_digest) for result in passes}) > 1:
        message = "the banks have passed for different heads or models; repeat the verification"
        findings.append(Finding("verification", message))
    if findings:
        reason = "the verification has not passed at every bank"
    elif consortium is None:
        reason = "the signatures need --consortium"
    elif names := [name for name in bank_names if states.get(name) != "passed"]:
        reason = f"there is no authenticated pass of {format_names(names)}"
    elif any(result.warm_start_file_hash and not result.step for result in passes):
        reason = "this run trained no step; audit the run that trained its model.warm_start"
    else:
        reason = ""
    warm_start_file_hashes = sorted({result.warm_start_file_hash for result in passes} - {""})
    return VerificationCheck(states, findings, reason, warm_start_file_hashes)


def _is_relevant(node: AuditedNode, signed: SignedResult, chains: Sequence[set[str]]) -> bool:
    """Further steps outdate a result, except `failed`. Only a rewind discards that."""
    head_hash, result = node.statement.head_hash, signed.result
    if result.state != "failed":
        return result.head_hash == head_hash
    return not any(head_hash in chain and result.head_hash not in chain for chain in chains)


def _judge_result(
    node: AuditedNode, signed: SignedResult, consortium: Consortium | None
) -> tuple[BankState, str]:
    """Return the bank's state, and the message of its finding or ""."""
    result, statement, name = signed.result, node.statement, node.statement.party
    if result.state != "passed":
        remedy = "do not use the model" if result.state == "failed" else "finish the verification"
        return result.state, f"the result of {name} is {result.state} ({result.reason}); {remedy}"
    if result.silo_name != name:
        return "failed", f"{node.evidence.name} has the result of {result.silo_name}, not of {name}"
    hashes = statement.model and (statement.model.digest, statement.model.file_hash)
    if hashes != (result.model_digest, result.model_file_hash):
        return "incomplete", (
            f"{name} lacks the model file that it verified; restore it, or repeat the verification"
        )
    # Evidence that a pinned key signed also vouches for the party's earlier keys.
    certificates = find_party(consortium, name)[1]
    certificates += statement.certificates if node.source == "signed" else ()
    is_authentic = node.is_trusted and signed.is_signed_by(certificates)
    return "passed" if is_authentic else "unauthenticated", ""
