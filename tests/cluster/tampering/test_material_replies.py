"""A dealer's Ping queues behind its material, so the worker must reply during the upload."""

from collections import Counter

import pytest

from cluster.tampering.cases import PEER_NAMES
from cluster.tampering.deployments import SMALL
from cluster.tampering.node import Interceptor
from duotrain.net.liveness import MIN_STALL_TIMEOUT_SECONDS, SILO_PING_LIMITS
from duotrain.protocol.data_messages import Material

pytestmark = pytest.mark.cluster

MAX_UNANSWERED_BYTES = 2**20


class RecordUnansweredBytes(Interceptor):
    """Records the Material bytes that a connection has delivered since this node's last send."""

    def __init__(self):
        self._byte_counts = Counter()

    def handle_input(self, connection, message, payload):
        if isinstance(message, Material):
            self._byte_counts[connection] += payload.nbytes
            self.record_event(
                "material",
                payload_bytes=payload.nbytes,
                unanswered_bytes=self._byte_counts[connection],
            )
        super().handle_input(connection, message, payload)

    def handle_output(self, connection, message, *arrays):
        self._byte_counts[connection] = 0
        super().handle_output(connection, message, *arrays)


def record_material_events(runner, directory):
    with runner.open_cluster(directory) as cluster:
        cluster.start_nodes(interceptors=dict.fromkeys(PEER_NAMES, RecordUnansweredBytes()))
        assert cluster.wait_for_exits(list(PEER_NAMES)) == [0, 0]
    return cluster.control.find_events(event="material")


def test_worker_replies_while_a_dealer_uploads_sub_bin_material(get_runner, tmp_path):
    events = record_material_events(get_runner(SMALL), tmp_path)
    assert sum(event["payload_bytes"] for event in events) > 4 * MAX_UNANSWERED_BYTES
    assert max(event["unanswered_bytes"] for event in events) <= MAX_UNANSWERED_BYTES


def test_dealer_with_a_500_kilobit_uplink_gets_a_reply_before_it_is_late(get_runner, tmp_path):
    """Two replicas may share the uplink."""
    bytes_per_second, limits = 500_000 / 8 / 2, SILO_PING_LIMITS
    timeout_seconds = limits.idle_seconds + limits.timeout_seconds + MIN_STALL_TIMEOUT_SECONDS
    events = record_material_events(get_runner(SMALL), tmp_path)
    assert max(event["unanswered_bytes"] for event in events) < bytes_per_second * timeout_seconds
