"""Which silos a coordinator admits, and which it awaits at the start of a session."""

import resource

import pytest

from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.runtime.open_files import BASE_FILE_COUNT
from simulation.scripted import start_run
from simulation.test_failover import remove_delay_outliers  # noqa: F401


@pytest.mark.parametrize("name", ["orchestrator", "helper"])
def test_reconnection_does_not_wait_for_a_deferred_bank_that_is_ahead(name):
    with start_run(straggler_policy="defer") as run:
        run.advance_by(4)
        run.stop_node("bank-001.0")
        run.advance_by(30)  # The other banks fill in.
        run.restart_node("bank-001.0")
        records = run.world.checker.reported_records
        run.wait_until(lambda: records[-1].kind == "step" and records[-1].row_counts[1])
        run.stop_node("bank-000.0")
        run.wait_until(lambda: records[-1].kind == "step" and not records[-1].row_counts[0])
        assert records[-1].debts[0] < 0
        run.restart_node(name)
        run.advance_by(3, 3)


def test_standby_is_refused_if_it_exceeds_the_limit_on_open_files(monkeypatch):
    """The limit covers one worker, three silos and one standby."""
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (BASE_FILE_COUNT + 3 + 3 + 1,) * 2)
    with start_run(replica_counts=(1, 1, 3)) as run:
        run.advance_by(8)
        replicas = [node for name, node in run.nodes.items() if name.startswith("bank-002")]
        run.run_for(2)
        assert sum(node.monitor.committed_step > 0 for node in replicas) == 2
        run.stop_node(next(node.name for node in replicas if node.monitor.committed_step))
        run.advance_by(4)
        run.wait_until(lambda: all(node.monitor.committed_step for node in replicas))


def test_limit_on_open_files_counts_the_role_connections_of_spare_replicas(monkeypatch):
    """The limit covers one worker, and two connections each of three silos and one spare."""
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (BASE_FILE_COUNT + 3 + 2 * 4,) * 2)
    with start_run(replica_counts=(1, 1, 3), standby_names=("orchestrator", "helper")) as run:
        run.advance_by(8)
        run.run_for(2)
        replicas = [node for name, node in run.nodes.items() if name.startswith("bank-002")]
        assert sum(node.monitor.committed_step > 0 for node in replicas) == 2


@pytest.mark.parametrize(
    ("name", "server_name", "timeout_seconds"),
    [("bank-002.1", "orchestrator", 3), ("bank-002.0", "helper", 20)],
)
def test_servers_that_admit_different_replicas_agree_on_one(
    monkeypatch, name, server_name, timeout_seconds
):
    """The limit covers no standby, and each replica of bank-002 first reaches another server.

    The link from name to server_name stays cut. Only replica 1 must await the other's timeout.
    """
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (BASE_FILE_COUNT + 3 + 3,) * 2)
    with start_run(replica_counts=(1, 1, 2)) as run:
        run.cut_link("bank-002.0", "helper")
        run.cut_link("bank-002.1", "orchestrator")
        run.run_for(1)
        run.world.network.blocked_until.clear()
        run.cut_link(name, server_name)
        run.advance_by(4, timeout_seconds)


def test_evicted_replica_does_not_evict_its_successor_on_a_slow_link(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (BASE_FILE_COUNT + 3 + 3,) * 2)
    with start_run(replica_counts=(1, 1, 2)) as run:
        add_link, network, links = SiloRegistry._add_link, run.world.network, []

        def record_link(registry, link):
            add_link(registry, link)
            if link.hello.replica_index:  # Its Subscribe takes 3 s.
                network.blocked_until["bank-002.1", "orchestrator"] = network.scheduler.now + 3
                links.append(link)

        network.timeout_seconds = 6.0
        run.cut_link("bank-002.0", "helper")
        run.stop_node("bank-002.1")
        run.run_for(6)
        monkeypatch.setattr(SiloRegistry, "_add_link", record_link)
        run.restart_node("bank-002.1")
        run.wait_until(lambda: len(links) == 2)
        run.restart_node("bank-002.0")
        run.advance_by(4)
        assert [link.connection.is_closed for link in links] == [False, False]


def test_servers_that_admit_standbys_of_different_banks_agree_on_one(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda kind: (BASE_FILE_COUNT + 3 + 3 + 1,) * 2)
    unreachable_servers = {"bank-001.1": "helper", "bank-002.1": "orchestrator"}
    with start_run(replica_counts=(1, 2, 2)) as run:
        for name in unreachable_servers:
            run.stop_node(name)
        run.advance_by(2)
        for name, server_name in unreachable_servers.items():
            run.cut_link(name, server_name)
            run.restart_node(name)
        run.run_for(1)
        run.world.network.blocked_until.clear()
        run.cut_link("bank-002.1", "orchestrator")
        run.wait_until(lambda: run.nodes["bank-001.1"].monitor.committed_step, 3)
        assert run.list_aborts() == []
