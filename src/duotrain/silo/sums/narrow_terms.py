"""A silo's check of its terms of the narrow sums of training/sum_encoding.py."""

from duotrain.monitoring.monitor import Monitor
from duotrain.protocol.messages import Attempt
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel
from duotrain.training.sum_encoding import get_released_encoding


class NarrowTermCheck:
    """After one overflow it refuses every narrow sum, so the servers get no second such signal."""

    def __init__(self, model: SplitModel, monitor: Monitor) -> None:
        self._model = model
        self._monitor = monitor
        self._has_overflowed = False

    def admit_term(self, attempt: Attempt, silo_index: int, term: Words) -> bool:
        """Return whether the silo may send term, its term of the attempt's Sum.SILO."""
        if not attempt.sum_bit_count:
            return True
        if self._has_overflowed:
            return False
        encoding = get_released_encoding(self._model, attempt.sum_bit_count)
        if encoding.fits_share(term, attempt.row_counts, silo_index):
            return True
        self._has_overflowed = True
        reason = (
            f"this bank's gradient of step {attempt.step} exceeds its share of "
            f"{attempt.sum_bit_count} bits; the run continues with 64 bits"
        )
        self._monitor.record_event("warning", reason=reason)
        return False
