"""The procedures of docs/standby-coordinators.md leave a run that passes its audit."""

import pytest
from msgspec.structs import replace

from duotrain.config.consortium import load_consortium, write_consortium
from support.deployment_harness import SERVERS, create_deployment

pytestmark = pytest.mark.cluster

STANDBY_NAMES = "north-standby", "south-standby"


@pytest.fixture
def deployment(tmp_path):
    with create_deployment(tmp_path, has_standbys=True) as deployment:
        deployment.start_nodes(*(name for name in deployment.commands if name not in STANDBY_NAMES))
        deployment.train_steps()
        deployment.start_nodes(*STANDBY_NAMES)
        for name in STANDBY_NAMES:
            deployment.wait_for_status(name, lambda status: status.committed_step >= 10)
        yield deployment


def test_stopped_coordinator_passes_the_audit_after_its_standby_continued_alone(deployment):
    deployment.stop_nodes("north", "north-standby")
    del deployment.commands["north"]
    consortium = load_consortium(deployment.directory / "consortium.toml")
    server = consortium.orchestrator
    server = replace(server, address=server.standby, standby=None)
    write_consortium(deployment.directory / "own.toml", replace(consortium, orchestrator=server))
    deployment.commands["north-standby"] = "orchestrator --identity north --consortium own.toml"
    deployment.start_nodes("north-standby")
    deployment.train_steps()
    deployment.check_run(deployment.end_early(), "north-standby")


def test_late_bank_gets_the_model_after_a_coordinator_lost_its_disk(deployment):
    step = deployment.end_early()
    deployment.run_shell("rm -r state/south state/beta")
    deployment.start_nodes(*SERVERS, *STANDBY_NAMES, options="--linger 3600")
    for name in *SERVERS, *STANDBY_NAMES:
        deployment.wait_for_status(
            name, lambda x: x.committed_step == step and x.state in ("standby", "finishing")
        )
    deployment.start_nodes("beta")
    deployment.wait_for_exit("beta")
    deployment.stop_nodes()
    deployment.check_run(step)
