"""A bank keeps its progress through a lost connection, in the chain's download and the replay."""

import asyncio
from types import SimpleNamespace

import pytest

from cluster.compatibility.archives import extract_archive
from duotrain.commit.silo_head import read_current_slot
from duotrain.config.consortium import load_consortium
from duotrain.config.job_file import load_job
from duotrain.net.errors import ConnectionClosed
from duotrain.verification import chain
from duotrain.verification.messages import ChainPart
from duotrain.verification.snapshots import MAX_INTERVAL_STEPS, SnapshotStore
from support.cluster_harness import write_job


class FakeEndpoint:
    """Only the server `name` is up. Each connection ends after `part_size` records."""

    def __init__(self, name, records, part_size):
        self.name, self.records, self.part_size = name, records, part_size
        self.download, self.connection_states = None, []

    async def connect(self, address, name, hello):
        if name != self.name:
            await asyncio.Event().wait()
        parts = [ChainPart(self.records[hello.head_index :: -1][: self.part_size])]

        async def receive():
            self.connection_states.append(self.download.is_connected)
            assert len(self.connection_states) <= len(self.records)
            if not parts:
                raise ConnectionClosed("reset")
            return parts.pop(), None

        return SimpleNamespace(receive=receive, close=lambda: None)


@pytest.mark.parametrize("name", ["orchestrator", "helper"])
def test_download_continues_from_either_server_and_counts_as_a_connection(
    name, tmp_path, monkeypatch
):
    monkeypatch.setattr(chain, "HELPER_DELAY_SECONDS", 0)
    extract_archive("d26514a/sgd", tmp_path)
    run = tmp_path / "run"
    records = chain.read_encoded_records(run / name)

    def fetch_chain(part_size):
        endpoint = FakeEndpoint(name, records, part_size)
        endpoint.download = chain.ChainDownload(endpoint, read_current_slot(run / "bank-000").head)
        result = asyncio.run(
            endpoint.download.fetch_chain(load_consortium(run / "consortium.toml"))
        )
        assert set(endpoint.connection_states) == {True}
        return result

    assert fetch_chain(3) == fetch_chain(len(records))


def test_small_sparse_table_keeps_the_snapshot_interval(tmp_path):
    column = {"buckets": 100_000, "embedding_dim": 1, "sparse": True}
    training = {"optimizer": {"type": "sgd", "lr": 0.1}}
    write_job(
        tmp_path / "job.toml", {"data": {"categorical": {"card": column}}, "training": training}
    )
    store = SnapshotStore(tmp_path, load_job(tmp_path / "job.toml"), b"head")
    assert any(map(store.is_due, range(1, MAX_INTERVAL_STEPS + 1)))
