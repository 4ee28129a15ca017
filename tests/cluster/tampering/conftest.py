import multiprocessing.forkserver
import os
from pathlib import Path

import pytest

from cluster.tampering.runner import Runner, compute_once


@pytest.fixture(scope="session")
def get_runner(tmp_path_factory):
    """Return a function of a deployment and a straggler policy. It creates each Runner once."""
    directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        directory = directory.parent

    def get_shared_runner(deployment, policy="wait"):
        runner_directory = directory / f"tampering-{deployment.name}-{policy}"
        return compute_once(runner_directory, lambda path: Runner(path, deployment, policy))

    with pytest.MonkeyPatch.context() as patch:  # The fork server inherits the environment.
        patch.setenv("OPENBLAS_NUM_THREADS", "1")
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
        multiprocessing.set_forkserver_preload(["cluster.tampering.preload"])
        multiprocessing.forkserver.ensure_running()
    return get_shared_runner
