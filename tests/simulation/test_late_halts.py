"""A node that is not connected when the run halts exits with the halt's reason too."""

import pytest

from duotrain.protocol.messages import FailedCheck, SiloHello
from simulation.disk_image import DiskImage
from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.test_standby_copy import damage_disk

REASON = "a weight is too large"


def halt_run(run):
    """Return the nodes' errors once the first has exited."""
    errors, silo = run.record_exits(), run.world.silos[0].process
    failure = FailedCheck(len(run.world.checker.reported_records) + 3, REASON)

    def report_failure():
        for connection in list(silo.connections):
            if isinstance(connection.peer.hello, SiloHello):
                connection.send(failure)

    silo.call_soon(report_failure)
    run.wait_until(lambda: errors)
    return errors


def wait_for_exits(run, errors):
    run.run_for(15, lambda: errors.keys() == run.nodes.keys())
    assert {name for name, error in errors.items() if REASON in error} == run.nodes.keys()


def begin_training(run):
    run.advance_by(3)
    run.wait_for_standbys(*(f"{name}.1" for name in SERVER_NAMES if f"{name}.1" in run.nodes))


@pytest.mark.parametrize("standby_names", [(), SERVER_NAMES], ids=len)
@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_worker_that_starts_late_gets_the_halt(server_name, standby_names):
    with start_run(standby_names=standby_names, worker_count=2) as run:
        begin_training(run)
        run.stop_node(name := f"{server_name}/worker-1")
        run.advance_by(3)
        errors = halt_run(run)
        run.run_for(2)
        run.restart_node(name)
        wait_for_exits(run, errors)


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_standby_that_starts_late_gets_the_halt(server_name):
    with start_run() as run:
        begin_training(run)
        run.stop_node(name := f"{server_name}.1")
        run.advance_by(3)
        errors = halt_run(run)
        run.run_for(2)
        run.restart_node(name)
        wait_for_exits(run, errors)


@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_halt_outlasts_the_loss_of_the_link_to_the_standby(server_name):
    with start_run(worker_count=2) as run:
        begin_training(run)
        run.stop_node(name := f"{server_name}/worker-1")
        run.advance_by(3)
        errors = halt_run(run)
        heal_links = run.cut_links([server_name], [f"{server_name}.1"])
        run.run_for(2)
        run.restart_node(name)
        run.run_for(2)
        heal_links()
        wait_for_exits(run, errors)


@pytest.mark.parametrize("standby_names", [(), SERVER_NAMES], ids=len)
@pytest.mark.parametrize("server_name", SERVER_NAMES)
def test_every_node_gets_the_halt_for_a_payload_that_neither_server_has(server_name, standby_names):
    """The coordinators of server_name have a corrupt copy, and the others an empty disk."""
    with start_run(standby_names=standby_names) as run:
        begin_training(run)
        run.lose_node("helper/worker-0", "pause")
        run.expect_stall(0.5)
        errors, run.observe_failover = run.record_exits(), lambda failover: None
        for node in run.world.coordinators:
            run.lose_node(node.name, "kill")
            if node.party_name == server_name:
                damage_disk(run, node.name, "setup payload")
            else:
                node.image = DiskImage()
        for name in "helper/worker-0", *(node.name for node in run.world.coordinators):
            run.restart_node(name)
        run.run_for(30, lambda: errors.keys() == run.nodes.keys())
        expected = "Neither server has an intact copy of payload"
        assert {name for name, error in errors.items() if expected in error} == run.nodes.keys()
