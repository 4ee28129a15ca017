"""A bank's part of the reference run, and its comparison with what the bank got from training."""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

from duotrain.compatibility.plain_validation import is_plain_form_of_metric
from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash
from duotrain.inspection.formatting import format_names
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    MODEL_FILE_NAME,
    Model,
    compute_model_digest,
    read_model,
    read_result,
)
from duotrain.mpc.plain import run_immediately
from duotrain.reference.fixed_point import (
    MAX_THREAD_COUNT,
    CentralRun,
    RemoteSilos,
    follow_schedule,
)
from duotrain.system.resources import get_core_count
from duotrain.training.central.row_pool import RowPool, choose_process_count
from duotrain.training.silo_rows.silo_data import SiloData
from duotrain.verification.chain import Chain
from duotrain.verification.comparison import find_differing_columns, find_differing_forms
from duotrain.verification.sealed_states import SealedStates
from duotrain.verification.session import Session
from duotrain.verification.snapshots import SnapshotStore


class Outputs(NamedTuple):
    """What a run gives a bank. has_stopped is whether early stopping ended it."""

    model: Model
    validation: dict[str, Any]
    has_stopped: bool

    def describe_difference(self, replayed: "Outputs") -> str | None:
        """A release may omit the final validation, or come just before an early stop."""
        model, expected = self.model, replayed.model
        if get_job_hash(model.job) != get_job_hash(expected.job):
            return "the model file is of another job"
        if model.step != expected.step:
            return f"the model is of step {model.step}, and the replay ends at step {expected.step}"
        if model.best_step != expected.best_step:
            return f"the best step is {model.best_step}, and the replay's is {expected.best_step}"
        if compute_model_digest(model.tensors) != compute_model_digest(expected.tensors):
            return f"the weights after step {model.step} differ from the replay's"
        if columns := find_differing_columns(model, expected):
            return f"the statistics of {format_names(columns)} differ from the replay's"
        statistics, replayed_statistics = model.statistics, expected.statistics
        if statistics.row_fingerprint != replayed_statistics.row_fingerprint or (
            expected.job.get_rules().has_unordered_fingerprint
            and statistics.earlier_fingerprints != replayed_statistics.earlier_fingerprints
        ):
            return "the fingerprint of the banks' rows differs from the replay's"
        if self.has_stopped and not replayed.has_stopped:
            return f"the run stopped early at step {model.step}, and the replay does not"
        metrics = replayed.validation
        if names := [
            name
            for name, value in self.validation.items()
            if metrics.get(name) != value
            and not is_plain_form_of_metric(expected.job, name, value, metrics.get(name))
        ]:
            return f"the validation's {format_names(names)} differ from the replay's"
        if columns := find_differing_forms(model, expected):
            return f"the cell forms of {format_names(columns)} differ from the replay's"
        return None

    def replace_forms(self, source: Model) -> "Outputs":
        """Return these outputs with the `column_forms` of `source`."""
        statistics = replace(self.model.statistics, column_forms=source.statistics.column_forms)
        return self._replace(model=replace(self.model, statistics=statistics))


@dataclass(frozen=True)
class Replay:
    """The inputs of all attempts. The replay's model goes to `directory`.

    A process_count of None selects the default.
    """

    job: Job
    silo_name: str
    data: SiloData
    chain: Chain
    snapshots: SnapshotStore
    directory: Path
    process_count: int | None
    on_step: Callable[[int], None]
    sealed_states: SealedStates

    def run_attempt(self, session: Session, snapshot_step: int) -> Outputs:
        """Replay the chain from the snapshot. This blocks, so call it in a thread."""
        self.sealed_states.check_seeds(session.initial_seeds, session.final_seeds)
        session.completed_step = snapshot_step  # CentralRun already sends the setup's terms.
        names = [entry.name for entry in self.chain.setup.roster if entry.name != self.silo_name]
        with contextlib.ExitStack() as resources:
            thread_count = min(self.process_count or MAX_THREAD_COUNT, get_core_count())
            executor = resources.enter_context(ThreadPoolExecutor(thread_count))
            remote_silos = RemoteSilos(names, session.add_terms, session.initial_seeds)
            run = CentralRun(
                self.job, {self.silo_name: self.data}, executor, remote_silos, is_replay=True
            )
            if process_count := self._choose_process_count(run):
                run.row_pool = RowPool(run.model, process_count)
                resources.callback(run.row_pool.close)
            if snapshot_step:
                run.load_snapshot(self.snapshots.read_snapshot(snapshot_step))

            def complete_step(step: int) -> None:
                session.completed_step = step
                if self.snapshots.is_due(step):
                    self.snapshots.write_snapshot(run.create_snapshot())
                self.on_step(step)

            plans, kinds = self.chain.plans, self.chain.last_kinds
            last_step = run_immediately(
                follow_schedule(run, len(plans), plans, complete_step, kinds)
            )
        run.write_outputs(self.directory, last_step)
        model = read_model(self.directory / MODEL_FILE_NAME)
        validation = read_result(self.directory).get("validation", {})
        return Outputs(model, validation, run.silo_state.has_stopped)

    def describe_continuation_difference(self, session: Session, replayed: Outputs) -> str | None:
        """A server can alter the exported state, and so the next run's model, but not this one."""
        states = self.sealed_states
        if states.final_model is None:
            return None
        difference = Outputs(states.final_model, {}, False).describe_difference(replayed)
        if not difference and not states.has_replayed_state(self.directory, session.final_seeds):
            difference = "the optimizer state differs from the replay's"
        return difference and f"in {CONTINUATION_FILE_NAME}, {difference}"

    def _choose_process_count(self, run: CentralRun) -> int:
        names = [entry.name for entry in self.chain.setup.roster]
        sizes = run.layout.table_sizes
        share = sizes[names.index(self.silo_name)] / sum(sizes)
        count = choose_process_count(run.model, len(self.chain.plans), share)
        count = min(count, self.process_count or count)
        return count if count > 1 else 0
