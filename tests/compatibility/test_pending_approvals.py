"""A rewind that d26514a approved in the state directories, before any node used it."""

import re

import pytest

from cluster_harness import run_cli
from compatibility.archives import RUNS, extract_run
from compatibility.test_released_formats import check_run
from duotrain.launcher.supervisor import NodeFailedError

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("name", ["d26514a/rewound", "d26514a/server_only_rewound"])
def test_pending_approval_needs_one_new_rewind(name, tmp_path):
    workspace, expected = extract_run(f"{name}_pending_approval", tmp_path), RUNS[name]
    cause = "rewind of this private run" if "server_only" in name else "The servers lack record"
    with pytest.raises(NodeFailedError, match=cause) as halt:
        workspace.run_cluster()
    arguments = re.search(r"`duotrain (rewind .*?)`", str(halt.value))[1].split()
    assert run_cli(*arguments, "--run-dir", workspace.run_directory).returncode == 0
    workspace.run_cluster(stop_step=expected["stop_step"])
    check_run(workspace, expected["stop_digest"])
