"""Derives each run's state from a set of verified statements, without I/O.

A statement counts only if its signer is a party of the run, so a server can withhold statements
but cannot make up an approval or an end.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from statistics import median
from typing import Literal, TypeAlias, TypeVar

from msgspec.structs import replace

from duotrain.agent.statements import (
    Amendment,
    Approval,
    Assignment,
    Cancellation,
    Outcome,
    Rejection,
    Statement,
    Submission,
)
from duotrain.config.run_table import RunTable
from duotrain.errors import quote_claim

RunState: TypeAlias = Literal[
    "pending", "queued", "training", "finished", "rejected", "cancelled", "failed"
]
OPEN_STATES = ("pending", "queued", "training")
AMENDABLE_STATES = (*OPEN_STATES, "finished", "failed")

_S = TypeVar("_S", bound=Statement)


@dataclass(frozen=True)
class Proposal:
    """A submission or an amendment, with the decisions on it by party name."""

    id: str
    statement: Submission | Amendment
    approvals: dict[str, Approval]
    rejections: dict[str, Rejection]
    missing_parties: tuple[str, ...]

    @property
    def is_approved(self) -> bool:
        """A rejection does not revert this, or one party could restart an amended run."""
        return not self.missing_parties

    @property
    def is_pending(self) -> bool:
        return bool(self.missing_parties) and not self.rejections


class Run:
    """One run, from its submission and the statements that name it, by statement ID.

    `revision` is the number of approved amendments. Assignments and outcomes of other revisions
    have no effect. `state` is "training" once the run has an assignment.
    """

    def __init__(self, run_id: str, submission: Submission, others: dict[str, Statement]) -> None:
        self.id, self.submission = run_id, submission
        parties = set(submission.parties)
        # Every party sorts in the same way, so the order of arrival has no effect.
        ordered = sorted(others.items(), key=lambda item: (item[1].time, item[0]))
        self._statements = {key: each for key, each in ordered if each.party in parties}
        self._approvals = defaultdict[str, dict[str, Approval]](dict)
        self._rejections = defaultdict[str, dict[str, Rejection]](dict)
        for approval in self._select(Approval):
            self._approvals[approval.proposal_id][approval.party] = approval
        for rejection in self._select(Rejection):
            self._rejections[rejection.proposal_id][rejection.party] = rejection
        self.proposal = self._create_proposal(run_id, submission)
        self.amendments = [
            self._create_proposal(key, each)
            for key, each in self._statements.items()
            if isinstance(each, Amendment)
        ]
        self.table, self.revision = RunTable(run_id), 0
        self._amendment_rejections: dict[str, Rejection] = {}
        # By the approvals' median time, which no single party's clock decides.
        for amendment in sorted(
            (each for each in self.amendments if each.is_approved),
            key=lambda each: median(approval.time for approval in each.approvals.values()),
        ):
            if isinstance(amendment.statement, Amendment):
                self.table = _amend_table(self.table, amendment.statement)
                self.revision += 1
                self._amendment_rejections = amendment.rejections
        # A party's "finished" is final, so it is sorted last.
        outcomes = sorted(self._select(Outcome), key=lambda each: each.state == "finished")
        self.outcomes = {each.party: each for each in outcomes if each.revision == self.revision}
        self.slot_count = min((a.slot_count for a in self.proposal.approvals.values()), default=0)
        assignments = (
            each
            for each in self._select(Assignment)
            if (each.party, each.revision) == (submission.orchestrator, self.revision)
            and each.slot < self.slot_count
        )
        self.assignment = max(assignments, key=lambda each: each.sequence, default=None)
        self.state, self.reason = self._derive_state()

    def has_finished(self, party_name: str) -> bool:
        return party_name in self.outcomes and self.outcomes[party_name].state == "finished"

    def _select(self, statement_type: type[_S]) -> Iterator[_S]:
        return (each for each in self._statements.values() if isinstance(each, statement_type))

    def _create_proposal(self, proposal_id: str, statement: Submission | Amendment) -> Proposal:
        approvals, rejections = self._approvals[proposal_id], self._rejections[proposal_id]
        missing_parties = tuple(name for name in self.submission.parties if name not in approvals)
        return Proposal(proposal_id, statement, approvals, rejections, missing_parties)

    def _derive_state(self) -> tuple[RunState, str]:
        submission = self.submission
        # The servers end only once each bank has the model, so a dead bank's agent holds no slot.
        groups = [submission.silos, (submission.orchestrator, submission.helper)]
        if submission.verified_run_id:  # No server can confirm a verification.
            del groups[1]
        if not self.proposal.missing_parties and any(
            all(map(self.has_finished, group)) for group in groups
        ):
            return "finished", ""
        for rejection in self.proposal.rejections.values():
            return "rejected", quote_claim(rejection.party, rejection.reason)
        for cancellation in self._select(Cancellation):
            return "cancelled", quote_claim(cancellation.party, cancellation.reason or "cancelled")
        if self.proposal.missing_parties:
            return "pending", ""
        for rejection in self._amendment_rejections.values():
            return "failed", quote_claim(rejection.party, rejection.reason)
        for outcome in self.outcomes.values():
            if outcome.state == "failed":
                return "failed", quote_claim(outcome.party, outcome.reason)
        return "training" if self.assignment else "queued", ""


def _amend_table(table: RunTable, amendment: Amendment) -> RunTable:
    if amendment.release_step is not None:
        table = replace(table, release_step=amendment.release_step)
    if (rewind := amendment.rewind) and rewind.count >= table.rewind_count:
        table = table.add_rewind(rewind.count, rewind.record_hash, rewind.lost_release_step)
    return table


class RunIndex:
    """The runs of `party_name`, in the order in which their submissions were stored."""

    def __init__(self, party_name: str) -> None:
        self.own_approvals: list[Approval] = []
        """Includes those of submissions that this party can no longer verify."""
        self.max_sequence = 0
        self._party_name = party_name
        self._submissions: dict[str, Submission] = {}
        self._statements_by_run: defaultdict[str, dict[str, Statement]] = defaultdict(dict)
        self._cached_runs: dict[str, Run] = {}

    def add_statement(self, statement_id: str, statement: Statement) -> None:
        """A submission's job stays on disk."""
        if isinstance(statement, Submission):
            if self._party_name in statement.parties and statement.party in statement.parties:
                self._submissions[statement_id] = replace(statement, job="")
            return
        self._statements_by_run[statement.run_id][statement_id] = statement
        self._cached_runs.pop(statement.run_id, None)
        if statement.party == self._party_name:
            if isinstance(statement, Approval):
                self.own_approvals.append(statement)
            elif isinstance(statement, Assignment):
                self.max_sequence = max(self.max_sequence, statement.sequence)

    def find_run(self, run_id: str) -> Run | None:
        if run_id not in self._cached_runs and (submission := self._submissions.get(run_id)):
            self._cached_runs[run_id] = Run(run_id, submission, self._statements_by_run[run_id])
        return self._cached_runs.get(run_id)

    def list_runs(self) -> list[Run]:
        return [run for run in map(self.find_run, self._submissions) if run]


def get_slot_holders(runs: Iterable[Run]) -> dict[int, Run]:
    """Return the run that may use each slot. Of several assignments, the earliest holds it."""
    claims = sorted(
        (run.assignment.sequence, run.id, run.assignment.slot, run)
        for run in runs
        if run.state == "training" and run.assignment
    )
    return {slot: run for _, _, slot, run in reversed(claims)}


def plan_assignments(runs: list[Run], party_name: str, max_sequence: int) -> list[Assignment]:
    """Give the free slots to the approved runs that hold none, in the order of `runs`."""
    holders, assignments = get_slot_holders(runs), list[Assignment]()
    for run in runs:
        if run.state in ("queued", "training") and run not in holders.values():
            slot = next((slot for slot in range(run.slot_count) if slot not in holders), None)
            if slot is not None:
                holders[slot] = run
                assignment = Assignment(
                    party=party_name,
                    run_id=run.id,
                    revision=run.revision,
                    slot=slot,
                    sequence=max_sequence + 1 + len(assignments),
                )
                assignments.append(assignment)
    return assignments
