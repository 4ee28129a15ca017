"""Converts a run's model file to the format that the output's suffix names."""

from collections.abc import Collection
from pathlib import Path

from duotrain.compatibility.unchanged_weights import warn_about_undetected_columns
from duotrain.errors import ConfigError
from duotrain.inference.untrained_columns import neutralize_untrained_columns
from duotrain.model_file import find_trial_refusal, read_model, read_runnable_model, save_model
from duotrain.storage.output_file import replace_file


def export_model(model_path: Path, output_path: Path, factories: Collection[str] = ()) -> None:
    """Verify the model file, and write it as .safetensors or as .onnx with the preprocessing."""
    suffix = output_path.suffix.lower()
    if suffix not in (".safetensors", ".onnx"):
        raise ConfigError(f"cannot export to {output_path}; end its name in .safetensors or .onnx")
    if suffix == ".safetensors":
        model = read_model(model_path)
        if refusal := find_trial_refusal(model, model_path):
            raise ConfigError(refusal)
        if model.statistics.untrained_columns is None:
            warn_about_undetected_columns(model.job)
        save_model(output_path, model)
    else:
        replace_file(output_path, encode_onnx_model(model_path, factories))


def encode_onnx_model(model_path: Path, factories: Collection[str] = ()) -> bytes:
    """Return the content of the ONNX export. Evidence names its hash, so it must not vary."""
    from duotrain.inference.onnx.graph import build_onnx_model

    model = neutralize_untrained_columns(read_runnable_model(model_path, factories))
    return bytes(build_onnx_model(model).SerializeToString())
