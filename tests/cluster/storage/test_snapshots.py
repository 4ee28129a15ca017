"""A restarted silo resumes from its local snapshot, unless that may be wrong."""

import itertools
import re
import shutil
import time

import pytest

from duotrain.silo.state_files.snapshots import MIN_INTERVAL_SECONDS, SLOT_FILE_NAME
from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

SILO = "bank-000"
SERVERS = ("orchestrator", "helper")
SLOT_FILE_NAMES = [SLOT_FILE_NAME.format(index) for index in range(2)]
JOB = {
    "data": {"validation_fraction": 0.2},
    "model": {
        "silo": [{"type": "linear", "out_features": width} for width in (64, 128)],
        "server": [{"type": "linear", "out_features": 1}],
    },
    "training": {
        "steps": 30,
        "checkpoint_interval": 20,
        "optimizer": {"type": "sgd", "lr": 0.001, "momentum": 0.9},
    },
    "validation": {"interval": 9},
}


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, (300, 100), JOB)


def write_snapshots(run, first_step):
    """Advance until both slots have been written, and return their paths."""
    paths = [run.get_state_directory(SILO) / name for name in SLOT_FILE_NAMES]
    for step in itertools.count(first_step):
        run.advance_to(step)
        time.sleep(MIN_INTERVAL_SECONDS)
        if all(path.exists() and path.stat().st_size for path in paths):
            break
    return paths


def list_accepted_kinds(run):
    """Return the kinds of the records that the silo's current process has accepted."""
    process_id = run.nodes[SILO].process.pid
    events = run.control.find_events(node=SILO, event="accept", process_id=process_id)
    return [event["kind"] for event in events]


@pytest.mark.parametrize(
    ("damaged_names", "first_kind"),
    [
        ((), "snapshot"),
        (SLOT_FILE_NAMES[1:], "snapshot"),
        (SLOT_FILE_NAMES, "setup"),
        (("head.v1",), "setup"),
    ],
)
def test_silo_resumes_from_an_intact_snapshot(workspace, damaged_names, first_kind):
    with start_run(workspace) as run:
        paths = write_snapshots(run, first_step=3)
        assert paths[0].stat().st_mode & 0o777 == 0o600
        with run.take_offline(SILO):
            for name in damaged_names:
                path = run.get_state_directory(SILO) / name
                path.write_bytes(bytes(8) + path.read_bytes()[8:][:100])
        run.finish_and_verify()
        assert list_accepted_kinds(run)[0] == first_kind


def test_snapshot_older_than_the_pruned_log_is_followed_by_the_checkpoint(workspace):
    with start_run(workspace) as run:
        paths = write_snapshots(run, first_step=3)
        contents = [path.read_bytes() for path in paths]
        run.advance_to(25)
        with run.take_offline(SILO):
            for path, content in zip(paths, contents, strict=True):
                path.write_bytes(content)
        run.finish_and_verify()
        kinds = [kind for kind in list_accepted_kinds(run) if kind != "validation"]
        assert kinds[:2] == ["snapshot", "checkpoint"]


def test_snapshots_of_rewound_steps_are_not_used(workspace, tmp_path):
    with start_run(workspace) as run:
        run.advance_to(1)
        with run.take_offline(*SERVERS):
            for name in SERVERS:
                shutil.copytree(run.get_state_directory(name), tmp_path / "backup" / name)
        write_snapshots(run, first_step=4)
        run.stop_nodes(*run.nodes)
        for name in SERVERS:
            shutil.rmtree(run.get_state_directory(name))
            shutil.copytree(tmp_path / "backup" / name, run.get_state_directory(name))
        run.start_nodes(*SERVERS, SILO)
        message = run.expect_failures(*SERVERS, SILO)[0]
        run.approve_rewind(re.search(r"--to (\w+)", message)[1])
        run.start_nodes(*run.nodes)
        run.finish_and_verify(checks_history=False)
        assert list_accepted_kinds(run)[0] == "setup"
