"""An operator's actions on a FaultRun: releases, backups and rewinds."""

import shutil

from duotrain.commit.record import EMPTY_CHAIN_HASH, SERVER_NAMES
from duotrain.commit.rewind import approve_rewind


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
    for name in (*SERVER_NAMES, *run.silo_names):
        approve_rewind(run.get_state_directory(name), head_hash.hex())


def list_steps(run, kind):
    records = [entry.record for entry in run.read_chain("helper").entries]
    return [record.step for record in records if record.kind == kind]
