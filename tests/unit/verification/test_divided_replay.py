"""`CentralRun` with one thread per bank gives the reference's result, for each job feature."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster.privacy.jobs import JOBS, create_job_workspace
from cluster.privacy.statistics import find_bias
from duotrain.config.job_file import load_job
from duotrain.errors import RangeError
from duotrain.model_file import resolve_run_rules
from duotrain.mpc.plain import run_immediately
from duotrain.reference import fixed_point as reference
from duotrain.reference.fixed_point import CentralRun, RemoteSilos, follow_schedule
from duotrain.training.central.plain_rows import add_chunk_terms
from duotrain.training.central.row_pool import RowPool
from duotrain.training.silo_rows.silo_data import SiloData
from duotrain.verification.snapshots import SnapshotStore
from support.cluster_harness import create_workspace

SNAPSHOT_STEP = 2
EARLY_STOPPING = {"interval": 2, "early_stopping": {"patience": 1, "min_delta": 10.0}}


class DividedRun:
    def __init__(self, workspace, process_count=0):
        job = load_job(workspace.job_path)
        self.job = resolve_run_rules(job, job.setup_version)
        self.paths = {path.stem: path for path in sorted(workspace.data_directory.iterdir())}
        self.last_total = None
        self._directory, self._process_count = workspace.run_directory, process_count
        self._barrier = threading.Barrier(len(self.paths), timeout=120)
        self._terms = {}

    def run_banks(self, snapshot_step=0):
        """Return one future per bank, of the content of its result file."""
        with ThreadPoolExecutor(len(self.paths)) as executor:
            return [executor.submit(self._run_bank, name, snapshot_step) for name in self.paths]

    def _run_bank(self, name, snapshot_step):
        try:
            return self._replay_rows(name, snapshot_step)
        except RangeError:
            raise
        except Exception:
            self._barrier.abort()
            raise

    def _replay_rows(self, name, snapshot_step):
        def add_terms(sum_name, term):
            self._terms[name] = sum_name, term
            self._barrier.wait()
            names, terms = zip(*self._terms.values(), strict=True)
            self._barrier.wait()
            assert set(names) == {sum_name}
            self.last_total = np.sum(terms, axis=0)
            return np.sum(terms, axis=0)

        def write_snapshot(step):
            if step == SNAPSHOT_STEP:
                snapshots.write_snapshot(run.create_snapshot())

        directory = self._directory / name
        snapshots = SnapshotStore(directory, self.job, b"head")
        data = SiloData(self.job, self.paths[name], None, directory, isolate=False)
        remote_silos = RemoteSilos(sorted(self.paths.keys() - {name}), add_terms)
        with ThreadPoolExecutor(1) as executor:
            run = CentralRun(self.job, {name: data}, executor, remote_silos)
            if snapshot_step:
                run.load_snapshot(snapshots.read_snapshot(snapshot_step))
            run.row_pool = RowPool(run.model, self._process_count) if self._process_count else None
            try:
                schedule = follow_schedule(run, self.job.training.steps, None, write_snapshot)
                return run.write_outputs(directory, run_immediately(schedule))
            finally:
                if run.row_pool is not None:
                    run.row_pool.close()


@pytest.mark.parametrize("job_name", JOBS)
def test_every_bank_gets_the_reference_result_also_from_a_snapshot(tmp_path, job_name):
    workspace = create_job_workspace(tmp_path, job_name, training={"steps": 5})
    expected, run = workspace.run_reference(), DividedRun(workspace)
    for snapshot_step in 0, SNAPSHOT_STEP:
        assert [future.result() for future in run.run_banks(snapshot_step)] == [expected] * 3


@pytest.mark.parametrize("process_count", [0, 1])
def test_bank_without_rows_in_a_step_follows_an_early_stop(tmp_path, process_count):
    job = {"data": {"validation_fraction": 0.1}, "validation": EARLY_STOPPING}
    workspace = create_workspace(tmp_path, (400, 2), job)
    expected = workspace.run_reference()
    assert expected["steps"] == 4
    futures = DividedRun(workspace, process_count).run_banks()
    assert [future.result() for future in futures] == [expected] * 2


def test_range_error_of_one_bank_stops_all_and_reveals_no_partial_sum(tmp_path, monkeypatch):
    def add_terms_of_first_bank(model, inputs, chunk, sums):
        if chunk.indexes[0] >= 32:
            raise RangeError("a row of this bank exceeds a limit")
        return add_chunk_terms(model, inputs, chunk, sums)

    monkeypatch.setattr(reference, "add_chunk_terms", add_terms_of_first_bank)
    run = DividedRun(create_workspace(tmp_path, (32, 32)))
    errors = [future.exception() for future in run.run_banks()]
    assert list(map(type, errors)) == [RangeError] * 2, errors
    assert ["another bank" in str(error) for error in errors] == [True, False]
    assert find_bias([run.last_total[:-1]]) == []
