"""Mutants that each omit one component of a seed derivation. None changes a result.

The privacy tests and the simulation must each detect all of them. A new derivation needs one mutant
per label.
"""

from typing import NamedTuple

from support.mutation import Edit


class SeedMutant(NamedTuple):
    expected_finding: str
    """One of the findings of `KeyLog.find_misuse`."""
    edit: Edit


_SECOND_STREAM = "a silo's key has a second stream"
_BOTH_SERVERS = "both servers have a silo's key"
_REUSED_MASK = "a storage mask is reused in "
_REUSED_WEIGHT_MASK = _REUSED_MASK + "ParameterTaskRunner.publish_weights"
_REUSED_PAYLOAD_MASK = _REUSED_MASK + "CoordinatorAttempt._store_shares"

_TASK_SEEDS = "silo.executor.attempt:ExecutorAttempt._derive_seeds"
_TERM_SEEDS = "silo.sums.term_sharing:TermSharing.__init__"
_TERM_PAD = "protocol.sharing:draw_term_pad"

SEED_MUTANTS = {
    "row_seed_without_chunk": SeedMutant(
        _SECOND_STREAM, Edit(_TASK_SEEDS, "task.index", "task.index * (task.route_index is None)")
    ),
    "row_seed_without_route": SeedMutant(
        _SECOND_STREAM, Edit(_TASK_SEEDS, "else task.route_index", 'else "rows"')
    ),
    "parameter_seed_without_task": SeedMutant(
        _SECOND_STREAM,
        Edit(_TASK_SEEDS, "task.index", "task.index * (task.route_index is not None)"),
    ),
    "task_seed_without_server": SeedMutant(_BOTH_SERVERS, Edit(_TASK_SEEDS, ", index)", ")")),
    "term_seed_without_server": SeedMutant(
        _BOTH_SERVERS, Edit(_TERM_SEEDS, ", server_index)", ")")
    ),
    "term_pad_without_sum": SeedMutant(_SECOND_STREAM, Edit(_TERM_PAD, "{part.name.name}", "")),
    "term_pad_without_part": SeedMutant(_SECOND_STREAM, Edit(_TERM_PAD, "{part.part_index}", "")),
    "weight_mask_without_row": SeedMutant(
        _REUSED_WEIGHT_MASK, Edit("protocol.sharing:draw_weight_mask", "{row_index}", "")
    ),
    "weight_mask_without_attempt": SeedMutant(
        _REUSED_WEIGHT_MASK, Edit("protocol.sharing:derive_weight_seed", ", attempt_id)", ")")
    ),
    "payload_mask_without_name": SeedMutant(
        _REUSED_PAYLOAD_MASK, Edit("protocol.sharing:derive_payload_seed", ", name)", ")")
    ),
    "payload_mask_without_attempt": SeedMutant(
        _REUSED_PAYLOAD_MASK, Edit("commit.record:derive_mask_seed", ", attempt)", ")")
    ),
    **{
        f"reveal_pad_without_{name}": SeedMutant(
            "a reveal_seed has another stream", Edit("worker.task_engine:create_engine", label, "")
        )
        for name, label in [
            ("silo", "{task.silo_index}"),
            ("route", "{task.route_index}"),
            ("chunk", "{task.index}"),
        ]
    },
}
