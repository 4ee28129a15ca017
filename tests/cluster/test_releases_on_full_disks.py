"""A node whose disk was full must still remember a release."""

import shutil
import time

import pytest

from duotrain.commit.record import SERVER_NAMES
from duotrain.coordinator.rewound_releases import REWOUND_RELEASES_FILE_NAME
from duotrain.silo.release_store import RELEASE_FILE_NAME, ReleaseStore
from release_harness import (
    CONSENT_FLAG,
    REFUSING_NAME,
    back_up_servers,
    create_private_run,
    expect_halt,
    release_and_rewind,
    release_model,
    start_until_step,
    train_until_step,
)

pytestmark = pytest.mark.cluster


def present_release_on_full_disks(run):
    """Both servers learn a rewound release that they cannot store. Then every silo is emptied."""
    start_until_step(run, 2, *run.silo_names)
    run.wait_until(lambda: set(map(run.get_reported_step, SERVER_NAMES)) == {2}, "session")
    for name in SERVER_NAMES:
        run.control.get_full_flag_path(name).touch()
    run.start_nodes(*run.silo_names)  # A supervised node that halts fails the test.
    for name in SERVER_NAMES:
        run.wait_for_output(name, f"{REWOUND_RELEASES_FILE_NAME} is full")
    run.stop_nodes(*run.silo_names)
    for name in run.silo_names:
        shutil.rmtree(run.get_state_directory(name))


def delete_stored_releases(run):
    """Return the paths of the deleted files."""
    paths = [run.get_state_directory(name) / REWOUND_RELEASES_FILE_NAME for name in SERVER_NAMES]
    for path in paths:
        path.unlink(missing_ok=True)
    return paths


def free_disk_space(run):
    for name in SERVER_NAMES:
        run.control.get_full_flag_path(name).unlink()


@pytest.mark.parametrize(
    ("bug", "node_name"), [("", "orchestrator"), ("ignore_consent_at_orchestrator", "helper")]
)
def test_rewound_release_is_remembered_after_a_full_disk(tmp_path, bug, node_name):
    with create_private_run(tmp_path, bug) as run:
        result = release_and_rewind(run)
        paths = delete_stored_releases(run)
        present_release_on_full_disks(run)
        free_disk_space(run)
        run.wait_until(lambda: all(path.exists() for path in paths), "retried write")
        run.stop_nodes(*run.nodes)
        assert "second model" in expect_halt(run, 2, node_name)
        assert release_model(run, 6) == result


def halt_on_full_disks(run):
    """Return the path of the file for which the orchestrator delays its exit."""
    release_and_rewind(run)
    orchestrator_path, _ = delete_stored_releases(run)
    present_release_on_full_disks(run)
    run.start_nodes(*run.silo_names)
    run.wait_until(lambda: has_subscriptions(run), "subscription of every silo")
    time.sleep(1)  # The orchestrator refuses the release once the silos have subscribed.
    return orchestrator_path


def test_halt_waits_for_the_write_of_a_rewound_release(tmp_path):
    with create_private_run(tmp_path) as run:
        orchestrator_path = halt_on_full_disks(run)
        for node in run.nodes.values():
            assert node.process.poll() is None
            node.is_supervised = False
        free_disk_space(run)
        assert "second model" in run.wait_for_failure("orchestrator")
        assert orchestrator_path.exists()


def test_delayed_halt_stops_no_other_node(tmp_path):
    with create_private_run(tmp_path) as run:
        halt_on_full_disks(run)
        run.wait_until(lambda: has_reconnected(run, REFUSING_NAME), "halt of the orchestrator")
        run.stop_nodes(REFUSING_NAME)
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = True
        run.start_nodes(REFUSING_NAME)
        free_disk_space(run)
        assert "second model" in run.wait_for_failure("orchestrator")
        run.start_nodes("orchestrator")
        assert run.finish()["steps"] == 2


def test_helper_with_a_full_disk_rejoins_a_restored_orchestrator(tmp_path):
    with create_private_run(tmp_path) as run:
        train_until_step(run, 2)
        back_up_servers(run)
        expected = release_model(run, 6)
        for name in SERVER_NAMES:
            run.get_state_directory(name).rename(tmp_path / f"newest-{name}")
            (run.control.directory / "backup" / name).rename(run.get_state_directory(name))
        start_until_step(run, 6, *run.silo_names)
        run.wait_until(lambda: set(map(run.get_reported_step, SERVER_NAMES)) == {2}, "session")
        for name in SERVER_NAMES:  # The helper must get the hello before the orchestrator halts.
            run.control.get_full_flag_path(name).touch()
        run.start_nodes(REFUSING_NAME)
        other_names = [name for name in run.nodes if name != "helper"]
        for name in other_names:
            run.nodes[name].is_supervised = False
        run.wait_for_output("helper", f"{REWOUND_RELEASES_FILE_NAME} is full")
        run.control.get_full_flag_path("orchestrator").unlink()
        assert "The servers lack record" in run.wait_for_failure("orchestrator")
        run.stop_nodes(*other_names)
        shutil.rmtree(directory := run.get_state_directory("orchestrator"))
        (tmp_path / "newest-orchestrator").rename(directory)
        run.start_nodes(*other_names)
        run.control.get_full_flag_path("helper").unlink()
        run.wait_until(lambda: run.get_reported_step("helper") == 6, "repair of the helper")
        assert run.finish() == expected


def has_reconnected(run, silo_name):
    """Return whether the silo's process has sent a hello after its first subscription."""
    events = run.control.find_events(event="send", process_id=run.nodes[silo_name].process.pid)
    message_types = [event["type"] for event in events]
    return "SiloHello" in message_types[message_types.index("Subscribe") :]


def has_subscriptions(run):
    events = run.control.find_events(event="send", type="Subscribe")
    process_ids = {event["process_id"] for event in events}
    return all(run.nodes[name].process.pid in process_ids for name in run.silo_names)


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
