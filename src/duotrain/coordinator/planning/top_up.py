"""The orchestrator's choice of the silos whose terms a retry keeps; see protocol/top_ups.py."""

from typing import NamedTuple

from duotrain.coordinator.planning.planner import Plan
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.protocol.messages import Attempt
from duotrain.training.placement.plan_history import has_witness_quorum, list_witnesses
from duotrain.training.placement.run_layout import RunLayout


class TopUpBase(NamedTuple):
    """A dropped attempt that the workers retain. seconds is the time until its last Done.

    finished_links have sent Done, and do not discard their queued uploads.
    """

    attempt: Attempt
    finished_links: set[SiloLink]
    seconds: float

    def awaits_upload(self, attempt_id: bytes, link: SiloLink | None) -> bool:
        """Return whether a Failure of attempt_id at link may have lost a kept term."""
        return attempt_id == self.attempt.id and link in self.finished_links

    def restrict_links(self, layout: RunLayout, plan: Plan) -> "TopUpBase":
        """Return the base with only the links that a top-up with this plan keeps."""
        kept_silos = set(self.choose_kept_silos(layout, plan))
        links = {link for link in self.finished_links if link.silo_index in kept_silos}
        return self._replace(finished_links=links)

    def choose_kept_silos(self, layout: RunLayout, plan: Plan) -> list[int]:
        """Return no silo if most would have to compute again."""
        participants = {link.silo_index for link in plan.links}
        kept_silos = {
            index
            for link in self.finished_links.intersection(plan.links)
            if plan.row_counts[index := link.silo_index] == self.attempt.row_counts[index]
        }
        for index in reversed(list_witnesses(layout)):
            if has_witness_quorum(layout, participants - kept_silos):
                break
            kept_silos.discard(index)
        is_useful = 2 * len(kept_silos) >= len(participants)
        has_quorum = has_witness_quorum(layout, participants - kept_silos)
        return sorted(kept_silos) if is_useful and has_quorum else []
