"""A bank's signed results of its verification runs, under STATE_DIR/verification/.

verification.json has the result that stands. verdicts/ has every `passed` and `failed`, in order.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

import msgspec

from duotrain.net.identities.identity import Credential
from duotrain.net.identities.signatures import sign_message, verify_signature
from duotrain.storage.output_file import replace_file
from duotrain.storage.state_directory import translate_os_errors

VERIFY_OPTION = "--verify"
START_HINT = f"every party must run with {VERIFY_OPTION}"
DIRECTORY_NAME = "verification"
RESULT_FILE_NAME = "verification.json"
BLOCKED_RESULT_FILE_NAME = "incomplete.json"
VERDICT_DIRECTORY_NAME = "verdicts"
REPETITION_FILE_NAME = "repetition-requested"
SIGNATURE_PURPOSE = "verification result 1"

State = Literal["passed", "failed", "incomplete"]


class VerificationResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What one bank has found. Hashes are hexadecimal, and no field has a value of a row.

    Attributes:
        state: `passed` if the bank's model file equals the replay of the chain that ends in
            head_hash. `failed` if it differs, or a server altered a sum. Otherwise `incomplete`.
        reason: Why the state is not `passed`.
        silo_names: All banks of the run. The run is verified only if each of them has passed.
        model_digest: Of the weights in the bank's model file.
        model_file_hash: The SHA-256 of that file, which also covers the column statistics.
        replay_digest: Of the replay's weights. Empty unless the replay has ended.
        validation: The replay's final metrics.
        continuation_file_hash: The SHA-256 of the bank's continuation file, which `state` also
            covers. Empty if the bank has none.
        warm_start_file_hash: The SHA-256 of the file that the run started from, if any.
    """

    state: State
    reason: str
    silo_name: str
    silo_names: tuple[str, ...]
    job_hash: str
    run_id: str | None
    head_index: int
    head_hash: str
    step: int
    model_digest: str
    model_file_hash: str
    replay_digest: str = ""
    validation: dict[str, Any] = {}
    continuation_file_hash: str = ""
    warm_start_file_hash: str = ""

    def has_same_subject(self, other: "VerificationResult") -> bool:
        """Return whether both results are one bank's, for one head and the same output files."""
        names = "silo_name", "head_hash", "model_file_hash", "continuation_file_hash"
        return all(getattr(self, name) == getattr(other, name) for name in names)


class SignedResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The file's content. `signature` covers the JSON of `result`, with sorted keys."""

    result: VerificationResult
    certificate: str
    signature: bytes

    def is_signed_by(self, certificates: Iterable[str]) -> bool:
        """Return whether the key of one of these PEM certificates made the signature."""
        content = _encode_result(self.result)
        return any(
            verify_signature(certificate, SIGNATURE_PURPOSE, content, self.signature)
            for certificate in certificates
        )


def get_verification_directory(state_directory: Path) -> Path:
    """Return where a node with VERIFY_OPTION writes. It has its own lock and status files."""
    return state_directory / DIRECTORY_NAME


def write_result(state_directory: Path, result: VerificationResult, credential: Credential) -> None:
    """Only a verdict replaces a `failed`, or a `passed` of the same head and output files."""
    stored = read_signed_result(state_directory)
    signature = sign_message(credential, SIGNATURE_PURPOSE, _encode_result(result))
    signed = SignedResult(result, credential.certificate, signature)
    if result.state == "incomplete" and stored and _is_standing(stored.result, result):
        if stored.result.head_hash != result.head_hash:  # A rewind may have discarded the `failed`.
            _write_signed_file(_get_blocked_path(state_directory), signed)
        return
    for item in stored, signed:  # Release 0.3.0 has left its verdict only in verification.json.
        if item and item.result.state != "incomplete":
            _append_verdict(state_directory, item)
    _write_signed_file(_get_result_path(state_directory), signed)
    if result.state != "incomplete":
        for path in _get_request_path(state_directory), _get_blocked_path(state_directory):
            with translate_os_errors(path):
                path.unlink(missing_ok=True)


def _is_standing(stored: VerificationResult, new: VerificationResult) -> bool:
    return stored.state == "failed" or (stored.state == "passed" and stored.has_same_subject(new))


def _append_verdict(state_directory: Path, signed: SignedResult) -> None:
    paths = _list_verdict_paths(state_directory)
    if not paths or _read_signed_file(paths[-1]) != signed:
        number = int(paths[-1].stem) + 1 if paths else 1
        directory = get_verification_directory(state_directory) / VERDICT_DIRECTORY_NAME
        _write_signed_file(directory / f"{number:06}.json", signed)


def _list_verdict_paths(state_directory: Path) -> list[Path]:
    directory = get_verification_directory(state_directory) / VERDICT_DIRECTORY_NAME
    return sorted(directory.glob("[0-9]" * 6 + ".json"))


def _write_signed_file(path: Path, signed: SignedResult) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(signed)) + b"\n")


def _read_signed_file(path: Path) -> SignedResult | None:
    with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        signed = msgspec.json.decode(path.read_bytes(), type=SignedResult)
        if signed.is_signed_by([signed.certificate]):
            return signed
    return None


def read_signed_result(state_directory: Path) -> SignedResult | None:
    """Return None if the file is missing. The newest verdict replaces a damaged one.

    To trust another party's file, also call `is_signed_by` with the consortium's certificates.
    """
    signed = _read_signed_file(path := _get_result_path(state_directory))
    with contextlib.suppress(OSError):
        if signed is None and path.exists() and (paths := _list_verdict_paths(state_directory)):
            return _read_signed_file(paths[-1])
    return signed


def read_blocked_result(state_directory: Path) -> SignedResult | None:
    """Return the `incomplete` that has not replaced the stored `failed` of another head."""
    stored = read_result(state_directory)
    has_failed = stored is not None and stored.state == "failed"
    return _read_signed_file(_get_blocked_path(state_directory)) if has_failed else None


def read_result(state_directory: Path) -> VerificationResult | None:
    signed = read_signed_result(state_directory)
    return None if signed is None else signed.result


def read_repeated_result(state_directory: Path) -> VerificationResult | None:
    """Like `read_result`, but a `passed` is `incomplete` until a requested repetition has ended."""
    result = read_result(state_directory)
    if result is None or result.state != "passed" or not is_repetition_requested(state_directory):
        return result
    reason = "the repetition of an earlier `passed` has not ended"
    return msgspec.structs.replace(result, state="incomplete", reason=reason)


def request_repetition(state_directory: Path) -> None:
    """Make the bank repeat the replay, even if it has passed. Its next verdict ends the request."""
    if _get_result_path(state_directory).exists():
        replace_file(_get_request_path(state_directory), b"")


def is_repetition_requested(state_directory: Path) -> bool:
    return _get_request_path(state_directory).exists()


def _get_request_path(state_directory: Path) -> Path:
    return get_verification_directory(state_directory) / REPETITION_FILE_NAME


def _get_blocked_path(state_directory: Path) -> Path:
    return get_verification_directory(state_directory) / BLOCKED_RESULT_FILE_NAME


def _get_result_path(state_directory: Path) -> Path:
    return get_verification_directory(state_directory) / RESULT_FILE_NAME


def _encode_result(result: VerificationResult) -> bytes:
    return msgspec.json.encode(result, order="sorted")
