"""The released model as a safetensors file, and the result file beside it.

Tensors are float64 with PyTorch's names and shapes. The metadata holds the job and the feature
statistics, so the file alone is enough for prediction and for a warm start. Every silo of a run
writes the same bytes. The continuation file is the model file with a `TrainingState`.
"""

import contextlib
import hashlib
import json
import shutil
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import safetensors
from blake3 import blake3

from duotrain.compatibility.positional_split import SplitHistory, remove_unreliable_holdouts
from duotrain.config.job import Job
from duotrain.config.run_rules import RunRules
from duotrain.data.cell_forms import ColumnForm
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError
from duotrain.nn.pytorch.module_fingerprint import (
    compute_module_fingerprint,
    find_tied_tensors,
    list_factories,
    matches_module_fingerprint,
)
from duotrain.ring.lazy_words import LazyWords, iterate_parts
from duotrain.ring.types import Floats, Words
from duotrain.storage.atomic_file import sync_path
from duotrain.storage.output_file import open_output, replace_file
from duotrain.storage.state_directory import translate_os_errors
from duotrain.storage.tensor_file import StoredTensor, iterate_float_bytes, write_tensor_file

FORMAT_VERSION = 4
MODEL_FILE_NAME = "model.safetensors"
CONTINUATION_FILE_NAME = "continuation.safetensors"
RESULT_FILE_NAME = "result.json"
BANK_METRICS_FILE_NAME = "bank-metrics.json"

# One JSON document under one key, because safetensors writes several keys in a random order.
_METADATA_KEY = "duotrain"
_CHECKSUM_KEY = "checksum"
_STATE_PREFIX = "training_state."
_REMEDY = f"give the {MODEL_FILE_NAME} of a run, or a .safetensors file from `duotrain export`"


@dataclass(frozen=True, repr=False, eq=False)
class Model:
    """The weights after `step`, with everything that is needed to apply them to a data file."""

    job: Job
    """With the rules of the run that trained the weights."""
    tensors: dict[str, Floats]
    statistics: Statistics
    step: int
    module_fingerprint: str = ""
    """Of the `torch` layers with these weights. Empty without such a layer, and in format 1."""
    split_history: SplitHistory | None = None
    """The rows that a run of setup version 2 to 5 held out. From 6, `job.data` determines them."""
    tied_tensors: dict[str, str] = field(default_factory=dict)
    """Maps further names to those in `tensors`. The file has copies, for `load_state_dict`."""
    best_step: int | None = None
    """With `validation.release_best`, the step of the weights. `step` is that of the release."""


class TrainingState(NamedTuple):
    """What a run needs besides the model to continue.

    training/continued_runs/continuation.py defines both.
    """

    header: dict[str, Any]
    vectors: Mapping[str, Words | LazyWords]

    def compute_digest(self) -> str:
        digest = blake3(msgspec.json.encode(self.header, order="sorted"))
        for name in sorted(self.vectors):
            for part in iterate_parts(self.vectors[name]):
                digest.update(part.tobytes())
        return digest.hexdigest()


class _Version(msgspec.Struct):
    format_version: int


class _Metadata(_Version):
    step: int
    model_digest: str
    job: Job
    mean: list[float]
    std: list[float]
    module_fingerprint: str = ""
    hashes_canonical_text: bool = False
    split_history: SplitHistory | None = None
    rules: RunRules | None = None
    untrained_columns: tuple[str, ...] | None = None
    row_fingerprint: int | None = None
    tied_tensors: dict[str, str] = {}
    earlier_fingerprints: tuple[int, ...] = ()
    column_forms: tuple[ColumnForm, ...] | msgspec.UnsetType = msgspec.UNSET
    key_format_hash: int | msgspec.UnsetType = msgspec.UNSET
    best_step: int | msgspec.UnsetType = msgspec.UNSET
    training_state: dict[str, Any] | msgspec.UnsetType = msgspec.UNSET
    training_state_digest: str | msgspec.UnsetType = msgspec.UNSET

    def get_rules(self) -> RunRules:
        """Formats 1 and 2 have no `rules`."""
        return self.rules or RunRules(self.format_version, 1 + self.hashes_canonical_text)


def compute_model_digest(tensors: Mapping[str, Floats]) -> str:
    """Return the hexadecimal SHA-256 of every tensor's name, shape and float64 values."""
    digest = hashlib.sha256()
    for name in sorted(tensors):
        digest.update(msgspec.json.encode([name, tensors[name].shape]))
        for part in iterate_float_bytes(tensors[name]):
            digest.update(part)
    return digest.hexdigest()


def write_model(
    path: Path,
    job: Job,
    tensors: Mapping[str, Floats],
    statistics: Statistics,
    step: int,
    split_history: SplitHistory | None = None,
) -> None:
    """Write the weights that `job` trained. This calls the job's `torch` factories."""
    model = Model(job, dict(tensors), statistics, step, split_history=split_history)
    save_model(path, _add_module_fields(model))


def _add_module_fields(model: Model) -> Model:
    return replace(
        model,
        module_fingerprint=compute_module_fingerprint(model.job, model.tensors),
        tied_tensors=find_tied_tensors(model.job),
    )


def remove_warm_start(job: Job) -> Job:
    """Return the job of a model file. The path differs between silos, and weights supersede it."""
    job = job.remove_local_keys()
    if job.training.is_continuation or job.training.is_evaluation:  # They require the key.
        return job
    return msgspec.structs.replace(job, model=msgspec.structs.replace(job.model, warm_start=None))


def save_model(path: Path, model: Model, state: TrainingState | None = None) -> None:
    """Replace `path` atomically and durably. Only its owner can read it."""
    job, tensors, statistics = model.job, model.tensors, model.statistics
    metadata = _Metadata(
        format_version=FORMAT_VERSION,
        step=int(model.step),
        model_digest=compute_model_digest(tensors),
        job=remove_warm_start(job).replace_rules(RunRules()),
        rules=job.get_rules(),
        mean=statistics.mean.tolist(),
        std=statistics.std.tolist(),
        untrained_columns=statistics.untrained_columns,
        row_fingerprint=statistics.row_fingerprint,
        module_fingerprint=model.module_fingerprint,
        hashes_canonical_text=job.get_rules().uses_canonical_text,
        split_history=model.split_history,
        tied_tensors=model.tied_tensors,
        earlier_fingerprints=statistics.earlier_fingerprints,
        column_forms=statistics.column_forms or msgspec.UNSET,
        key_format_hash=statistics.key_format_hash or msgspec.UNSET,
        best_step=msgspec.UNSET if model.best_step is None else model.best_step,
        training_state=state.header if state else msgspec.UNSET,
        training_state_digest=state.compute_digest() if state else msgspec.UNSET,
    )
    tensors = tensors | {alias: tensors[name] for alias, name in model.tied_tensors.items()}
    document = msgspec.to_builtins(metadata)
    document[_CHECKSUM_KEY] = _compute_checksum(document)
    stored = {
        name: StoredTensor("F64", np.shape(tensor), iterate_float_bytes(tensor))
        for name, tensor in tensors.items()
    }
    for name, words in state.vectors.items() if state else ():
        parts = (part.tobytes() for part in iterate_parts(words))
        stored[_STATE_PREFIX + name] = StoredTensor("I64", (len(words),), parts)
    text = msgspec.json.encode(document, order="sorted").decode()
    write_tensor_file(path, stored, {_METADATA_KEY: text})


def _compute_checksum(document: Mapping[str, Any]) -> str:
    """Return the SHA-256 of every other metadata field. `model_digest` covers the weights.

    It reads the document as stored, so a job key that a later release adds does not change it.
    """
    fields = {key: value for key, value in document.items() if key != _CHECKSUM_KEY}
    return hashlib.sha256(msgspec.json.encode(fields, order="sorted")).hexdigest()


def _decode_metadata(path: Path, text: str) -> _Metadata:
    version = msgspec.json.decode(text, type=_Version).format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ConfigError(
            f"{path} has model format {version} and this release reads formats 1 to "
            f"{FORMAT_VERSION}; use the duotrain release that wrote it"
        )
    document = msgspec.json.decode(text)
    # Format 1 has no checksum.
    if document.get(_CHECKSUM_KEY) != (None if version == 1 else _compute_checksum(document)):
        raise ConfigError(f"the metadata of {path} does not match its checksum; copy it again")
    return msgspec.json.decode(text, type=_Metadata)


def read_model(path: Path) -> Model:
    """Read a file from `write_model`, and verify its checksum and its digest."""
    try:
        with safetensors.safe_open(path, framework="numpy") as file:
            text = (file.metadata() or {}).get(_METADATA_KEY)
            if text is None:
                raise ConfigError(f"{path} has no duotrain metadata; {_REMEDY}")
            metadata = _decode_metadata(path, text)
            names = [name for name in sorted(file.keys()) if not name.startswith(_STATE_PREFIX)]
            tensors = {name: file.get_tensor(name) for name in names}
    except (OSError, safetensors.SafetensorError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the model {path} ({error}); {_REMEDY}") from error
    has_intact_copies = all(
        {alias, name} <= tensors.keys() and np.array_equal(tensors.pop(alias), tensors[name])
        for alias, name in metadata.tied_tensors.items()
    )
    if not has_intact_copies or compute_model_digest(tensors) != metadata.model_digest:
        raise ConfigError(f"the weights in {path} do not match its digest; copy the file again")
    statistics = Statistics(
        np.array(metadata.mean),
        np.array(metadata.std),
        metadata.untrained_columns,
        metadata.row_fingerprint,
        metadata.earlier_fingerprints,
        metadata.column_forms or (),
        metadata.key_format_hash or 0,
    )
    return Model(
        metadata.job.replace_rules(metadata.get_rules()),
        tensors,
        statistics,
        metadata.step,
        module_fingerprint=metadata.module_fingerprint,
        split_history=metadata.split_history,
        tied_tensors=metadata.tied_tensors,
        best_step=None if metadata.best_step is msgspec.UNSET else metadata.best_step,
    )


def read_training_state(path: Path) -> TrainingState | None:
    """Return what `save_model` got, for a file that `read_model` accepts."""
    with safetensors.safe_open(path, framework="numpy") as file:
        metadata = _decode_metadata(path, file.metadata()[_METADATA_KEY])
        if metadata.training_state is msgspec.UNSET:
            return None
        names = [name for name in sorted(file.keys()) if name.startswith(_STATE_PREFIX)]
        vectors = {name.removeprefix(_STATE_PREFIX): file.get_tensor(name) for name in names}
    state = TrainingState(metadata.training_state, vectors)
    if state.compute_digest() != metadata.training_state_digest:
        raise ConfigError(f"the training state in {path} does not match its digest; copy it again")
    return state


def find_trial_refusal(model: Model, path: Path | str | None) -> str | None:
    """Return a refusal for the file that `reference` of release 0.3.0 wrote for a trial job."""
    server_tensors = [each for name, each in model.tensors.items() if name.startswith("server.")]
    if not model.job.training.trial or not server_tensors or any(map(np.any, server_tensors)):
        return None
    return (
        f"{path} is the output of a trial job, whose server weights are zeros; "
        "run `duotrain reference` again"
    )


def read_runnable_model(path: Path, allowed_factories: Collection[str]) -> Model:
    """Read a model whose layers the caller will run.

    Raise ConfigError, before importing anything, if it names a factory outside `allowed_factories`.
    """
    model = read_model(path)
    if refusal := find_trial_refusal(model, path):
        raise ConfigError(refusal)
    if missing := sorted(set(list_factories(model.job)).difference(allowed_factories)):
        options = " ".join(f"--factory {factory}" for factory in missing)
        raise ConfigError(
            f"{path} would import and call {' and '.join(missing)}; if you trust that code, pass "
            f"{options} (in Python, factories={missing})"
        )
    expected = model.module_fingerprint
    if expected and not matches_module_fingerprint(model.job, model.tensors, expected):
        raise ConfigError(
            f"the code of {' or '.join(list_factories(model.job))} computes other values than it "
            f"did when {path} was trained; install the version that the run used"
        )
    return model


def resolve_run_rules(job: Job, setup_version: int) -> Job:
    """Return `job` with the rules of a run of `setup_version`.

    From version 3, a warm start keeps the rules for cells with which its file was trained.
    """
    rules = RunRules.from_setup_version(setup_version)
    if rules.inherits_from_warm_start and job.model.warm_start is not None:
        rules = rules.inherit_cell_rules(read_model(Path(job.model.warm_start)).job.get_rules())
    return job.replace_rules(rules)


def read_split_history(job: Job) -> SplitHistory | None:
    """Return the history in the warm-start file, if it has one and the run splits by position."""
    if job.model.warm_start is None or job.get_rules().hashes_holdout:
        return None
    model = read_model(Path(job.model.warm_start))
    is_reliable = model.job.get_rules().has_reliable_split_history
    needs_removal = job.get_rules().has_reliable_split_history and not is_reliable
    if model.split_history is not None and needs_removal:
        return remove_unreliable_holdouts(
            model.split_history, model.statistics.row_fingerprint is not None
        )
    return model.split_history


def write_outputs(
    directory: Path, model: Model, metrics: Mapping[str, float], state: TrainingState | None = None
) -> dict[str, object]:
    """Write the model file, any continuation file and then the result file. Return the result."""
    digest = compute_model_digest(model.tensors)
    result: dict[str, object] = {"steps": model.step, "model_digest": digest}
    if model.best_step is not None:
        result["best_step"] = model.best_step
    if metrics:
        result["validation"] = metrics
    if read_result(directory) != json.loads(msgspec.json.encode(result)):  # NaN is stored as null.
        remove_result(directory)
    model = _add_module_fields(model)
    save_model(directory / MODEL_FILE_NAME, model)
    if state is None:
        _remove_file(directory / CONTINUATION_FILE_NAME)
    else:
        save_model(directory / CONTINUATION_FILE_NAME, model, state)
    write_result(directory, result)
    return result


def copy_models(source_directory: Path, directory: Path) -> None:
    """Replace the model file and the continuation file, which the source may lack."""
    for name in MODEL_FILE_NAME, CONTINUATION_FILE_NAME:
        if name == MODEL_FILE_NAME or (source_directory / name).exists():
            with (
                (source_directory / name).open("rb") as source,
                open_output(directory / name) as file,
            ):
                shutil.copyfileobj(source, file)
        else:
            _remove_file(directory / name)


def remove_result(directory: Path) -> None:
    """Call before the model is replaced, so that no crash leaves the metrics of another model."""
    _remove_file(directory / BANK_METRICS_FILE_NAME)
    _remove_file(directory / RESULT_FILE_NAME)


def _remove_file(path: Path) -> None:
    with translate_os_errors(path), contextlib.suppress(FileNotFoundError):
        path.unlink()
        sync_path(path.parent)


def read_result(directory: Path) -> dict[str, Any]:
    """Return the content of `directory`/result.json, or {} if it is missing or corrupt."""
    try:
        return dict(json.loads((directory / RESULT_FILE_NAME).read_bytes()))
    except (OSError, TypeError, ValueError):
        return {}


def write_result(directory: Path, result: Mapping[str, object]) -> None:
    """Replace `directory`/result.json atomically and durably."""
    content = msgspec.json.format(msgspec.json.encode(result), indent=2)
    replace_file(directory / RESULT_FILE_NAME, content + b"\n")
