"""An operator's actions on a FaultRun: releases, backups and rewinds."""

import contextlib
import shutil

from duotrain.commit.record import EMPTY_CHAIN_HASH, SERVER_NAMES
from duotrain.model_file import read_result
from duotrain.training import release_bound
from support.cluster_harness import create_workspace
from support.fault_injection import runner

REFUSING_NAME = "bank-001"
CONSENT_FLAG = "allow-gradient-sharing"
DEFER_SETTINGS = {"straggler_policy": "defer", "min_contributing_silos": 2}
REFUSING_NODES = [
    ("", "orchestrator"),
    ("ignore_consent_at_orchestrator", "helper"),
    ("ignore_consent_at_servers", REFUSING_NAME),
]
"""Each planted bug, and the node that must then refuse by itself."""


def remove_minimums(monkeypatch):
    for name in "MIN_STEP_COUNT", "MIN_ROW_COUNT", "MIN_CLASS_ROW_COUNT":
        monkeypatch.setattr(release_bound, name, 0)
    monkeypatch.setattr(release_bound, "MAX_ROW_UPDATE", float("inf"))


def start_until_step(run, step, *absent_names):
    for name in SERVER_NAMES:
        run.nodes[name].flags["steps"] = step
    run.control.set_step_limit(None)
    run.start_nodes(*(name for name in run.nodes if name not in absent_names))


def train_until_step(run, step):
    run.control.set_step_limit(step)
    for name in ("orchestrator", "helper"):
        run.nodes[name].flags["steps"] = None
    run.start_nodes(*run.nodes)
    run.advance_to(step)
    run.stop_nodes(*run.nodes)


def release_model(run, step):
    start_until_step(run, step)
    return run.finish()


def expect_halt(run, step, node_name, *absent_names):
    """Run with --steps `step`, and return the error line of the node."""
    start_until_step(run, step, *absent_names)
    for node in run.nodes.values():
        node.is_supervised = False
    line = run.wait_for_failure(node_name)
    run.stop_nodes(*run.nodes)
    return line


def back_up_servers(run):
    for name in SERVER_NAMES:
        shutil.copytree(run.get_state_directory(name), run.control.directory / "backup" / name)


def rewind_run(run):
    """Restore both servers' backups, or empty their directories, and approve the rewind."""
    head_hash = EMPTY_CHAIN_HASH
    for name in SERVER_NAMES:
        shutil.rmtree(directory := run.get_state_directory(name))
        if (backup_directory := run.control.directory / "backup" / name).exists():
            shutil.copytree(backup_directory, directory)
            head_hash = run.read_chain(name).entries[-1].record_hash
    assert head_hash.hex() in expect_halt(run, None, "orchestrator")
    run.approve_rewind(head_hash.hex())


def list_steps(run, kind):
    records = [entry.record for entry in run.read_chain("helper").entries]
    return [record.step for record in records if record.kind == kind]


@contextlib.contextmanager
def create_private_run(
    directory, planted_bug="", row_counts=(200, 100), allows_steps_option=True, **training
):
    """The smaller bank deals for each export.

    With allows_steps_option, only the nodes' memory of a release prevents a second one.
    """
    job = {"model": {"silo": []}, "data": {"validation_fraction": 0.1}, "training": training}
    workspace = create_workspace(directory, row_counts, job)
    with runner.create_run(workspace, planted_bug=planted_bug) as run:
        run.control.set_release_minimums()
        if allows_steps_option:
            run.control.allow_steps_option()
        run.nodes[REFUSING_NAME].flags[CONSENT_FLAG] = None
        yield run


def release_and_rewind(run):
    """Release step 6, and rewind to step 2."""
    train_until_step(run, 2)
    back_up_servers(run)
    result = release_model(run, 6)
    rewind_run(run)
    return result


def release_after_hidden_rollback(run):
    """Release step 6, and then step 2 without REFUSING_NAME. Return the first result."""
    train_until_step(run, 2)
    back_up_servers(run)
    result = release_model(run, 6)
    for name in (*SERVER_NAMES, "bank-000"):
        shutil.rmtree(run.get_state_directory(name))
    backup_directory = run.control.directory / "backup"
    shutil.copytree(backup_directory, run.workspace.run_directory, dirs_exist_ok=True)
    run.nodes["orchestrator"].flags["absence-timeout"] = 1
    start_until_step(run, 2, REFUSING_NAME)
    run.wait_until(lambda: read_result(run.get_state_directory("bank-000")), "the release")
    run.stop_nodes(*run.nodes)
    head_hash = run.read_chain("helper").entries[-1].record_hash
    run.approve_rewind(head_hash.hex())
    return result


def interrupt_release(run, step, kind="export"):
    """Stop every node before the release's record of that kind."""
    run.control.add_kill("orchestrator", f"before store record {kind}")
    start_until_step(run, step)
    run.nodes["orchestrator"].is_supervised = False
    run.wait_until(lambda: run.nodes["orchestrator"].process.poll(), "kill")
    run.stop_nodes(*run.nodes)
