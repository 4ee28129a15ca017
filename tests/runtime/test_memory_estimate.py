"""What the estimate behind the memory check covers."""

from pathlib import Path

import psutil
import pytest

from cluster_harness import create_workspace
from duotrain.errors import ConfigError
from duotrain.resources import MemoryLimits
from duotrain.runtime import memory
from duotrain.training.model import SplitModel
from fault_injection.runner import start_run
from scale_harness import create_job, list_layers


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


def test_estimate_of_a_silo_includes_the_material_of_a_loss_on_shares(monkeypatch):
    """A silo with 5,000 rows of such a batch was measured at 360 MB in one process."""
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[300 * 10**6] * 2))
    options = {"has_silo_layers": False, "loss": {"type": "focal"}, "batch_size": 16384}
    model = SplitModel(create_job(8, list_layers(1), **options))
    with pytest.raises(ConfigError, match=r"silo process needs about 0\.36 GB"):
        memory.check_process_memory(model, "silo", silo_count=4)
    memory.check_process_memory(model, "silo", silo_count=14)
    assert memory.limit_process_count(model, 4, is_requested=False, row_count=100) == 4
    assert memory.limit_process_count(model, 4, is_requested=False, row_count=2000) == 1


def test_silo_starts_only_the_child_processes_that_fit(monkeypatch):
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[500 * 10**6] * 2))
    model = SplitModel(create_job(64, list_layers(1024, 1024, 1), batch_size=8192))
    assert memory.limit_process_count(model, 16, is_requested=False) == 2
    assert memory.limit_process_count(model, 3, is_requested=True) == 3
    with pytest.raises(ConfigError, match="fewer --processes"):
        memory.limit_process_count(model, 16, is_requested=True)


@pytest.mark.cluster
@pytest.mark.xfail(reason="the estimate is a lower bound", raises=AssertionError, strict=False)
def test_estimate_covers_the_peak_of_a_silo(tmp_path):
    tables = {"training": {"batch_size": 256}, "model": {"server": list_layers(1024, 1024, 1)}}
    with start_run(create_workspace(tmp_path, (3000,), tables)) as run:
        run.advance_to(2)
        silo = psutil.Process(run.nodes["bank-000"].process.pid)
        status = Path(f"/proc/{silo.pid}/status").read_text()
        peak_bytes = 1024 * int(status.split("VmHWM:")[1].split()[0]) - silo.memory_info().shared
    assert memory.estimate_process_bytes(SplitModel(run.job), "silo") >= peak_bytes


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="one silo may hold most rows")
def test_estimate_of_a_worker_counts_the_window_of_every_silo(monkeypatch):
    job = create_job(64, list_layers(256, 256, 1), batch_size=65536)
    model = SplitModel(job, worker_count=1)
    limit_bytes = 2 * memory.estimate_process_bytes(model, "worker")
    monkeypatch.setattr(memory, "read_memory_limits", lambda: MemoryLimits(*[limit_bytes] * 2))
    memory.check_process_memory(model, "worker", silo_count=1)
    with pytest.raises(ConfigError, match="more workers"):
        memory.check_process_memory(model, "worker", silo_count=14)
