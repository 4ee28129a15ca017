"""The audit and the fingerprint log. test_recovery.py audits damaged chains and payloads."""

import asyncio
import shutil
from contextlib import closing

import pytest

from duotrain.audit.log_audit import audit_directories
from duotrain.commit.fingerprints import (
    FINGERPRINT_FILE_NAME,
    SeedFingerprintLog,
    read_fingerprints,
)
from duotrain.commit.history import read_history
from duotrain.errors import StorageError
from duotrain.storage.state_directory import DirectoryLock
from support.fsync_recorder import FsyncRecorder
from support.ledger_pair import execute_sql, run_with_pair
from support.node_harness import wait_until


@run_with_pair
async def test_a_running_pair_passes(pair):
    async def train():
        for _ in range(20):
            *_, checkpoint = await pair.commit_kinds("step", "step", "checkpoint")
            await asyncio.gather(*(ledger.prune(checkpoint.index) for ledger in pair.ledgers))

    training = asyncio.create_task(train())
    while not training.done():
        assert (await asyncio.to_thread(audit_directories, pair.directories)).findings == []
    await training
    result = audit_directories(pair.directories * 2)
    assert (result.chain_count, result.record_count, result.committed_step) == (2, 61, 40)


@run_with_pair
async def test_a_repeated_attempt_is_found(pair):
    await pair.commit_kinds("step")
    attempt = pair.ledgers[0].get_record(0).attempt
    await pair.commit_record(await pair.stage_record("step", attempt=attempt))
    findings = audit_directories(pair.directories).findings
    assert {finding.check for finding in findings} == {"randomness"}


@pytest.mark.parametrize("second_name", ["first", "second"])
def test_a_repeated_seed_is_found(tmp_path, request, second_name):
    directories = [tmp_path / "first", tmp_path / second_name]
    with (
        closing(SeedFingerprintLog(directories[0])) as first,
        closing(SeedFingerprintLog(directories[1])) as second,
    ):
        for directory in set(directories):
            (directory / "head.v1").touch()
            request.addfinalizer(DirectoryLock(directory).release)  # As in a silo's setup.
        seeds = [log.generate_seed() for log in (first, second, first)]
        result = audit_directories(directories)
        assert (result.findings, result.fingerprint_count) == ([], 3)
        second.append_seed(seeds[0])
    (finding,) = audit_directories(directories).findings
    assert seeds[0].get_fingerprint().hex() in finding.message


def test_a_torn_entry_hides_no_other_and_no_seed_is_stored(tmp_path):
    path = tmp_path / FINGERPRINT_FILE_NAME
    path.write_bytes(b"0123abc")
    with closing(SeedFingerprintLog(tmp_path)) as log:
        seed = log.generate_seed()
    assert read_fingerprints(path).tobytes() == seed.get_fingerprint()
    assert seed.key.hex()[:32] not in path.read_text()


def test_a_directory_without_evidence_does_not_pass(tmp_path):
    assert [finding.check for finding in audit_directories([tmp_path]).findings] == ["directory"]
    with pytest.raises(StorageError, match="orchestrator or the helper"):
        read_history(tmp_path)


@run_with_pair
async def test_an_unconfirmed_record_that_conflicts_with_a_confirmed_one_is_found(pair):
    pair.close()
    replaced_orchestrator = pair.directories[0]
    copies = [shutil.copytree(path, path.with_suffix(".copy")) for path in pair.directories]
    for directories in pair.directories, copies:
        pair.directories = directories
        await pair.restart()
        await pair.commit_kinds("step")
    execute_sql(replaced_orchestrator, "UPDATE records SET is_confirmed = 0 WHERE record_index = 1")
    findings = audit_directories([replaced_orchestrator, copies[1]]).findings
    assert [finding.check for finding in findings] == ["agreement"]


def test_a_fingerprint_becomes_durable_while_the_node_runs(tmp_path, monkeypatch):
    recorder = FsyncRecorder(monkeypatch, tmp_path)

    async def log_seeds():
        with closing(SeedFingerprintLog(tmp_path)) as log:
            for _ in range(3):
                log.generate_seed()
                await wait_until(lambda: recorder.is_durable(tmp_path / FINGERPRINT_FILE_NAME))

    asyncio.run(log_seeds())
