"""A server with an empty disk compares a replica's stored failure with the synchronized chain."""

import pytest
from msgspec.structs import replace

from duotrain.coordinator.silo_admission import SiloAdmission
from duotrain.protocol.messages import FailedCheck
from simulation.disk_image import DiskImage
from simulation.scripted import start_run


@pytest.mark.parametrize("name", ["orchestrator", "helper"])
@pytest.mark.parametrize("has_other_data", [True, False])
def test_emptied_server_takes_only_a_failure_of_its_run(monkeypatch, name, has_other_data):
    serve_silo, connections = SiloAdmission.serve_silo, []
    other_name = "helper" if name == "orchestrator" else "orchestrator"

    async def serve_failed_replica(admission, connection):
        """The first hello has a failure, and its connection closes before the synchronization."""
        if not connections:
            connections.append(connection)
            hello = replace(connection.hello, failed_check=FailedCheck(1, "injected failure"))
            connection.hello = replace(hello, table_digest=bytes(32)) if has_other_data else hello
            connection.close()
        await serve_silo(admission, connection)

    with start_run() as run:
        run.advance_by(4)
        run.stop_node(other_name)
        run.stop_node(name)
        node = run.nodes[name]
        node.image, node.has_finished = DiskImage(), False
        monkeypatch.setattr(SiloAdmission, "serve_silo", serve_failed_replica)
        run.world.start_node(node)
        run.wait_until(lambda: connections)
        run.restart_node(other_name)
        if has_other_data:
            run.advance_by(4)
            assert not node.monitor.totals.event_counts["failed_check"]
        else:
            with pytest.raises(AssertionError, match=r"failed: RangeError.*injected failure"):
                run.advance_by(4)
