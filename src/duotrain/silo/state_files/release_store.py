"""A silo's durable memory of the released model, and the verification of its output files."""

import contextlib
import hashlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from duotrain.commit.record import Record
from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash
from duotrain.config.run_table import RunId
from duotrain.errors import ConfigError, CorruptFileError
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    MODEL_FILE_NAME,
    Model,
    compute_model_digest,
    read_model,
    read_result,
    remove_warm_start,
    write_result,
)
from duotrain.protocol.messages import ModelExport
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.output_file import replace_file
from duotrain.storage.state_directory import translate_os_errors
from duotrain.storage.state_file import StateFile

RELEASE_FILE_NAME = "release.v1"


class _Content(msgspec.Struct, frozen=True):
    """The output files were written from the record export_hash, and result.json has result.

    validation_count is the number of validations before the newest export. job_hash and run_hash
    form a RunId. continuation_hash is empty if the export has no continuation file.
    """

    release: ModelExport | None = None
    export_hash: bytes = b""
    result: bytes = b""
    validation_count: int = 0
    job_hash: bytes = b""
    run_hash: bytes = b""
    continuation_hash: bytes = b""


class ReleaseStore:
    def __init__(
        self, state_directory: Path, job: Job | None = None, get_run_id: Callable[[], RunId] = RunId
    ) -> None:
        """With `job`, ignore another run's release, which a restore in place can leave."""
        self._state_directory = state_directory
        self._get_run_id = get_run_id
        self._content = _read_content(state_directory, job, get_run_id().run_hash)
        if job:
            self._content = msgspec.structs.replace(self._content, job_hash=get_job_hash(job))
        self._is_dirty = False

    @property
    def release(self) -> ModelExport | None:
        """The trained model that the banks have received. A rewind may have removed its record."""
        return self._content.release

    def get_validation_count(self) -> int:
        """Earlier releases stored no count, but result.json shows that there was a validation."""
        has_metrics = bool(read_result(self._state_directory).get("validation"))
        return max(self._content.validation_count, int(has_metrics))

    def store_release(self, release: ModelExport | None, validation_count: int = 0) -> None:
        self._store_fields(release=release, validation_count=validation_count)

    def store_validation(self, validation: ModelExport) -> None:
        """Remember a validation as a release, until its export replaces it.

        A bank that chooses its rows can compute the weights from the metrics. The export must have
        the same weights. The caller runs `write_changes` afterwards.
        """
        if self.release is None and validation.step:
            self._set_fields(release=validation)

    def discard_validation(self, record: Record, logged_hash: bytes) -> None:
        """A step follows a remembered validation in its own chain only with every bank's consent.

        logged_hash is that of a record in the chain of `record`, or empty. A higher step alone
        proves nothing: a restored backup can have steps that committed before the validation.
        The caller runs `write_changes` afterwards.
        """
        release = self.release
        if release is None or not release.is_validation or record.step <= release.step:
            return
        if release.record_hash in (record.parent_hash, logged_hash):
            self._set_fields(release=None)

    @property
    def has_changes(self) -> bool:
        return self._is_dirty

    def write_changes(self) -> None:
        """Make the content durable. After an error, the next call writes it again."""
        if self._is_dirty:
            _get_file(self._state_directory).replace_value(self._content)
            self._is_dirty = False

    def has_outputs(self, export_hash: bytes) -> bool:
        """Return whether the output files are intact, and were written from that record."""
        return (
            self._content.export_hash == export_hash
            and bool(read_verified_result(self._state_directory, export_hash))
            and self.has_intact_continuation()
        )

    def has_intact_continuation(self) -> bool:
        """Return whether the export's continuation file, if it has one, is as it was written."""
        expected_hash = self._content.continuation_hash
        return not expected_hash or _hash_continuation(self._state_directory) == expected_hash

    def has_unconfirmed_categories(self) -> bool:
        """Return whether the model file may have another category version than its run.

        6bd944d stored no release file, and wrote version 2 even for a run of version 1.
        """
        if not self._content.export_hash:
            with contextlib.suppress(ConfigError):
                job = read_model(self._state_directory / MODEL_FILE_NAME).job
                rules = job.get_rules()
                is_ambiguous = rules.uses_canonical_text and not rules.normalizes_cell_forms
                return is_ambiguous and bool(job.data.categorical)
        return False

    @contextlib.contextmanager
    def replace_outputs(self, export_hash: bytes, model: Model) -> Iterator[None]:
        """The block writes the output files. A model that a rewind has abandoned is kept."""
        directory = self._state_directory
        with contextlib.suppress(ConfigError), translate_os_errors(directory):
            old_model = read_model(directory / MODEL_FILE_NAME)
            if old_model.step >= model.step and not _is_same_model(old_model, model):
                _copy_model(directory, old_model.step)
        yield
        self._store_fields(
            export_hash=export_hash,
            result=msgspec.json.encode(read_result(directory)),
            continuation_hash=_hash_continuation(directory),
        )

    def write_trial_result(self, export_hash: bytes, step: int, metrics: dict[str, float]) -> None:
        """A trial run's only output is a result file without a digest."""
        write_result(self._state_directory, {"steps": step, "trial": True, "validation": metrics})
        result = msgspec.json.encode(read_result(self._state_directory))
        self._store_fields(export_hash=export_hash, result=result)

    def _set_fields(self, **fields: Any) -> None:
        content = msgspec.structs.replace(
            self._content, run_hash=self._get_run_id().run_hash, **fields
        )
        self._is_dirty |= content != self._content
        self._content = content

    def _store_fields(self, **fields: Any) -> None:
        self._set_fields(**fields)
        self._is_dirty |= not (self._state_directory / RELEASE_FILE_NAME).exists()
        self.write_changes()


def _hash_continuation(directory: Path) -> bytes:
    with contextlib.suppress(OSError), (directory / CONTINUATION_FILE_NAME).open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()
    return b""


def _is_same_model(first_model: Model, second_model: Model) -> bool:
    """Return whether the models give the same scores, whatever their format versions."""
    first, second = (
        (
            compute_model_digest(model.tensors),
            remove_warm_start(model.job),
            *model.statistics.mean,
            *model.statistics.std,
            *(model.statistics.untrained_columns or ()),
        )
        for model in (first_model, second_model)
    )
    return first == second


def _copy_model(directory: Path, step: int) -> None:
    """Copy the model file to an unused path, unless it already has a copy."""
    content = (directory / MODEL_FILE_NAME).read_bytes()
    path, copy_number = directory / f"model-before-rewind-{step}.safetensors", 1
    while path.exists():
        if path.read_bytes() == content:
            sync_path(directory)  # The writer may have been killed after its rename.
            return
        copy_number += 1
        path = directory / f"model-before-rewind-{step}-{copy_number}.safetensors"
    replace_file(path, content)


def read_export_hash(state_directory: Path) -> bytes:
    """Return the hash of the record that the output files are from, or b"" if it is unknown."""
    return _read_content(state_directory).export_hash


def read_intact_result(state_directory: Path) -> dict[str, Any]:
    """Return result.json, or {} if the release file has another copy. This reads no model."""
    content, result = _get_file(state_directory).read_cached_value(), read_result(state_directory)
    is_altered = content and content.export_hash and content.result != msgspec.json.encode(result)
    return {} if is_altered else result


def read_verified_result(state_directory: Path, export_hash: bytes) -> dict[str, Any]:
    """Return result.json, or {} unless it and the model file are the intact outputs of the export.

    Without a release file, as after release 0.1.0, the two can only be compared with each other.
    """
    content, result = _read_content(state_directory), read_result(state_directory)
    outputs = export_hash, msgspec.json.encode(result)
    if content.export_hash and (content.export_hash, content.result) != outputs:
        return {}
    if content.export_hash and result.get("trial"):
        return result
    with contextlib.suppress(ConfigError, OSError):
        model = read_model(state_directory / MODEL_FILE_NAME)
        sync_path(state_directory)  # The writer may have been killed after its rename.
        expected = model.step, compute_model_digest(model.tensors)
        if (result.get("steps"), result.get("model_digest")) == expected:
            return result
    return {}


def _get_file(state_directory: Path) -> StateFile[_Content]:
    return StateFile(state_directory / RELEASE_FILE_NAME, _Content)


def _read_content(state_directory: Path, job: Job | None = None, run_hash: bytes = b"") -> _Content:
    """If the file is missing, corrupt or of another run, result.json gives the released step."""
    content, result = None, read_result(state_directory)
    with contextlib.suppress(CorruptFileError):
        content = _get_file(state_directory).read_value()
    if content is not None:
        stored_id = RunId(content.job_hash, content.run_hash)
        if job is None or not stored_id.differs_from(RunId(get_job_hash(job), run_hash)):
            return content
        if content.result == msgspec.json.encode(result):
            return _Content()  # The model file shows neither a warm start nor the run.
    if not isinstance(step := result.get("steps"), int) or step <= 0:
        return _Content()
    with contextlib.suppress(ConfigError):
        if job and _is_result_of_other_job(
            result, read_model(state_directory / MODEL_FILE_NAME), job
        ):
            return _Content()
    return _Content(ModelExport(step))


def _is_result_of_other_job(result: dict[str, Any], model: Model, job: Job) -> bool:
    has_other_job = get_job_hash(remove_warm_start(model.job)) != get_job_hash(
        remove_warm_start(job)
    )
    return has_other_job and result.get("model_digest") == compute_model_digest(model.tensors)
