"""A client tells a listener that has restarted from one that is merely silent."""

import pytest

from duotrain.net import liveness
from unit.net.harness import run_on_network, wait_until


@pytest.mark.parametrize("has_restarted", [True, False])
@run_on_network
async def test_silent_connection_ends_early_only_after_a_restart(
    network, monkeypatch, has_restarted
):
    tick_count = round(liveness.TOLERATED_PAUSE_SECONDS / liveness.TICK_SECONDS)
    monkeypatch.setattr(liveness, "TICK_SECONDS", 3600)
    client, _, proxy = await network.create_proxied_pair()
    if has_restarted:
        proxy.target = await network.listen()
    endpoint = network.endpoints["bank"]
    for _ in range(tick_count):
        endpoint.heartbeats.check_streams()
    assert endpoint._restart_checks
    await wait_until(lambda: not endpoint._restart_checks)
    assert client.is_closed == has_restarted
    assert network.accepted.empty()
    assert not any(network.refusals.values())
