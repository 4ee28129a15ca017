"""Wrappers in a node process. They record its history and kill it at the requested points.

A claim ("send", "report", "apply") is recorded before it takes effect, and evidence ("store",
"load") after it. So a kill can hide evidence from the history, but never a claim.
"""

import asyncio
import contextlib
import ctypes
import functools
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from duotrain.commit.record import compute_record_hash
from duotrain.monitoring.monitor import Monitor
from duotrain.net.connection import Connection
from duotrain.protocol import data_messages, messages
from support.fault_injection.control import Control

# The fields that the history keeps of a sent message. Other types are only kill points.
MESSAGE_FIELDS: dict[str, Callable[[Any], dict[str, Any]]] = {
    "SiloHello": lambda message: {},
    "Subscribe": lambda message: {"export_index": message.export_index},
    "Begin": lambda message: {"hash": message.head_hash.hex()},
    "ChainCommit": lambda message: {"hash": message.record_hash.hex()},
    "ChainAcknowledgement": lambda message: {"hash": message.record_hash.hex()},
    "ChainSynchronized": lambda message: {"hash": message.head_hash.hex()},
    "RecordDelivery": lambda message: {"hash": compute_record_hash(message.record).hex()},
    "PayloadRequest": lambda message: {"index": message.index},
    "ReleaseSeed": lambda message: {"step": message.step, "attempt": message.attempt_id.hex()},
    "FinalizePlan": lambda message: {"attempt": message.attempt_id.hex()},
    "Done": lambda message: {"attempt": message.attempt_id.hex()},
}


def describe_message(message: Any) -> str:
    """Return the message's name in a point. Each sum and each payload has its own."""
    name = type(message).__name__
    match message:
        case data_messages.Contribution() | data_messages.PartialSum():
            return f"{name} {message.name.name.lower()}"
        case data_messages.Material(phase=0):
            return f"{name} phase 0"
        case data_messages.StoredShare() | data_messages.ResultShare() | messages.Opening():
            return f"{name} {message.name}"
    return name


def wrap_function(owner: object, name: str) -> Callable[[Callable[..., Any]], Any]:
    """Replace `owner.name` by the decorated function, which gets the original first."""

    def install_wrapper(wrapper: Callable[..., Any]) -> Callable[..., Any]:
        original = getattr(owner, name)

        @functools.wraps(original)
        def call_wrapper(*arguments: Any, **keywords: Any) -> Any:
            return wrapper(original, *arguments, **keywords)

        setattr(owner, name, call_wrapper)
        return wrapper

    return install_wrapper


class Hooks:
    def __init__(self, control: Control, node_name: str) -> None:
        self._control = control
        self._node_name = node_name
        self._get_sync_count = ctypes.CDLL(str(control.preload_path)).get_thread_sync_count
        self._record_kind = "none"
        self._kill_lock = threading.Lock()

    def install(self, role: str) -> None:
        self._record_event("start")
        self._hook_connections()
        if role == "silo":
            self._hook_silo()
        elif role == "worker":
            self._hook_worker()
        else:
            self._hook_server_disk()
        if role == "orchestrator":
            self._hook_step_limit()
            self._hook_membership()

    def _record_event(self, event: str, **fields: object) -> None:
        header = {"node": self._node_name, "process_id": os.getpid(), "time": time.time()}
        self._control.append_event(header | {"event": event} | fields)

    def _reach_point(self, point: str) -> None:
        with self._kill_lock:  # Another thread's kill must not fall between a claim and its event.
            if self._control.claim_kill(self._node_name, point):
                self._record_event("kill", point=point)
                os.kill(os.getpid(), signal.SIGKILL)

    @contextlib.contextmanager
    def _surround_with_points(self, operation: str) -> Iterator[None]:
        self._reach_point(f"before {operation}")
        yield
        self._reach_point(f"after {operation}")

    def _add_points(self, owner: object, name: str, describe: Callable[[], str]) -> None:
        @wrap_function(owner, name)
        def call_with_points(original, *arguments, **keywords):
            with self._surround_with_points(describe()):
                return original(*arguments, **keywords)

    def _hook_connections(self) -> None:
        @wrap_function(Connection, "send")
        @wrap_function(Connection, "send_bulk")
        def send(original, connection, message, *arrays, **options):
            name = type(message).__name__
            with self._surround_with_points(f"send {describe_message(message)}"):
                if name in MESSAGE_FIELDS:
                    self._record_event("send", type=name, **MESSAGE_FIELDS[name](message))
                original(connection, message, *arrays, **options)

        @wrap_function(Connection, "deliver_message")
        def deliver_message(original, connection, message, payload):
            with self._surround_with_points(f"receive {describe_message(message)}"):
                original(connection, message, payload)

        @wrap_function(Connection, "handle_close")
        def handle_close(original, connection, error):
            if "sent nothing for" in str(error):
                self._record_event("timeout", peer=connection.stream.peer_label)
            original(connection, error)

        @wrap_function(Monitor, "record_commit")
        def record_commit(original, monitor, step):
            self._record_event("report", step=step)
            original(monitor, step)

    def _hook_worker(self) -> None:
        from duotrain.worker.row_tasks import RowTasks
        from duotrain.worker.sums import Sums

        @wrap_function(Sums, "run")
        def run_sums(original, sums):
            if (attempt := sums._task_plan.attempt).kept_silos:
                ids = {"attempt": attempt.id.hex(), "base": attempt.base_id.hex()}
                self._record_event("top_up", kept_silos=attempt.kept_silos, **ids)
            return original(sums)

        @wrap_function(RowTasks, "_run_route")
        def run_route(original, tasks, silo_index, route_index, row_count):
            attempt = tasks._task_plan.attempt.id.hex()
            self._record_event("rows", attempt=attempt, silo_index=silo_index, row_count=row_count)
            return original(tasks, silo_index, route_index, row_count)

    def _hook_server_disk(self) -> None:
        from duotrain.commit.persistence.database import ChainDatabase
        from duotrain.commit.persistence.payload_files import PayloadFiles

        def describe_entry(entry: Any) -> dict[str, Any]:
            digests = [digest.hex() for digest in entry.header.payload_digests.values()]
            return {"hash": entry.record_hash.hex(), "step": entry.header.step, "digests": digests}

        @wrap_function(ChainDatabase, "load_chain")
        def load_chain(original, database, **keywords):
            sync_count, chain = self._get_sync_count(), original(database, **keywords)
            hashes = [entry.record_hash.hex() for entry in chain.entries]
            self._record_event("load", hashes=hashes, is_synced=self._get_sync_count() > sync_count)
            return chain

        @contextlib.contextmanager
        def observe_write(entries: list[Any]) -> Iterator[None]:
            self._record_kind = entries[-1].header.kind if entries else "none"
            with self._surround_with_points(f"store record {self._record_kind}"):
                sync_count = self._get_sync_count()
                yield
                is_synced = self._get_sync_count() > sync_count
                records = list(map(describe_entry, entries))
                self._record_event("store", records=records, is_synced=is_synced)

        @wrap_function(ChainDatabase, "write_records")
        def write_records(original, database, start_index, entries, *arguments):
            with observe_write(entries := list(entries)):
                original(database, start_index, entries, *arguments)

        def store_payload(original, files, digest, *arguments):
            with self._surround_with_points(f"store payload following {self._record_kind}"):
                sync_count = self._get_sync_count()
                original(files, digest, *arguments)
                is_synced = self._get_sync_count() > sync_count
                self._record_event("store_payload", digest=digest.hex(), is_synced=is_synced)

        wrap_function(PayloadFiles, "write_payload")(store_payload)
        wrap_function(PayloadFiles, "sync_payload")(store_payload)
        self._add_points(ChainDatabase, "mark_confirmed", lambda: f"store mark {self._record_kind}")
        self._add_points(ChainDatabase, "write_prune_index", lambda: "store prune_index")
        self._add_points(PayloadFiles, "remove_payload", lambda: "store removal")
        self._add_points(os, "fsync", lambda: "store fsync")

    def _hook_step_limit(self) -> None:
        from duotrain.commit.ledger import Ledger

        @wrap_function(Ledger, "commit")
        async def commit(original, ledger, record):
            if record.step > self._control.get_step_limit():
                self._record_event("hold", step=record.step)
            while record.step > self._control.get_step_limit():
                await asyncio.sleep(0.005)
            while record.kind == "checkpoint" and self._control.checkpoint_hold_path.exists():
                await asyncio.sleep(0.005)
            await original(ledger, record)

    def _hook_membership(self) -> None:
        from duotrain.coordinator.planning.membership import Membership

        @wrap_function(Membership, "_set_members")
        def set_members(original, *arguments):
            if not self._control.fixed_members_path.exists():
                original(*arguments)

    def _hook_silo(self) -> None:
        from duotrain import model_file
        from duotrain.commit.silo_head import SiloDisk, SiloHeadStore
        from duotrain.silo.follower import SiloFollower
        from duotrain.training.silo_state import SiloState

        @wrap_function(SiloHeadStore, "accept_record")
        def accept_record(original, store, record):
            self._record_kind, record_hash = record.kind, compute_record_hash(record).hex()
            position = {"kind": record.kind, "index": record.index, "step": record.step}
            self._record_event("accept", hash=record_hash, **position)
            original(store, record)

        @wrap_function(SiloHeadStore, "resume_after")
        def resume_after(original, store, record):
            record_hash = compute_record_hash(record).hex()
            self._record_event("accept", hash=record_hash, kind="snapshot", step=record.step)
            original(store, record)

        @wrap_function(SiloFollower, "prepare_step")
        def prepare_step(original, follower, attempt_id, masked, *arguments):
            self._record_event("run_ahead", step=masked.step, attempt=attempt_id.hex())
            original(follower, attempt_id, masked, *arguments)

        @wrap_function(SiloState, "apply_step")
        def apply_step(original, state, released, step):
            self._record_event("apply", step=step)
            return original(state, released, step)

        def write_file(original, path, *arguments):
            with self._surround_with_points(f"store {path.name}"):
                original(path, *arguments)

        for name in "replace_file", "write_tensor_file":
            wrap_function(model_file, name)(write_file)

        self._add_points(SiloDisk, "write_slot", lambda: f"store head {self._record_kind}")
        self._add_points(os, "fsync", lambda: f"store fsync {self._record_kind}")
