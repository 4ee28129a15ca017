"""validation.jsonl has each validation once, and a restart replays only those that it lacks."""

import asyncio
import errno
import json
import os

import numpy as np
import pytest
import tomli_w

from duotrain.config.job_file import parse_job
from duotrain.config.run_table import RunTable
from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.silos.record_stream import RecordDeliverySource, SiloLink
from duotrain.nn.metrics.summary import get_summary_size
from duotrain.protocol import messages
from duotrain.protocol.messages import SessionConfig
from duotrain.silo.state_files.validation_log import ValidationLog
from support.cluster_harness import SMALL_JOB
from support.follower_harness import FakeChain
from support.ledger_pair import STORAGE_KEYS, run_with_pair
from support.node_harness import RecordingConnection, wait_until


@pytest.fixture
def chain(tmp_path):
    return FakeChain(tmp_path, *["step", "validation"] * 3, "step")


def get_path(chain):
    return chain.state_directory / "validation.jsonl"


def read_steps(chain):
    return [json.loads(line)["step"] for line in get_path(chain).read_bytes().splitlines()]


def test_entry_is_durable_before_the_record_is_acknowledged(chain, monkeypatch):
    synced_sizes = {}

    def record_sync(descriptor):
        synced_sizes[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    monkeypatch.setattr(os, "fsync", record_sync)
    with chain.open_follower() as follower:
        for indexes in ([0, 1, 2], [3, 4]):
            chain.apply_records(follower, indexes)
            status = get_path(chain).stat()
            assert synced_sizes.get(status.st_ino) == status.st_size


@pytest.mark.parametrize("line_index", [1, 2])
def test_torn_entry_is_rewritten(chain, line_index):
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(7))
    lines = (content := get_path(chain).read_bytes()).splitlines()
    lines[line_index] = lines[line_index][:-20]
    get_path(chain).write_bytes(b"\n".join(lines))
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(7))
    assert get_path(chain).read_bytes() == content


def test_entry_with_a_changed_digit_is_rewritten(chain):
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(7))
    content = bytearray(expected := get_path(chain).read_bytes())
    content[content.index(b'"row_count":') + len(b'"row_count":')] ^= 1
    get_path(chain).write_bytes(content)
    with chain.open_follower() as follower:
        assert follower.validations.get_extent()[0] == 2
        chain.apply_records(follower, range(7))
    assert get_path(chain).read_bytes() == expected


def test_rewinding_silo_requests_every_validation(chain):
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(7))
    table = RunTable(None, 1, chain.entries[5].record.parent_hash.hex())
    configs = [SessionConfig([100], 1, 0, bytes(32), 0, b"", False, False)] * 2
    with chain.open_follower(table) as follower:
        assert follower.create_subscription(configs).validation_count == 0


def test_entry_is_written_once_the_disk_has_space(chain, monkeypatch):
    def fail_write(*arguments, **keywords):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with chain.open_follower() as follower:
        chain.apply_records(follower, range(4))
        with monkeypatch.context() as patch:
            patch.setattr(type(get_path(chain)), "open", fail_write)
            chain.apply_records(follower, [4])
        chain.apply_records(follower, [5])
    assert read_steps(chain) == [1, 2]


@pytest.mark.parametrize(
    ("logged_count", "expected_indexes"), [(2, [0, 6, 8]), (1, [0, 2, 4, 6, 8])]
)
@run_with_pair
async def test_replay_omits_the_logged_validations(pair, logged_count, expected_indexes):
    records = await pair.commit_kinds(*["step", "validation"] * 3, "step", "checkpoint")
    metrics = MetricsStore(pair.directories[0])
    source = RecordDeliverySource(pair.ledgers[0], STORAGE_KEYS[0], 0, True, metrics)
    link = SiloLink(RecordingConnection(), 0, source)
    applied = messages.Applied(-1, 0, False)
    subscription = messages.Subscribe(applied, 8, 0, logged_count, records[3].attempt)
    feed = asyncio.create_task(link.feed_records(subscription))
    await wait_until(lambda: any(item.record.index == 8 for item, _ in link.connection.sent))
    feed.cancel()
    assert [release.record.index for release, _ in link.connection.sent] == expected_indexes


def test_validation_replaces_that_of_a_lost_record_of_its_step(tmp_path):
    job = parse_job(tomli_w.dumps(SMALL_JOB))
    summary = np.zeros(get_summary_size(job), np.int64)
    for attempt_id, step in (b"a", 60), (b"b", 120), (b"c", 60), (b"d", 120):
        log = ValidationLog(job, tmp_path)
        log.add_entry(attempt_id, step, summary)
        log.write_entries()
    assert ValidationLog(job, tmp_path).get_extent() == (2, b"d")
