"""The released model as a safetensors file, and the result file beside it.

Tensors are float64 with PyTorch's names and shapes. The metadata holds the job and the feature
statistics, so the file alone is enough for prediction and for a warm start. Every silo of a run
writes the same bytes.
"""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy

from duotrain.config.job import Job
from duotrain.data.statistics import Statistics
from duotrain.errors import ConfigError
from duotrain.output_file import replace_file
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
        {name: np.asarray(tensor, np.float64, order="C") for name, tensor in tensors.items()},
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
    """Return the warm-start file's tensors, which must have exactly `shapes`; {} without a file."""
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
    if unused_names := sorted(model.tensors.keys() - shapes.keys()):
        raise ConfigError(
            f"model.warm_start: the job has no layer for {unused_names[0]} of {path}; "
            "declare the same layers"
        )
    for name, shape in shapes.items():
        found = model.tensors[name].shape if name in model.tensors else "no such tensor"
        if found != shape:
            raise ConfigError(
                f"model.warm_start: the job needs {name} with shape {shape}, but {path} has "
                f"{found}; declare the same layers"
            )
    return model.tensors


def write_outputs(
    directory: Path,
    job: Job,
    tensors: Mapping[str, Floats],
    statistics: Statistics,
    step: int,
    metrics: Mapping[str, float],
) -> dict[str, object]:
    """Write the model file and then the result file, and return the result."""
    write_model(directory / MODEL_FILE_NAME, job, tensors, statistics, step)
    result: dict[str, object] = {"steps": step, "model_digest": compute_model_digest(tensors)}
    if metrics:
        result["validation"] = metrics
    write_result(directory, result)
    return result


def write_result(directory: Path, result: Mapping[str, object]) -> None:
    """Replace `directory`/result.json atomically and durably."""
    content = msgspec.json.format(msgspec.json.encode(result), indent=2)
    replace_file(directory / RESULT_FILE_NAME, content + b"\n")
