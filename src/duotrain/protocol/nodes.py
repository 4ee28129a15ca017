"""The identifiers of the servers' processes, and of the links between them."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec

from duotrain.config.consortium import Consortium


class NodeId(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """index is a worker index. "coordinator" stands for the server's active coordinator."""

    role: Literal["coordinator", "worker"]
    server_index: Annotated[int, msgspec.Meta(ge=0, le=1)]
    index: Annotated[int, msgspec.Meta(ge=0)] = 0


Link = tuple[NodeId, NodeId]
"""The node that observes a link, and the node at its other end."""

COORDINATORS = NodeId("coordinator", 0), NodeId("coordinator", 1)


def list_workers(worker_count: int, server_indexes: Sequence[int] = (0, 1)) -> list[NodeId]:
    return [NodeId("worker", j, index) for j in server_indexes for index in range(worker_count)]


def has_weight(worker_weights: Sequence[Sequence[int]], worker: NodeId) -> bool:
    """Return whether an attempt may give the worker any work. Empty worker_weights are equal."""
    return not worker_weights or worker_weights[worker.server_index][worker.index] > 0


def get_node_name(consortium: Consortium, node: NodeId) -> str:
    """Return the name that status and events use."""
    name = consortium.servers[node.server_index].name
    return name if node.role == "coordinator" else f"{name}/worker-{node.index}"
