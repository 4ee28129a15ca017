"""The deferred plans under which each uncommitted step has been attempted.

A server and a silo together can learn the sum of an aborted attempt, so each further plan of a
step gives them a difference of sums. The step's plan without late silos is always allowed and
never stored: `check_plan` has compared each deferred plan with it. So a step can always finish by
waiting, and a run without late silos writes nothing.

A sum exists only once the helper and the silos that compute in it have stored its plan. The
helper cannot tell a restored file from a current one, so each session also takes the silos' copies
into account. A silo's file may be restored too, so only a process that served the step before can
report that it had no further plans. Few silos compute in a top-up, so it needs most of the largest
ones as witnesses. Where those compute, small silos keep the plan only in memory; see
`must_store_plan`.
"""

import contextlib
import functools
import itertools
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, NamedTuple, cast

import msgspec
import numpy as np

from duotrain.data.batching.deferral import (
    MIN_MOVED_ROW_COUNT,
    are_plans_mixed,
    can_fill_batch,
    plan_step,
)
from duotrain.errors import CorruptFileError, DiskFullError
from duotrain.ring.types import Words
from duotrain.storage.state_file import StateFile
from duotrain.training.placement.run_layout import RunLayout

PLANS_FILE_NAME = "deferred-plans.v1"
MAX_DEFERRED_PLAN_COUNT = 2
MIN_TOP_UP_SILO_COUNT = 8
WITNESS_COUNT, WITNESS_QUORUM = 5, 3
MAX_PADDING_SILO_COUNT = 4


class _Entry(msgspec.Struct, frozen=True, array_like=True):
    """Attempts with different debts have different parents, of which at most one commits."""

    step: int
    debts: list[int]
    counts: list[Annotated[int, msgspec.Meta(ge=0, lt=2**32)]]
    setup_hash: bytes | None = None
    """That of the run. Release 0.3.0 stored none, so its entries count for any run of its time."""

    def matches_step(self, layout: RunLayout, step: int, debts: Sequence[int]) -> bool:
        is_foreign = self.setup_hash is None and layout.job.get_rules().has_tagged_plans
        return not is_foreign and (self.step, self.debts) == (step, list(debts))


PlanReport = list[_Entry] | None
"""A silo's stored plans, or None if it may have lost some."""
StepRange = tuple[int, int]
"""The first and the last step."""


class SiloReport(NamedTuple):
    """Any replica's `plans` can rule a plan out. With `is_complete`, it had no others."""

    silo_index: int
    plans: PlanReport
    is_complete: bool


def create_silo_report(
    silo_index: int, plans: PlanReport, served_steps: StepRange | None, step: int
) -> SiloReport:
    """An earlier process may have had plans of the first served step, and another replica those
    of a step whose parent this one did not serve."""
    covers_step = served_steps is not None and served_steps[0] < step <= served_steps[1] + 1
    return SiloReport(silo_index, plans, plans is not None and covers_step)


class PlanHistory:
    """`admit_plan` writes nothing. If `needs_write`, the caller then writes the file in a thread.

    No method changes a list in place, so a shallow copy is independent.
    """

    def __init__(
        self, state_directory: Path | None = None, get_setup_hash: Callable[[], bytes] = bytes
    ) -> None:
        self._get_setup_hash = get_setup_hash
        self._file: StateFile[list[_Entry]] | None = None
        self._entries: list[_Entry] = []
        self._written_entries: list[_Entry] = []
        self._is_corrupt = False
        self.served_steps: StepRange | None = None
        """Those of this object's calls of `admit_plan`. They are not stored."""
        if state_directory is not None:
            self._file = StateFile(state_directory / PLANS_FILE_NAME, list[_Entry])
            try:
                self._entries = self._written_entries = self._file.read_value() or []
            except CorruptFileError:
                self._is_corrupt = True

    def choose_plan(
        self, layout: RunLayout, step: int, debts: Sequence[int], late_silos: Collection[int]
    ) -> list[int]:
        """Return an admissible plan without late_silos, or else the plan that waits for them."""
        if late_silos and layout.job.training.straggler_policy == "defer":
            earlier_plans = self._list_plans(layout, step, debts)
            plans = _iterate_padded_plans(layout, step, layout.expand_debts(debts), late_silos)
            is_admissible = functools.partial(self.is_admissible, layout, step, debts)
            candidates = itertools.chain(
                filter(is_admissible, itertools.islice(plans, 1)),
                (plan for plan in earlier_plans if not any(plan[i] for i in late_silos)),
                filter(is_admissible, plans if len(earlier_plans) == 1 else ()),
            )
            if counts := next(candidates, None):
                return counts
        return layout.get_base_counts(step, debts)

    def admit_plan(
        self,
        layout: RunLayout,
        step: int,
        debts: Sequence[int],
        counts: Sequence[int],
        reports: Iterable[SiloReport] | None = None,
    ) -> bool:
        """Record a plan that passed `check_counts`. Return False if its attempt must not run.

        Pass reports if this history may lack plans of the step.
        """
        counts = list(counts)
        self.served_steps = (self.served_steps[0] if self.served_steps else step), step
        if counts == layout.get_base_counts(step, debts):
            return True
        reported, is_complete = _list_reported_plans(layout, step, debts, reports)
        if counts in self._list_plans(layout, step, debts):
            # A restore in place can leave another run's file, which never saw the reported plans.
            # Only a silo that has stored a deferred plan still knows the final one after a restart.
            return (is_complete or counts in reported) and _can_add_plan(layout, counts, reported)
        if not is_complete or not self.is_admissible(layout, step, debts, counts, reported):
            return False
        entries = [*self._entries, _Entry(step, list(debts), counts, self._get_setup_hash())]
        self._entries, self._is_corrupt = entries, False
        return True

    def needs_write(self, step: int, debts: Sequence[int], counts: Sequence[int]) -> bool:
        """Return whether the plan is deferred, and no completed write of the file has included it.

        Entries are compared by identity: a running write may omit a plan that was discarded and
        then admitted again.
        """
        if self._file is None:
            return False
        plan, written_ids = (step, [*debts], [*counts]), set(map(id, self._written_entries))
        entries = (entry for entry in self._list_own_entries() if id(entry) not in written_ids)
        return any((entry.step, entry.debts, entry.counts) == plan for entry in entries)

    def has_written_step(self, step: int) -> bool:
        return any(entry.step == step for entry in self._written_entries)

    def create_file(self) -> None:
        """Call at a silo's start, because `write_file` cannot create one on a full disk."""
        if self._file is not None and not self._file.path.exists():
            with contextlib.suppress(DiskFullError):
                self._write_entries(self._entries)

    def store_entries(self) -> None:
        """Unlike `write_file`, raise DiskFullError and keep the previous file."""
        entries = self._entries
        self._write_entries(entries)
        self._written_entries = entries

    def write_file(self) -> None:
        """On a full disk, empty the file. A restart then finds it corrupt, and reports None."""
        entries = self._entries  # Another thread may admit a plan during the write.
        try:
            self._write_entries(entries)
        except DiskFullError:
            cast("StateFile[list[_Entry]]", self._file).invalidate_value()
        self._written_entries = entries

    def get_report(self) -> PlanReport:
        return None if self._is_corrupt else self._list_own_entries()

    def discard_steps(self, committed_step: int) -> None:
        """Forget the steps up to committed_step. The file follows with the next deferred plan."""
        self._entries = [entry for entry in self._entries if entry.step > committed_step]

    def _write_entries(self, entries: list[_Entry]) -> None:
        if self._file is not None:
            self._file.replace_value(entries)

    def _list_own_entries(self) -> list[_Entry]:
        """A restore in place can leave another run's file."""
        setup_hash = self._get_setup_hash() if self._entries else b""
        own_hashes = None, b"", setup_hash
        return [e for e in self._entries if not setup_hash or e.setup_hash in own_hashes]

    def _list_plans(self, layout: RunLayout, step: int, debts: Sequence[int]) -> list[list[int]]:
        return [e.counts for e in self._list_own_entries() if e.matches_step(layout, step, debts)]

    def is_admissible(
        self,
        layout: RunLayout,
        step: int,
        debts: Sequence[int],
        counts: list[int],
        reported_plans: Iterable[list[int]] = (),
    ) -> bool:
        plans = [plan for plan in self._list_plans(layout, step, debts) if len(plan) == len(counts)]
        return (
            counts in plans
            or _can_add_plan(layout, counts, [*plans, *reported_plans])
            or counts == layout.get_base_counts(step, debts)
        )


def list_witnesses(layout: RunLayout) -> list[int]:
    """Return the indexes of the largest silos, the largest first."""
    return layout.silos_by_size[:WITNESS_COUNT]


def has_witness_quorum(layout: RunLayout, silo_indexes: Collection[int]) -> bool:
    """Return whether a top-up in which only these silos compute is possible."""
    witness_count = sum(index in silo_indexes for index in list_witnesses(layout))
    return len(layout.table_sizes) >= MIN_TOP_UP_SILO_COUNT and witness_count >= WITNESS_QUORUM


def _iterate_padded_plans(
    layout: RunLayout, step: int, debts: Words, late_silos: Collection[int]
) -> Iterator[list[int]]:
    """Yield the plan without late_silos, and then plans without further small silos too.

    Two plans that differ by a late silo with one or two rows are not mixed without such padding.
    """
    absent_silos = list(late_silos)
    for _ in range(1 + MAX_PADDING_SILO_COUNT):
        if (counts := plan_step(layout.stream, step, debts, absent_silos)) is None:
            return
        yield counts.tolist()
        small_counts = counts * (counts < MIN_MOVED_ROW_COUNT) * (debts <= 0)
        if not small_counts.any():
            return
        absent_silos.append(int(small_counts.argmax()))


def _can_add_plan(layout: RunLayout, counts: list[int], plans: Iterable[list[int]]) -> bool:
    """A silo's claim that counts was admitted does not admit it."""
    others = {tuple(plan) for plan in plans if plan != counts}
    return len(others) < MAX_DEFERRED_PLAN_COUNT and all(
        are_plans_mixed(layout.job.training, np.array(counts), np.array(plan)) for plan in others
    )


def _list_reported_plans(
    layout: RunLayout, step: int, debts: Sequence[int], reports: Iterable[SiloReport] | None
) -> tuple[list[list[int]], bool]:
    """Also return whether every possible plan of the step has a silo with a complete report."""
    if reports is None:
        return [], True
    silo_count = len(layout.table_sizes)
    unreported_silos = set(range(silo_count))
    plans: list[list[int]] = []
    silos_with_files = set()
    for silo_index, entries, is_complete in reports:
        if is_complete:
            unreported_silos.discard(silo_index)
        if entries is not None:
            silos_with_files.add(silo_index)
            step_plans = (e.counts for e in entries if e.matches_step(layout, step, debts))
            plans += (counts for counts in step_plans if len(counts) == silo_count)
    if len(unreported_silos) == 1:  # A job that allows a plan of one silo does not hide its term.
        unreported_silos -= silos_with_files
    if can_fill_batch(layout.stream, step, layout.expand_debts(debts), unreported_silos):
        return plans, False
    return plans, not has_witness_quorum(layout, unreported_silos)
