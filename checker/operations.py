"""What the operators do to a whole `Loopback`, by the runbook. Each restarts every node."""

import re

from checker import product
from checker.faults import replace_state
from checker.records import RecordWriter

HALT_TIMEOUT_SECONDS = 60
HALT_MESSAGE = re.compile(r"continue from step (\d+).*?`duotrain (rewind --to (\w+)[^`]*)`")


def read_disk_step(loopback):
    """Returns the newest step that a stopped coordinator has."""
    directories = (
        loopback.get_files(name).state_directory for name in loopback.deployment.list_coordinators()
    )
    return max((chain[-1][0] for chain in map(product.read_chain, directories) if chain), default=0)


def back_up_servers(loopback):
    names = loopback.deployment.list_coordinators()
    loopback.inject_overlapping_faults([(name, "backup", 0) for name in names])


def roll_back_servers(loopback, should_restore=True):
    """Gives every coordinator its backup or an empty disk."""
    loopback.stop_hosts()
    for name in loopback.deployment.list_coordinators():
        host = loopback.deployment.nodes[name].host
        writer = RecordWriter(loopback.paths[host][1], host)
        replace_state(name, loopback.get_files(name), writer, should_restore)
    loopback.record_operation("rollback", step=read_disk_step(loopback))
    loopback.start_hosts()


def find_halt_messages(loopback):
    """Returns a match of HALT_MESSAGE for each coordinator that has halted."""
    names = loopback.deployment.list_coordinators()
    statuses = (product.read_status(loopback.get_files(name).state_directory) for name in names)
    details = (status["detail"] for status in statuses if status and status["state"] == "failed")
    return list(filter(None, map(HALT_MESSAGE.search, details)))


def rewind_run(loopback, *options):
    """Waits for both servers' halt, and runs the longer of their `rewind` commands."""
    loopback.wait_until(lambda: len(find_halt_messages(loopback)) > 1, HALT_TIMEOUT_SECONDS)
    matches = find_halt_messages(loopback)
    if not matches:
        return
    step, command, record_hash = max(matches, key=lambda match: len(match[2])).groups()
    loopback.stop_hosts()
    arguments = [*command.split(), *options, "--consortium", "consortium.toml"]
    product.get_command_output(*arguments, directory=loopback.deployment.directory)
    fields = {"step": int(step), "hash": record_hash[: product.HASH_DIGIT_COUNT]}
    loopback.record_operation("rewind", disk_step=read_disk_step(loopback), **fields)
    loopback.start_hosts()


def set_release_step(loopback, step_count):
    """Ends the run `step_count` steps after the newest stored one, and returns that step."""
    loopback.stop_hosts()
    step = read_disk_step(loopback) + step_count
    directory = loopback.deployment.directory
    product.get_command_output("consortium", "--release-step", step, directory=directory)
    loopback.record_operation("release_step", step=step)
    loopback.start_hosts()
    return step


def upgrade_nodes(loopback):
    loopback.stop_hosts()
    loopback.record_operation("upgrade", step=read_disk_step(loopback))
    loopback.start_hosts()
