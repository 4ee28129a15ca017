"""Turns the text of a job file into typed values, or into one line that names the wrong key."""

import difflib
import re
import tomllib
import unicodedata
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from duotrain.errors import ConfigError

MAX_JOB_FILE_BYTES = 2**20

_ROW_COUPLING_LAYER = re.compile(r"batch_?(re)?norm", re.IGNORECASE)

_RULES_FIELD_NAME = "rules"  # A job file must not set `Job.rules`.

MAX_KEY_PART_COUNT = 16
_KEY_PART = r"""\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+"""
_LONG_KEY = re.compile(f"(?:{_KEY_PART}){{{MAX_KEY_PART_COUNT}}}")

T = TypeVar("T")


def read_job_text(path: Path) -> str:
    """Return the file's text, without a byte-order mark and with every line ending as LF."""
    try:
        if path.stat().st_size > MAX_JOB_FILE_BYTES:
            raise ConfigError(f"{path}: a job file is at most 1 MiB; check the path")
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigError(
            f"{path}: cannot read the job file ({error.strerror}); check the path"
        ) from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: the job file is not UTF-8; save it as UTF-8") from error


def parse_toml(text: str) -> dict[str, Any]:
    """Raise ValueError for invalid TOML, and for a long dotted key, which takes quadratic time."""
    if match := _LONG_KEY.search(text):
        line_number = text.count("\n", 0, match.start()) + 1
        raise ValueError(f"a key has more than {MAX_KEY_PART_COUNT} parts (at line {line_number})")
    return tomllib.loads(text)


def decode_job_text(text: str, job_type: type[T], source: str) -> T:
    try:
        document = parse_toml(text)
    except (ValueError, RecursionError) as error:
        remedy = describe_syntax_remedy(text, str(error))
        raise ConfigError(f"{source}: invalid TOML: {error}; {remedy}") from error
    try:
        _check_tables(document, inspect.type_info(job_type), "")
    except _TableError as error:
        raise ConfigError(f"{source}: {error}") from None
    return msgspec.convert(document, job_type)


def describe_syntax_remedy(text: str, parser_message: str) -> str:
    """Name a non-ASCII character at the error's position, such as a typographic quote."""
    if position := re.search(r"\(at line (\d+), column (\d+)\)$", parser_message):
        character = text.split("\n")[int(position[1]) - 1][int(position[2]) - 1 :][:1]
        if not character.isascii():
            description = f"U+{ord(character):04X} {unicodedata.name(character, '')}".rstrip()
            return f"replace {description} with ASCII, or put it inside straight quotes"
    return "correct the syntax"


class _TableError(Exception):
    def __init__(self, path: str, message: str) -> None:
        super().__init__(f"{path.lstrip('.')}: {message}" if path else message)


def _check_tables(value: Any, schema: inspect.Type, path: str) -> None:
    """Check every table, innermost first.

    msgspec alone reports neither the key of a mapping entry, nor the wrong value, nor the choices.
    """
    alternatives = schema.types if isinstance(schema, inspect.UnionType) else (schema,)
    structs = [each for each in alternatives if isinstance(each, inspect.StructType)]
    if isinstance(value, dict) and structs:
        _check_struct(value, _select_struct(value, structs, path), path)
    elif isinstance(value, dict) and isinstance(schema, inspect.DictType):
        for key, item in value.items():
            _check_tables(item, schema.value_type, f"{path}.{key}")
    elif isinstance(value, list) and isinstance(schema, inspect.VarTupleType):
        for index, item in enumerate(value):
            _check_tables(item, schema.item_type, f"{path}[{index}]")
    elif structs:
        example = f'{{ type = "{structs[0].tag}" }}' if structs[0].tag else "{ key = value }"
        raise _TableError(
            path, f"{_abbreviate_value(value)} is not a table; write it like {example}"
        )
    elif isinstance(schema, inspect.LiteralType) and value not in schema.values:
        choices = ", ".join(map(str, schema.values))
        raise _TableError(
            path, f"{_abbreviate_value(value)} is not supported; use one of {choices}"
        )


def _select_struct(
    table: dict[str, Any], structs: list[inspect.StructType], path: str
) -> inspect.StructType:
    tag = table.get("type")
    for struct in structs:
        if struct.tag is None or struct.tag == tag:
            return struct
    if _ROW_COUPLING_LAYER.search(str(tag)):
        raise _TableError(
            path,
            f"{_abbreviate_value(tag)} is refused because it couples the rows of a batch, which "
            "are in different silos, so the result would depend on the cut; use layer_norm",
        )
    cause = "type is missing" if tag is None else f"type {_abbreviate_value(tag)} is not supported"
    raise _TableError(path, f"{cause}; use one of {', '.join(str(each.tag) for each in structs)}")


def _check_struct(table: dict[str, Any], struct: inspect.StructType, path: str) -> None:
    fields = {field.name: field for field in struct.fields if field.name != _RULES_FIELD_NAME}
    for key, item in table.items():
        if key in fields:
            _check_tables(item, fields[key].type, f"{path}.{key}")
        elif key != struct.tag_field:
            similar = difflib.get_close_matches(key, fields, n=1)
            remedy = f"the keys here are {', '.join(fields)}" if fields else "remove it"
            remedy = f"did you mean {similar[0]}?" if similar else remedy
            raise _TableError(path, f"unknown key {_abbreviate_value(key)}; {remedy}")
    for name, field in fields.items():
        if field.required and name not in table:
            raise _TableError(path, f"the key {name} is missing; add it")
    try:
        msgspec.convert(table, struct.cls)
    except msgspec.ValidationError as error:
        message, _, location = str(error).partition(" - at `")
        match = re.search(r"\$\.(\w+)", location)
        if match is None:
            raise _TableError(path, message) from None
        key = match[1]
        expectation = (
            message.replace("`", "").replace(" | null", "").replace("Expected", "expected")
        )
        raise _TableError(
            f"{path}.{key}", f"{_abbreviate_value(table[key])} is invalid; {expectation}"
        ) from None


def _abbreviate_value(value: object) -> str:
    text = repr(value)
    return text if len(text) <= 60 else f"{text[:57]}..."
