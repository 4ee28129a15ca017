"""Which silos get a sum from a worker, while the worker weights regroup them."""

from unittest import mock

import numpy as np
import pytest

from duotrain.net.uplink.access_link import LinkRates
from duotrain.protocol.data_messages import ReleasedPart
from duotrain.protocol.messages import Attempt
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel, Sum
from duotrain.worker.links import SUM_RATE_GAIN, SumRoute, WorkerLinks
from duotrain.worker.task_plan import WorkerContext, WorkerTaskPlan
from support.data_fixtures import create_job


def test_sum_goes_to_the_group_of_its_own_attempt():
    links, connections = WorkerLinks(0, 1), [mock.Mock(queued_bytes=0) for _ in range(2)]
    links.part_timer = mock.Mock(get_delay_seconds=lambda *_: 0.0)
    for silo_index, connection in enumerate(connections):
        links.add_silo(connection, silo_index)
    links.open_sum(b"older", SumRoute({0}))
    links.open_sum(b"newer", SumRoute({1}))
    for attempt_id, expected_counts in (b"older", [1, 0]), (b"newer", [1, 1]):
        links.send_to_silos(ReleasedPart(attempt_id, 1, 0), np.zeros(1, np.int64))
        assert [each.send_bulk.call_count for each in connections] == expected_counts


def test_collector_paces_its_share_of_the_downlink():
    links, connection = WorkerLinks(0, 1), mock.Mock(queued_bytes=0)
    links.add_silo(connection, 0)
    links.open_sum(b"id", SumRoute({0}, 4, link_share=0.5, paced_silos={0}))
    links.send_to_silos(ReleasedPart(b"id", 1, 0), np.zeros(1, np.int64))
    links.part_timer.set_rates(0, LinkRates(1e6, 4e6))
    links.send_to_silos(ReleasedPart(b"id", 1, 1), np.zeros(1, np.int64))
    rates = [call.args[0] for call in connection.limit_rate.call_args_list]
    assert rates == [None, pytest.approx(SUM_RATE_GAIN * 2e6, abs=1)]


@pytest.mark.parametrize("has_rows", [False, True])
def test_only_a_participant_is_paced_at_its_reported_rate(has_rows):
    """A silo reports its rate only with its own attempts, so another's may be that of the setup."""
    model = SplitModel(create_job(), has_many_silos=True)
    server_index = model.list_parts("step", Sum.SILO)[0].primary_index
    participants, row_counts = ([0, 1], [1, 31]) if has_rows else ([1], [0, 32])
    attempt = Attempt(b"id", "step", 3, 2, [b"parent"], participants, row_counts, [], [1])
    links, connection = WorkerLinks(0, 1), mock.Mock(queued_bytes=0)
    assignment = mock.Mock(attempt=attempt, table_sizes=[10, 1000])
    task_plan = WorkerTaskPlan(WorkerContext(model, server_index, 0, links), assignment, Mailbox())
    links.add_silo(connection, 0)
    links.part_timer.set_rates(0, LinkRates(1e6, 4e6))
    links.open_sum(b"id", task_plan.get_sum_route())
    links.send_to_silos(ReleasedPart(b"id", 2, 0), np.zeros(1, np.int64))
    connection.limit_rate.assert_called_once_with(SUM_RATE_GAIN * 4e6 if has_rows else None)


def test_only_the_participating_replica_gets_a_part_early_and_only_once():
    links, (spare, active) = WorkerLinks(0, 1), [mock.Mock(queued_bytes=0) for _ in range(2)]
    links.add_silo(spare, 0)
    links.add_silo(active, 0).attempt_ids.extend([b"first", b"retry"])
    links.open_sum(b"first", SumRoute({0}, 2, link_share=0.5))
    words, early = np.zeros(1, np.int64), ReleasedPart(b"first", 1, 0, lacks_own_term=True)
    links.send_to_last_silo(0, early, words)
    parts = [
        ReleasedPart(b"first", 1, 0),
        ReleasedPart(b"first", 1, 1),
        ReleasedPart(b"retry", 1, 0),
    ]
    for part in parts:
        links.send_to_silos(part, words)
    assert [call.args[0] for call in spare.send_bulk.call_args_list] == parts
    assert [call.args[0] for call in active.send_bulk.call_args_list] == [early, *parts[1:]]
