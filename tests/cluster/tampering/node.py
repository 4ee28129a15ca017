"""A node process that records what it does, and whose messages pass through an Interceptor."""

import asyncio
import ctypes
import hashlib
import os
import re
import signal
import sys
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from duotrain.cli.main import run_command
from duotrain.commit.persistence.database import ChainDatabase
from duotrain.commit.record import decode_record
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.coordinator.attempt import CoordinatorAttempt
from duotrain.coordinator.planning.planner import StragglerPolicy
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.protocol import messages
from duotrain.protocol.attempts import AttemptRules
from duotrain.ring.prg import Stream
from duotrain.silo.attempt import SiloAttempt
from duotrain.silo.follower import SiloFollower
from duotrain.training.placement.run_layout import RunLayout
from support.fault_injection.control import Control
from support.fault_injection.hooks import wrap_function
from support.fault_injection.node import PR_SET_PDEATHSIG

UNCHECKED_FILE_NAME = "unchecked"
NO_LATE_ABORTS_FILE_NAME = "no-late-aborts"
"""An orchestrator that starts while this file exists aborts no attempt because a silo is late."""
POLL_SECONDS = 0.01


def get_party_name(node_name: str) -> str:
    return re.split("[/@]", node_name)[0]


def get_log_path(directory: Path, node_name: str) -> Path:
    return directory / f"{node_name.replace('/', '-')}.log"


class Interceptor:
    """Sees each message between its node and another party, and records those that it sends.

    A subclass overrides `handle_output` or `handle_input`. Each node process has its own copy.
    """

    def install(self, node_name: str, control: Control) -> None:
        self.node_name, self.control = node_name, control
        self.is_worker = "/" in node_name
        self.connections: dict[str, Connection] = {}
        """The connection that each other party has used last."""
        self.attempts: dict[bytes, messages.Attempt] = {}
        self._send, self.deliver_message = Connection.send, Connection.deliver_message
        self._intercept_method("send", self.handle_output)
        Connection.send_bulk = lambda connection, *items, **_: connection.send(*items)
        self._intercept_method("deliver_message", self.handle_input)

    def handle_output(self, connection: Connection, message: Any, *arrays) -> None:
        self.send_message(connection, message, *arrays)

    def handle_input(self, connection: Connection, message: Any, payload) -> None:
        self.deliver_message(connection, message, payload)

    def send_message(self, connection: Connection, message: Any, *arrays) -> None:
        name, step = type(message).__name__, self.get_step(message)
        self.record_event("send", name=name, recipient=connection.peer_name, step=step)
        self._send(connection, message, *arrays)

    def record_event(self, event: str, **fields: Any) -> None:
        self.control.append_event({"node": self.node_name, "event": event} | fields)

    def call_after_event(self, fields: dict[str, Any], callback) -> None:
        """Call `callback` once any node has recorded an event that has `fields`."""
        if self.control.find_events(**fields):
            callback()
        else:
            loop = asyncio.get_running_loop()
            loop.call_later(POLL_SECONDS, self.call_after_event, fields, callback)

    def get_step(self, message: Any) -> int | None:
        """Return the training step to whose attempt the message belongs, if there is one."""
        attempt = getattr(message, "attempt", None)
        if not isinstance(attempt, messages.Attempt):
            attempt = self.attempts.get(getattr(message, "attempt_id", attempt))
        return attempt.step if attempt and attempt.kind == "step" else None

    def _intercept_method(self, method_name: str, handler) -> None:
        party_name = get_party_name(self.node_name)

        @wrap_function(Connection, method_name)
        def intercept_message(original, connection, message, *arrays):
            if isinstance(attempt := getattr(message, "attempt", None), messages.Attempt):
                self.attempts[attempt.id] = attempt
            if getattr(connection, "peer_name", party_name) == party_name:
                original(connection, message, *arrays)
            else:
                self.connections[connection.peer_name] = connection
                handler(connection, message, *arrays)


def run_node(directory: Path, name: str, arguments: list[str], interceptor: Interceptor) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    with get_log_path(directory, name).open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    if (directory / UNCHECKED_FILE_NAME).exists():
        remove_attempt_checks()
    if (directory / NO_LATE_ABORTS_FILE_NAME).exists():
        wrap_function(StragglerPolicy, "_has_remedy")(lambda *arguments: False)
    interceptor.install(name, Control(directory))
    install_recorders(interceptor.record_event)
    sys.exit(run_command(arguments))


def remove_attempt_checks() -> None:
    """A mutant: no node checks a plan, and an attempt ID does not depend on the plan."""
    AttemptRules.check_plan = lambda *arguments: None
    RunLayout.check_counts = lambda *arguments, **keywords: None

    @wrap_function(AttemptRules, "bind_proposal")
    def bind_proposal(original, rules, proposal, nonce):
        plan = {"participants": [], "row_counts": [], "dealers": []}
        bound = original(rules, msgspec.structs.replace(proposal, **plan), nonce)
        return msgspec.structs.replace(proposal, id=bound.id)


def install_recorders(record_event) -> None:
    def record_attempt(attempt: messages.Attempt) -> None:
        record_event("attempt", id=attempt.id.hex(), content=msgspec.json.encode(attempt).decode())

    def record_position(record) -> None:
        position = record.kind, record.step, record.row_counts, record.debts
        record_event("record", index=record.index, position=position)

    @wrap_function(CoordinatorAttempt, "start")
    def start(original, runner, *arguments):
        record_attempt(runner.attempt)
        original(runner, *arguments)

    @wrap_function(SiloAttempt, "_prepare_executors")
    def prepare_executors(original, runner, *arguments):
        record_attempt(runner.attempt)
        original(runner, *arguments)

    @wrap_function(Stream, "__init__")
    def create_stream(original, stream, seed, start_index=0):
        caller = sys._getframe(2).f_code.co_name
        record_event("stream", key=seed.get_fingerprint().hex(), start=start_index, caller=caller)
        original(stream, seed, start_index)

    @wrap_function(ChainDatabase, "write_records")
    def write_records(original, database, start_index, entries, *arguments):
        for entry in (entries := list(entries)):
            record_position(decode_record(entry.encoded))
        original(database, start_index, entries, *arguments)

    @wrap_function(ChainDatabase, "_update_prune_index")
    def update_prune_index(original, database, prune_index, *arguments):
        record_event("prune", index=prune_index)
        original(database, prune_index, *arguments)

    @wrap_function(SiloHeadStore, "accept_record")
    def accept_record(original, store, record):
        original(store, record)
        record_position(record)

    @wrap_function(SiloFollower, "_apply_payload")
    def apply_payload(original, follower, record, released):
        """A sketch has random words, so its decoded gradient stands for it."""
        digest, model = hashlib.sha256(released), follower._model
        if record.kind == "step" and model.has_sketches:
            digest = hashlib.sha256(released[: model.silo.dense_size])
            gradient = model.silo.decode_sparse_gradient(released, record.step)
            order = gradient[0].argsort()
            digest.update(np.concatenate([words[order] for words in gradient]))
            digest.update(released[model.silo.term_size :])
        record_event("apply", index=record.index, digest=digest.hexdigest())
        original(follower, record, released)

    @wrap_function(SiloFollower, "_verify_checkpoint")
    def verify_checkpoint(original, follower, record, seeds):
        """A silo that falls behind loads the payload that the others only verify."""
        original(follower, record, seeds)
        digest = hashlib.sha256(follower.state.create_checkpoint()).hexdigest()
        record_event("apply", index=record.index, digest=digest)

    @wrap_function(Monitor, "set_state")
    def set_state(original, monitor, state, waiting_for=(), *arguments, **keywords):
        if waiting_for:
            record_event("waiting", names=list(waiting_for))
        original(monitor, state, waiting_for, *arguments, **keywords)

    @wrap_function(Monitor, "record_event")
    def record_report(original, monitor, event, **fields):
        record_event("report", kind=event, reason=str(fields.get("reason", "")))
        original(monitor, event, **fields)
