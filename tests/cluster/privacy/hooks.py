"""Wrappers in a node process, which record its input, its seeds and its discarded files.

Each process appends to its own file with one unbuffered write per event, before the event has an
effect on another process.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import re
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.replication.messages import LEDGER_MESSAGE_TYPES
from duotrain.coordinator.load_balancer import SiloBalancer, WorkerBalancer
from duotrain.coordinator.orchestration.proposals import ProposalBuilder
from duotrain.coordinator.planning.collector_policy import CollectorPolicy
from duotrain.net.connection import Connection
from duotrain.net.window_monitor import WindowMonitor
from duotrain.protocol import sharing
from duotrain.protocol.data_messages import ReleasedPart
from duotrain.ring.prg import Seed, Stream
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.executor import attempt as executor_attempt
from duotrain.training import model
from duotrain.training.placement import topology
from support.deployment_branches import list_branch_wrappers
from support.fault_injection.hooks import wrap_function
from support.fault_injection.planted_bugs import assume_slow_links
from support.key_use import get_caller_name, list_key_wrappers
from support.mutation import apply_edits
from support.seed_mutants import SEED_MUTANTS
from support.top_up_pauses import pause_until_top_up

SETTINGS_VARIABLE = "PRIVACY_SETTINGS"
NODE_VARIABLE = "PRIVACY_NODE"
PROGRESS_FILE_NAME = "progress"
STEP_LIMIT_FILE_NAME = "step-limit"
LENGTH_BYTES = 4
EXCEPTION_MARKER = "protected-exception-text"
LAST_SILO_NAME, MAX_HOLD_SECONDS = "bank-001", 5.0
_ZERO_SUFFIX = b"zeroed!!"


class Settings(msgspec.Struct):
    """`modifications` are keys of MODIFICATIONS or SEED_MUTANTS."""

    capture_directory: str
    run_directory: str
    modifications: list[str]


def get_party_name(node: str) -> str:
    return re.split("[/.]", node)[0]


class Event(msgspec.Struct, array_like=True):
    """`node` is a state directory within the run directory: "helper/worker-0" or "helper.1"."""

    time_ns: int
    node: str
    is_child: bool
    kind: str
    fields: list[Any]

    @property
    def party(self) -> str:
        return get_party_name(self.node)


class Recorder:
    def __init__(self, settings: Settings, node: str, is_child: bool) -> None:
        self.directory = Path(settings.capture_directory)
        self.node = node
        self.party = get_party_name(node)
        self._is_child = is_child
        self._file = (self.directory / f"{os.getpid()}-{time.time_ns()}.events").open("ab", 0)

    def record_event(self, kind: str, *fields: Any) -> None:
        event = Event(time.monotonic_ns(), self.node, self._is_child, kind, list(fields))
        encoded = msgspec.msgpack.encode(event)
        self._file.write(len(encoded).to_bytes(LENGTH_BYTES) + encoded)


def install_hooks(arguments: list[str]) -> None:
    settings = msgspec.json.decode(os.environ[SETTINGS_VARIABLE], type=Settings)
    is_child = NODE_VARIABLE in os.environ
    if not is_child:
        state_directory = Path(arguments[arguments.index("--state-dir") + 1])
        os.environ[NODE_VARIABLE] = str(state_directory.relative_to(settings.run_directory))
    recorder = Recorder(settings, os.environ[NODE_VARIABLE], is_child)
    executor_attempt.MATERIAL_MESSAGE_BYTES = 2**12  # The small jobs also divide their material.
    model.MIN_SHARD_SIZE = model.MIN_ADAM_SHARD_SIZE = model.MIN_SILO_PART_SIZE = 16  # And sums.
    model.MAX_SILO_PART_SIZE = 2**13  # A server pads several parts of a validation's sum.
    assume_slow_links()
    _vary_placement(recorder.party)
    for name in settings.modifications:
        if name in SEED_MUTANTS:
            apply_edits([SEED_MUTANTS[name].edit])
        else:
            MODIFICATIONS[name](recorder)
    record_branch = functools.cache(functools.partial(recorder.record_event, "branch"))
    wrappers = list_key_wrappers(recorder.record_event) + list_branch_wrappers(record_branch)
    for owner, name, wrapper in wrappers:
        wrap_function(owner, name)(wrapper)
    if recorder.party in SERVER_NAMES:
        _record_server(recorder)


def _vary_placement(party_name: str) -> None:
    """Change the worker weights and the direct reveals in each attempt, whatever the timing."""
    weight_cycle = itertools.cycle([[4, 0], [4, 4], [3, 4]])
    if party_name == "helper":
        # Its weights reach the orchestrator after a variable number of attempts, so every step
        # could get [4, 0]. With this order, step 1 has two owners and thus a ClipFactor message.
        weight_cycle = itertools.cycle([[3, 4], [4, 0], [4, 4]])

    is_next_direct = False

    @wrap_function(SiloBalancer, "is_limited_by_link")
    def is_limited_by_link(original, balancer, silo_index):
        """Each silo but the first is slow once it has reported a rate, late or not.

        With direct reveals, the second is not slow either, so that two silos' pads can collide.
        """
        return silo_index > int(is_next_direct) and silo_index in balancer._rate_reports

    @wrap_function(ProposalBuilder, "_chooses_direct_reveals")
    def chooses_direct_reveals(original, builder, kind):
        nonlocal is_next_direct
        if not (builder._is_remote and builder._context.model.may_reveal_directly(kind)):
            return False
        is_direct, is_next_direct = is_next_direct, not is_next_direct
        return is_direct

    @wrap_function(WorkerBalancer, "get_weights")
    def get_weights(original, balancer):
        return next(weight_cycle) if len(set(balancer._hosts)) > 1 else original(balancer)


def _record_messages(recorder: Recorder) -> None:
    @wrap_function(Connection, "deliver_message")
    def deliver_message(original, connection, message, payload):
        sender = getattr(connection, "peer_name", "")  # A greeting can precede the name.
        names = sender, type(message).__name__, isinstance(message, LEDGER_MESSAGE_TYPES)
        recorder.record_event("receive", *names, msgspec.msgpack.encode(message), payload.tobytes())
        original(connection, message, payload)


def _record_silo_messages(recorder: Recorder) -> None:
    if recorder.party not in SERVER_NAMES:
        _record_messages(recorder)


def _record_server(recorder: Recorder) -> None:
    _record_messages(recorder)

    @wrap_function(Ledger, "stage")
    def stage(original, ledger, payload, *arguments):
        recorder.record_event("stage", payload.tobytes())
        return original(ledger, payload, *arguments)

    @wrap_function(Ledger, "create_record")
    def create_record(original, ledger, *arguments, **keywords):
        record = original(ledger, *arguments, **keywords)
        recorder.record_event("record", record.attempt, record.kind)
        with (recorder.directory / PROGRESS_FILE_NAME).open("ab") as file:
            file.write(b"." * (recorder.party == SERVER_NAMES[0]))
        return record

    def record_file(event_name: str, arguments: tuple[Any, ...]) -> None:
        """A file that is renamed or removed may be gone by the end of the run."""
        if event_name in ("os.rename", "os.remove") and "__pycache__" not in str(arguments[0]):
            with contextlib.suppress(OSError):
                path = Path(arguments[0])
                recorder.record_event("file", str(path), path.read_bytes())

    sys.addaudithook(record_file)


class _IdentityCipher:
    def update_into(self, data: memoryview, output: memoryview) -> int:
        output[: len(data)] = data
        return len(data)


def is_zeroed(key: bytes) -> bool:
    return key.endswith(_ZERO_SUFFIX)


def _zero_masks(recorder: Recorder, server_index: int) -> None:
    """At every party, make each stream whose seed this server knows all zeros.

    The server then receives what it could otherwise compute by removing its own masks. A silo
    derives a server's seed with the server's index as the last label.
    """

    @wrap_function(Seed, "derive")
    def derive(original, parent, *labels):
        seed = original(parent, *labels)
        if labels and isinstance(labels[-1], int):
            is_known = labels[-1] == server_index
        elif "reveal pads" in labels:  # Both servers know it.
            is_known = True
        else:
            is_known = is_zeroed(parent.key) or recorder.party == SERVER_NAMES[server_index]
        return Seed(seed.key[: -len(_ZERO_SUFFIX)] + _ZERO_SUFFIX) if is_known else seed

    @wrap_function(Stream, "__init__")
    def create_stream(original, stream, seed, start_index=0):
        original(stream, seed, start_index)
        if is_zeroed(seed.key):
            stream._encryptor = _IdentityCipher()


def _zero_all_streams(recorder: Recorder) -> None:
    """A planted bug: no word has a pad or a mask."""

    @wrap_function(Stream, "__init__")
    def create_stream(original, stream, seed, start_index=0):
        stream._encryptor = _IdentityCipher()


def _omit_attempt_ids(recorder: Recorder) -> None:
    """A planted bug: the storage masks are the same in every attempt."""

    @wrap_function(Seed, "derive")
    def derive(original, parent, *labels):
        return original(parent, *(label for label in labels if not isinstance(label, bytes)))


def _ignore_start_indexes(recorder: Recorder) -> None:
    """A planted bug: all shards' weights are masked with the start of one stream."""

    @wrap_function(sharing, "draw_sum")
    def draw_sum(original, seeds, size, start_index=0):
        if start_index and get_caller_name() == "ParameterTaskRunner.publish_weights":
            original(seeds, size)  # The run still needs the right mask to finish.
        return original(seeds, size, start_index)


def _share_mask_seed(recorder: Recorder) -> None:
    """A planted bug: the reveal_seed that the orchestrator gets is the helper's mask seed."""

    @wrap_function(Seed, "derive")
    def derive_seed(original, parent, *labels):
        return original(parent, *("mask" if label == "reveal pads" else label for label in labels))


def _repeat_root_seed(recorder: Recorder) -> None:
    """A planted bug: a silo has one root seed."""
    Seed.generate = lambda: Seed(recorder.party.encode().ljust(32))


def _raise_exceptions(recorder: Recorder) -> None:
    """Fail some calls that handle words, once each per node, with the words in the message."""
    from duotrain.coordinator.planning import retry_policy

    # Many of the failures fall into the first step.
    retry_policy.MAX_UNEXPECTED_RETRY_COUNT = sys.maxsize
    call_counts = {name: itertools.count(1) for name in ("draw", "send", "handle")}

    def raise_if_due(name: str, value: object) -> None:
        if (call_count := next(call_counts[name])) in (3, 12):
            claim_name = f"{recorder.node.replace('/', '-')}-{name}-{call_count}.claim"
            with contextlib.suppress(FileExistsError):
                (recorder.directory / claim_name).touch(exist_ok=False)
                recorder.record_event("exception", name)
                raise ValueError(f"{EXCEPTION_MARKER} {value!r}")

    @wrap_function(Stream, "draw_words")
    def draw_words(original, stream, shape):
        words = original(stream, shape)
        raise_if_due("draw", words)
        return words

    @wrap_function(Connection, "send")
    @wrap_function(Connection, "send_bulk")
    def send(original, connection, message, *arrays, **options):
        if arrays:
            raise_if_due("send", arrays)
        original(connection, message, *arrays, **options)

    @wrap_function(Connection, "set_handler")
    def set_handler(original, connection, handler):
        def handle_message(message, payload):
            if payload.size:
                raise_if_due("handle", payload)
            handler(message, payload)

        original(connection, handler and handle_message)


def _limit_steps(recorder: Recorder) -> None:
    """A silo computes no step above the size in bytes of the file STEP_LIMIT_FILE_NAME."""

    @wrap_function(SiloAttempt, "run")
    async def run_attempt(original, silo_attempt, orchestrator):
        path = recorder.directory / STEP_LIMIT_FILE_NAME
        while silo_attempt.attempt.step > path.stat().st_size:
            await asyncio.sleep(0.01)
        await original(silo_attempt, orchestrator)


def _collect_on_routes(recorder: Recorder) -> None:
    """A few silos take the data path of many, and a small step sum has several parts."""
    topology.MAX_UNGROUPED_SILO_COUNT, model.ROUTED_PART_SIZE = 1, 16


def _alternate_collectors(recorder: Recorder) -> None:
    """The owners collect in every other attempt, and each collector reports a small window."""
    answers = itertools.cycle([True, False])
    model.MIN_SILO_PART_SIZE = 16
    CollectorPolicy.prefers_owners = lambda _: next(answers)
    WindowMonitor.poll_window = lambda *_: True


def _hold_last_term(recorder: Recorder) -> None:
    """LAST_SILO_NAME sends each part of a step's term after it has the others' sum.

    A collector omits that sum if the silo's TermSeed is late, so the wait has a timeout.
    """
    if recorder.party != LAST_SILO_NAME:
        return
    early_parts, tasks = defaultdict(asyncio.Event), []

    @wrap_function(Connection, "deliver_message")
    def deliver_message(original, connection, message, payload):
        original(connection, message, payload)
        if isinstance(message, ReleasedPart) and message.lacks_own_term:
            early_parts[message.attempt_id, message.part_index].set()

    @wrap_function(Connection, "send_bulk")
    def send_bulk(original, connection, message, *arrays, **options):
        async def send_part() -> None:
            event = early_parts[message.attempt_id, message.part_index]
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(event.wait(), MAX_HOLD_SECONDS)
            original(connection, message, *arrays, **options)

        if options.get("link_share"):
            tasks.append(asyncio.create_task(send_part()))
        else:
            original(connection, message, *arrays, **options)


MODIFICATIONS = {
    "alternate_collectors": _alternate_collectors,
    "collect_on_routes": _collect_on_routes,
    "hold_last_term": _hold_last_term,
    "limit_steps": _limit_steps,
    "pause_until_top_up": lambda recorder: pause_until_top_up(recorder.directory / "top-up"),
    "zero_orchestrator_masks": lambda recorder: _zero_masks(recorder, 0),
    "zero_helper_masks": lambda recorder: _zero_masks(recorder, 1),
    "zero_all_streams": _zero_all_streams,
    "omit_attempt_ids": _omit_attempt_ids,
    "ignore_start_indexes": _ignore_start_indexes,
    "share_mask_seed": _share_mask_seed,
    "repeat_root_seed": _repeat_root_seed,
    "raise_exceptions": _raise_exceptions,
    "record_silo_messages": _record_silo_messages,
}
