"""A node's state and health follow the commits, whatever its peers report."""

import time
from types import SimpleNamespace

import pytest

from duotrain.monitoring import monitor as monitor_module
from duotrain.monitoring.metrics_server import MAX_HEALTHY_WAIT_SECONDS, is_healthy


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=1.0, strftime=time.strftime, gmtime=time.gmtime)
    clock.time = clock.monotonic = lambda: clock.seconds
    monkeypatch.setattr(monitor_module, "time", clock)
    return clock


@pytest.fixture
def create_monitor(tmp_path, clock):
    def commit_steps(role, steps=range(1, 10)):
        monitor = monitor_module.Monitor("node", role, tmp_path, 100)
        monitor.set_state("training")
        for step in steps:
            clock.seconds += 1
            monitor.record_commit(step)
        return monitor

    return commit_steps


@pytest.mark.parametrize("later_steps", [[], [30], [30, 31], [30, 50]])
def test_silo_keeps_its_step_time_when_it_skips_to_a_checkpoint(create_monitor, clock, later_steps):
    monitor = create_monitor("silo", [*range(1, 10), *later_steps])
    clock.seconds += 7.9
    assert monitor.get_status().state == "training"
    clock.seconds += 0.2
    assert monitor.get_status().state == "waiting"


def test_reconnections_without_a_commit_are_unhealthy(create_monitor, clock):
    monitor = create_monitor("helper")
    for _ in range(int(MAX_HEALTHY_WAIT_SECONDS) + 1):
        assert is_healthy(monitor.get_status())
        monitor.set_state("connecting", ["orchestrator"])
        clock.seconds += 1
        monitor.set_state("training")
    assert not is_healthy(monitor.get_status())
    monitor.record_commit(10)
    assert is_healthy(monitor.get_status())
    assert monitor.get_status().state == "training"


def test_long_validation_is_not_overdue(create_monitor, clock):
    monitor = create_monitor("worker")
    monitor.set_state("training", detail="validating")
    clock.seconds += 1000
    for _ in range(2):
        assert monitor.get_status().state == "training"
        assert is_healthy(monitor.get_status())
        monitor.set_state("training")


@pytest.mark.parametrize(("role", "remedy"), [("silo", "--linger"), ("worker", "SIGTERM")])
def test_node_that_may_have_missed_the_end_gives_the_remedy(
    create_monitor, clock, role, remedy, capsys
):
    monitor = create_monitor(role)
    monitor.set_state("connecting", ["orchestrator"])
    assert monitor.get_status().detail == ""
    clock.seconds += 31
    assert remedy in monitor.get_status().detail
    monitor._record_long_wait()
    monitor._writer.write_files()
    assert remedy in capsys.readouterr().err
