"""P4 on real processes: no key is reused through kills and restores from backup."""

import os
import random
import shutil
import signal
import time
from pathlib import Path

import pytest

from cluster.privacy import checks
from cluster.privacy.capture import Capture, create_cluster_options, get_capture_directory
from cluster.privacy.hooks import PROGRESS_FILE_NAME
from cluster.privacy.jobs import create_job_workspace
from cluster.privacy.statistics import find_bias
from duotrain.commit.record import SERVER_NAMES
from support.cluster_harness import Cluster, Workspace, run_cli, wait_until
from support.deployment_branches import BRANCHES
from support.key_use import KeyLog
from support.seed_mutants import SEED_MUTANTS

pytestmark = pytest.mark.cluster

MIN_KILL_COUNT = int(os.environ.get("PRIVACY_KILL_COUNT", 200))
MIN_RETRIED_STEP_COUNT = 10


class FaultSchedule:
    """Kills processes in mid-step, and replaces state directories by older copies."""

    def __init__(self, workspace: Workspace, cluster: Cluster) -> None:
        self.kill_count = 0
        self.restore_count = 0
        self._cluster = cluster
        self._run_directory = workspace.run_directory
        self._progress_path = get_capture_directory(workspace) / PROGRESS_FILE_NAME
        self._silo_names = list(cluster.launcher.silo_files)
        self._party_names = [*SERVER_NAMES, *self._silo_names]
        self._backup_directory = workspace.run_directory.with_name("backup")
        self._random = random.Random(0)

    def run_faults(self) -> None:
        faults = [self._back_up_all, self._kill_process, self._restore_some, self._kill_process]
        faults += [self._restore_some, self._kill_process, self._restore_some, self._restore_all]
        while self.kill_count < MIN_KILL_COUNT:
            for inject_fault in faults:
                self._wait_for_records()
                time.sleep(self._random.uniform(0, 0.05))
                inject_fault()
        self._wait_for_records()

    def _wait_for_records(self) -> None:
        """Three new records show that both servers have committed since the last fault."""

        def count_records() -> int:
            self._cluster.get_status()  # Raises if a node has failed.
            return self._progress_path.stat().st_size if self._progress_path.exists() else 0

        expected_count = count_records() + 3
        wait_until(lambda: count_records() >= expected_count, "record after a fault")

    def _kill_process(self) -> None:
        name = self._random.choice(self._party_names[:3])
        index = self._random.randrange(len(self._cluster.get_process_ids(name)))
        self._cluster.signal_party(name, signal.SIGKILL, index)
        self.kill_count += 1

    def _back_up_all(self) -> None:
        self._copy_offline(self._party_names, self._run_directory, self._backup_directory)

    def _restore_some(self) -> None:
        names = [self._random.choice(SERVER_NAMES), self._random.choice(self._silo_names)]
        self._copy_offline(names, self._backup_directory, self._run_directory)
        self.restore_count += len(names)

    def _restore_all(self) -> None:
        """No party can notice this, so the run repeats steps that it has committed."""
        self._copy_offline(self._party_names, self._backup_directory, self._run_directory)
        self.restore_count += len(self._party_names)

    def _copy_offline(self, names: list[str], source: Path, destination: Path) -> None:
        self.kill_count += sum(len(self._cluster.get_process_ids(name)) for name in names)
        with self._cluster.take_offline(*names):
            for name in names:
                shutil.rmtree(destination / name, ignore_errors=True)
                shutil.copytree(source / name, destination / name, dirs_exist_ok=True)


@pytest.mark.timeout(3 * MIN_KILL_COUNT)
def test_no_key_is_reused_through_kills_and_restores(tmp_path):
    training = {"steps": 100_000, "checkpoint_interval": 5, "max_grad_norm": 0.1}
    workspace = create_job_workspace(
        tmp_path, "one_hidden_layer", training=training, validation={"interval": 7}
    )
    options = create_cluster_options(workspace)
    with workspace.start_cluster(**options) as cluster:
        schedule = FaultSchedule(workspace, cluster)
        schedule.run_faults()
    stop_step = len(workspace.read_log()) + 2
    result = workspace.run_cluster(stop_step=stop_step, **options)
    assert result["model_digest"] == workspace.compute_reference_digest(stop_step)

    capture = Capture(workspace)
    assert capture.get_branch_names() == set(BRANCHES)
    assert checks.find_key_reuse(capture) == []
    assert checks.find_misrouted_messages(capture) == []
    assert any(event.is_child for event in capture.find_events("stream"))
    audit = run_cli("audit", "--run-dir", workspace.run_directory)
    assert audit.returncode == 0, audit.stdout + audit.stderr
    for server_name in SERVER_NAMES:
        assert checks.find_nonuniform_words(capture, server_name) == []
        differences = checks.compute_retry_differences(capture, server_name)
        arrays = [array for step_arrays in differences.values() for array in step_arrays]
        assert len(differences) >= MIN_RETRIED_STEP_COUNT
        assert all(array.all() for array in arrays)
        assert find_bias(arrays) == []
    key_count = len({event.fields[0] for event in capture.find_events("stream")})
    print(
        f"{schedule.kill_count} kills, {schedule.restore_count} restores, {key_count} keys, "
        f"{len(differences)} retried steps, {sum(map(len, arrays))} word pairs at {server_name}"
    )


@pytest.mark.parametrize(
    ("modifications", "expected_finding", "expected_words"),
    [
        (["omit_attempt_ids"], "a storage mask is reused", "stored words"),
        (["repeat_root_seed", "omit_attempt_ids"], "a silo's key has a second", "received words"),
    ],
    ids=["storage_seed", "silo_seed"],
)
def test_checks_detect_a_reused_seed(tmp_path, modifications, expected_finding, expected_words):
    workspace = create_job_workspace(tmp_path, "one_hidden_layer")
    result = workspace.run_cluster(**create_cluster_options(workspace, *modifications))
    assert result["model_digest"] == workspace.compute_reference_digest()
    capture = Capture(workspace)
    assert expected_finding in "\n".join(checks.find_key_reuse(capture))
    assert expected_words in "\n".join(checks.find_nonuniform_words(capture, "helper"))
    audit = run_cli("audit", "--run-dir", workspace.run_directory)
    assert audit.returncode != 0
    assert "fingerprint" in audit.stdout + audit.stderr


def test_checks_detect_a_misused_mask(tmp_path):
    workspace = create_job_workspace(tmp_path, "one_hidden_layer")
    workspace.run_cluster(**create_cluster_options(workspace, "ignore_start_indexes"))
    expected_finding = "a storage mask is reused in ParameterTaskRunner.publish_weights"
    assert checks.find_key_reuse(Capture(workspace)) == [expected_finding]


def test_checks_detect_a_reveal_seed_that_masks_a_payload(tmp_path):
    workspace = create_job_workspace(tmp_path, "one_hidden_layer")
    workspace.run_cluster(**create_cluster_options(workspace, "share_mask_seed"))
    findings = set(checks.find_key_reuse(Capture(workspace))) - {"a reveal_seed has another stream"}
    assert findings == {"a reveal_seed masks a value outside a direct reveal"}


def test_checks_detect_a_mask_seed_at_the_other_server():
    log, storage_key, mask_key = KeyLog(), b"s" * 32, b"m" * 32
    log.storage_key_owners[storage_key] = "helper"
    log.add_event("helper", "derive", mask_key, storage_key)
    log.add_received_values("helper", [mask_key])
    assert log.find_misuse() == []
    log.add_received_values("orchestrator", [mask_key])
    assert log.find_misuse() == ["a server has a key of the other server"]


@pytest.mark.parametrize("name", SEED_MUTANTS)
def test_checks_detect_an_incomplete_seed_derivation(tmp_path, name):
    workspace = create_job_workspace(tmp_path, "one_hidden_layer")
    result = workspace.run_cluster(**create_cluster_options(workspace, name))
    assert result["model_digest"] == workspace.compute_reference_digest()
    assert SEED_MUTANTS[name].expected_finding in checks.find_key_reuse(Capture(workspace))
