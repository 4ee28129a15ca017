"""Which silos get a sum from a worker, while the worker weights regroup them."""

from unittest import mock

import numpy as np

from duotrain.protocol.data_messages import ReleasedPart
from duotrain.worker.links import WorkerLinks


def test_sum_goes_to_the_group_of_its_own_attempt():
    links, connections = WorkerLinks(0, 1), [mock.Mock(queued_bytes=0) for _ in range(2)]
    links.part_timer = mock.Mock(get_delay_seconds=lambda *_: 0.0)
    for silo_index, connection in enumerate(connections):
        links.add_silo(connection, silo_index)
    links.set_other_group_silos(b"older", {1})
    links.set_other_group_silos(b"newer", {0})
    for attempt_id, expected_counts in (b"older", [1, 0]), (b"newer", [1, 1]):
        links.send_to_silos(ReleasedPart(attempt_id, 1, 0), np.zeros(1, np.int64))
        assert [each.send_bulk.call_count for each in connections] == expected_counts
