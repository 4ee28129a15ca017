"""The deviations. They derive from the message classes, so a new class or field gets its cases."""

import hashlib
import itertools
import math
import os
import typing
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec import inspect

from duotrain.protocol import data_messages, messages

SEED = os.environ.get("TAMPERING_SEED", "0")
"""Selects the sample of cases, and the occurrence of a data message that a case alters."""
RUNS_ALL_CASES = os.environ.get("TAMPERING_CASES") == "all"

ORCHESTRATOR, HELPER, SILO = "orchestrator", "helper", "bank-000"
PEER_NAMES = {ORCHESTRATOR: HELPER, HELPER: ORCHESTRATOR}
POLICIES = "wait", "defer"
HOSTILE_TEXT = "x\nerror: forged\x1b[2J"
UNKNOWN_NAME = "no-such-party"
MESSAGE_TYPES = {each.__name__: each for each in typing.get_args(data_messages.Message)}


class Link(NamedTuple):
    """From a server's coordinator or workers to another party."""

    sender: str
    recipient: str
    is_worker: bool = False


BETWEEN_COORDINATORS = {
    **dict.fromkeys(["Opening", "ChainTag", "RunEnded"], "new"),
    **dict.fromkeys(["ChainSummary", "ChainSynchronized"], "resumed"),
    **dict.fromkeys(["ChainRecords", "ChainPayload"], "empty {recipient}"),
    **dict.fromkeys(["ChainRecordsRequest", "ChainPayloadRequest"], "empty {sender}"),
    **dict.fromkeys(
        ["Waiting", "DiskFault", "ChainProbe", "ChainFailure", "FailedCheck", "Finish"]
    ),
}
COORDINATOR_TO_SILO = {
    **dict.fromkeys(["CheckShare", "RecordDelivery"], "new"),
    "SessionConfig": "resumed",
    "UnclearedCheck": None,
    "CompactPlan": None,  # Below `Connection.send`, so a test sees it only if it injects one.
    **dict.fromkeys(
        ["Waiting", "DiskFault", "ReleasedHalf", "FailedCheck", "Finish", "SetupVersion"]
    ),
}
CONTROL_ROUTES = {
    Link(ORCHESTRATOR, HELPER): {
        **BETWEEN_COORDINATORS,
        **dict.fromkeys(["PeerHello", "Propose", "Begin", "ChainCommit", "Finish"], "new"),
        **dict.fromkeys(["Close", "CopyHello", "ProbeLinks", "FinalizePlan"]),
    },
    Link(HELPER, ORCHESTRATOR): {
        **BETWEEN_COORDINATORS,
        **dict.fromkeys(["KnownReplicas", "Accept", "ChainAcknowledgement", "LinkReport"], "new"),
        **dict.fromkeys(["Failure", "WorkerWeights", "FinalPlan"]),
    },
    Link(ORCHESTRATOR, SILO): {
        **COORDINATOR_TO_SILO,
        **dict.fromkeys(["Announce", "Finish"], "new"),
        **dict.fromkeys(["Close", "Members"]),
    },
    Link(HELPER, SILO): COORDINATOR_TO_SILO,
    Link(ORCHESTRATOR, HELPER, is_worker=True): {"WorkerHello": "new"},
}
"""What an honest server sends, and the initial state from which it always does.

None means that this depends on timing or on a fault, so the message is injected field by field.
"""

DATA_ROUTES = {
    link: dict.fromkeys(names, "new")
    for sender, peer_name in PEER_NAMES.items()
    for link, names in {
        Link(sender, peer_name): ["ReleasedPart"],
        Link(sender, peer_name, is_worker=True): ["TaskWords", "TaskBatch", "MaskedShare", "Echo"],
        Link(sender, SILO, is_worker=True): ["TaskWords", "ReleasedPart", "ReleaseSeed"],
    }.items()
}
"""The same for the data messages. Both servers send them only with two workers on two hosts."""

ANY_LINK_NAMES = {"Greeting", "Ping", "Pong"}
RECURRING_NAMES = {
    *("Propose", "Accept", "Begin", "Opening", "ChainTag", "ChainCommit", "ChainAcknowledgement"),
    *("Announce", "RecordDelivery", "CheckShare", *itertools.chain(*DATA_ROUTES.values())),
}
SHARE_NAMES = {"Opening", "TaskWords", "TaskBatch", "MaskedShare", "ReleasedPart"}
"""Nothing authenticates these payloads, so an error in one may change the model."""
PAYLOAD_NAMES = {*SHARE_NAMES, "CheckShare", "RecordDelivery", "ChainRecords", "ChainPayload"}
PAYLOAD_ERRORS = {
    "plus-one": lambda words: words + 1,
    "top-bit": lambda words: words ^ np.int64(-(2**63)),
    "zeroed": np.zeros_like,
}
PAYLOAD_SIZES = {
    "empty": lambda words: words[:0],
    "one-word": lambda words: np.ones(1 + (words.size == 1), np.int64),  # NumPy broadcasts it.
    "shorter": lambda words: words[:-1],
    "longer": lambda words: np.append(words, 1),
    "doubled": lambda words: np.tile(words, 2),
}


def get_routes(link: Link) -> dict[str, str | None]:
    return CONTROL_ROUTES.get(link, {}) | DATA_ROUTES.get(link, {})


class Case(NamedTuple):
    """`action` applies to one message of type `message_name` in each sending process of `link`.

    alter: replace the field at `path` by `mutation`.
    rebind: alter an announced attempt, and recompute its ID.
    agree: alter a proposal, and tell the silos and the orchestrator's own workers the same.
    inject: add a message, altered if there is a path.
    corrupt, resize: apply `mutation` of PAYLOAD_ERRORS or PAYLOAD_SIZES to the payload.
    duplicate, replay, reorder: send it twice, after an older one, or after the next message.
    """

    action: str
    message_name: str
    link: Link
    path: tuple[str, ...] = ()
    mutation: str = ""
    attempt_kind: str = "step"
    policy: str = "wait"

    def get_id(self) -> str:
        sender = self.link.sender + ".worker" * self.link.is_worker
        field = ".".join([self.message_name, *self.path])
        kind = "" if self.attempt_kind == "step" else self.attempt_kind
        parts = [self.policy, sender, self.action, self.link.recipient, field, self.mutation, kind]
        return "-".join(filter(None, parts))

    def get_initial_state(self) -> str:
        state = "new" if self.action == "inject" else get_routes(self.link)[self.message_name]
        return state.format(**self.link._asdict())

    def draw_number(self) -> int:
        """Return a pseudorandom number that depends only on SEED and on this case."""
        return int.from_bytes(hashlib.sha256(f"{SEED} {self.get_id()}".encode()).digest())

    def is_always_run(self) -> bool:
        """The orchestrator's control messages are not sampled under `wait`."""
        is_control = MESSAGE_TYPES[self.message_name] in typing.get_args(messages.ControlMessage)
        is_on_link = not self.link.is_worker or not self.has_wrong_sender()
        is_header_case = is_control and is_on_link and self.action not in ("corrupt", "resize")
        return is_header_case and (self.link.sender, self.policy) == (ORCHESTRATOR, "wait")

    def has_wrong_sender(self) -> bool:
        return self.message_name not in {*get_routes(self.link), *ANY_LINK_NAMES}

    def may_stall(self) -> bool:
        """With a wrong step, a silo discards the sum early, as if it had been withheld."""
        has_wrong_step = self.path == ("step",) or self.action == "inject"
        return (
            self.is_data_case()
            and self.message_name.startswith("RecordDelivery")
            and has_wrong_step
        )

    def is_data_case(self) -> bool:
        return self.message_name in DATA_ROUTES.get(self.link, {})


def create_value(info: inspect.Type, attempt_id: bytes = bytes(40)) -> Any:
    """Return a value of the type that its decoder accepts. Bytes of any length are attempt_id."""
    match info:
        case inspect.StructType() | inspect.NamedTupleType():
            return info.cls(*(create_value(field.type, attempt_id) for field in info.fields))
        case inspect.UnionType():
            return create_value(info.types[0], attempt_id)
        case inspect.ListType() | inspect.VarTupleType() | inspect.FrozenSetType():
            return [create_value(info.item_type, attempt_id)]
        case inspect.TupleType():
            return [create_value(item, attempt_id) for item in info.item_types]
        case inspect.DictType():
            return {create_value(info.key_type): create_value(info.value_type, attempt_id)}
        case inspect.LiteralType():
            return info.values[0]
        case inspect.EnumType():
            return next(iter(info.cls))
        case inspect.BytesType(min_length=int(length)) | inspect.BytesType(max_length=int(length)):
            return bytes(length)
    scalars = {inspect.IntType: 1, inspect.FloatType: 1.0, inspect.BoolType: False}
    return (scalars | {inspect.BytesType: attempt_id, inspect.StrType: HELPER})[type(info)]


def list_mutations(info: inspect.Type) -> dict[str, Any]:
    """Return functions of a field's honest value, by name. An unknown type raises KeyError."""
    match info:
        case inspect.UnionType(types=(inner, _)):
            return {
                name: lambda value, mutate=mutate: mutate(value or create_value(inner))
                for name, mutate in list_mutations(inner).items()
            }
        case inspect.ListType() | inspect.VarTupleType() | inspect.TupleType():
            item = info.item_types[0] if isinstance(info, inspect.TupleType) else info.item_type
            mutations = {
                name: lambda values, mutate=mutate: [
                    mutate(values[0] if values else create_value(item)),
                    *values[1:],
                ]
                for name, mutate in list_mutations(item).items()
            }
            return mutations | {"resized": lambda values: values[:-1] or [create_value(item)] * 2}
        case inspect.DictType():
            return {"emptied": lambda _: {}, "replaced": lambda _: create_value(info)}
        case inspect.StructType():
            return {"replaced": lambda _: create_value(info)}
        case inspect.LiteralType():
            return {name: lambda _, name=name: name for name in info.values}
        case inspect.EnumType():
            return {member.name.lower(): lambda _, member=member: member for member in info.cls}
    return {
        inspect.IntType: {
            "incremented": lambda value: value + 1,
            "negative": lambda _: -2,
            "huge": lambda _: 2**63,
        },
        inspect.FloatType: {"nan": lambda _: float("nan")},
        inspect.BoolType: {"negated": lambda value: not value},
        inspect.BytesType: {
            "flipped": lambda value: bytes([(value or b"\0")[0] ^ 1]) + value[1:],
            "truncated": lambda value: value[:-1] or b"\0\0",
        },
        inspect.StrType: {"hostile": lambda _: HOSTILE_TEXT, "unknown": lambda _: UNKNOWN_NAME},
    }[type(info)]


def iterate_fields(
    info: inspect.StructType, prefix: tuple[str, ...] = ()
) -> Iterator[tuple[tuple[str, ...], inspect.Type]]:
    for field in info.fields:
        if isinstance(field.type, inspect.StructType):
            yield from iterate_fields(field.type, (*prefix, field.name))
        else:
            yield (*prefix, field.name), field.type


SCENARIOS = {
    "one-row": lambda attempt: {"row_counts": [1, *attempt.row_counts[1:]]},
    "moved-row": lambda attempt: {
        "row_counts": [attempt.row_counts[0] - 1, attempt.row_counts[1] + 1]
    },
    "one-participant": lambda attempt: {"participants": [0], "dealers": [0] * len(attempt.dealers)},
    "one-bank-batch": lambda attempt: {
        "participants": [0],
        "row_counts": [sum(attempt.row_counts), 0],
        "dealers": [0] * len(attempt.dealers),
    },
    "other-dealers": lambda attempt: {"dealers": [1 - dealer for dealer in attempt.dealers]},
    "export-of-a-later-step": lambda attempt: EXPORT_FIELDS | {"step": 4},
    "early-export": lambda attempt: EXPORT_FIELDS | {"step": attempt.step - 1},
}
"""Changes to several fields of an attempt, which are plausible together."""
EXPORT_FIELDS = {"kind": "export", "participants": [0], "row_counts": [], "dealers": [0]}


def alter_message(message: Any, case: Case) -> Any:
    def replace_field(struct: Any, path: tuple[str, ...]) -> Any:
        if not path:
            return msgspec.structs.replace(struct, **SCENARIOS[case.mutation](struct))
        value = getattr(struct, path[0])
        if isinstance(value, msgspec.Struct):
            return msgspec.structs.replace(struct, **{path[0]: replace_field(value, path[1:])})
        info = dict(iterate_fields(inspect.type_info(type(message))))[case.path]
        altered = msgspec.structs.replace(struct)  # A constructor would escape HOSTILE_TEXT.
        msgspec.structs.force_setattr(altered, path[0], list_mutations(info)[case.mutation](value))
        return altered

    return replace_field(message, case.path) if case.path else message


def iterate_field_cases(action: str, name: str, link: Link) -> Iterator[Case]:
    for path, info in iterate_fields(inspect.type_info(MESSAGE_TYPES[name])):
        for mutation in list_mutations(info):
            yield Case(action, name, link, path, mutation)


def iterate_route_cases(routes: dict[Link, dict[str, str | None]]) -> Iterator[Case]:
    for link, initial_states in routes.items():
        for name, initial_state in initial_states.items():
            yield Case("inject", name, link)
            yield from iterate_field_cases("alter" if initial_state else "inject", name, link)
            if initial_state and not name.endswith("Hello"):
                yield Case("duplicate", name, link)
            if name in RECURRING_NAMES:
                yield from (Case(action, name, link) for action in ("replay", "reorder"))
            if name in PAYLOAD_NAMES:
                yield from (Case("corrupt", name, link, (), each) for each in PAYLOAD_ERRORS)
                yield from (Case("resize", name, link, (), each) for each in PAYLOAD_SIZES)


def iterate_attempt_cases() -> Iterator[Case]:
    to_helper, to_silo = Link(ORCHESTRATOR, HELPER), Link(ORCHESTRATOR, SILO)
    for action, name, link in ("agree", "Propose", to_helper), ("rebind", "Announce", to_silo):
        # The orchestrator may choose any nonce, and the helper checks an ID's other bytes.
        cases = iterate_field_cases(action, name, link)
        yield from (case for case in cases if case.path[0] == "attempt" and case.path[1] != "id")
        yield from (Case(action, name, link, ("attempt",), each) for each in SCENARIOS)
    yield from (Case("alter", "Propose", to_helper, ("attempt",), each) for each in SCENARIOS)
    for kind in ("setup", "validation", "checkpoint", "export"):
        for field in ("row_counts", "participants", "step", "dealers"):
            yield Case("agree", "Propose", to_helper, ("attempt", field), "incremented", kind)


def iterate_sender_cases() -> Iterator[Case]:
    """Inject each message on each link whose routes do not list it, and Pong field by field."""
    for link in CONTROL_ROUTES | DATA_ROUTES:
        yield from (
            Case("inject", name, link) for name in MESSAGE_TYPES if name not in get_routes(link)
        )
    for sender, recipient in PEER_NAMES.items():
        yield from iterate_field_cases("inject", "Pong", Link(sender, recipient))


def draw_cases(cases: Iterable[Case], count: int) -> list[Case]:
    return sorted(cases, key=Case.draw_number)[: None if RUNS_ALL_CASES else count]


def sample_cases(cases: Iterable[Case], fraction: float) -> list[Case]:
    """Return `fraction` of the cases under both policies, with at least one for each route."""
    groups, fixed_cases = defaultdict(list), []
    for case, policy in itertools.product(cases, POLICIES):
        key = case.link, case.has_wrong_sender() or case.message_name
        if case._replace(policy=policy).is_always_run():
            fixed_cases.append(case)
        else:
            groups[key].append(case._replace(policy=policy))
    return fixed_cases + [
        case
        for group in groups.values()
        for case in draw_cases(group, math.ceil(fraction * len(group)))
    ]
