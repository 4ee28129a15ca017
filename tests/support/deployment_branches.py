"""The branches of the data path that only servers on several hosts take."""

from collections.abc import Callable

from duotrain.mpc.server import ServerEngine
from duotrain.net.uplink.bulk_queue import BulkQueue
from duotrain.worker.shard_moves import ShardMoves
from duotrain.worker.task_engine import TaskLink

# Each branch's method, and a predicate on the arguments of a call.
BRANCHES: dict[str, tuple[type, str, Callable[..., object]]] = {
    "second chunk of a route": (
        TaskLink,
        "__init__",
        lambda link, task_plan, task, *_: task.route_index is not None and task.index,
    ),
    "pair of different worker indexes": (
        TaskLink,
        "__init__",
        lambda link, task_plan, task, pair, *_: pair[0] != pair[1],
    ),
    "shard moved": (ShardMoves, "_send_shard", lambda *_: True),
    "narrow upload": (ServerEngine, "_receive_narrow", lambda *_: True),
    "direct reveal": (ServerEngine, "reveal", lambda engine, _: engine._reveal_pads is not None),
    "chunk of a slow silo": (
        TaskLink,
        "__init__",
        lambda link, task_plan, task, *_: task.silo_index in task_plan.attempt.slow_silos,
    ),
    "sum held for a slow silo": (BulkQueue, "set_priority_limit", lambda *_: True),
}


def list_branch_wrappers(record_branch: Callable[[str], None]) -> list[tuple[type, str, Callable]]:
    """Return arguments and wrappers for `wrap_function` that report each branch that is taken."""

    def create_wrapper(branch_name, is_taken):
        def call_method(original, *arguments, **keywords):
            if is_taken(*arguments, **keywords):
                record_branch(branch_name)
            return original(*arguments, **keywords)

        return call_method

    return [
        (owner, method_name, create_wrapper(branch_name, is_taken))
        for branch_name, (owner, method_name, is_taken) in BRANCHES.items()
    ]
