"""The checks of rollbacks and rewinds."""

import itertools
import math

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
