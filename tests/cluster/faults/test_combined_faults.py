"""Repairs, rewinds and rebuilt outputs at the start and the end of a run."""

import asyncio
import shutil
from unittest import mock

import pytest

from duotrain.cli.rewind import approve_rewind
from duotrain.commit.record import SERVER_NAMES
from duotrain.commit.silo_head import SiloHead, read_current_slot
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.coordinator.silo_admission import SiloAdmission
from duotrain.errors import HaltError
from duotrain.launcher.supervisor import NodeFailedError
from duotrain.protocol.messages import FailedCheck
from duotrain.runtime.failed_checks import FailedCheckFile
from support.cluster_harness import create_table, create_workspace, write_silos
from support.fault_injection.runner import start_run
from support.follower_harness import FakeChain
from support.ledger_pair import LedgerPair, execute_sql

pytestmark = pytest.mark.cluster
ROW_COUNTS = (90, 30)
JOB = {"data": {"validation_fraction": 0.2}, "training": {"steps": 6}}


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, ROW_COUNTS, JOB)


def remove_directories(workspace, *names):
    for name in names:
        shutil.rmtree(workspace.run_directory / name)


def test_failed_check_of_a_replica_with_other_data_does_not_halt_the_run(workspace):
    state_directory = workspace.run_directory / "bank-000.1"
    write_silos(state_directory, create_table(50), [50])
    FailedCheckFile(state_directory, mock.Mock()).record_failure(FailedCheck(1, "old"), "bank-000")
    with start_run(workspace) as run:
        run.advance_to(3)
        flags = {"state-dir": state_directory, "data": state_directory / "bank-000.parquet"}
        run.wait_for_failure(run.start_copy("bank-000", replica=1, **flags))
        run.finish_and_verify()


def test_finished_run_repairs_its_setup_record(workspace):
    expected = workspace.run_cluster()["model_digest"]
    statement = "UPDATE records SET record = x'00' WHERE record_index = 0"
    execute_sql(workspace.run_directory / "orchestrator", statement)
    (workspace.run_directory / "bank-001" / "model.safetensors").unlink()
    assert workspace.run_cluster()["model_digest"] == expected


def test_running_silo_finishes_after_rebuilding_its_model(tmp_path):
    chain = FakeChain(tmp_path, "step", "export")
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, 1, 2])
        expected_hash = follower.outputs.export_hash
        (chain.state_directory / "model.safetensors").unlink()
        chain.apply_records(follower, [2])
        assert follower.outputs.export_hash == expected_hash != b""
        assert follower.releases.has_outputs(expected_hash)


def test_model_of_the_same_step_is_kept_after_a_rewind(workspace):
    workspace.run_cluster()
    directory = workspace.run_directory / "bank-000"
    expected = (directory / "model.safetensors").read_bytes()
    remove_directories(workspace, *SERVER_NAMES)
    with pytest.raises(NodeFailedError, match="The servers lack record"):
        workspace.run_cluster()
    approve_rewind(record_hash="00" * 32, run_directory=workspace.run_directory)
    write_silos(workspace.data_directory, create_table(sum(ROW_COUNTS), seed=1), ROW_COUNTS)
    workspace.run_cluster()
    assert (directory / "model.safetensors").read_bytes() != expected
    assert (directory / "model-before-rewind-6.safetensors").read_bytes() == expected


def test_empty_server_checks_the_head_of_a_silo_with_an_older_setup_version(tmp_path):
    async def admit_silo():
        pair = LedgerPair(tmp_path)
        await pair.restart()
        hello = mock.Mock(setup_version=2, head=SiloHead(5, 5, b"h" * 32))
        connection = mock.Mock(hello=hello, wait_closed=mock.AsyncMock())
        admission = SiloAdmission(mock.Mock(ledger=pair.ledgers[0]))
        try:
            await admission._admit_silo(mock.Mock(setup_version=SETUP_VERSION), connection)
        finally:
            pair.close()

    with pytest.raises(HaltError, match="The servers lack record 5"):
        asyncio.run(admit_silo())


def test_finished_silo_restores_its_validation_log(workspace):
    workspace.run_cluster()
    path = workspace.run_directory / "bank-000" / "validation.jsonl"
    path.unlink()
    workspace.run_cluster()
    assert path.exists()


def test_finished_silo_restores_an_earlier_line_of_its_validation_log(tmp_path):
    workspace = create_workspace(tmp_path, ROW_COUNTS, JOB | {"validation": {"interval": 2}})
    workspace.run_cluster()
    path = workspace.run_directory / "bank-000" / "validation.jsonl"
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join(lines[1:]))
    workspace.run_cluster()
    assert path.read_text().splitlines(keepends=True) == lines


def test_replica_of_an_earlier_run_does_not_halt_the_setup(workspace):
    workspace.run_cluster(replica_count=2)
    directory = workspace.run_directory
    remove_directories(workspace, *SERVER_NAMES, "bank-001", "bank-001.1")
    if not (directory / "bank-000.1" / "result.json").exists():  # The run ended without it.
        remove_directories(workspace, "bank-000.1")
        shutil.copytree(directory / "bank-000", directory / "bank-000.1")
    remove_directories(workspace, "bank-000")
    earlier_slot = read_current_slot(directory / "bank-000.1")
    assert workspace.run_cluster(replica_count=2)["steps"] == 6
    kept_directory = directory / f"earlier-run-{earlier_slot.run_id}" / "bank-000.1"
    assert read_current_slot(kept_directory) == earlier_slot
