"""Makes a party's decisions: by its policy, and by its operator's commands."""

import logging
import math
import time
import tomllib
from collections.abc import Iterable
from typing import Literal, NoReturn, TypeAlias

from msgspec.structs import replace

from duotrain.agent.assessment import Assessment, AssessmentRequest, request_assessment
from duotrain.agent.disclosure import EVALUATION_SEED, PrivateRuns
from duotrain.agent.run_files import get_run_files
from duotrain.agent.runs import OPEN_STATES, Proposal, Run
from duotrain.agent.settings import Settings
from duotrain.agent.statements import Approval, Cancellation, Rejection, Statement, sanitize_text
from duotrain.agent.store import StatementStore
from duotrain.errors import ConfigError

RETRY_INTERVAL_SECONDS = 30.0
"""After this time, a job whose assessment failed or had a blocker is assessed again."""
_LOGGER = logging.getLogger(__name__)

Decision: TypeAlias = Literal["approve", "reject", "cancel"]


class Approver:
    def __init__(self, settings: Settings, store: StatementStore) -> None:
        self.notes: dict[str, str] = {}
        """By run ID, why this party has not yet approved or started the run."""
        self._settings, self._store = settings, store
        self._assessments: dict[str, tuple[Assessment, float]] = {}
        self._approval_time = 0.0
        self._warm_starts: dict[str, str] = {}

    async def apply_policy(self) -> NoReturn:
        """Assess one job at a time, and decide on each run for which the policy does."""
        while True:
            all_runs = self._store.index.list_runs()
            runs = [run for run in all_runs if run.state in OPEN_STATES or run.needs_nodes]
            self.notes = {run.id: self._decide_by_policy(run) for run in runs}
            if due_runs := list(filter(self._needs_assessment, runs)):
                await self._assess_run(min(due_runs, key=self._get_priority))
            else:
                await self._store.wait_for_change(timeout_seconds=1.0)

    def get_assessment(self, run_id: str) -> Assessment | None:
        return self._assessments[run_id][0] if run_id in self._assessments else None

    def discard_assessment(self, run_id: str) -> None:
        """Have the run assessed again, because a file that the assessment read has changed."""
        self._assessments.pop(run_id, None)
        self._store.notify_change()

    def get_job_run(self, run: Run) -> Run | None:
        """Return the run whose job, dataset and state directories `run` uses."""
        return self._store.index.find_run(run.submission.verified_run_id or run.id)

    def find_disclosure_conflict(self, run: Run) -> str:
        """Return why this party's approval of `run` is void, or an empty string."""
        return self._get_private_runs().find_conflict(run.id)

    async def record_decision(self, decision: Decision, ids: list[str], reason: str) -> None:
        """Sign the operator's decision on all of `ids`, or raise ConfigError and sign none."""
        for each in ids if decision == "approve" else ():
            run, _ = self._find_proposal(each)
            if (assessment := self.get_assessment(run.id)) is None or assessment.blocker:
                await self._assess_run(run)
        statements: list[Statement] = []
        for each in dict.fromkeys(ids):
            if statement := self._create_decision(decision, each, reason):
                statements.append(self._count_repeats(statement, statements))
        self._store.publish_statements(self._settings, statements)

    def _count_repeats(self, statement: Statement, unpublished: list[Statement]) -> Statement:
        """Set an approval's `repeat_count`, unless `duotrain runs` has not shown the repetition."""
        if not isinstance(statement, Approval):
            return statement
        related_runs = self._get_private_runs(unpublished).list_related_runs(statement)
        if related_runs and not self._get_private_runs().list_related_runs(statement):
            raise ConfigError(
                f"cannot approve {statement.run_id}: {next(iter(related_runs.values()))}; to "
                "accept that, approve the first one by itself, and then the others"
            )
        return replace(statement, repeat_count=len(related_runs))

    def _find_proposal(self, proposal_id: str) -> tuple[Run, Proposal]:
        for run in self._store.index.list_runs():
            for proposal in run.proposal, *run.amendments:
                if proposal.id == proposal_id:
                    return run, proposal
        raise ConfigError(f"this agent has no run {proposal_id}; see `duotrain runs`")

    def _create_decision(
        self, decision: Decision, proposal_id: str, reason: str
    ) -> Statement | None:
        """Return None if this party has already made that decision."""
        name, reason = self._settings.name, sanitize_text(reason)
        run, proposal = self._find_proposal(proposal_id)
        if decision == "cancel":
            if proposal is not run.proposal:
                raise ConfigError(f"{proposal_id} is an amendment; reject it, or cancel its run")
            if run.state == "cancelled":
                return None
            if run.state in ("finished", "rejected"):
                raise ConfigError(f"run {run.id} is {run.state}, so it cannot be cancelled")
            if self._has_released(run):
                raise ConfigError(
                    f"run {run.id} has released its model, so it cannot be cancelled; it becomes "
                    "finished once the other parties' agents have reported"
                )
            return Cancellation(party=name, run_id=run.id, reason=reason)
        if decision == "reject" and name in proposal.rejections:
            return None
        if run.state in ("rejected", "cancelled") or proposal.rejections:
            state = "rejected" if proposal.rejections else run.state
            raise ConfigError(f"{proposal_id} is {state}; submit it again")
        if name in proposal.approvals:
            for amendment in run.amendments if proposal is run.proposal else ():
                if amendment.is_pending and name in amendment.missing_parties:
                    raise ConfigError(
                        f"{name} has already approved run {run.id}; to decide on its amendment, "
                        f"run `duotrain {decision} {amendment.id}`"
                    )
            if decision == "approve" and not self._has_new_departures(run, proposal):
                return None
            if not proposal.is_pending and not (
                run.is_fetching and proposal is run.current_proposal
            ):
                raise ConfigError(f"every party has approved {proposal_id}; use `duotrain cancel`")
        if decision == "reject":
            reason = reason or "rejected by the operator"
            return Rejection(party=name, run_id=run.id, proposal_id=proposal_id, reason=reason)
        assessment = self._assessments[run.id][0]
        if run.state == "finished" and run.keeps_table(proposal):
            assessment = Assessment()  # A fetch trains nothing, so it needs no dataset or consent.
        if problem := assessment.refusal or self._find_blocker(run, proposal, assessment):
            raise ConfigError(f"cannot approve {proposal_id}: {problem}")
        return self._create_approval(run, proposal, assessment, is_automatic=False)

    def _has_released(self, run: Run) -> bool:
        """Only this party's own evidence counts, so no other party can prevent a cancellation."""
        files = get_run_files(self._settings.options.state_directory, run.id)
        return not run.submission.verified_run_id and (
            run.has_finished(self._settings.name) or files.has_ended_node(run.revision)
        )

    def _decide_by_policy(self, run: Run) -> str:
        """Sign the policy's decision, or return why the run waits for this party."""
        settings, store, assessment = self._settings, self._store, self.get_assessment(run.id)
        if not (assessment and settings.name in run.proposal.missing_parties):
            return ""
        if problem := store.describe_synchronization(settings):
            return problem
        if not settings.is_primary:
            return self._find_disclosure(run, assessment)
        if not settings.is_current():
            return "this agent's files have changed, and it has not loaded them; see its log"
        decision: Statement
        if reason := sanitize_text(assessment.refusal):
            _LOGGER.info("rejected run %s: %s", run.id, reason)
            decision = Rejection(
                party=settings.name, run_id=run.id, proposal_id=run.id, reason=reason
            )
        elif blocker := self._find_blocker(run, run.proposal, assessment):
            return blocker
        elif reason := self._find_manual_reason(run, assessment):
            return f"{reason}; run `duotrain approve` or `duotrain reject`"
        else:
            _LOGGER.info("approved run %s", run.id)
            decision = self._create_approval(run, run.proposal, assessment, is_automatic=True)
        store.publish_statements(settings, [decision])
        return ""

    def _needs_assessment(self, run: Run) -> bool:
        if run.id not in self._assessments:
            return True
        assessment, created_at = self._assessments[run.id]
        return bool(assessment.blocker) and time.monotonic() > created_at + RETRY_INTERVAL_SECONDS

    def _get_priority(self, run: Run) -> tuple[bool, float, bool]:
        """Many pending runs of another submitter delay no run that the policy could approve."""
        is_listed = run.submission.party in self._settings.policy.submitters
        assessed_at = self._assessments[run.id][1] if run.id in self._assessments else 0.0
        return not (run.needs_nodes and run.assignment), assessed_at, not is_listed

    async def _assess_run(self, run: Run) -> None:
        settings, job_run = self._settings, self.get_job_run(run)
        if job_run is None or job_run.submission.parties != run.submission.parties:
            assessment = Assessment(blocker="these parties have no such run to verify")
        else:
            request = AssessmentRequest(
                self._store.read_job(job_run.id),
                job_run.submission.dataset or "",
                run.submission.silos,
                settings.role == "silo",
                run.id != job_run.id,
                settings.policy,
                str(settings.options.state_directory),
                job_run.submission.parameters,
                job_run.id,
            )
            assessment = await request_assessment(request) or Assessment(
                blocker="the assessment of the job failed; see the agent's log"
            )
        self._assessments[run.id] = assessment, time.monotonic()

    def _find_blocker(self, run: Run, proposal: Proposal, assessment: Assessment) -> str:
        is_exact = proposal is run.proposal and not run.submission.verified_run_id
        departed_silos = self._list_departed_silos(run, proposal)
        difference = self._settings.describe_party_difference(
            run.submission, is_exact, departed_silos
        )
        job_run = self.get_job_run(run)
        if (
            job_run
            and job_run.id != run.id
            and (job_run.state != "finished" or job_run.needs_nodes)
        ):
            return f"run {job_run.id} has not finished"
        problem = self._store.describe_synchronization(self._settings)
        return problem or difference or assessment.blocker

    def _list_departed_silos(self, run: Run, proposal: Proposal) -> tuple[str, ...]:
        is_amendment = proposal is not run.proposal
        return self._settings.list_departed_silos(run.submission) if is_amendment else ()

    def _has_new_departures(self, run: Run, proposal: Proposal) -> bool:
        """Return whether a bank has left since this party approved the pending `proposal`."""
        stated_names = proposal.approvals[self._settings.name].departed_silos
        current_names = self._list_departed_silos(run, proposal)
        return proposal.is_pending and not set(current_names).issubset(stated_names)

    def _find_manual_reason(self, run: Run, assessment: Assessment) -> str:
        """A disclosure comes first, because an operator must know it before `approve`."""
        if disclosure := self._find_disclosure(run, assessment):
            return disclosure
        policy = self._settings.policy
        if policy.approval == "manual":
            return "the policy's approval is manual"
        if run.submission.party not in policy.submitters:
            return f"{run.submission.party!r} is not in the policy's submitters"
        return ""

    def _find_disclosure(self, run: Run, assessment: Assessment) -> str:
        approval = self._create_approval(run, run.proposal, assessment, is_automatic=False)
        max_run_count = self._settings.policy.max_private_runs
        return self._get_private_runs().find_manual_reason(approval, max_run_count)

    def _get_private_runs(self, unpublished: Iterable[Statement] = ()) -> PrivateRuns:
        index = self._store.index

        def get_dataset(run_id: str) -> str | None:
            return run.submission.dataset if (run := index.find_run(run_id)) else None

        approvals = (each for each in unpublished if isinstance(each, Approval))
        return PrivateRuns([*index.own_approvals, *approvals], get_dataset, self._read_warm_start)

    def _read_warm_start(self, run_id: str) -> str | None:
        """Call only for an approved run, whose job an assessment has parsed."""
        if run_id not in self._warm_starts and self._store.index.find_run(run_id):
            document = tomllib.loads(self._store.read_job(run_id))
            self._warm_starts[run_id] = document.get("model", {}).get("warm_start", "")
        return self._warm_starts.get(run_id)

    def _create_approval(
        self, run: Run, proposal: Proposal, assessment: Assessment, is_automatic: bool
    ) -> Approval:
        """A party's approvals have increasing times, which show what each of them knew."""
        settings, seed = self._settings, assessment.private_seed
        times = [self._approval_time, *(each.time for each in self._store.index.own_approvals)]
        self._approval_time = max(time.time(), math.nextafter(max(times), math.inf))
        is_private_training = seed not in (None, EVALUATION_SEED)
        warm_start = assessment.warm_start if is_private_training else None
        return Approval(
            party=settings.name,
            time=self._approval_time,
            run_id=run.id,
            proposal_id=proposal.id,
            is_automatic=is_automatic,
            slot_count=settings.policy.max_concurrent_runs,
            consents=settings.policy.list_consents() if settings.role == "silo" else (),
            private_seed=seed,
            dataset=run.submission.dataset if is_private_training else None,
            warm_start=warm_start.digest if warm_start else "",
            max_private_runs=settings.policy.max_private_runs if is_automatic else None,
            departed_silos=self._list_departed_silos(run, proposal),
        )
