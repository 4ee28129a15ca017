"""The planner's choice between a slow replica and its standby."""

import asyncio
from unittest import mock

from duotrain.coordinator.planning.planner import SLOWNESS_WINDOW_STEPS, StragglerPolicy
from duotrain.protocol import messages
from duotrain.training.schedule import ChainHead


def create_link(silo_index, replica_index=0):
    hello, applied = mock.Mock(replica_index=replica_index), mock.Mock(index=0)
    return mock.Mock(silo_index=silo_index, hello=hello, applied=applied)


def test_replaced_replica_is_not_reinstated_by_its_open_attempts(monkeypatch):
    loop = mock.Mock()
    loop.time.return_value = 0.0
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    slow_link, standby_link = create_link(0), create_link(0, 1)
    other_links = [create_link(1), create_link(2)]
    context = mock.Mock(ledger=mock.Mock(record_count=1))
    context.silos.links = [[slow_link, standby_link], *([link] for link in other_links)]
    context.silos.validation_counts = [1, 1, 1]
    policy = StragglerPolicy(context, lambda: False)

    def record_step(slowness):
        done = messages.Done(b"attempt", b"")
        loop.time.return_value += 1
        for link in other_links:
            policy.handle_message(link, done)
        loop.time.return_value += slowness - 1
        policy.handle_message(slow_link, done)
        policy.record_step(done.attempt_id, slowness)

    def get_serving_link():
        return policy.find_plan("validation", ChainHead()).links[0]

    for _ in range(SLOWNESS_WINDOW_STEPS):
        assert get_serving_link() is slow_link
        record_step(slowness=3)
    assert get_serving_link() is standby_link
    record_step(slowness=1)  # After a delayed commit, all silos report Done at once.
    assert get_serving_link() is standby_link


def test_checkpoint_goes_to_the_smallest_silo_without_a_slow_uplink():
    context = mock.Mock(ledger=mock.Mock(record_count=1))
    context.silos.links = [[create_link(index)] for index in range(3)]
    context.silos.layout.table_sizes = [300, 200, 100]
    policy, silo_indexes = StragglerPolicy(context, lambda: False), []
    for report in (2, 400), (2, 25), (1, 100), (0, 50):
        policy.silo_loads.record_rate(*report)
        silo_indexes += [link.silo_index for link in policy.find_plan("checkpoint", None).links]
    assert silo_indexes == [2, 1, 0, 1]
