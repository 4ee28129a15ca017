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

from duotrain.agent.slots import COORDINATOR, STANDBY
from duotrain.agent.statements import (
    Amendment,
    Approval,
    Assignment,
    Cancellation,
    Layout,
    NodeReport,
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
    """A submission or an amendment, with the decisions on it by party name.

    An amendment needs no approval of its `departed_silos`, and its nodes run without them.
    """

    id: str
    statement: Submission | Amendment
    approvals: dict[str, Approval]
    rejections: dict[str, Rejection]
    missing_parties: tuple[str, ...]
    departed_silos: frozenset[str] = frozenset()

    @property
    def is_approved(self) -> bool:
        """A rejection does not revert this, or one party could restart an amended run."""
        return not self.missing_parties

    @property
    def is_pending(self) -> bool:
        return bool(self.missing_parties) and not self.rejections


class Run:
    """One run, from its submission and the statements that name it, by statement ID.

    `revision` is the number of approved amendments, and `table_revision` that of the last one
    which changed the run table. Assignments and failures of other revisions have no effect. A
    party that has finished stays so until the table changes.

    A cancellation or rejection can cross the last outcome. The one that reached this agent first
    decides the state, which therefore never changes, and `reason` reports the other.
    `is_stop_late` says that the outcome was first.
    """

    def __init__(
        self,
        run_id: str,
        submission: Submission,
        others: dict[str, Statement],
        is_stop_late: bool = False,
    ) -> None:
        self.id, self.submission = run_id, submission
        parties = set(submission.parties)
        # Every party sorts in the same way.
        ordered = sorted(others.items(), key=lambda item: (item[1].time, item[0]))
        self._statements = {key: each for key, each in ordered if each.party in parties}
        self._approvals = defaultdict[str, dict[str, Approval]](dict)
        self._rejections = defaultdict[str, dict[str, Rejection]](dict)
        self._departures = defaultdict[tuple[str, str], set[str]](set)
        for approval in self._select(Approval):
            self._approvals[approval.proposal_id][approval.party] = approval
            if approval.departed_silos:
                key = approval.proposal_id, approval.party
                self._departures[key].update(approval.departed_silos)
        for rejection in self._select(Rejection):
            self._rejections[rejection.proposal_id][rejection.party] = rejection
        self.proposal = self._create_proposal(run_id, submission)
        self.amendments = [
            self._create_proposal(key, each)
            for key, each in self._statements.items()
            if isinstance(each, Amendment)
        ]
        self.table, self.revision, self.table_revision = RunTable(run_id), 0, 0
        self.current_proposal = self.proposal
        """The proposal that started this revision."""
        self._expected_silos = set(submission.silos)
        """The banks that no amendment since the table's last change has declared departed."""
        self._apply_amendments()
        reports = (each for each in self._select(NodeReport) if each.revision == self.revision)
        self.node_reports = {
            (each.party, each.node): each
            for each in sorted(reports, key=lambda x: (x.restart_count, x.state != "running"))
        }
        """By party and node name. A node's end replaces its start, and a restart both."""
        # A party's "finished" is final, so it is sorted last.
        outcomes = sorted(self._select(Outcome), key=lambda each: each.state == "finished")
        self.outcomes = {each.party: each for each in outcomes if each.revision == self.revision}
        self._finished_outcomes = [
            each
            for each in outcomes
            if each.state == "finished" and self.table_revision <= each.revision <= self.revision
        ]
        self._finished_names = {each.party for each in self._finished_outcomes}
        self.slot_count = min((a.slot_count for a in self.proposal.approvals.values()), default=0)
        assignments = (
            each
            for each in self._select(Assignment)
            if (each.party, each.revision) == (submission.orchestrator, self.revision)
            and each.slot < self.slot_count
        )
        self.assignment = max(assignments, key=lambda each: each.sequence, default=None)
        self.stops = [
            each
            for each in others.values()
            if isinstance(each, Cancellation | Rejection)
            and each.party in parties
            and (isinstance(each, Cancellation) or each.proposal_id == run_id)
        ]
        """The statements that end the run for good, in order of arrival."""
        self.state, self.reason = self._derive_state(is_stop_late)
        earlier = {each.party for each in self._finished_outcomes if each.revision < self.revision}
        self.has_fetch = self.state == "finished" and self._is_end_confirmed(earlier)
        """Whether this revision only has the servers serve the finished run's model again."""
        self.is_fetching = self.has_fetch and not self._has_fetch_ended()
        self.needs_nodes = self.state in ("queued", "training") or self.is_fetching

    def has_finished(self, party_name: str) -> bool:
        return party_name in self._finished_names

    def keeps_table(self, proposal: Proposal) -> bool:
        """Return whether `proposal` is an amendment that only starts the nodes again."""
        statement = proposal.statement
        return (
            isinstance(statement, Amendment) and _amend_table(self.table, statement) == self.table
        )

    def list_finished_steps(self, party_name: str) -> set[int]:
        """Return the last step by this party's own outcome, or else by any other party's."""
        own_outcomes = [each for each in self._finished_outcomes if each.party == party_name]
        return {each.step for each in own_outcomes or self._finished_outcomes}

    def describe_release(self) -> str:
        """Return which party reports a release that preceded the stop, or an empty string."""
        stopped = [each for each in self.outcomes.values() if each.state == "stopped"]
        for outcome in () if self.submission.verified_run_id else self._finished_outcomes + stopped:
            return f"{outcome.party} reports that step {outcome.step} had already been released"
        return ""

    def describe_fetch_failure(self, party_name: str) -> str:
        """Return why a server or `party_name` has failed in this fetch, or an empty string."""
        for name in party_name, self.submission.orchestrator, self.submission.helper:
            if (outcome := self.outcomes.get(name)) and outcome.state == "failed":
                return f"the fetch has failed: {_quote_reasons(outcome)}"
        return ""

    def _select(self, statement_type: type[_S]) -> Iterator[_S]:
        return (each for each in self._statements.values() if isinstance(each, statement_type))

    def _create_proposal(self, proposal_id: str, statement: Submission | Amendment) -> Proposal:
        approvals, rejections = self._approvals[proposal_id], self._rejections[proposal_id]
        is_amendment = isinstance(statement, Amendment)
        departed = self._find_departed_silos(proposal_id) if is_amendment else frozenset()
        missing_parties = tuple(
            name
            for name in self.submission.parties
            if name not in approvals and name not in departed
        )
        return Proposal(proposal_id, statement, approvals, rejections, missing_parties, departed)

    def _find_departed_silos(self, proposal_id: str) -> frozenset[str]:
        """Return the banks that both servers, a bank and every remaining bank declare departed.

        No further statement removes a bank from the result, so an approved amendment stays so.
        """
        submission = self.submission

        def get_departures(name: str) -> set[str]:
            return self._departures.get((proposal_id, name), set())

        names = get_departures(submission.orchestrator) & get_departures(submission.helper)
        remaining_names = set(submission.silos) - names
        names &= set(submission.silos)
        names &= set[str]().union(*map(get_departures, submission.silos))
        return frozenset(names.intersection(*map(get_departures, remaining_names)))

    def _apply_amendments(self) -> None:
        """Their order is that of the approvals' median time, which no single clock decides."""
        for amendment in sorted(
            (each for each in self.amendments if each.is_approved),
            key=lambda each: median(approval.time for approval in each.approvals.values()),
        ):
            if isinstance(amendment.statement, Amendment):
                self.revision += 1
                self.current_proposal = amendment
                if (table := _amend_table(self.table, amendment.statement)) != self.table:
                    self.table, self.table_revision = table, self.revision
                    self._expected_silos = set(self.submission.silos)
                self._expected_silos -= amendment.departed_silos

    def _is_end_confirmed(self, party_names: set[str]) -> bool:
        """The servers end only once each bank has the model, so a dead bank's agent holds no slot.

        No server can confirm a verification.
        """
        submission = self.submission
        return party_names.issuperset(self._expected_silos or submission.silos) or (
            party_names >= {submission.orchestrator, submission.helper}
            and not submission.verified_run_id
        )

    def _has_fetch_ended(self) -> bool:
        has_failed_server = any(
            each.state == "failed" and each.party not in self.submission.silos
            for each in self.outcomes.values()
        )
        return bool(
            has_failed_server
            or self.current_proposal.rejections
            or self._is_end_confirmed(set(self.outcomes))
        )

    def _derive_state(self, is_stop_late: bool) -> tuple[RunState, str]:
        is_finished = self.proposal.is_approved and self._is_end_confirmed(self._finished_names)
        for stop in self.stops:
            state: RunState = "rejected" if isinstance(stop, Rejection) else "cancelled"
            if is_finished and is_stop_late:
                return "finished", f"{stop.party} has {state} the run; that arrived after its end"
            claim = quote_claim(stop.party, stop.reason or state)
            return state, "; ".join(filter(None, [claim, self.describe_release()]))
        if is_finished:
            return "finished", ""
        if self.proposal.missing_parties:
            return "pending", ""
        for rejection in self.current_proposal.rejections.values():
            return "failed", quote_claim(rejection.party, rejection.reason)
        # A server's outcome or report has the cause of a halt, which a bank's never quotes.
        silo_names = set(self.submission.silos)
        failures = [each for each in self.node_reports.values() if each.state == "failed"]
        for outcome in sorted(self.outcomes.values(), key=lambda each: each.party in silo_names):
            if outcome.state == "failed":
                causes = [each for each in failures if each.node in (COORDINATOR, STANDBY)]
                return "failed", _quote_reasons(
                    outcome, *causes[-1:] * (outcome.party in silo_names)
                )
        return ("training", _quote_reasons(*failures[-1:])) if self.assignment else ("queued", "")


def _quote_reasons(*statements: Outcome | NodeReport) -> str:
    return "; ".join(quote_claim(each.party, each.reason) for each in statements)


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
        self._is_stop_late = defaultdict[str, bool](bool)

    def add_statement(self, statement_id: str, statement: Statement) -> None:
        """A submission's job stays on disk."""
        if isinstance(statement, Submission):
            if self._party_name in statement.parties and statement.party in statement.parties:
                self._submissions[statement_id] = replace(statement, job="")
            return
        may_stop = isinstance(statement, Cancellation | Rejection)
        if may_stop and (run := self.find_run(statement.run_id)) and not run.stops:
            self._is_stop_late[run.id] = run.state == "finished"
        self._statements_by_run[statement.run_id][statement_id] = statement
        self._cached_runs.pop(statement.run_id, None)
        if statement.party == self._party_name:
            if isinstance(statement, Approval):
                self.own_approvals.append(statement)
            elif isinstance(statement, Assignment):
                self.max_sequence = max(self.max_sequence, statement.sequence)

    def find_run(self, run_id: str) -> Run | None:
        if run_id not in self._cached_runs and (submission := self._submissions.get(run_id)):
            statements, is_stop_late = self._statements_by_run[run_id], self._is_stop_late[run_id]
            self._cached_runs[run_id] = Run(run_id, submission, statements, is_stop_late)
        return self._cached_runs.get(run_id)

    def list_runs(self) -> list[Run]:
        return [run for run in map(self.find_run, self._submissions) if run]


def get_slot_holders(runs: Iterable[Run]) -> dict[int, Run]:
    """Return the run that may use each slot, in order of assignment. The earliest holds a slot."""
    claims = sorted(
        (run.assignment.sequence, run.id, run.assignment.slot, run)
        for run in runs
        if run.needs_nodes and run.assignment
    )
    holders: dict[int, Run] = {}
    for _, _, slot, run in claims:
        holders.setdefault(slot, run)
    return holders


def plan_assignments(
    runs: list[Run], party_name: str, max_sequence: int, layout: Layout | None = None
) -> list[Assignment]:
    """Give the free slots to the approved runs that hold none, in the order of `runs`."""
    holders, assignments = get_slot_holders(runs), list[Assignment]()
    for run in runs:
        if run.needs_nodes and run not in holders.values():
            slot = next((slot for slot in range(run.slot_count) if slot not in holders), None)
            if slot is not None:
                holders[slot] = run
                assignment = Assignment(
                    party=party_name,
                    run_id=run.id,
                    revision=run.revision,
                    slot=slot,
                    sequence=max_sequence + 1 + len(assignments),
                    layout=run.assignment.layout if run.assignment else layout,
                )
                assignments.append(assignment)
    return assignments
