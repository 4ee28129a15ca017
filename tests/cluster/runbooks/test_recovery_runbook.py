"""Each procedure of docs/recovery.md leaves a run that verifies and passes its audit."""

import signal

import pytest

from support.cluster_harness import wait_until
from support.deployment_harness import SERVERS, create_deployment

pytestmark = pytest.mark.cluster


@pytest.fixture
def deployment(tmp_path):
    with create_deployment(tmp_path) as deployment:
        deployment.run_shell("mkdir identities; cp -a north south alpha beta identities")
        deployment.start_nodes()
        deployment.train_steps()
        yield deployment


def replace_machine(deployment, *names):
    """Leave only the backup of the identity of the party `names[0]`."""
    deployment.stop_nodes(*names, signal_number=signal.SIGKILL)
    party = names[0]
    deployment.run_shell(f"rm -r {party} state/{party}*; cp -a identities/{party} .")


def lose_committed_steps(deployment):
    """Restore both servers from the backup `old`, and leave their newest state in `new`."""
    deployment.stop_nodes()
    deployment.back_up_nodes("old", *SERVERS)
    deployment.start_nodes()
    deployment.train_steps(20)
    deployment.stop_nodes()
    deployment.back_up_nodes("new", *SERVERS)
    deployment.restore_nodes("old", *SERVERS)


def expect_halt(deployment):
    deployment.start_nodes()
    deployment.wait_for_exit(*SERVERS, expected_status=2)
    assert "The servers lack record" in deployment.read_log("north")
    deployment.stop_nodes()


def test_backups_are_restored_over_killed_nodes(deployment):
    deployment.stop_nodes()
    deployment.back_up_nodes("backup", *deployment.commands)
    deployment.start_nodes()
    deployment.train_steps(20)
    for names in ("north", "north-worker-0", "alpha"), ("south", "south-worker-0", "beta"):
        deployment.stop_nodes(*names, signal_number=signal.SIGKILL)
        deployment.restore_nodes("backup", *names)
        deployment.start_nodes(*names)
        deployment.train_steps()
    deployment.verify_run(deployment.end_early())


def test_server_and_bank_move_to_new_machines(deployment):
    replace_machine(deployment, "south", "south-worker-0")
    replace_machine(deployment, "beta")
    deployment.addresses["south"] = deployment.spare_address
    deployment.write_consortium()
    deployment.start_nodes("south", "south-worker-0", "beta")
    deployment.train_steps()
    assert "action=copy_records" in deployment.read_log("south")
    deployment.verify_run(deployment.end_early())


def test_rotation_and_restore_of_an_identity_from_before_it(deployment):
    for name in "south", "alpha":
        deployment.run_shell(f"cp {name}/certificate.pem {name}-old.pem")
        deployment.run_command(f"keygen {name} --rotate")
    deployment.write_consortium("south-old.pem alpha-old.pem")
    for path in deployment.directory.glob("state/*/events.jsonl"):
        wait_until(lambda path=path: "certificate_reload" in path.read_text(), f"reload in {path}")
    deployment.write_consortium()
    deployment.train_steps()

    replace_machine(deployment, "south", "south-worker-0")
    deployment.start_nodes("south")
    deployment.wait_for_exit("south", expected_status=2)
    deployment.run_command("keygen south --rotate")
    deployment.write_consortium()
    deployment.start_nodes("south", "south-worker-0")
    deployment.train_steps()
    deployment.verify_run(deployment.end_early())


def test_newer_backup_ends_a_halt(deployment):
    lose_committed_steps(deployment)
    expect_halt(deployment)
    deployment.restore_nodes("new", "south")
    deployment.start_nodes()
    deployment.train_steps()
    assert "action=copy_records" in deployment.read_log("north")
    deployment.verify_run(deployment.end_early())


@pytest.mark.parametrize("has_backup", [True, False])
def test_rewind_with_the_command_of_the_halt_message(deployment, has_backup):
    lose_committed_steps(deployment)
    if not has_backup:
        deployment.run_shell("rm -r state/north state/south")
    expect_halt(deployment)
    assert "Approved rewind 1" in deployment.run_command(deployment.read_rewind_command())
    deployment.start_nodes()
    deployment.train_steps()
    deployment.verify_run(deployment.end_early())


def test_release_without_a_bank_that_then_gets_the_model(deployment):
    deployment.commands["north"] += " --absence-timeout 1"
    other_names = [name for name in deployment.commands if name != "beta"]
    deployment.stop_nodes()
    deployment.start_nodes(*other_names)
    deployment.wait_for_status("north", lambda status: set(status.waiting_since) == {"beta"})
    deployment.stop_nodes()
    step = deployment.get_confirmed_step()
    deployment.run_command(f"consortium --release-step {step}")
    deployment.start_nodes(*other_names)
    deployment.wait_for_exit()
    assert f"the model of step {step} is released without beta" in deployment.read_log("north")
    deployment.check_run(step)

    deployment.start_nodes(*SERVERS, options="--linger 3600")
    deployment.start_nodes("beta")
    deployment.wait_for_exit("beta")
    deployment.stop_nodes()
    deployment.verify_run(step)


def test_refused_start_with_other_data_keeps_the_profile(deployment):
    step = deployment.end_early()
    profile = (path := deployment.directory / "state/alpha/profile.json").read_bytes()
    command = deployment.commands["alpha"]
    deployment.commands["alpha"] = command.replace("bank-00", "bank-01")
    deployment.start_nodes()
    deployment.wait_for_exit("alpha", expected_status=2)
    deployment.stop_nodes()
    assert path.read_bytes() == profile
    deployment.check_run(step)
