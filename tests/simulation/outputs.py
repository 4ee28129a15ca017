"""Checks that a silo's output files follow the chain."""

import json
from pathlib import Path

import safetensors.numpy

from duotrain.model_file import MODEL_FILE_NAME, compute_model_digest


def describe_model(content: bytes):
    """Return a model file's step and the digest of its weights, or None if it is unreadable."""
    try:
        tensors = safetensors.numpy.load(content)
    except safetensors.SafetensorError:
        return None
    header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
    return json.loads(header["__metadata__"]["duotrain"])["step"], compute_model_digest(tensors)


def _read_model_step(process):
    path = Path(process.disk.directory, MODEL_FILE_NAME)
    model = describe_model(path.read_bytes()) if path.exists() else None
    return -1 if model is None else model[0]


class OutputChecker:
    def __init__(self, checker):
        self._checker = checker

    def observe_export(self, process, directory, weights, exported, step, *_):
        """A silo is about to write the model of `step`."""
        if process is not None and process.is_alive and self._checker.restored_hashes is None:
            message = f"{process.node.name} replaces its model with that of the earlier step {step}"
            self._checker.require(step >= _read_model_step(process), message)

    def observe_position(self, process, index):
        """A silo reports that it has applied the record `index`."""
        exports = [item for item in self._checker.reported_records if item.kind == "export"]
        if exports and exports[-1].index <= index and self._checker.restored_hashes is None:
            is_current = _read_model_step(process) == exports[-1].step
            self._checker.require(is_current, f"{process.node.name} lacks the newest release")

    def check_validations(self, silos):
        records = self._checker.reported_records
        expected = [record.attempt.hex() for record in records if record.kind == "validation"]
        for node in silos:
            lines = node.get_image().read_durable_file("validation.jsonl").splitlines()
            is_equal = not expected or [json.loads(line)["attempt"] for line in lines] == expected
            self._checker.require(is_equal, f"{node.name} logs other validations than the chain's")
