"""A sweep's parameters: dotted keys of a job, in which an array's index is ".0" or "[0]"."""

import copy
import re
import tomllib
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from duotrain.agent.statements import sanitize_text
from duotrain.errors import ConfigError

_LOOKUP_ERRORS = ValueError, LookupError, TypeError, AttributeError


def set_parameter(document: dict[str, Any], key: str, value: object) -> None:
    try:
        container, index = _find_container(document, key)
        container[index] = copy.deepcopy(value)
    except _LOOKUP_ERRORS:
        raise _create_key_error(key) from None


def read_parameters(job_text: str, keys: Iterable[str]) -> dict[str, str]:
    """Return the job's value of each of `keys`, as `duotrain runs` shows it."""
    document, parameters = tomllib.loads(job_text), {}
    for key in keys:
        try:
            container, index = _find_container(document, key)
            value = container[index]
        except _LOOKUP_ERRORS:
            raise _create_key_error(key) from None
        text = value if isinstance(value, str) else msgspec.json.encode(value).decode()
        parameters[sanitize_text(key)] = sanitize_text(text)
    return parameters


def check_parameters(job_text: str, parameters: Mapping[str, str]) -> None:
    """Raise ConfigError unless the job has the values that its submission claims."""
    for key, value in read_parameters(job_text, parameters).items():
        if value != parameters.get(key):
            raise ConfigError(
                f"the submission misstates the job's {key}; submit it with `duotrain submit`"
            )


def _find_container(document: dict[str, Any], key: str) -> tuple[Any, int | str]:
    """Return the table or array of `key`, and the index in it. Missing tables are added."""
    *parents, name = re.sub(r"\[(\d+)\]", r".\1", key).split(".")
    container: Any = document
    for part in parents:
        is_array = isinstance(container, list)
        container = container[int(part)] if is_array else container.setdefault(part, {})
    return container, int(name) if isinstance(container, list) else name


def _create_key_error(key: str) -> ConfigError:
    return ConfigError(
        f"the job has no key {key!r}; write a path such as training.optimizer.lr or "
        "model.server.0.out_features"
    )
