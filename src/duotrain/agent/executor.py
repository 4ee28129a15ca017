"""Starts and stops this machine's runners, so that they match the runs that hold a slot."""

import logging
import os
import subprocess
import time
from typing import Any

from duotrain.agent import runner
from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment
from duotrain.agent.launch_plan import (
    FETCH_LINGER_SECONDS,
    ChangedModelError,
    create_launch,
    read_started_consortium,
    write_run_consortium,
    write_run_inputs,
)
from duotrain.agent.run_files import (
    RUNS_DIRECTORY_NAME,
    Launch,
    RunFiles,
    RunnerResult,
    acquire_lock,
    get_run_files,
    read_node_result,
    write_json_file,
)
from duotrain.agent.run_list import list_released_steps, read_released_result
from duotrain.agent.runs import OPEN_STATES, Run, get_slot_holders
from duotrain.agent.settings import Settings
from duotrain.agent.slots import COORDINATOR, SILO, STANDBY
from duotrain.agent.spare_nodes import (
    find_stale_nodes,
    get_failure_reason,
    get_replica_name,
    has_elected_node,
    has_spare_nodes,
    list_running_nodes,
)
from duotrain.agent.statements import NodeReport, NodeState, Outcome, OutcomeState, sanitize_text
from duotrain.agent.store import StatementStore
from duotrain.errors import ConfigError, DuotrainError
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory

FINISH_TIMEOUT_SECONDS = 20.0
"""How long a runner may outlast its finished run, and a run its finished runner. After that, the
runner is stopped, or else started again for a node that died during the final exchange."""
FAILURE_TIMEOUT_SECONDS = 10.0
"""How long a server's runner may outlast a bank's failure. A halt reaches the banks first, and a
coordinator exits with its cause up to 5 s later."""
STALE_TIMEOUT_SECONDS = 15.0
"""How long a coordinator may wait for a failed one. With an empty disk, it does so briefly."""
RESTART_DELAY_SECONDS = 1.0
_LOGGER = logging.getLogger(__name__)


class Executor:
    """A runner's lock and files are the only state, so a new agent adopts running jobs."""

    def __init__(self, settings: Settings, store: StatementStore, approver: Approver) -> None:
        self.notes: dict[str, str] = {}
        """By run ID, why this machine has not started a run that holds a slot."""
        self._settings, self._store, self._approver = settings, store, approver
        self._replica_name = get_replica_name(settings.options.replica)
        self._children: list[subprocess.Popen[bytes]] = []
        self._occupied_slots: dict[str, int] = {}
        self._stop_times: dict[str, float] = {}
        self._start_times: dict[str, float] = {}
        self._stale_times: dict[str, float] = {}
        self._current_consortium_ids: set[str] = set()
        self._checked_stop_ids: set[str] = set()
        runs_directory = settings.options.state_directory / RUNS_DIRECTORY_NAME
        self.running_ids = {p.name for p in runs_directory.glob("*") if RunFiles(p).has_runner()}

    def reconcile_runners(self) -> None:
        self._children = [child for child in self._children if child.poll() is None]
        index = self._store.index
        slots = {run.id: slot for slot, run in get_slot_holders(index.list_runs()).items()}
        self.notes = {}
        for run_id in sorted(self.running_ids):
            files, run = self._get_files(run_id), index.find_run(run_id)
            if not files.has_runner():
                self.running_ids.remove(run_id)
                self._stop_times.pop(run_id, None)
                self._stale_times.pop(run_id, None)
                self._occupied_slots.pop(run_id, None)
                self._start_times[run_id] = time.monotonic()
                if run:
                    self._report_result(run)
            elif launch := files.read_launch():
                self._occupied_slots[run_id] = launch.slot
                if run:  # Otherwise the audit log has not caught up.
                    self._report_failures(run, files.read_failures(run.revision))
                    self._report_stale_nodes(run, launch)
                    self._check_runner(run, launch, slots.get(run_id))
        for run in index.list_runs():
            if run.stops and run.id not in self.running_ids | self._checked_stop_ids:
                self._report_stop(run)
        if self._settings.role == "silo" and self._store.synchronized_servers:
            for run in get_slot_holders(index.list_runs()).values():
                # In a fetch, the coordinators may end once another replica has the model.
                has_replicas = any(name == self._settings.name for name, _ in run.node_reports)
                if self._settings.options.replica or (run.is_fetching and has_replicas):
                    self._publish_node_state(run, self._replica_name, "running")
        # Every party starts the earliest assignments first, so no two wait for each other.
        for rank, (slot, run) in enumerate(get_slot_holders(index.list_runs()).items()):
            if run.id in self.running_ids or slot in self._occupied_slots.values():
                continue
            if rank >= (limit := self._settings.policy.max_concurrent_runs):
                self.notes[run.id] = f"it waits for this party's max_concurrent_runs = {limit}"
                continue
            try:
                self.notes[run.id] = self._start_run(run, slot)
            except (OSError, DuotrainError) as error:
                self.notes[run.id] = f"cannot start the nodes: {error}"
                if isinstance(error, ChangedModelError):
                    self._approver.discard_assessment(run.id)

    def request_stop(self) -> None:
        """Stop every runner. The next agent resumes the runs."""
        for run_id in self.running_ids:
            self._get_files(run_id).request_stop()

    def has_runners(self) -> bool:
        return any(self._get_files(run_id).has_runner() for run_id in self.running_ids)

    def _get_files(self, run_id: str) -> RunFiles:
        return get_run_files(self._settings.options.state_directory, run_id)

    def _check_runner(self, run: Run, launch: Launch, slot: int | None) -> None:
        """Missing statements alone stop no runner, because the audit log may be an old copy."""
        if run.state == "finished" and not run.is_fetching:
            now = time.monotonic()
            must_stop = now > self._stop_times.setdefault(run.id, now + FINISH_TIMEOUT_SECONDS)
        elif self._may_report_cause(run, launch):
            now = time.monotonic()
            must_stop = now > self._stop_times.setdefault(run.id, now + FAILURE_TIMEOUT_SECONDS)
        elif (run.state in OPEN_STATES or run.is_fetching) and run.revision <= launch.revision:
            is_current = (
                run.needs_nodes and bool(run.assignment) and run.revision == launch.revision
            )
            must_stop = is_current and slot != launch.slot
        else:
            must_stop = True
        if must_stop:
            _LOGGER.info("stopping the nodes of run %s", run.id)
            self._get_files(run.id).request_stop()
        elif run.id not in self._current_consortium_ids and run.revision == launch.revision:
            self._current_consortium_ids.add(run.id)
            if difference := self._settings.describe_run_difference(run):
                _LOGGER.warning(
                    "run %s keeps its parties, although %s; cancel it to end their access",
                    run.id,
                    difference,
                )
            if job_run := self._approver.get_job_run(run):
                try:
                    write_run_consortium(self._settings, run, job_run, launch.slot)
                except ConfigError as error:
                    _LOGGER.warning("run %s keeps its certificates: %s", run.id, error)

    def _may_report_cause(self, run: Run, launch: Launch) -> bool:
        """Return whether a bank's failure may be a halt that this server has yet to report."""
        is_current = run.state == "failed" and run.revision == launch.revision
        has_failed_bank = any(
            each.state == "failed" and each.party in run.submission.silos
            for each in run.outcomes.values()
        )
        return is_current and has_failed_bank and self._settings.role != "silo"

    def _start_run(self, run: Run, slot: int) -> str:
        """Start the runner if it is due. Return what prevents that, or an empty string."""
        settings, files = self._settings, self._get_files(run.id)
        result, job_run = self._report_result(run), self._approver.get_job_run(run)
        if self._store.index.find_run(run.id) is not run:  # The next pass has the new outcome.
            return ""
        if result and result.state == "failed":
            return result.reason
        is_bank_fetch = run.is_fetching and settings.role == "silo"
        if result and is_bank_fetch:  # The coordinators would end again before a late replica.
            return ""
        if result and run.id not in self._start_times:  # The runner ended while no agent ran.
            self._start_times[run.id] = time.monotonic()
        outcome = run.outcomes.get(settings.name)
        has_finished = outcome and outcome.state == "finished" and not is_bank_fetch
        if has_finished and not files.job_path.exists():
            return ""  # The nodes' state is lost, and they must not train again.
        delay_seconds = FINISH_TIMEOUT_SECONDS if result else RESTART_DELAY_SECONDS
        if time.monotonic() < self._start_times.get(run.id, -delay_seconds) + delay_seconds:
            return ""
        problem = self._store.describe_synchronization(settings)
        if problem and not files.job_path.exists():
            return problem
        difference = settings.describe_run_difference(run)
        if difference and not read_started_consortium(files, run):
            return difference
        assessment = self._approver.get_assessment(run.id)
        if assessment is None or job_run is None or not (job_run is run or settings.is_primary):
            return ""
        refusal = "" if run.is_fetching and assessment.allows_fetch else assessment.refusal
        refusal = refusal or self._approver.find_disclosure_conflict(run)
        if job_run is not run and settings.role == "silo" and not self._read_model_result(job_run):
            refusal = f"this bank lacks the model of run {job_run.id}; `submit --amend` fetches it"
        if refusal:
            if settings.is_primary:
                self._publish_outcome(run, "failed", reason=refusal)
            elif settings.options.replica:
                self._report_failures(run, {SILO: refusal})
            return refusal
        if not assessment.blocker:
            self._start_runner(run, job_run, slot, assessment)
            self._report_restarts(run)
        return assessment.blocker

    def _start_runner(self, run: Run, job_run: Run, slot: int, assessment: Assessment) -> None:
        settings, files = self._settings, self._get_files(run.id)
        self._start_times[run.id] = time.monotonic()
        create_directory(files.path, PRIVATE_DIRECTORY_MODE)
        if (lock_descriptor := acquire_lock(files.lock_path)) is not None:
            try:
                consortium = write_run_consortium(settings, run, job_run, slot)
                launch = create_launch(settings, run, job_run, slot, consortium)
                write_run_inputs(settings, run, self._store.read_job(job_run.id), assessment)
                write_json_file(files.launch_path, launch)
                arguments = runner.__name__, str(files.path), str(lock_descriptor)
                with (files.path / "runner.log").open("ab") as log_file:
                    child = subprocess.Popen(
                        [*runner.PYTHON_COMMAND, *arguments],
                        stdin=subprocess.DEVNULL,
                        stdout=log_file,
                        stderr=log_file,
                        pass_fds=[lock_descriptor],
                        start_new_session=True,
                    )
            finally:
                os.close(lock_descriptor)
            _LOGGER.info("started the nodes of run %s in slot %d", run.id, slot)
            self._children.append(child)
        self.running_ids.add(run.id)

    def _report_result(self, run: Run) -> RunnerResult | None:
        """Publish the result of the last runner."""
        settings, files = self._settings, self._get_files(run.id)
        result, failures = files.read_result(run.revision), files.read_failures(run.revision)
        if result and result.state == "failed":
            reasons = dict.fromkeys(settings.node_names, result.reason)
            self._report_failures(run, reasons, result.step)
            return result
        self._report_failures(run, failures)
        if result and settings.options.replica:
            if run.is_fetching:
                self._publish_node_state(run, self._replica_name, "finished")
        # A standby's first coordinator may be lost for good. A worker does not know the result.
        elif result and {SILO, COORDINATOR, STANDBY} & (set(settings.node_names) - failures.keys()):
            self._publish_outcome(run, "finished", result.step)
        return result

    def _report_failures(self, run: Run, reasons: dict[str, str], step: int = 0) -> None:
        """Report failed nodes of this machine. The party fails only if it has no spare for them."""
        settings = self._settings
        if not reasons or settings.name in run.outcomes:
            return
        if settings.role == "silo":
            reason = "the silo failed; `duotrain runs` at this bank shows the cause"
            reasons = {self._replica_name: reason}
        has_spare = has_spare_nodes(run, settings.name, reasons)
        launch = self._get_files(run.id).read_launch()
        # In a fetch, either coordinator has every record, and serves the model without votes.
        if has_spare and launch and launch.revision == run.revision and not run.is_fetching:
            has_spare = not has_elected_node(launch, reasons)
        if has_spare or (run.is_fetching and settings.options.replica):
            for name, reason in reasons.items():
                self._publish_node_state(run, name, "failed", reason)
        # A returning machine first has to learn of the replicas that started in its absence.
        elif settings.role != "silo" or self._store.synchronized_servers:
            reason = get_failure_reason(run, settings.name, reasons)
            self._publish_outcome(run, "failed", step, reason)

    def _report_stale_nodes(self, run: Run, launch: Launch) -> None:
        """Fail the run if this machine's coordinator cannot take over from the failed one."""
        is_current = run.state == "training" and launch.revision == run.revision
        if is_current and (reasons := find_stale_nodes(run, self._settings.name, launch)):
            now = time.monotonic()
            if now > self._stale_times.setdefault(run.id, now) + STALE_TIMEOUT_SECONDS:
                self._report_failures(run, reasons)
        else:
            self._stale_times.pop(run.id, None)

    def _report_restarts(self, run: Run) -> None:
        """Supersede the reported failures that this disk lacks, because its runner starts those."""
        settings = self._settings
        names = {self._replica_name} if settings.role == "silo" else set(settings.node_names)
        for name in sorted(names - self._get_files(run.id).read_failures(run.revision).keys()):
            if (report := run.node_reports.get((settings.name, name))) and report.state == "failed":
                self._publish_node_state(run, name, "running", is_restart=True)

    def _publish_node_state(
        self, run: Run, name: str, state: NodeState, reason: str = "", is_restart: bool = False
    ) -> None:
        """A node has at most two reports per restart_count. A verification run has no spares."""
        report = run.node_reports.get((self._settings.name, name))
        is_reported = report and (state == "running" or report.state != "running")
        if (is_restart or not is_reported) and not run.submission.verified_run_id:
            report = NodeReport(
                party=self._settings.name,
                run_id=run.id,
                revision=run.revision,
                node=name,
                state=state,
                reason=sanitize_text(reason),
                restart_count=report.restart_count + is_restart if report else 0,
            )
            self._store.publish_statements(self._settings, [report])

    def _read_model_result(self, run: Run) -> dict[str, Any]:
        """Return this bank's result.json if it is that of the run's final release, or else {}."""
        files = self._get_files(run.id)
        steps = list_released_steps(run, files, self._settings.name)
        return read_released_result(files.path / SILO, steps)

    def _report_stop(self, run: Run) -> None:
        """Tell the other parties of a model that this bank received before the run's stop."""
        self._checked_stop_ids.add(run.id)
        step = read_node_result(self._get_files(run.id).path / SILO).get("steps")
        if run.state != "finished" and step is not None:
            self._publish_outcome(run, "stopped", step)

    def _is_replica_fetching(self, run: Run, state: OutcomeState) -> bool:
        """Return whether an outcome would end the fetch before another replica has the model.

        The coordinators end once one replica of each bank has it, and are then started again.
        """
        if not run.is_fetching:
            return False
        if self._settings.role == "silo":
            return bool(list_running_nodes(run, self._settings.name) - {self._replica_name})
        launch = self._get_files(run.id).read_launch()
        has_timed_out = launch is not None and time.time() > launch.time + FETCH_LINGER_SECONDS
        silo_names = set(run.submission.silos) & {name for name, _ in run.node_reports}
        is_waiting = any(list_running_nodes(run, name) for name in silo_names)
        return is_waiting and state == "finished" and not has_timed_out

    def _publish_outcome(
        self, run: Run, state: OutcomeState, step: int = 0, reason: str = ""
    ) -> None:
        """A party signs one outcome per revision."""
        if self._settings.name in run.outcomes or self._is_replica_fetching(run, state):
            return
        _LOGGER.info("run %s has %s at step %d", run.id, state, step)
        outcome = Outcome(
            party=self._settings.name,
            run_id=run.id,
            revision=run.revision,
            state=state,
            step=step,
            reason=sanitize_text(reason),
        )
        self._store.publish_statements(self._settings, [outcome])
