"""The released model as a safetensors file, and the result file beside it.

Tensors are float64 with PyTorch's names and shapes. The metadata holds the job and the feature
statistics, so the file alone is enough for prediction and for a warm start. Every silo of a run
writes the same bytes.
"""

import hashlib
import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy

from duotrain.config.job import Job
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError, StorageError
from duotrain.ring.types import Floats

FORMAT_VERSION = 1
MODEL_FILE_NAME = "model.safetensors"
RESULT_FILE_NAME = "result.json"

# One JSON document under one key, because safetensors writes several keys in a random order.
_METADATA_KEY = "duotrain"


@dataclass(frozen=True, repr=False, eq=False)
class Model:
    """The weights after `step`, with everything that is needed to apply them to a data file."""

    job: Job
    tensors: dict[str, Floats]
    statistics: Statistics
    step: int


class _Version(msgspec.Struct):
    format_version: int


class _Metadata(_Version):
    step: int
    model_digest: str
    job: Job
    mean: list[float]
    std: list[float]


def compute_model_digest(tensors: Mapping[str, Floats]) -> str:
    """Return the hexadecimal SHA-256 of every tensor's name, shape and float64 values."""
    digest = hashlib.sha256()
    for name in sorted(tensors):
        digest.update(msgspec.json.encode([name, tensors[name].shape]))
        digest.update(np.ascontiguousarray(tensors[name], dtype="<f8").data)
    return digest.hexdigest()


def write_model(
    path: Path, job: Job, tensors: Mapping[str, Floats], statistics: Statistics, step: int
) -> None:
    """Replace `path` atomically and durably."""
    # The path of a warm-start file differs between silos, and the weights supersede it.
    model_spec = msgspec.structs.replace(job.model, warm_start=None)
    metadata = _Metadata(
        format_version=FORMAT_VERSION,
        step=int(step),
        model_digest=compute_model_digest(tensors),
        job=msgspec.structs.replace(job, model=model_spec),
        mean=statistics.mean.tolist(),
        std=statistics.std.tolist(),
    )
    content = safetensors.numpy.save(
        {name: np.ascontiguousarray(tensor, dtype=np.float64) for name, tensor in tensors.items()},
        metadata={_METADATA_KEY: msgspec.json.encode(metadata, order="sorted").decode()},
    )
    replace_file(path, content)


def read_model(path: Path) -> Model:
    """Read a file from `write_model` and verify its digest."""
    remedy = f"give the {MODEL_FILE_NAME} of a run, or a .safetensors file from `duotrain export`"
    try:
        with safetensors.safe_open(path, framework="numpy") as file:
            text = (file.metadata() or {}).get(_METADATA_KEY)
            if text is None:
                raise ConfigError(f"{path} has no duotrain metadata; {remedy}")
            version = msgspec.json.decode(text, type=_Version).format_version
            if version != FORMAT_VERSION:
                raise ConfigError(
                    f"{path} has model format {version} and this release reads format "
                    f"{FORMAT_VERSION}; use the duotrain release that wrote it"
                )
            metadata = msgspec.json.decode(text, type=_Metadata)
            tensors = {name: file.get_tensor(name) for name in sorted(file.keys())}
    except (OSError, safetensors.SafetensorError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the model {path} ({error}); {remedy}") from error
    if compute_model_digest(tensors) != metadata.model_digest:
        raise ConfigError(f"the weights in {path} do not match its digest; copy the file again")
    statistics = Statistics(np.array(metadata.mean), np.array(metadata.std))
    return Model(metadata.job, tensors, statistics, metadata.step)


def read_warm_start(job: Job, shapes: Mapping[str, tuple[int, ...]]) -> dict[str, Floats]:
    """Return the tensors named in `shapes` from the job's warm-start file, or {} without one."""
    if job.model.warm_start is None:
        return {}
    path = Path(job.model.warm_start)
    model = read_model(path)
    for key in ("numeric", "log1p", "standardize", "categorical"):
        if getattr(model.job.data, key) != getattr(job.data, key):
            raise ConfigError(
                f"model.warm_start: {path} was trained with a different data.{key}; "
                "declare the same input columns in the same order"
            )
    for name, shape in shapes.items():
        found = model.tensors[name].shape if name in model.tensors else "no such tensor"
        if found != shape:
            raise ConfigError(
                f"model.warm_start: the job needs {name} with shape {shape}, but {path} has "
                f"{found}; declare the same layers"
            )
    return {name: model.tensors[name] for name in shapes}


def write_result(directory: Path, result: Mapping[str, object]) -> None:
    """Replace `directory`/result.json atomically and durably."""
    content = msgspec.json.format(msgspec.json.encode(result), indent=2)
    replace_file(directory / RESULT_FILE_NAME, content + b"\n")


def replace_file(path: Path, content: bytes) -> None:
    """Write `content` so that, after a crash, `path` holds either all of it or its old content."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with temporary_path.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
        directory_descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(directory_descriptor)
        finally:
            os.close(directory_descriptor)
    except OSError as error:
        raise StorageError(
            f"cannot write {path} ({error.strerror}); free disk space or choose a writable path"
        ) from error
