"""How a silo shows the orchestrator a final plan that both servers have lost.

A standby does not have its coordinator's final plan, and nor has a restored disk. A server sends an
attempt's seed only after that plan is final, and the attempt's ID binds the plan. So no silo can
prove another plan, and thereby choose a step's batch.
"""

import hmac

from duotrain.commit.record import derive_release_seed
from duotrain.protocol.attempts import AttemptRules
from duotrain.protocol.messages import Announce, FinalPlanProof
from duotrain.ring.prg import Seed

MAX_ANNOUNCEMENT_COUNT = 4
"""An attempt is final while at most one later step is open."""


class FinalPlanProver:
    """A silo's proof for the newest step in which it computed and got the orchestrator's seed."""

    def __init__(self) -> None:
        self._announcements: dict[bytes, Announce] = {}
        self._proof: FinalPlanProof | None = None

    def add_announcement(self, announcement: Announce) -> None:
        if announcement.attempt.kind == "step":
            self._announcements[announcement.attempt.id] = announcement
            if len(self._announcements) > MAX_ANNOUNCEMENT_COUNT:
                del self._announcements[next(iter(self._announcements))]

    def add_seed(self, attempt_id: bytes, release_seed: Seed) -> None:
        if announcement := self._announcements.get(attempt_id):
            self._proof = FinalPlanProof(announcement, _compute_tag(release_seed))

    def find_proof(self, applied_index: int) -> FinalPlanProof | None:
        """Return None if the record applied_index includes that step."""
        proof = self._proof
        return proof if proof and proof.announcement.attempt.index > applied_index else None


def is_valid_proof(proof: FinalPlanProof, rules: AttemptRules, storage_key: bytes) -> bool:
    """storage_key is the orchestrator's."""
    release_seed = derive_release_seed(storage_key, proof.announcement.attempt.id)
    has_seed = hmac.compare_digest(proof.seed_tag, _compute_tag(release_seed))
    return has_seed and rules.has_valid_id(proof.announcement)


def _compute_tag(release_seed: Seed) -> bytes:
    """The seed's own fingerprint would prove nothing, because the helper gets it in Begin."""
    return release_seed.derive("final plan").get_fingerprint()
