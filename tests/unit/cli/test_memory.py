"""A job that cannot fit into memory is refused at the start."""

import pytest

from duotrain.runtime import memory
from duotrain.system.resources import MemoryLimits, read_memory_limits
from support.cluster_harness import create_workspace

LARGE_JOB = {
    "model": {
        "silo": [{"type": "linear", "out_features": 2000}, {"type": "relu"}],
        "server": [
            {"type": "linear", "out_features": 2000},
            {"type": "relu"},
            {"type": "linear", "out_features": 1},
        ],
    },
    "training": {"optimizer": {"type": "adam"}},
}
SILO_OPTIONS = "--identity alpha --data data/bank-000.parquet --allow-gradient-sharing"


@pytest.fixture
def set_limits(create_consortium, tmp_path, monkeypatch):
    create_workspace(tmp_path, job=LARGE_JOB)
    create_consortium()
    return lambda *sizes: monkeypatch.setattr(
        memory, "read_memory_limits", lambda: MemoryLimits(*sizes)
    )


@pytest.mark.parametrize(
    "command",
    [
        "orchestrator --identity north --state-dir state",
        "helper --identity south --state-dir state",
        "worker --identity north --state-dir state",
        f"silo {SILO_OPTIONS} --state-dir state",
        "local job.toml --data-dir data --run-dir state",
    ],
    ids=lambda command: command.split()[0],
)
def test_job_above_the_limit_is_refused_with_the_figures(invoke, set_limits, command):
    set_limits(10**8, 9 * 10**7)
    error = invoke(*command.split()).get_error()
    assert "GB of memory for this job, and 0.09 of 0.10 GB are available" in error
    assert "smaller model" in error


def test_node_is_restartable_if_the_memory_is_only_in_use(invoke, set_limits):
    set_limits(10**11, 10**8)
    assert invoke("worker", "--identity", "north", "--state-dir", "state").exit_status == 75


@pytest.mark.parametrize("options", [SILO_OPTIONS, "--identity north"], ids=["silo", "server"])
@pytest.mark.parametrize(
    ("sizes", "expected_outcome"),
    [((10**8, 10**8), "failed"), ((10**11, 10**8), "warning"), ((10**11, 10**11), "ok")],
)
def test_check_reports_the_memory(invoke, set_limits, options, sizes, expected_outcome):
    set_limits(*sizes)
    output = invoke("check", "--offline", "--state-dir", "state", *options.split()).stdout
    rows = [line.split() for line in output.splitlines()]
    assert {row[0] for row in rows if row[1] == "memory"} == {expected_outcome}


@pytest.mark.parametrize(
    ("files", "expected_limits"),
    [
        ({}, (8192, 4096)),
        (
            {
                "proc/self/cgroup": "0::/service/node\n",
                "sys/fs/cgroup/service/node/memory.max": "max\n",
                "sys/fs/cgroup/service/memory.max": "3000\n",
                "sys/fs/cgroup/service/memory.stat": "anon 500\nfile 2400\n",
            },
            (3000, 2500),
        ),
        (
            {
                "proc/self/cgroup": "4:memory:/host/container\n1:cpu:/\n",
                "sys/fs/cgroup/memory/memory.limit_in_bytes": "6000\n",
                "sys/fs/cgroup/memory/memory.stat": "rss 1\ntotal_rss 1000\n",
            },
            (6000, 4096),
        ),
    ],
    ids=["no-cgroup", "version-2-ancestor", "version-1-container"],
)
def test_tightest_memory_limit_applies(tmp_path, files, expected_limits):
    assert read_memory_limits(tmp_path) is None
    meminfo = "MemTotal: 8 kB\nMemFree: 1 kB\nMemAvailable: 4 kB\nHugePages_Total: 0\n"
    for name, text in {"proc/meminfo": meminfo, **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert read_memory_limits(tmp_path) == expected_limits
