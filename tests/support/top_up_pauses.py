"""A job in which a small silo's pause causes a top-up, and the hook that pauses it."""

import time
from pathlib import Path

from duotrain.coordinator.silos import failure_detector
from duotrain.silo.attempt import SiloAttempt
from duotrain.training.placement.plan_history import WITNESS_QUORUM, PlanHistory
from support.fault_injection.hooks import wrap_function

ROW_COUNTS = (900, 500, 400, 300, 300, *[100] * 9)
TRAINING = {"batch_size": 100, "steps": 60, "straggler_policy": "defer", "max_deferred_steps": 3}
PAUSE_SECONDS = 1.6


def pause_until_top_up(marker_path: Path) -> None:
    """Call in every node. A busy machine can force a full retry, so the last silo pauses in each
    step that could be topped up, until a silo in a top-up has created marker_path."""
    failure_detector.MIN_TIMEOUT_SECONDS = PAUSE_SECONDS / 4

    @wrap_function(SiloAttempt, "_start_rows")
    async def start_rows(original, silo_attempt):
        await original(silo_attempt)
        attempt, context = silo_attempt.attempt, silo_attempt._context
        if attempt.kept_silos:
            marker_path.touch()
        is_last_silo = context.silo_index == len(ROW_COUNTS) - 1
        if is_last_silo and attempt.kind == "step" and attempt.step > 2:
            key = context.layout, attempt.step, attempt.debts, {context.silo_index}
            counts = PlanHistory().choose_plan(*key)
            pairs = list(zip(counts, attempt.row_counts, strict=True))[WITNESS_QUORUM:]
            kept_count = sum(new == old > 0 for new, old in pairs)
            is_due = not counts[-1] and 2 * kept_count >= len(ROW_COUNTS)
            if is_due and not marker_path.exists():
                time.sleep(PAUSE_SECONDS)
