"""Derives from a party's `NodeReport`s whether it can continue a run without its failed nodes.

A run's assignment lists a server's nodes. A bank has replica 0, and each further replica that has
reported. A node whose machine is down counts as working, because it may return. A
coordinator is no spare if it can become active only through a link to the failed one.
"""

import contextlib
from collections.abc import Container
from pathlib import Path

import msgspec

from duotrain.agent.run_files import Launch
from duotrain.agent.runs import Run
from duotrain.agent.slots import COORDINATOR, STANDBY, list_node_groups
from duotrain.agent.statements import Layout, NodeReport
from duotrain.coordinator.standby.terms import STALE_DETAIL, TERM_FILE_NAME, StoredTerm
from duotrain.monitoring.status_files import read_node_status
from duotrain.storage.state_file import remove_checksum


def get_replica_name(replica_index: int) -> str:
    return f"replica-{replica_index}"


def list_running_nodes(run: Run, party_name: str) -> set[str]:
    """Return the nodes that have reported their start, and no end. An outcome ends replica 0."""
    names = {each.node for each in _list_reports(run, party_name) if each.state == "running"}
    return names - {get_replica_name(0)} if party_name in run.outcomes else names


def has_spare_nodes(run: Run, party_name: str, reasons: dict[str, str]) -> bool:
    """Return whether the party can train without its reported failures and those of `reasons`."""
    if run.submission.verified_run_id:
        return False
    reports = _list_reports(run, party_name)
    failed_names = {each.node for each in reports if each.state == "failed"} | reasons.keys()
    if party_name in run.submission.silos:
        names = list_running_nodes(run, party_name) | {get_replica_name(0)}
        return bool(names - failed_names)
    layout = (run.assignment and run.assignment.layout) or Layout(1, (False, False))
    groups = list_node_groups(layout, run.submission.parties.index(party_name))
    return not any(map(failed_names.issuperset, groups))


def has_elected_node(launch: Launch, node_names: Container[str]) -> bool:
    """Return whether the banks' votes since `launch` left one of `node_names` the only candidate.

    An older term file may be a backup's, from before the other coordinator's election.
    """
    for node in launch.nodes:
        path = Path(node.directory, TERM_FILE_NAME)
        with contextlib.suppress(OSError, msgspec.DecodeError):
            if node.name in node_names and path.stat().st_mtime > launch.time:
                content = remove_checksum(path.read_bytes())
                _, term = msgspec.msgpack.decode(content, type=tuple[bytes, bytes])
                if msgspec.msgpack.decode(term, type=StoredTerm).was_elected:
                    return True
    return False


def find_stale_nodes(run: Run, party_name: str, launch: Launch) -> dict[str, str]:
    """Return, by node name, the reason of a coordinator that waits for a failed coordinator."""
    failures = [
        each
        for each in _list_reports(run, party_name)
        if each.state == "failed" and each.node in (COORDINATOR, STANDBY)
    ]
    return {
        node.name: f"{failure.reason}; the {node.name} cannot take over"
        for failure in failures
        for node in launch.nodes
        if node.name != failure.node
        and (status := read_node_status(Path(node.directory)))
        and status.started_at > launch.time
        and status.detail == STALE_DETAIL
    }


def select_listed_node(run: Run, party_name: str, node_names: list[str]) -> str:
    """Return the first of `node_names` that has not failed, or the first if the run has failed."""
    reports = _list_reports(run, party_name) if run.state != "failed" else []
    failed_names = {each.node for each in reports if each.state == "failed"}
    return next((name for name in node_names if name not in failed_names), node_names[0])


def get_failure_reason(run: Run, party_name: str, reasons: dict[str, str]) -> str:
    """Prefer a coordinator's reason, which has the remedy of a halt."""
    reports = _list_reports(run, party_name)
    known = {each.node: each.reason for each in reports if each.state == "failed"} | reasons
    return known.get(COORDINATOR) or known.get(STANDBY) or next(iter(reasons.values()))


def _list_reports(run: Run, party_name: str) -> list[NodeReport]:
    return [each for each in run.node_reports.values() if each.party == party_name]
