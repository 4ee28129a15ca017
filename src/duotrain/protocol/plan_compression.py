"""Lossless compression of a step's Announce and RecordDelivery, which have per-silo lists.

A plan is a function of the step, the debts and the late silos, and the debts follow from the plan
before. So a CompactPlan names only the late silos, and the silo derives the lists. It restores the
complete message before any handler sees it, and every check runs on that. A message that cannot be
derived is sent as it is.

Both ends of a connection keep the same `_ConnectionState`, which only a CompactPlan changes.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from duotrain.commit.record import Record
from duotrain.data.batching.deferral import plan_step
from duotrain.errors import HaltError
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import Announce, Attempt, CompactPlan, RecordDelivery
from duotrain.protocol.streaming import MAX_OPEN_ATTEMPT_COUNT
from duotrain.training.placement.run_layout import RunLayout

MAX_COMPRESSED_LAG_COUNT = 32
"""The plan of an older record would evict the batch totals that the current step's plan needs."""
_CACHE_SIZE = 16
_DIGEST_BYTES = 8
"""The digest detects another batch order. The attempt ID and the record hash bind the content."""
_INVALID_PLAN_ERRORS = HaltError, ValueError, IndexError, OverflowError

_Integers = tuple[int, ...]


class _StepPlan(NamedTuple):
    step: int
    debts: _Integers
    late_silos: _Integers
    row_counts: _Integers
    participants: _Integers
    next_debts: _Integers
    digest: bytes


class _Summary(NamedTuple):
    """stripped is an attempt or a record without the lists that the other fields give."""

    plan: _StepPlan
    stripped: Any
    participants: frozenset[int] = frozenset()
    slow_silos: frozenset[int] = frozenset()


class PlanDeriver:
    """Derives and caches the plans for all connections of one node."""

    def __init__(self, layout: RunLayout) -> None:
        self._layout = layout
        self.derive_plan = functools.lru_cache(_CACHE_SIZE)(self._derive_plan)
        self.recent_plans: dict[int, _StepPlan] = {}
        """The newest summarized plan of each recent step."""
        # By object identity, which an entry keeps unique by its reference to the object.
        self._summaries: dict[int, tuple[Attempt | Record, _Summary | None]] = {}

    def get_summary(self, content: Attempt | Record) -> _Summary | None:
        """Return None unless content is of a step, and has the lists of a valid plan."""
        if content.kind != "step":
            return None
        if id(content) not in self._summaries:
            summary = None
            with contextlib.suppress(*_INVALID_PLAN_ERRORS):
                if isinstance(content, Record):
                    summary = self._summarize_record(content)
                else:
                    summary = self._summarize_attempt(content)
                _insert_bounded(
                    self.recent_plans, content.step, summary.plan, MAX_OPEN_ATTEMPT_COUNT
                )
            _insert_bounded(self._summaries, id(content), (content, summary), _CACHE_SIZE)
        return self._summaries[id(content)][1]

    def _summarize_attempt(self, attempt: Attempt) -> _Summary:
        plan = self._find_plan(attempt.step, tuple(attempt.debts), attempt.row_counts)
        participants = frozenset(plan.participants)
        slow_silos = participants.intersection(attempt.slow_silos)
        expected = list(plan.participants), sorted(slow_silos)
        if (attempt.participants, attempt.slow_silos) != expected:
            raise ValueError("participants or slow_silos do not match row_counts")
        stripped = replace(attempt, participants=[], row_counts=[], debts=[], slow_silos=[])
        return _Summary(plan, stripped, participants, slow_silos)

    def _summarize_record(self, record: Record) -> _Summary:
        wait_counts = self._get_wait_counts(record.step)
        debts = self._layout.expand_debts(record.debts) + record.row_counts - wait_counts
        earlier_debts = tuple(debts.tolist()) if debts.any() else ()
        plan = self._find_plan(record.step, earlier_debts, record.row_counts)
        if plan.next_debts != tuple(record.debts):
            raise ValueError("debts do not match row_counts")
        return _Summary(plan, replace(record, row_counts=(), debts=()))

    def _find_plan(self, step: int, debts: _Integers, row_counts: Sequence[int]) -> _StepPlan:
        """Name few late silos. With many silos, others have no rows in a step either."""
        is_absent = np.array(row_counts, np.int64) == 0
        plan = self.derive_plan(step, debts, ())
        while plan.row_counts != tuple(row_counts):
            added = np.flatnonzero(is_absent & (np.array(plan.row_counts) > 0)).tolist()
            if not added:
                raise ValueError("no set of late silos gives row_counts")
            try:
                plan = self.derive_plan(step, debts, (*plan.late_silos, *added))
            except HaltError:  # Only the complete set is known to be within the bounds.
                plan = self.derive_plan(step, debts, tuple(np.flatnonzero(is_absent).tolist()))
        return plan

    def _derive_plan(self, step: int, debts: _Integers, late_silos: _Integers) -> _StepPlan:
        layout, counts = self._layout, self._get_wait_counts(step)
        if debts or late_silos:
            planned = plan_step(layout.stream, step, layout.expand_debts(debts), late_silos)
            if planned is None:
                raise HaltError(f"the job does not allow the late silos of step {step}")
            counts = planned
        row_counts = tuple(counts.tolist())
        participants = tuple(np.flatnonzero(counts).tolist())
        next_debts = tuple(layout.get_next_debts(step, debts, counts))
        digest = blake3(msgspec.msgpack.encode((debts, row_counts))).digest(_DIGEST_BYTES)
        return _StepPlan(step, debts, late_silos, row_counts, participants, next_debts, digest)

    def _get_wait_counts(self, step: int) -> np.ndarray:
        if not 1 <= step <= self._layout.job.training.steps:
            raise HaltError(f"the job has no step {step}")
        return self._layout.stream.get_wait_counts(step)


class _ConnectionState:
    def __init__(self) -> None:
        self.debts: dict[int, _Integers] = {}
        """Those before each step, by the newest plan of the step before that left any."""
        self.slow_silos: frozenset[int] = frozenset()

    def record_message(self, compact: CompactPlan, plan: _StepPlan) -> None:
        if compact.slow_changes:
            self.slow_silos = self.slow_silos.symmetric_difference(compact.slow_changes)
        if isinstance(compact.message, RecordDelivery):
            self.debts = {step: debts for step, debts in self.debts.items() if step > plan.step}
        if plan.next_debts:
            self.debts[plan.step + 1] = plan.next_debts


class PlanCompressor:
    """A coordinator's end of one connection to a silo."""

    def __init__(self, deriver: PlanDeriver, get_record_count: Callable[[], int]) -> None:
        self._deriver = deriver
        self._get_record_count = get_record_count
        self._state = _ConnectionState()

    def compress_message(self, message: Any) -> Any:
        if not isinstance(message, Announce | RecordDelivery):
            return message
        oldest_index = self._get_record_count() - MAX_COMPRESSED_LAG_COUNT
        if isinstance(message, RecordDelivery) and message.record.index < oldest_index:
            return message
        field = "attempt" if isinstance(message, Announce) else "record"
        if (summary := self._deriver.get_summary(getattr(message, field))) is None:
            return message
        plans, debts = self._find_origin(summary.plan)
        compact = CompactPlan(
            replace(message, **{field: summary.stripped}),
            summary.plan.digest,
            [plan.late_silos for plan in plans],
            debts,
            sorted((self._state.slow_silos & summary.participants) ^ summary.slow_silos),
        )
        self._state.record_message(compact, summary.plan)
        return compact

    def _find_origin(self, plan: _StepPlan) -> tuple[list[_StepPlan], _Integers | None]:
        """Return the plans up to plan, and the debts before them unless the silo has those.

        A silo gets no Announce of a step without its rows, so it can lack several plans.
        """
        plans: list[_StepPlan] = []
        for ancestor in self._iterate_ancestors(plan):
            plans.insert(0, ancestor)
            if not ancestor.debts:
                return plans, ()
            if self._state.debts.get(ancestor.step) == ancestor.debts:
                return plans, None
            if ancestor.step < min(self._state.debts, default=plan.step - _CACHE_SIZE):
                break
        return [plan], plan.debts

    def _iterate_ancestors(self, plan: _StepPlan) -> Iterator[_StepPlan]:
        for _ in range(MAX_OPEN_ATTEMPT_COUNT):
            yield plan
            parent = self._deriver.recent_plans.get(plan.step - 1)
            if parent is None or parent.next_debts != plan.debts:
                return
            plan = parent


class PlanExpander:
    """A silo's end of one connection to a coordinator."""

    def __init__(self, deriver: PlanDeriver) -> None:
        self._deriver = deriver
        self._state = _ConnectionState()

    def expand_message(self, compact: Any) -> Any:
        if not isinstance(compact, CompactPlan):
            return compact
        message = compact.message
        step = message.attempt.step if isinstance(message, Announce) else message.record.step
        plan = None
        with contextlib.suppress(KeyError, *_INVALID_PLAN_ERRORS):
            plan = self._derive_last_plan(compact, step)
        if plan is None or plan.digest != compact.digest:
            raise ProtocolViolation(
                f"a server's plan of step {step} differs from the batch order of this silo's job "
                "and warm-start file"
            )
        self._state.record_message(compact, plan)
        if isinstance(message, RecordDelivery):
            record = replace(message.record, row_counts=plan.row_counts, debts=plan.next_debts)
            return replace(message, record=record)
        attempt = replace(
            message.attempt,
            participants=list(plan.participants),
            row_counts=list(plan.row_counts),
            debts=list(plan.debts),
            slow_silos=sorted(self._state.slow_silos.intersection(plan.participants)),
        )
        return replace(message, attempt=attempt)

    def _derive_last_plan(self, compact: CompactPlan, last_step: int) -> _StepPlan | None:
        if len(compact.late_silos) > MAX_OPEN_ATTEMPT_COUNT:
            return None
        first_step, plan = last_step + 1 - len(compact.late_silos), None
        debts = self._state.debts[first_step] if compact.debts is None else compact.debts
        for step, late_silos in enumerate(compact.late_silos, first_step):
            plan = self._deriver.derive_plan(step, debts, late_silos)
            debts = plan.next_debts
        return plan


def _insert_bounded(entries: dict[int, Any], key: int, value: Any, max_size: int) -> None:
    """Evict the oldest entry above max_size."""
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > max_size:
        del entries[next(iter(entries))]
