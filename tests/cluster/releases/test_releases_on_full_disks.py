"""A silo whose disk was full must still remember a release."""

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.silo.state_files.release_store import RELEASE_FILE_NAME, ReleaseStore
from support.release_harness import REFUSING_NAME, create_private_run

pytestmark = pytest.mark.cluster


def test_silo_stores_its_release_once_it_has_space_but_no_server(tmp_path):
    with create_private_run(tmp_path) as run:
        for name in SERVER_NAMES:
            run.nodes[name].flags["steps"] = 4
        run.start_nodes(*run.nodes)
        run.advance_to(3)
        (flag_path := run.control.get_full_flag_path(REFUSING_NAME)).touch()
        run.control.set_step_limit(None)
        run.wait_for_output(REFUSING_NAME, f"{RELEASE_FILE_NAME} is full")
        run.stop_nodes(*SERVER_NAMES)
        run.wait_until_awaited("orchestrator", "bank-000")
        flag_path.unlink()
        directory = run.get_state_directory(REFUSING_NAME)
        assert run.wait_until(lambda: ReleaseStore(directory).release, "retried write").step == 4
