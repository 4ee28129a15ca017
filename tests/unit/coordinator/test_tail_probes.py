"""The timeout of a step's last participants follows only their answers as such."""

from unittest import mock

import pytest

from duotrain.coordinator.silos.failure_detector import LatenessDetector
from duotrain.protocol.messages import Pong


@pytest.mark.parametrize("was_tail", [False, True])
@pytest.mark.parametrize("is_tail", [False, True])
def test_slow_answer_under_load_does_not_delay_a_top_up(was_tail, is_tail):
    detector = LatenessDetector(mock.Mock(record_count=1), lambda: False)
    link = mock.Mock(applied=mock.Mock(index=0))
    detector.record_step(0.4)
    detector.probe_links([link], is_tail=was_tail)
    detector.clock_seconds += 0.5
    detector.handle_pong(link, Pong(is_ready=True, has_tables=True))
    detector.probe_links([link], is_tail=is_tail)
    detector.clock_seconds += 0.3
    assert detector.is_late(link) == (is_tail and not was_tail)
