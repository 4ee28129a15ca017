"""Fills the fields of an attempt from its plan and from the session's measurements."""

from typing import cast

from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.load_balancer import SiloBalancer
from duotrain.coordinator.orchestration.open_attempt import OpenAttempt
from duotrain.coordinator.planning.collector_policy import CollectorPolicy
from duotrain.coordinator.planning.membership import Membership
from duotrain.coordinator.planning.planner import Plan
from duotrain.coordinator.planning.stream_planner import StreamPlanner
from duotrain.protocol import messages
from duotrain.protocol.attempts import may_shorten_chunks
from duotrain.runtime.options import NodeOptions
from duotrain.training.continued_runs.sealed_state import get_attempt_origin
from duotrain.training.placement.topology import (
    MAX_WORKER_WEIGHT,
    choose_chunk_row_count,
    is_remote,
    list_worker_machines,
    prefers_direct_reveals,
)
from duotrain.training.programs import list_parameter_tasks
from duotrain.training.schedule import Kind
from duotrain.training.step_cost import count_term_bytes


class ProposalBuilder:
    def __init__(
        self,
        context: ServerContext,
        options: NodeOptions,
        silo_loads: SiloBalancer,
        collectors: CollectorPolicy,
        membership: Membership,
        stream: StreamPlanner | None,
    ) -> None:
        model, consortium = context.model, options.consortium
        self.helper_weights = [MAX_WORKER_WEIGHT] * model.worker_count
        self._context = context
        self._silo_loads = silo_loads
        self._collectors = collectors
        self._membership = membership
        self._stream = stream
        self._is_remote = is_remote(consortium)
        self._prefers_direct_reveals = prefers_direct_reveals(consortium)
        self._worker_machines = list_worker_machines(consortium)
        self._chunk_row_count = choose_chunk_row_count(
            options.job, consortium, model.fused is not None, model.is_streamed
        )

    def create_proposal(
        self, attempt: OpenAttempt, kept_silos: list[int], cache_id: bytes, is_step_cached: bool
    ) -> messages.Attempt:
        """Call once attempt has its plan. is_step_cached says that cache_id is that of a step."""
        context, kind, position = self._context, attempt.kind, attempt.position
        plan, base = cast("Plan", attempt.plan), attempt.base
        counts = plan.row_counts or [0] * len(context.silos.names)
        row_counts = {link.silo_index: counts[link.silo_index] for link in plan.links}
        kept_indexes = set(kept_silos)
        new_counts = {i: count for i, count in row_counts.items() if i not in kept_indexes}
        slow_candidates = row_counts if may_shorten_chunks(context.model, kind) else {}
        requested_weights = context.workers.balancer.get_weights(), self.helper_weights
        return messages.Attempt(
            attempt.proposal_id,
            kind,
            position.record_index + 1,
            position.step + (kind == "step"),
            list(position.attempt_ids),
            list(row_counts),
            plan.row_counts,
            list(position.debts),
            self._choose_dealers(kind, new_counts),
            cache_id,
            base.attempt.worker_weights
            if base
            else self._membership.choose_weights(requested_weights),
            self._worker_machines,
            is_step_cached,
            chunk_row_count=self._chunk_row_count,
            slow_silos=[*filter(self._silo_loads.is_limited_by_link, slow_candidates)],
            has_narrow_upload=self._is_remote and context.model.may_narrow_upload(kind),
            state_origin=get_attempt_origin(
                plan.links[0].hello.state_origin, position.step + (kind == "step")
            ),
            base_id=base.attempt.id if base else b"",
            kept_silos=kept_silos,
            has_direct_reveals=self._chooses_direct_reveals(kind),
            has_owner_collectors=base.attempt.has_owner_collectors
            if base
            else self._chooses_owner_collectors(kind),
        )

    def _chooses_owner_collectors(self, kind: Kind) -> bool:
        return self._collectors.prefers_owners() and self._context.model.get_routed_bytes(kind) > 0

    def _chooses_direct_reveals(self, kind: Kind) -> bool:
        return self._prefers_direct_reveals and self._context.model.may_reveal_directly(kind)

    def _choose_dealers(self, kind: Kind, row_counts: dict[int, int]) -> list[int]:
        if self._stream is not None:
            return self._stream.choose_dealers(kind, row_counts)
        model, silo_loads = self._context.model, self._silo_loads
        task_costs = [task.cost for task in list_parameter_tasks(model, kind)]
        return silo_loads.choose_dealers(row_counts, count_term_bytes(model, kind), task_costs)
