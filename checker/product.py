"""Access to duotrain through its commands, its HTTP endpoints and the formats in storage.md."""

import base64
import hashlib
import http.client
import json
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import blake3
import msgspec
from safetensors import SafetensorError, safe_open

from checker import formats
from checker.records import CheckerError, parse_json_lines

CONSENT_OPTION = "--allow-gradient-sharing"
HASH_DIGIT_COUNT = 16
HEAD_SLOT_OFFSETS = (0, 4096)


def create_command(*arguments, python=""):
    """`python` is the interpreter of another release. The default is that of the checker."""
    return [python or sys.executable, "-m", "duotrain", *map(str, arguments)]


def run_command(*arguments, directory=None, python=""):
    command = create_command(*arguments, python=python)
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)


def get_command_output(*arguments, directory=None, python=""):
    result = run_command(*arguments, directory=directory, python=python)
    if result.returncode:
        raise CheckerError(f"`duotrain {arguments[0]}` failed: {result.stderr.strip()}")
    return result.stdout


def iterate_batches(*arguments, python=""):
    """Yields the global row indexes of each step that `duotrain batches` prints."""
    command = create_command("batches", *arguments, python=python)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        yield from map(json.loads, process.stdout)
    if process.returncode:
        raise CheckerError(f"`duotrain batches` exited with status {process.returncode}")


def read_log(state_directory):
    """Returns `duotrain log` as [step, attempt, hash, row counts, time] rows, or None."""
    result = run_command("log", state_directory, "--json")
    if result.returncode:
        return None
    return [
        [
            entry["step"],
            entry["attempt"][:HASH_DIGIT_COUNT],
            entry["record_hash"][:HASH_DIGIT_COUNT],
            [count for _, count in sorted(entry["row_counts"].items())],
            round(entry["committed_at"], 3),
        ]
        for entry in map(json.loads, result.stdout.splitlines())
    ]


def read_status(state_directory):
    result = run_command("status", "--state-dir", state_directory, "--json")
    return None if result.returncode else json.loads(result.stdout)


def create_evidence(state_directory):
    """Returns the text of the node's evidence file or None, and the error of the command."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "evidence.json"
        result = run_command("evidence", state_directory, "--output", path)
        return path.read_text() if path.exists() else None, result.stderr[-600:]


def audit_evidence(texts):
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory) / f"{index}.json" for index in range(len(texts))]
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        return run_command("audit", *paths, "--allow-partial", "--json")


def fetch_endpoint(port, path):
    """Returns (HTTP status, body) of a local node's endpoint, or None if it does not answer."""
    try:
        with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=1)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
    except (OSError, http.client.HTTPException):
        return None


def read_health(port):
    response = fetch_endpoint(port, "/health")
    bodies = parse_json_lines([response[1]]) if response else []
    return bodies[0] | {"http_status": response[0]} if bodies else None


def read_encodings(state_directory):
    try:
        with formats.open_database_copy(state_directory) as database:
            return formats.read_encodings(database)
    except sqlite3.DatabaseError:
        return []


def read_record_contents(state_directory):
    """Returns [kind, step, row counts, debts, sum bit count] for a stopped server's records."""
    records = map(msgspec.msgpack.decode, read_encodings(state_directory))
    return [[*fields[2:4], *fields[8:10], sum(fields[15:16])] for fields in records]


def read_chain(state_directory):
    """Returns [step, hash, attempt, is_linked] for each record of a stopped server."""
    chain, expected_parent = [], bytes(32)
    for expected_index, encoding in enumerate(read_encodings(state_directory)):
        _, index, _, step, attempt, parent_hash, *_ = msgspec.msgpack.decode(encoding)
        is_linked = index == expected_index and parent_hash == expected_parent
        hasher = blake3.blake3(encoding, derive_key_context="duotrain record hash version 1")
        expected_parent = hasher.digest()
        hashes = [value.hex()[:HASH_DIGIT_COUNT] for value in (expected_parent, attempt)]
        chain.append([step, *hashes, is_linked])
    return chain


def read_run_end(state_directory):
    """Returns [step, record hash, is_final] from `finished.v1`, or None without a valid file."""
    try:
        run_end = formats.decode_run_end((state_directory / "finished.v1").read_bytes())
    except (OSError, msgspec.DecodeError):
        return None
    return [run_end.step, run_end.record_hash.hex()[:HASH_DIGIT_COUNT], run_end.is_final]


def hash_model(directory):
    """Returns the model file's step, and a digest that the product did not compute."""
    hasher = hashlib.sha256()
    with safe_open(directory / "model.safetensors", "numpy") as model:
        metadata = json.loads(model.metadata()["duotrain"])
        hasher.update(json.dumps([metadata[name] for name in ("step", "mean", "std")]).encode())
        for name in sorted(model.keys()):
            tensor = model.get_tensor(name)
            hasher.update(f"{name}{tensor.shape}".encode() + tensor.tobytes())
    return metadata["step"], hasher.hexdigest()


def read_result(directory):
    result = json.loads((directory / "result.json").read_text())
    return result | {"file_digest": hash_model(directory)[1]}


def find_model(state_directory):
    """Returns the step and digest of a silo's model file, or None if it has none."""
    try:
        return hash_model(state_directory)
    except (OSError, SafetensorError):
        return None


def read_deferred_plans(state_directory):
    """Returns the [step, debts, row counts] of `deferred-plans.v1`, or None if it is invalid."""
    name = "deferred-plans.v1"
    try:
        content = (state_directory / name).read_bytes()
        entries = formats.decode_checked(content, formats.CHECKED_FILE_TYPES[name])
        return [(entry.step, entry.debts, entry.counts) for entry in entries]
    except (OSError, msgspec.DecodeError):
        return None


def read_storage_key(identity_directory):
    identity = json.loads((identity_directory / "identity.json").read_text())
    return base64.b64decode(identity["storage_key"], validate=True)


def read_silo_head(state_directory):
    """Returns [index, hash, step, rewind count] of the newest record that a silo saw, or None."""
    try:
        content = (state_directory / "head.v1").read_bytes()
    except OSError:
        return None
    slots = []
    for offset in HEAD_SLOT_OFFSETS:
        slot = content[offset : offset + 33 + 255]
        body = slot[33 : 33 + slot[32]] if len(slot) > 32 else b""
        if body and blake3.blake3(body).digest() == slot[:32]:
            slots.append(msgspec.msgpack.decode(body))
    if not slots:
        return None
    head = max(slots, key=lambda slot: slot[0])[3]
    record_hash = head["record_hash"].hex()[:HASH_DIGIT_COUNT]
    return [head["index"], record_hash, head["step"], head.get("rewind_count", 0)]
