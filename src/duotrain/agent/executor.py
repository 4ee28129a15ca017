"""Starts and stops this machine's runners, so that they match the runs that hold a slot."""

import logging
import os
import subprocess
import time

from duotrain.agent import runner
from duotrain.agent.approver import Approver
from duotrain.agent.assessment import Assessment
from duotrain.agent.launch_plan import (
    create_launch,
    list_node_names,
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
    write_json_file,
)
from duotrain.agent.runs import OPEN_STATES, Run, get_slot_holders
from duotrain.agent.settings import Settings
from duotrain.agent.slots import STANDBY
from duotrain.agent.statements import Outcome, sanitize_text
from duotrain.agent.store import StatementStore
from duotrain.errors import DuotrainError
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory

FINISH_TIMEOUT_SECONDS = 20.0
"""How long a runner may outlast its finished run, and a run its finished runner. After that, the
runner is stopped, or else started again for a node that died during the final exchange."""
RESTART_DELAY_SECONDS = 1.0
_LOGGER = logging.getLogger(__name__)


class Executor:
    """A runner's lock and files are the only state, so a new agent adopts running jobs."""

    def __init__(self, settings: Settings, store: StatementStore, approver: Approver) -> None:
        self.notes: dict[str, str] = {}
        """By run ID, why this machine has not started a run that holds a slot."""
        self._settings, self._store, self._approver = settings, store, approver
        self._children: list[subprocess.Popen[bytes]] = []
        self._occupied_slots: dict[str, int] = {}
        self._stop_times: dict[str, float] = {}
        self._start_times: dict[str, float] = {}
        self._current_consortium_ids: set[str] = set()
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
                self._occupied_slots.pop(run_id, None)
                self._start_times[run_id] = time.monotonic()
                if run:
                    self._report_result(run)
            elif launch := files.read_launch():
                self._occupied_slots[run_id] = launch.slot
                if run:  # Otherwise the audit log has not caught up.
                    self._check_runner(run, launch, slots.get(run_id))
        for slot, run in get_slot_holders(index.list_runs()).items():
            if run.id not in self.running_ids and slot not in self._occupied_slots.values():
                try:
                    self.notes[run.id] = self._start_run(run, slot)
                except (OSError, DuotrainError) as error:
                    self.notes[run.id] = f"cannot start the nodes: {error}"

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
        if run.state == "finished":
            now = time.monotonic()
            must_stop = now > self._stop_times.setdefault(run.id, now + FINISH_TIMEOUT_SECONDS)
        elif run.state in OPEN_STATES and run.revision <= launch.revision:
            is_current = run.state == "training" and run.revision == launch.revision
            must_stop = is_current and slot != launch.slot
        else:
            must_stop = True
        if must_stop:
            _LOGGER.info("stopping the nodes of run %s", run.id)
            self._get_files(run.id).request_stop()
        elif run.id not in self._current_consortium_ids and run.revision == launch.revision:
            self._current_consortium_ids.add(run.id)
            job_run = self._approver.get_job_run(run)
            if job_run and not self._settings.describe_party_difference(run.submission, False):
                write_run_consortium(self._settings, run, job_run, launch.slot)

    def _start_run(self, run: Run, slot: int) -> str:
        """Start the runner if it is due. Return what prevents that, or an empty string."""
        settings, files = self._settings, self._get_files(run.id)
        result, job_run = self._report_result(run), self._approver.get_job_run(run)
        if result and result.state == "failed":
            return result.reason
        if result and run.id not in self._start_times:  # The runner ended while no agent ran.
            self._start_times[run.id] = time.monotonic()
        if run.has_finished(settings.name) and not files.job_path.exists():
            return ""  # The nodes' state is lost, and they must not train again.
        delay_seconds = FINISH_TIMEOUT_SECONDS if result else RESTART_DELAY_SECONDS
        if time.monotonic() < self._start_times.get(run.id, -delay_seconds) + delay_seconds:
            return ""
        problem = self._store.describe_synchronization(settings)
        if problem and not files.job_path.exists():
            return problem
        if difference := settings.describe_party_difference(run.submission, is_exact=False):
            return difference
        assessment = self._approver.get_assessment(run.id)
        if assessment is None or job_run is None or not list_node_names(settings, run):
            return ""
        if refusal := assessment.refusal or self._approver.find_disclosure_conflict(run):
            if settings.is_primary:
                self._publish_outcome(run, RunnerResult(run.revision, "failed", reason=refusal))
            return refusal
        if not assessment.blocker:
            self._start_runner(run, job_run, slot, assessment)
        return assessment.blocker

    def _start_runner(self, run: Run, job_run: Run, slot: int, assessment: Assessment) -> None:
        settings, files = self._settings, self._get_files(run.id)
        self._start_times[run.id] = time.monotonic()
        create_directory(files.path, PRIVATE_DIRECTORY_MODE)
        if (lock_descriptor := acquire_lock(files.lock_path)) is not None:
            try:
                write_run_consortium(settings, run, job_run, slot)
                write_run_inputs(settings, run, self._store.read_job(job_run.id), assessment)
                write_json_file(files.launch_path, create_launch(settings, run, job_run, slot))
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
        """Publish the result of the last runner. A run continues without a spare node."""
        settings, result = self._settings, self._get_files(run.id).read_result(run.revision)
        if result is None or settings.name in run.outcomes:
            return result
        if result.state == "finished":  # A standby's first coordinator may be lost for good.
            is_reported = settings.is_primary or STANDBY in settings.node_names
        else:
            is_reported = not (settings.options.replica or settings.node_names == [STANDBY])
        if is_reported:
            reason = result.reason
            if reason and self._settings.role == "silo":
                reason = "the silo failed; `duotrain runs` at this bank shows the cause"
            self._publish_outcome(
                run, RunnerResult(run.revision, result.state, result.step, reason)
            )
        return result

    def _publish_outcome(self, run: Run, result: RunnerResult) -> None:
        _LOGGER.info("run %s has %s at step %d", run.id, result.state, result.step)
        outcome = Outcome(
            party=self._settings.name,
            run_id=run.id,
            revision=run.revision,
            state=result.state,
            step=result.step,
            reason=sanitize_text(result.reason),
        )
        self._store.publish_statements(self._settings, [outcome])
