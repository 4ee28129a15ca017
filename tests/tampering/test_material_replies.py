"""A dealer's Ping queues behind its material, so the worker must reply during the upload."""

from collections import Counter

import pytest

from duotrain.protocol.data_messages import Material
from tampering.cases import PEER_NAMES
from tampering.deployments import SMALL
from tampering.node import Interceptor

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


def test_worker_replies_while_a_dealer_uploads_sub_bin_material(get_runner, tmp_path):
    with get_runner(SMALL).open_cluster(tmp_path) as cluster:
        cluster.start_nodes(interceptors=dict.fromkeys(PEER_NAMES, RecordUnansweredBytes()))
        assert cluster.wait_for_exits(list(PEER_NAMES)) == [0, 0]
    events = cluster.control.find_events(event="material")
    assert sum(event["payload_bytes"] for event in events) > 4 * MAX_UNANSWERED_BYTES
    assert max(event["unanswered_bytes"] for event in events) <= MAX_UNANSWERED_BYTES
