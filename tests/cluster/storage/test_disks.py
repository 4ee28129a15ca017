"""Old, empty, corrupt and full disks on each party, and wrong storage keys."""

import base64
import contextlib
import json
import re
import shutil
import tempfile

import numpy as np
import pytest

from duotrain.commit.persistence.database import read_chain
from duotrain.monitoring.status_files import read_node_status
from duotrain.system.exit_status import EXIT_TRANSIENT_FAILURE
from support.cluster_harness import create_workspace, run_cli
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster

SERVERS = ("orchestrator", "helper")
JOB = {
    "data": {"validation_fraction": 0.2},
    "training": {"steps": 60, "checkpoint_interval": 4},
    "validation": {"interval": 7},
}


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, (300, 100), JOB)


def back_up_directory(run, name):
    shutil.copytree(run.get_state_directory(name), run.control.directory / "backups" / name)


def restore_directory(run, name):
    shutil.rmtree(run.get_state_directory(name))
    shutil.copytree(run.control.directory / "backups" / name, run.get_state_directory(name))


def empty_directory(run, name):
    """A rename is atomic, and a server's running workers still write their status files."""
    directory = run.get_state_directory(name)
    directory.rename(tempfile.mkdtemp(dir=run.control.directory))


def create_file_damage(pattern, damage_content):
    def damage_files(run, name):
        for path in filter(
            lambda path: path.is_file(), run.get_state_directory(name).rglob(pattern)
        ):
            path.write_bytes(damage_content(path.read_bytes()))

    return damage_files


def flip_middle_bit(content):
    middle = len(content) // 2
    return content and content[:middle] + bytes([content[middle] ^ 16]) + content[middle + 1 :]


def randomize_content(content):
    return np.random.default_rng(0).bytes(len(content))


DAMAGES = [
    restore_directory,
    empty_directory,
    create_file_damage("*", randomize_content),
    create_file_damage("*", lambda content: content[: len(content) // 2]),
    create_file_damage("*", lambda content: b""),
    create_file_damage("*", flip_middle_bit),
    create_file_damage("payloads/*", flip_middle_bit),
]


@pytest.mark.parametrize("name", [*SERVERS, "bank-000", "helper/worker-0"])
def test_party_recovers_from_old_empty_and_corrupt_disks(workspace, name):
    names = [name, f"{name}/worker-0"] if name in SERVERS else [name]
    with start_run(workspace) as run:
        run.advance_to(2)
        with run.take_offline(*names):
            back_up_directory(run, name)
        for index, damage in enumerate(DAMAGES):
            run.advance_to(10 + 6 * index)
            with run.take_offline(*names):
                damage(run, name)
        run.finish_and_verify()


def damage_prepared_rows(run):
    (path,) = run.get_state_directory("bank-000").rglob("*.rows")
    size_bytes = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(size_bytes // 2)
        file.write(bytes(size_bytes // 2))


def test_silo_rebuilds_prepared_rows_that_are_damaged_while_it_trains(tmp_path):
    """The first table is large enough for a memory-mapped cache file."""
    with start_run(create_workspace(tmp_path, (100_000, 1000))) as run:
        run.advance_to(2)
        damage_prepared_rows(run)
        run.finish_and_verify()


@pytest.mark.parametrize("batch_size", [32, 1024])
def test_silo_that_cannot_rebuild_its_rows_stops_alone(tmp_path, batch_size):
    """With the larger batch, the silo has child processes that read the rows too."""
    workspace = create_workspace(
        tmp_path, (100_000, 1000), {"training": {"batch_size": batch_size}}
    )
    with create_run(workspace) as run:
        run.nodes["bank-000"].flags["processes"] = 4
        run.start_nodes(*run.nodes)
        run.advance_to(2)
        run.control.get_full_flag_path("bank-000").touch()
        damage_prepared_rows(run)
        run.control.set_step_limit(None)
        assert "free disk space" in run.wait_for_failure("bank-000", EXIT_TRANSIENT_FAILURE)
        run.wait_until_awaited("bank-000")
        run.control.get_full_flag_path("bank-000").unlink()
        run.start_nodes("bank-000")
        run.finish_and_verify()


def test_servers_lose_their_disks_in_turn_and_silos_rejoin_after_pruning(workspace):
    with start_run(workspace) as run:
        for step, name in [(15, "helper"), (25, "orchestrator")]:
            run.advance_to(step)
            with run.take_offline(name, f"{name}/worker-0"):
                empty_directory(run, name)
        run.advance_to(42)
        for name in SERVERS:
            assert read_chain(run.get_state_directory(name)).prune_index > 30
            assert len(list(run.get_state_directory(name).glob("payloads/[0-9a-f]*"))) < 30
        event_count = len(run.control.read_history())
        with run.take_offline(*run.silo_names):
            for name in run.silo_names:
                empty_directory(run, name)
        run.finish_and_verify()
    later_events = run.control.read_history()[event_count:]
    assert min(event["step"] for event in later_events if event["event"] == "apply") > 30


@pytest.mark.parametrize("should_restart", [False, True])
@pytest.mark.parametrize("name", SERVERS)
def test_server_with_a_full_disk_commits_nothing_and_resumes(workspace, name, should_restart):
    with start_run(workspace) as run:
        run.advance_to(5)
        flag_path = run.control.get_full_flag_path(name)
        with run.take_offline(name) if should_restart else contextlib.nullcontext():
            flag_path.touch()
        run.control.set_step_limit(None)
        run.wait_for_output(name, "is full")  # It cannot write its status file.
        run.wait_until_awaited(name, observer_name=SERVERS[1 - SERVERS.index(name)])
        assert not run.control.find_events(event="report", step=6)
        flag_path.unlink()
        run.finish_and_verify()


@pytest.mark.parametrize("should_restart", [False, True])
def test_silo_and_worker_train_with_full_disks_and_the_export_waits(workspace, should_restart):
    names = "bank-000", "helper/worker-0"
    with start_run(workspace) as run:
        run.advance_to(5)
        with run.take_offline(*names) if should_restart else contextlib.nullcontext():
            for name in names:
                run.control.get_full_flag_path(name).touch()
        run.advance_to(59)
        run.control.set_step_limit(None)
        run.wait_for_output("bank-000", "is full")  # It cannot write its status file.
        run.wait_until_awaited("bank-000")
        run.control.get_full_flag_path("bank-000").unlink()
        run.finish_and_verify()


def test_silo_that_starts_with_a_full_disk_says_so(workspace):
    with create_run(workspace) as run:
        run.control.get_full_flag_path("bank-000").touch()
        run.start_nodes(*run.nodes)
        assert re.search("full|No space", run.wait_for_failure("bank-000", EXIT_TRANSIENT_FAILURE))
        run.control.get_full_flag_path("bank-000").unlink()
        run.start_nodes("bank-000")
        run.finish_and_verify()


@contextlib.contextmanager
def replace_storage_key(run, name):
    path = run.get_identity_directory(name) / "identity.json"
    original = path.read_text()
    wrong_key = base64.b64encode(bytes(32)).decode()
    path.write_text(json.dumps(json.loads(original) | {"storage_key": wrong_key}))
    yield
    path.write_text(original)


@pytest.mark.parametrize("name", [*SERVERS, "bank-000"])
def test_wrong_storage_key_is_refused_with_any_disk(workspace, name):
    expected_text = "storage key does not match" if name in SERVERS else "and identity"
    with start_run(workspace) as run:
        for step, is_disk_empty in [(5, False), (10, True)]:
            run.advance_to(step)
            with run.take_offline(name), replace_storage_key(run, name):
                if is_disk_empty:
                    empty_directory(run, name)
                run.start_nodes(name)
                assert expected_text in run.wait_for_failure(name)
        run.finish_and_verify()


@pytest.mark.parametrize("damage", [restore_directory, empty_directory])
def test_loss_on_both_servers_halts_until_every_party_approves_a_rewind(workspace, damage):
    with start_run(workspace) as run:
        server_nodes = [name for name, node in run.nodes.items() if node.role != "silo"]
        run.advance_to(5)
        with run.take_offline(*server_nodes):
            for name in SERVERS:
                back_up_directory(run, name)
        run.advance_to(18)
        lost_hash = workspace.read_log()[5]["record_hash"]
        with run.take_offline(*server_nodes):
            for name in SERVERS:
                damage(run, name)
            run.control.set_step_limit(None)

        def wait_for_halt():
            for node in run.nodes.values():
                node.is_supervised = False
            lines = run.expect_failures(*SERVERS)
            run.stop_nodes(*run.nodes)
            assert all("The servers lack record" in line for line in lines), lines
            assert len(workspace.read_log()) == (5 if damage is restore_directory else 0)
            return re.search(r"--to ([0-9a-f]{64})", lines[0])[1]

        record_hash = wait_for_halt()

        def approve_rewind(name):
            arguments = "--consortium", run.get_consortium_path(name), "--to", record_hash
            rewind = run_cli("rewind", run.get_state_directory(name), *arguments)
            assert rewind.returncode == 0, rewind.stderr

        for name in *SERVERS, "bank-000":
            approve_rewind(name)
        event_count = len(run.control.read_history())
        run.start_nodes(*run.nodes)
        run.wait_for_refusal("bank-001", "run.rewind_count (0 and 1)")
        run.wait_until_awaited("bank-001")
        assert len(workspace.read_log()) == (5 if damage is restore_directory else 0)
        with run.take_offline("bank-001"):
            approve_rewind("bank-001")
        # The approval gives up reported steps, which is the one exception to P1.
        run.finish_and_verify(checks_history=False)
        violations = run.find_violations(event_count)
    assert [line for line in violations if "no server stored" not in line] == []
    assert workspace.read_log()[5]["record_hash"] != lost_hash


def test_disk_of_another_run_halts_without_changing_either_chain(workspace):
    """Both runs have the same job and identities, so only the chains show the fork."""
    with start_run(workspace) as run:
        run.advance_to(3)
        with run.take_offline(*run.nodes):
            back_up_directory(run, "helper")
            for name in [*SERVERS, *run.silo_names]:
                empty_directory(run, name)
        run.advance_to(6)
        with run.take_offline("helper", "helper/worker-0"):
            restore_directory(run, "helper")
        for line in run.expect_failures(*SERVERS):
            assert "different confirmed records" in line
        assert [len(workspace.read_log(name)) for name in SERVERS] == [6, 3]
        assert read_node_status(run.get_state_directory("helper")).state == "failed"
        with run.take_offline(*run.nodes):
            empty_directory(run, "helper")
        run.finish_and_verify(checks_history=False)


@pytest.mark.parametrize(("name", "entry"), [("helper", "payloads"), ("orchestrator", ".")])
def test_directory_that_is_removed_under_a_running_server_is_transient(workspace, name, entry):
    with start_run(workspace) as run:
        run.advance_to(5)
        run.nodes[name].is_supervised = False
        (run.get_state_directory(name) / entry).rename(run.control.directory / "removed")
        run.control.set_step_limit(None)
        assert "was removed" in run.wait_for_failure(name, EXIT_TRANSIENT_FAILURE)
        run.start_nodes(name)
        run.finish_and_verify(checks_history=False)
