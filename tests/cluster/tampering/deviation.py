"""Applies one case of cases.py in a server's processes."""

import asyncio
import os
from typing import Any

import msgspec
import numpy as np

from cluster.tampering import cases
from cluster.tampering.cases import Case, alter_message, create_value
from cluster.tampering.node import Interceptor
from duotrain.net.connection import Connection
from duotrain.protocol import data_messages, messages
from duotrain.protocol.attempts import AttemptRules
from support.fault_injection.control import Control
from support.fault_injection.hooks import wrap_function

SKIPPED_COUNT = 2
"""The earlier messages of a recurring type, so that the deviation concerns about step 2."""
ROUND_COUNT = 60
"""A worker sends its peer more TaskWords than this. The seed selects one of them."""
REORDER_SECONDS = 0.1
STALL_SECONDS = 2.0
"""After a deviation that may stall the run, the process exits and is replaced by an honest one."""
ADDRESS_FIELDS = {
    "Propose": {"id"},
    "Accept": {"proposal_id"},
    "ChainTag": {"attempt"},
    "Opening": {"attempt_id", "name"},
    "TaskWords": {"attempt_id", "silo_index", "route_index", "index"},
    "TaskBatch": {"attempt_id", "tasks"},
    "MaskedShare": {"attempt_id", "part_index"},
    "ReleasedPart": {"attempt_id", "lacks_own_term", "is_validation"},
    "ReleaseSeed": {"attempt_id", "is_validation"},
}
"""Altering one of these withholds the message, which only delays. So the original follows."""


def join_payload(arrays) -> np.ndarray:
    return np.concatenate([np.zeros(0, np.int64), *(array.ravel() for array in arrays)])


class Deviation(Interceptor):
    def __init__(self, case: Case) -> None:
        self._case = case
        self._has_deviated = False
        self._earlier: list[tuple] = []
        self._agreed: dict[bytes, messages.Attempt] = {}
        self._held: tuple | None = None
        self._skipped_count = SKIPPED_COUNT * (case.message_name in cases.RECURRING_NAMES)
        if case.message_name.startswith("Task") and case.link.recipient != cases.SILO:
            self._skipped_count += case.draw_number() % (ROUND_COUNT - SKIPPED_COUNT)

    def install(self, node_name: str, control: Control) -> None:
        super().install(node_name, control)
        self._bind = AttemptRules.bind_proposal

        @wrap_function(AttemptRules, "bind_proposal")
        def bind_proposal(original, rules, proposal, nonce):
            self._rules = rules
            return original(rules, self._agreed.get(proposal.id, proposal), nonce)

    def handle_input(self, connection: Connection, message: Any, payload) -> None:
        self._inject_if_due(connection, message)
        self.deliver_message(connection, message, payload)

    def handle_output(self, connection: Connection, message: Any, *arrays) -> None:
        case, link, held = self._case, self._case.link, self._held
        self._inject_if_due(connection, message)
        is_on_link = (link.recipient, link.is_worker) == (connection.peer_name, self.is_worker)
        needs_batch = is_on_link and case.is_data_case() and case.message_name == "TaskBatch"
        if needs_batch and isinstance(message, data_messages.TaskWords):
            # Whether a worker joins its messages depends on timing.
            word_count = sum(array.size for array in arrays)
            message = data_messages.TaskBatch(message.attempt_id, [message.task], [word_count])
        item = connection, message, join_payload(arrays)
        is_on_route = is_on_link and type(message).__name__ == case.message_name
        if is_on_route and self._is_due(*item[1:]):
            self._record_deviation()
            self._deviate(item)
        else:
            self.send_message(*item)
        if held and held[0] is connection:
            self._send_held_message()
        if is_on_route and not self._has_deviated:
            self._earlier.append(item)

    def _record_deviation(self) -> None:
        self._has_deviated = True
        self.record_event("deviation")
        if self._case.may_stall():
            asyncio.get_running_loop().call_later(STALL_SECONDS, os._exit, 1)

    def _inject_if_due(self, connection: Connection, message: Any) -> None:
        """A coordinator injects when step 2 begins, and a worker once the silo is in that step."""
        case = self._case
        is_trigger = isinstance(message, messages.Begin)
        if case.link.is_worker:
            is_trigger = self.is_worker and connection.peer_name == cases.SILO
        is_due = is_trigger and self.get_step(message) == 2 and not self._has_deviated
        if case.action == "inject" and is_due:
            self._record_deviation()
            info = msgspec.inspect.type_info(cases.MESSAGE_TYPES[case.message_name])
            injected = alter_message(create_value(info, message.attempt_id), case)
            self.send_message(self.connections[case.link.recipient], injected)

    def _is_due(self, message: Any, payload) -> bool:
        case = self._case
        if self._has_deviated or case.action == "inject":
            return False
        if case.attempt_kind != "step":
            return message.attempt.kind == case.attempt_kind
        if case.action in ("corrupt", "resize") and not payload.size:
            return False
        return len(self._earlier) >= self._skipped_count

    def _deviate(self, item: tuple) -> None:
        case, (connection, message, payload) = self._case, item
        if case.action == "reorder":
            self._held = item
            asyncio.get_running_loop().call_later(REORDER_SECONDS, self._send_held_message)
        elif case.action in ("duplicate", "replay"):
            self.send_message(*(item if case.action == "duplicate" else self._earlier[-1]))
            self.send_message(*item)
        elif case.action in ("corrupt", "resize"):
            mutate = (cases.PAYLOAD_ERRORS | cases.PAYLOAD_SIZES)[case.mutation]
            self.send_message(connection, message, mutate(payload))
        else:
            altered = alter_message(message, case)
            if case.action == "agree":
                self._agreed[message.attempt.id] = altered.attempt
            elif case.action == "rebind":
                nonce = altered.attempt.id[: messages.NONCE_BYTES]
                proposal = msgspec.structs.replace(altered.attempt, id=nonce)
                attempt = self._bind(self._rules, proposal, altered.helper_nonce)
                altered = msgspec.structs.replace(altered, attempt=attempt)
            self.send_message(connection, altered, payload)
            if case.path[-1] in ADDRESS_FIELDS.get(case.message_name, ()) and altered != message:
                self.send_message(*item)

    def _send_held_message(self) -> None:
        if self._held is not None:
            item, self._held = self._held, None
            self.send_message(*item)
