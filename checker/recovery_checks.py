"""The checks of rollbacks, rewinds and overflows of narrow sums."""

import itertools
import math

from checker.deployment import SERVERS

HALT_TEXT = "The servers lack record"


def iterate_rollbacks(history):
    """Yields (rollback, rewind). The rewind is None if no node has asked for one."""
    yield from itertools.zip_longest(*map(history.find_operations, ("rollback", "rewind")))


def is_halt(history, entry):
    """Returns whether an exit is the documented reaction to a rollback of both servers."""
    return (
        entry["exit_status"] == 2
        and HALT_TEXT in entry["message"]
        and any(
            rollback["time"] < entry["time"] < (rewind["time"] if rewind else math.inf)
            for rollback, rewind in iterate_rollbacks(history)
        )
    )


def check_rewinds(history, limits):
    """P1: after both servers lose steps, nothing commits until the parties approve a rewind."""
    for rollback, rewind in iterate_rollbacks(history):
        if rewind is None:
            yield f"no node asked for a rewind after the rollback at {rollback['time']}"
            continue
        if rewind["step"] != rollback["step"]:
            yield f"the rewind is to step {rewind['step']}; the backups have {rollback['step']}"
        if rewind["disk_step"] != rollback["step"]:
            yield f"a server reached step {rewind['disk_step']} before the rewind was approved"
    for rewind in history.find_operations("rewind")[-1:]:
        if rewind["step"] and all(record[1] != rewind["hash"] for record in history.chain):
            yield f"the final chain lacks the approved record {rewind['hash']}"


def is_overflow(event):
    return event["event"] == "warning" and "64 bits" in event["reason"]


def check_narrow_sums(history, limits):
    """Only a planted outlier overflows, once per start of its silo, and no narrow step follows."""
    overflows = list(filter(is_overflow, history.events))
    if bool(overflows) != bool(history.deployment.outlier_step):
        yield f"{len(overflows)} overflows with the outlier step {history.deployment.outlier_step}"
    for name, node in history.deployment.nodes.items():
        times = [entry["time"] for entry in history.get_node_entries("start", name)]
        own_times = [event["time"] for event in overflows if event["node"] == name]
        if own_times and node.party not in (history.silos[0], *SERVERS):
            yield f"{name} overflowed without an outlier"
        for start, end in itertools.pairwise([*times, math.inf]):
            if node.role == "silo" and sum(start < time < end for time in own_times) > 1:
                yield f"{name} overflowed more than once after its start at {start}"
    for server, entry in history.final_logs.items():
        steps = [content for content in entry["contents"] if content[0] == "step"]
        for previous, current in itertools.pairwise(steps):
            if current[4] and not previous[4]:
                yield f"step {current[1]} of {server} is narrow after a step with 64 bits"
