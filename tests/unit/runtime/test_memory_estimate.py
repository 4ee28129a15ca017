"""What the estimate behind the memory check covers."""

import weakref
from collections import Counter
from pathlib import Path
from unittest import mock

import psutil
import pytest

from duotrain.config.job_file import load_job, parse_job
from duotrain.data.synthetic.generator import divide_rows
from duotrain.data.synthetic.profiles import PROFILES, format_job
from duotrain.errors import ConfigError
from duotrain.mpc.server import ServerEngine
from duotrain.ring.prg import Seed, Stream
from duotrain.runtime import memory
from duotrain.system.resources import MemoryLimits
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import CHUNK_ROW_COUNT, CHUNK_WINDOW, split_evenly
from duotrain.training.row_memory import estimate_row_bytes, get_row_budget, plan_chunks
from support.cluster_harness import create_workspace, write_job
from support.fault_injection.runner import start_run
from support.scale_harness import create_job, list_layers


def test_worker_is_refused_if_its_share_of_the_batch_does_not_fit(monkeypatch):
    """A single worker of this job was measured at 723 MB."""
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[400 * 10**6] * 2))
    job = create_job(64, list_layers(256, 256, 1), batch_size=8192)
    with pytest.raises(ConfigError, match="more workers"):
        memory.check_process_memory(SplitModel(job, worker_count=1), "worker")
    memory.check_process_memory(SplitModel(job, worker_count=4), "worker")


@pytest.mark.cluster
def test_estimate_covers_a_silo_with_child_processes(tmp_path):
    workspace = create_workspace(tmp_path, (3000,), {"training": {"batch_size": 1024}})
    with start_run(workspace) as run:
        run.advance_to(1)
        silo = psutil.Process(run.nodes["bank-000"].process.pid)
        usages = [process.memory_info() for process in (silo, *silo.children())]
    used_bytes = sum(usage.rss - usage.shared for usage in usages)
    assert len(usages) > 1
    assert memory.estimate_silo_bytes(SplitModel(run.job), len(usages)) >= used_bytes


def test_estimate_of_a_silo_includes_the_material_of_its_rows(monkeypatch):
    """A silo with 5,000 rows of 77 KB each was measured at 360 MB in one process."""
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[300 * 10**6] * 2))
    options = {"has_silo_layers": False, "loss": {"type": "focal"}, "batch_size": 16384}
    model = SplitModel(create_job(8, list_layers(1350, 1), **options))
    with pytest.raises(ConfigError, match=r"silo process needs about 0\.\d+ GB"):
        memory.check_process_memory(model, "silo", silo_count=4)
    memory.check_process_memory(model, "silo", silo_count=14)


def test_silo_checks_its_memory_again_with_its_share_of_the_batch(monkeypatch):
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[300 * 10**6] * 2))
    options = {"has_silo_layers": False, "loss": {"type": "focal"}, "batch_size": 16384}
    model = SplitModel(create_job(8, list_layers(1350, 1), **options), worker_count=2)

    def count_processes(row_count):
        row_bytes = memory.estimate_silo_row_bytes(model, [row_count, 16384 - row_count], 0)
        return memory.limit_process_count(model, 4, is_requested=False, row_bytes=row_bytes)

    assert [count_processes(100), count_processes(1700)] == [4, 1]
    with pytest.raises(ConfigError, match="a smaller batch_size"):
        count_processes(5000)


def test_silo_starts_only_the_child_processes_that_fit(monkeypatch):
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[500 * 10**6] * 2))
    model = SplitModel(create_job(64, list_layers(1024, 1024, 1), batch_size=8192))
    assert memory.limit_process_count(model, 16, is_requested=False) == 2
    assert memory.limit_process_count(model, 2, is_requested=True) == 2
    with pytest.raises(ConfigError, match="fewer --processes"):
        memory.limit_process_count(model, 3, is_requested=True)


def test_finished_task_is_freed_without_a_garbage_collection():
    reference = weakref.ref(ServerEngine(0, 0, Stream(Seed.generate()), mock.Mock()))
    assert reference() is None


def read_peak_bytes(node):
    """Return the peak resident size, without the library pages that processes share."""
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    shared_bytes = psutil.Process(node.process.pid).memory_info().shared
    return 1024 * int(status.split("VmHWM:")[1].split()[0]) - shared_bytes


@pytest.mark.cluster
def test_estimate_covers_the_peak_of_a_silo(tmp_path):
    tables = {"training": {"batch_size": 256}, "model": {"server": list_layers(1024, 1024, 1)}}
    with start_run(create_workspace(tmp_path, (3000,), tables)) as run:
        run.advance_to(2)
        peak_bytes = read_peak_bytes(run.nodes["bank-000"])
    assert memory.estimate_process_bytes(SplitModel(run.job), "silo") >= peak_bytes


def count_rows_in_progress(model, kind, row_counts, weights=()):
    """Return the most rows that any worker can have in progress, and the plan."""
    topology, totals = model.get_topology(row_counts, weights), Counter()
    plan = plan_chunks(model, kind, CHUNK_ROW_COUNT, topology, row_counts)
    for pairs, row_count in zip(topology.routes, row_counts, strict=True):
        for pair, span in zip(pairs, split_evenly(row_count, len(pairs)), strict=True):
            for worker in enumerate(pair):
                totals[worker] += min(span.stop - span.start, plan.row_count * plan.window_size)
    return max(totals.values()), plan


@pytest.mark.parametrize("kind", ["step", "validation"])
@pytest.mark.parametrize(
    ("worker_count", "weights"), [(1, ()), (4, ()), (4, [[1, 1, 1, 1], [4, 1, 0, 0]])]
)
@pytest.mark.parametrize(
    "row_counts",
    [[65536], [4096] * 16, [65536 - 13 * 50] + [50] * 13, divide_rows(14, 65536).tolist()],
    ids=["one", "equal", "dominant", "uneven"],
)
def test_estimate_of_a_worker_counts_the_window_of_every_silo(
    row_counts, worker_count, weights, kind
):
    model = SplitModel(create_job(64, list_layers(256, 256, 1), batch_size=65536), worker_count)
    row_count, _ = count_rows_in_progress(model, kind, row_counts, weights)
    assert min(0.75 * get_row_budget(model, kind), 4096) <= row_count <= get_row_budget(model, kind)
    estimate = memory.estimate_process_bytes(model, "worker", len(row_counts))
    assert 2 * row_count * estimate_row_bytes(model, kind) < estimate < 2.5e9


@pytest.mark.parametrize("worker_count", [1, 8])
@pytest.mark.parametrize("silo_count", [1, 14, 1000])
def test_budget_does_not_limit_a_step_of_the_benchmark_layers(silo_count, worker_count):
    model = SplitModel(create_job(512, list_layers(128, 1)), worker_count)
    _, plan = count_rows_in_progress(model, "step", divide_rows(silo_count, 4096).tolist())
    assert plan == (CHUNK_ROW_COUNT, CHUNK_WINDOW)


@pytest.mark.cluster
def test_step_in_chunks_that_the_budget_limits_gives_the_reference_result(tmp_path):
    """One of the two workers serves the large bank's only route."""
    job = {"model": {"server": list_layers(4096, 1)}, "training": {"steps": 2, "batch_size": 400}}
    workspace = create_workspace(tmp_path, (380, 20), job)
    model = SplitModel(load_job(workspace.job_path), worker_count=2)
    assert get_row_budget(model, "step") < 380
    result, expected = workspace.run_cluster(worker_count=2), workspace.run_reference()
    assert result["model_digest"] == expected["model_digest"]


CLASSES = {"server": list_layers(128), "loss": {"type": "cross_entropy"}}
EMBEDDING = {"merchant": {"buckets": 250_000, "embedding_dim": 16}}


@pytest.mark.parametrize(
    ("tables", "peak_megabytes"),
    [
        ({"model": CLASSES, "validation": {"interval": 1}}, {"helper": 280, "silo": 99}),
        ({"data": {"categorical": EMBEDDING}}, {"helper": 255, "worker": 345, "silo": 501}),
    ],
    ids=["validations", "embedding"],
)
def test_estimate_covers_the_measured_peaks(tmp_path, tables, peak_megabytes):
    """journal/bugs/estimates-omit-validations.md has the measurements."""
    write_job(tmp_path / "job.toml", tables)
    model = SplitModel(load_job(tmp_path / "job.toml"))
    for role, megabytes in peak_megabytes.items():
        assert megabytes <= memory.estimate_process_bytes(model, role) / 1e6 <= 2 * megabytes


def test_estimate_covers_the_measured_use_of_many_silos(monkeypatch):
    """journal/bugs/memory-check-omits-the-silo-count.md has the measurements."""
    job = parse_job(format_job("many-silos", PROFILES["many-silos"], 7, 100), "job")
    model = SplitModel(job, 10, has_many_silos=True)
    assert memory.estimate_process_bytes(model, "orchestrator", 1000) >= 310e6
    for gigabytes, silo_count in (54.3, 800), (66.5, 1000):
        limits = MemoryLimits(*[int(gigabytes * 1e9)] * 2)
        monkeypatch.setattr(memory, "read_memory_limits", lambda limits=limits: limits)
        with pytest.raises(ConfigError, match=f"a local run with {silo_count} silo"):
            memory.check_local_memory(model, silo_count)
    memory.check_local_memory(model, 800)
