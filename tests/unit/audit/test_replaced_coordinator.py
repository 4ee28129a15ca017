"""The audit of a coordinator that its standby replaced while it was down."""

import shutil
import sqlite3
from contextlib import closing

import msgspec
import pytest

from duotrain.audit.log_audit import read_evidence
from duotrain.audit.run_audit import audit_run
from duotrain.audit.signing import write_evidence_file
from duotrain.commit import standby_marker
from duotrain.commit.fingerprints import FINGERPRINT_FILE_NAME, SeedFingerprintLog
from duotrain.commit.persistence import queries
from duotrain.monitoring.monitor import Monitor
from support.ledger_pair import execute_sql, run_with_pair


async def write_status(directory, party_name, replica_index):
    async with Monitor(party_name, party_name, directory, 10, replica_index=replica_index):
        pass


async def replace_orchestrator(pair, own_step_count=0, common_step_count=1):
    """Return the replaced coordinator's directory, with `own_step_count` steps of a fork."""
    await pair.commit_kinds(*["step"] * common_step_count)
    pair.close()
    replaced_directory = pair.directories[0]
    copies = [shutil.copytree(path, path.with_suffix(".copy")) for path in pair.directories]
    for directories, step_count in (pair.directories, own_step_count), (copies, 3):
        pair.directories = directories
        await pair.restart()
        await pair.commit_kinds(*["step"] * step_count)
    pair.close()
    (replaced_directory / FINGERPRINT_FILE_NAME).write_bytes(b"")
    await write_status(replaced_directory, "orchestrator", 0)
    await write_status(copies[0], "orchestrator", 1)
    await write_status(copies[1], "helper", 1)
    return replaced_directory


def list_failed_checks(*directories):
    """Return the checks that fail, which are the same for directories and an evidence file."""
    path = directories[0].with_suffix(".json")
    write_evidence_file(directories, path)
    directory_checks, file_checks = (
        {finding.check for finding in audit_run(read_evidence(paths)).findings}
        for paths in (directories, [path])
    )
    assert directory_checks == file_checks
    return directory_checks


@run_with_pair
async def test_shorter_chain_passes_only_with_the_chain_of_the_successor(pair):
    replaced_directory = await replace_orchestrator(pair)
    assert list_failed_checks(replaced_directory, *pair.directories) == set()
    assert list_failed_checks(replaced_directory, pair.directories[1]) == {"agreement"}


@run_with_pair
async def test_coordinator_that_was_replaced_before_its_first_record_adds_its_seeds(pair):
    replaced_directory = await replace_orchestrator(pair)
    for path in replaced_directory.glob("chain.sqlite*"):
        path.unlink()
    with closing(SeedFingerprintLog(replaced_directory)) as log:
        seed = log.generate_seed()
        assert list_failed_checks(replaced_directory, *pair.directories) == set()
        assert list_failed_checks(replaced_directory, pair.directories[1]) == {"directory"}
        log.append_seed(seed)
    assert list_failed_checks(replaced_directory, *pair.directories) == {"randomness"}


@run_with_pair
async def test_shorter_chain_of_the_same_replica_is_found(pair):
    replaced_directory = await replace_orchestrator(pair)
    await write_status(replaced_directory, "orchestrator", 1)
    assert list_failed_checks(replaced_directory, *pair.directories) == {"agreement"}


@run_with_pair
async def test_record_that_the_successor_discarded_is_found_only_if_confirmed(pair):
    replaced_directory = await replace_orchestrator(pair, own_step_count=1)
    assert list_failed_checks(replaced_directory, *pair.directories) == {"silo_head"}
    execute_sql(replaced_directory, "UPDATE records SET is_confirmed = 0 WHERE record_index = 2")
    assert list_failed_checks(replaced_directory, *pair.directories) == set()


def mark_uncopied_records(directory, stop_index):
    """Release 0.3.0 stored the setup record and the newest records before the others."""
    with closing(sqlite3.connect(directory / "chain.sqlite")) as connection, connection:
        content = msgspec.msgpack.encode((1, stop_index))
        queries.update_metadata(connection, queries.UNCOPIED_INDEXES_NAME, content)


@run_with_pair
async def test_coordinator_that_was_replaced_during_a_backfill_passes(pair):
    replaced_directory = await replace_orchestrator(pair, common_step_count=4)
    execute_sql(replaced_directory, "DELETE FROM records WHERE record_index IN (1, 2)")
    assert list_failed_checks(replaced_directory, *pair.directories) == {"chain"}
    mark_uncopied_records(replaced_directory, 3)
    assert list_failed_checks(replaced_directory, *pair.directories) == set()
    assert list_failed_checks(replaced_directory, pair.directories[1]) == {"chain"}


@pytest.mark.parametrize(
    ("own_step_count", "deleted_index", "expected_check"),
    [(1, 1, "silo_head"), (0, 0, "chain"), (0, 3, "chain")],
)
@run_with_pair
async def test_backfill_hides_no_fork_and_no_missing_record(
    pair, own_step_count, deleted_index, expected_check
):
    replaced_directory = await replace_orchestrator(pair, own_step_count, common_step_count=4)
    mark_uncopied_records(replaced_directory, 3)
    execute_sql(replaced_directory, f"DELETE FROM records WHERE record_index = {deleted_index}")
    assert list_failed_checks(replaced_directory, *pair.directories) == {expected_check}


def test_each_change_of_the_standby_marker_is_durable(tmp_path, monkeypatch):
    synced_states = []
    monkeypatch.setattr(
        standby_marker,
        "sync_path",
        lambda path: synced_states.append(standby_marker.is_standby_directory(path)),
    )
    for is_standby in False, True, True, False:
        standby_marker.set_standby_marker(tmp_path, is_standby)
    assert synced_states == [True, False]


@run_with_pair
async def test_seeds_of_a_server_count_at_either_coordinator(pair):
    """A coordinator that becomes active after the last record creates no seed."""
    replaced_directory = await replace_orchestrator(pair)
    paths = [directory / FINGERPRINT_FILE_NAME for directory in pair.directories]
    shutil.copy(paths[0], replaced_directory)
    for path in paths:
        path.write_bytes(b"")
    assert list_failed_checks(replaced_directory, *pair.directories) == set()
    assert list_failed_checks(*pair.directories) == {"directory"}
