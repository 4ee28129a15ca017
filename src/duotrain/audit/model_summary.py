"""Names a bank's model by hashes, and compares a file of either export format with them."""

import contextlib
import hashlib
from collections.abc import Collection, Sequence
from pathlib import Path

import msgspec

from duotrain.errors import ConfigError, DuotrainError
from duotrain.inference.export import encode_onnx_model
from duotrain.inspection.formatting import format_model_step
from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest, read_model
from duotrain.silo.state_files.release_store import read_export_hash, read_verified_result
from duotrain.storage.state_directory import translate_os_errors
from duotrain.verification.comparison import compute_scoring_digest

SHORT_HASH_LENGTH = 16


class ModelSummary(msgspec.Struct, frozen=True):
    """Hashes are hexadecimal.

    Attributes:
        digest: Of the weights, as in result.json.
        scoring_digest: Also covers the job and the column statistics, whatever the file's format.
        file_hash: The SHA-256 of the bank's model file.
        export_hash: The record that the file was written from. Empty if the bank stored none.
        module_fingerprint: Binds the code of the model's `torch` layers. Empty if it has none.
        onnx_hash: The SHA-256 of the model's ONNX export. Empty if it was not built.
        best_step: With `validation.release_best`, the step of the weights.
    """

    job_name: str
    step: int
    digest: str
    scoring_digest: str
    file_hash: str
    export_hash: str
    onnx_hash: str = ""
    module_fingerprint: str = ""
    best_step: int | None = None

    def describe_step(self) -> str:
        return format_model_step(self.step, self.best_step)


class ModelReader:
    """Reads the banks' models. With `builds_onnx`, it exports each distinct one in memory."""

    def __init__(self, builds_onnx: bool, factories: Collection[str] = ()) -> None:
        self.onnx_error: str | None = None
        self._builds_onnx, self._factories = builds_onnx, factories
        self._onnx_hashes: dict[str, str] = {}

    def read_summary(self, state_directory: Path) -> ModelSummary | None:
        """Return None unless the directory has the intact outputs of an export."""
        path, export_hash = state_directory / MODEL_FILE_NAME, read_export_hash(state_directory)
        if not (digest := read_verified_result(state_directory, export_hash).get("model_digest")):
            return None
        model, file_hash = read_model(path), _compute_file_hash(path)
        if compute_model_digest(model.tensors) != digest:
            return None  # A running silo has just replaced the file.
        scoring_digest = compute_scoring_digest(model)
        if self._builds_onnx and scoring_digest not in self._onnx_hashes:
            self._onnx_hashes[scoring_digest] = self._compute_onnx_hash(path)
        hashes = digest, scoring_digest, file_hash, export_hash.hex()
        onnx_hash = self._onnx_hashes.get(scoring_digest, "")
        return ModelSummary(
            model.job.name,
            model.step,
            *hashes,
            onnx_hash,
            model.module_fingerprint,
            model.best_step,
        )

    def _compute_onnx_hash(self, path: Path) -> str:
        try:
            return hashlib.sha256(encode_onnx_model(path, self._factories)).hexdigest()
        except DuotrainError as error:
            self.onnx_error = str(error)
            return ""


def is_onnx_path(path: Path) -> bool:
    return path.suffix.lower() == ".onnx"


def describe_mismatch(path: Path, summaries: Sequence[ModelSummary]) -> str | None:
    """Return why `path` is not the model that all of `summaries` name, or None if it is."""
    expected = summaries[0]
    if is_onnx_path(path):
        onnx_hashes = {summary.onnx_hash for summary in summaries} - {""}
        if _compute_file_hash(path) in onnx_hashes:
            return None
        digest = _read_claimed_digest(path)
        cause = (
            "names the released weights, but is not their export: it was edited, or another "
            "release exported it; repeat `duotrain export` with the release that wrote the evidence"
            if onnx_hashes
            else "cannot be checked, because no bank's ONNX export could be built; pass the "
            "job's --factory to `duotrain evidence`, or to `audit` with a state directory"
        )
    else:
        model = read_model(path)
        if compute_scoring_digest(model) == expected.scoring_digest:
            if any(model.module_fingerprint == x.module_fingerprint for x in summaries):
                return None
            return f"{path} has the released weights, but the fingerprint of other module code"
        digest = compute_model_digest(model.tensors)
        cause = "has the released weights, but another job, step or column statistics"
    if digest != expected.digest:
        cause = (
            f"has the digest {digest[:SHORT_HASH_LENGTH]!r}, and the run released "
            f"{expected.digest[:SHORT_HASH_LENGTH]!r} at {expected.describe_step()}"
        )
    return f"{path} {cause}"


def _read_claimed_digest(path: Path) -> str:
    """Anyone can write this property, so it only selects the message of a mismatch."""
    import onnx

    with contextlib.suppress(Exception):  # The error type is protobuf's, which is no dependency.
        properties = onnx.load(path, "protobuf", load_external_data=False).metadata_props
        return str({item.key: item.value for item in properties}["model_digest"])
    raise ConfigError(f"{path} is not an intact ONNX file from `duotrain export`; copy it again")


def _compute_file_hash(path: Path) -> str:
    with translate_os_errors(path), path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
