"""A rewind that d26514a approved in the state directories, before any node used it."""

import pytest

from cluster.compatibility.archives import RUNS, extract_run
from cluster.compatibility.test_released_formats import approve_requested_rewind, check_run

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("name", ["d26514a/rewound", "d26514a/server_only_rewound"])
def test_pending_approval_needs_one_new_rewind(name, tmp_path):
    workspace, expected = extract_run(f"{name}_pending_approval", tmp_path), RUNS[name]
    approve_requested_rewind(workspace, "The servers lack record")
    workspace.run_cluster(stop_step=expected["stop_step"])
    check_run(workspace, expected["stop_digest"])
