"""Expands a job file and lists of values into the jobs of a sweep."""

import copy
import itertools
import math
import secrets
from collections.abc import Mapping, Sequence, Sized
from pathlib import Path

import numpy as np
import tomli_w

from duotrain.agent.assessment import check_warm_start
from duotrain.agent.channel import MAX_BATCH_LENGTH
from duotrain.agent.parameters import read_parameters, set_parameter
from duotrain.config.job_file import parse_job
from duotrain.config.job_parser import parse_toml, read_job_text
from duotrain.errors import ConfigError
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.protocol.release_policy import requires_consent
from duotrain.training.model import SplitModel


def parse_set_options(options: Sequence[str]) -> dict[str, list[object]]:
    """Parse each "KEY=V1,V2". A value is TOML, or else a string without quotes."""
    values_by_key: dict[str, list[object]] = {}
    for option in options:
        key, _, text = (part.strip() for part in option.partition("="))
        if not key or not text or key in values_by_key:
            raise ConfigError(f"--set is {option!r}; write KEY=V1,V2, and give each key once")
        values = _parse_value(f"[{text}]")
        if not isinstance(values, list):
            values = [_parse_value(part.strip()) for part in text.split(",")]
        values_by_key[key] = values
    return values_by_key


def expand_sweep(
    job_path: Path, values_by_key: Mapping[str, Sequence[object]], is_trial: bool
) -> list[tuple[str, dict[str, str]]]:
    """Return the validated job text and the changed values of each combination.

    Each private run of several gets a random seed, unless "seed" is among the keys.
    """
    values_by_key = {**values_by_key, **({"training.trial": [True]} if is_trial else {})}
    for key, candidates in values_by_key.items():
        if isinstance(candidates, str) or not isinstance(candidates, Sized):
            raise ConfigError(f"the sweep's values of {key!r} are no list; write [{candidates!r}]")
    text, run_count = read_job_text(job_path), math.prod(map(len, values_by_key.values()))
    if not 1 <= run_count <= MAX_BATCH_LENGTH:
        raise ConfigError(f"the sweep has {run_count} runs; submit 1 to {MAX_BATCH_LENGTH} at once")
    if not values_by_key:
        _validate_job(text, str(job_path))
        return [(text, {})]
    try:
        base_document = parse_toml(text)
    except (ValueError, RecursionError):
        parse_job(text, str(job_path))  # Raises the error with its remedy.
        raise
    jobs = []
    for combination in itertools.product(*values_by_key.values()):
        document = copy.deepcopy(base_document)
        values = {
            key: value.item() if isinstance(value, np.generic) else value
            for key, value in zip(values_by_key, combination, strict=True)
        }
        for key, value in values.items():
            set_parameter(document, key, value)
        try:
            text = tomli_w.dumps(document)
        except TypeError as error:
            raise ConfigError(f"a value of the sweep is invalid: {error}; use TOML types") from None
        description = ", ".join(map("=".join, read_parameters(text, values).items()))
        is_private = _validate_job(text, f"{job_path} with {description}")
        if is_private and run_count > 1 and "seed" not in values:
            document["seed"] = values["seed"] = secrets.randbits(53)
        jobs.append((text := tomli_w.dumps(document), read_parameters(text, values)))
    return jobs


def _validate_job(text: str, source: str) -> bool:
    """Return whether the job may be private. The submitter need not have the job's modules."""
    check_warm_start(job := parse_job(text, source))
    if list_factories(job):
        return bool(job.model.freeze_silo) and job.training.export_interval is None
    return not requires_consent(SplitModel(job))


def _parse_value(text: str) -> object:
    try:
        return parse_toml(f"value = {text}")["value"]
    except (ValueError, RecursionError):
        return text
