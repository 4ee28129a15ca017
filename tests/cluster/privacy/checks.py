"""The checks of a captured run. Each returns its findings, so a test can also require some."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from cluster.privacy.capture import Capture, Message
from cluster.privacy.plaintext import Plaintext
from cluster.privacy.statistics import find_bias, find_close_pairs, find_correlations
from duotrain.commit.persistence.payload_files import PAYLOAD_DIRECTORY_NAME
from duotrain.net.identities.identity import load_identity
from duotrain.ring.types import Words
from support.key_use import KeyLog

INTERNAL_TYPES = ("Assignment", "StoredShare", "ResultShare", "PartialSum", "Weights", "ClipFactor")
"""These hold a server's own seeds or shares, without a mask."""


def search_server(capture: Capture, server_name: str, plaintext: Plaintext) -> list[str]:
    """Search all that the server's processes have received, logged and stored."""
    messages = capture.messages[server_name]
    headers = b"".join(message.encoded_header for message in messages)
    ledger_bytes = b"".join(m.payload.tobytes() for m in messages if m.is_ledger_message)
    numbers = [v for m in messages for v in m.header_values if isinstance(v, int | float)]
    payloads, files = [message.payload for message in messages], []
    for path, content in dict.fromkeys(capture.read_files(server_name)):
        if Path(path).parent.name == PAYLOAD_DIRECTORY_NAME:
            payloads.append(np.frombuffer(content, np.int64, len(content) // 8))
        else:
            files.append(content)
    encodings_by_source = {
        "payloads": plaintext.search_words(np.concatenate(payloads)),
        "headers": plaintext.search_bytes(headers + ledger_bytes),
        "header fields": ["numbers"] * plaintext.search_numbers(numbers),
        "files": plaintext.search_bytes(b"\n".join(files)),
    }
    return [
        f"the {source} of {server_name} hold plaintext as {encoding}"
        for source, encodings in encodings_by_source.items()
        for encoding in encodings
    ]


def find_nonuniform_words(capture: Capture, server_name: str) -> list[str]:
    """Test the foreign words by sender, message type and attempt, and the stored words."""
    groups: dict[str, list[Words]] = defaultdict(list)
    for attempt_id, messages in capture.group_by_attempt(server_name).items():
        kind, step = capture.attempts.get(attempt_id, ("unknown", 0))
        for message in messages:
            sender_name = f"{message.type_name} from {message.sender}"
            for name in "received words", sender_name, f"{kind} attempts at step {min(step, 2)}":
                groups[name].append(message.payload)
    groups["stored words"] = capture.get_staged_payloads(server_name)
    findings = [(name, text) for name, arrays in groups.items() for text in find_bias(arrays)]
    # A stored payload is a received one plus the server's share, which may be zero.
    for name in "received words", "stored words":
        findings += [(name, text) for text in find_close_pairs(groups[name])]
    return [f"{server_name}, {name}: {text}" for name, text in findings]


def find_first_step_correlations(
    capture: Capture, server_name: str, first_step: Plaintext
) -> list[str]:
    """The weights of step 1 are public, so they hide nothing that they multiply."""
    payloads = [
        message.payload
        for attempt_id, messages in capture.group_by_attempt(server_name).items()
        if capture.attempts.get(attempt_id) == ("step", 1)
        for message in messages
    ]
    return find_correlations(np.concatenate(payloads), first_step.get_word_tensors())


def compute_retry_differences(capture: Capture, server_name: str) -> dict[int, list[Words]]:
    """Return, by step, the differences of corresponding payloads of two attempts at that step.

    Each payload is in at most one pair, so the differences are independent.
    """
    unpaired, differences = {}, defaultdict(list)
    for attempt_id, messages in capture.group_by_attempt(server_name).items():
        kind, step = capture.attempts.get(attempt_id, ("unknown", 0))
        for key, payload in _identify_payloads(capture, messages if kind == "step" else []):
            if (earlier := unpaired.pop((step, key), None)) is None:
                unpaired[step, key] = payload
            else:
                differences[step].append(payload - earlier)
    return differences


def find_key_reuse(capture: Capture) -> list[str]:
    """Check every key of the run, and that no attempt ID masks two records."""
    log, identities = KeyLog(), capture.workspace.run_directory / "identities"
    for event in capture.events:
        log.add_event(event.party, event.kind, *event.fields)
    for name, messages in capture.messages.items():
        log.storage_key_owners[load_identity(identities / name).storage_key] = name
        values = [value for message in messages for value in message.header_values]
        log.add_received_values(name, values)
        log.reveal_seeds.update(v.get("reveal_seed") for v in values if isinstance(v, dict))
    findings = set(log.find_misuse())
    records = Counter((event.party, event.fields[0]) for event in capture.find_events("record"))
    findings.update("an attempt ID has two records" for count in records.values() if count > 1)
    return sorted(findings)


def find_misrouted_messages(capture: Capture) -> list[str]:
    """A message without a mask stays inside its server, and no server gets a silo's messages."""
    return sorted(
        {
            f"{message.node} received {message.type_name} from {message.sender}"
            for name, messages in capture.messages.items()
            for message in messages
            if (message.type_name in INTERNAL_TYPES and message.sender != name)
            or message.type_name in ("RecordDelivery", "ReleaseSeed")
        }
    )


def _identify_payloads(capture: Capture, messages: list[Message]) -> Iterator[tuple[tuple, Words]]:
    """Key each payload by all of its header that is not random, and by its rank among equals.

    The key omits the receiving worker, because a retry may have other worker weights.
    """
    counts = Counter()
    for message in messages:
        fields = [v for v in message.header_values if not isinstance(v, bytes | dict | list)]
        key = message.sender, message.payload.size, *fields
        counts[key] += 1
        yield (*key, counts[key]), message.payload
