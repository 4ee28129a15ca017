"""Conversion of the Python API's arguments, which no command-line parser has checked."""

from numbers import Real

from duotrain.errors import ConfigError


def convert_to_integer(name: str, value: float | None) -> int:
    """Return `value` as an int. An integral float like 1e4 is accepted."""
    if not isinstance(value, Real) or value % 1 != 0:
        raise ConfigError(f"{name} is {value!r}; give an integer")
    return int(value)
