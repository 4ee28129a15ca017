"""The material's delay, for a step of 0.2 s until the terms and 1 MB per 0.1 s of uplink."""

from types import SimpleNamespace

import pytest

from duotrain.net.uplink.access_link import AccessLink
from duotrain.silo import dealing_timer
from duotrain.silo.dealing_timer import MAX_DELAY_SECONDS, DealingTimer


def run_steps(monkeypatch, sum_waits):
    """Return the timer at the start of a step that follows one step per element of sum_waits."""
    loop = SimpleNamespace(now=50.0)
    loop.time = lambda: loop.now
    monkeypatch.setattr(dealing_timer.asyncio, "get_running_loop", lambda: loop)
    link = AccessLink()
    link.limit_upload_rate(1e7)
    timer = DealingTimer(link, term_bytes=200_000)
    for seconds in sum_waits:
        timer.record_start()
        link.count_sent_bytes(1_000_000)
        loop.now += 0.2
        timer.record_end()
        loop.now += seconds
    timer.record_start()
    return timer


def test_material_follows_the_terms_if_it_fits_the_wait_for_the_sum(monkeypatch):
    assert run_steps(monkeypatch, [0.3]).get_delay_seconds(False) == MAX_DELAY_SECONDS


@pytest.mark.parametrize(
    ("sum_waits", "has_parameter_task"), [([0.3], True), ([0.1], False), ([0.1, 0.3, 0.3], False)]
)
def test_material_otherwise_precedes_the_terms(monkeypatch, sum_waits, has_parameter_task):
    delay_seconds = run_steps(monkeypatch, sum_waits).get_delay_seconds(has_parameter_task)
    assert delay_seconds == pytest.approx(0.9 * (0.2 - 0.08 - 0.02))


def test_first_step_has_no_delay(monkeypatch):
    assert run_steps(monkeypatch, []).get_delay_seconds(False) <= 0
