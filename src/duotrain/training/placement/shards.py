"""The division of the server parameters and of the silo sum among the worker pairs.

A pair keeps the state of its shards between attempts, adds up their gradients and updates them.
No result depends on the division.
"""

from collections.abc import Sequence

import numpy as np

from duotrain.nn.layers import Linear
from duotrain.nn.server.blocks import Block, get_row_count
from duotrain.nn.server.fused_layers import FusedLayers
from duotrain.ring.kernels import put_rectangles, take_rectangles
from duotrain.ring.types import Words
from duotrain.training.placement.topology import split_evenly


class Shard:
    """Some of the server parameters. offset is the size of all shards before this one."""

    def __init__(self, blocks: Sequence[Block], offset: int) -> None:
        self.blocks = tuple(blocks)
        self.offset = offset
        self.size = sum(block.size for block in blocks)
        self._rectangles = np.array([block.get_rectangle() for block in blocks], np.int64)

    def take(self, parameters: Words) -> Words:
        """Return this shard's elements of the last axis, as a new array."""
        return take_rectangles(parameters, self._rectangles)

    def put(self, parameters: Words, values: Words) -> None:
        """Reverse `take`."""
        put_rectangles(parameters, self._rectangles, values)


def count_parts(size: int, worker_count: int, min_size: int, max_size: int) -> int:
    """A part has a fixed cost, so a worker gets one unless that exceeds max_size."""
    count = min(worker_count, -(-size // min_size))
    return count if size <= count * max_size else count * -(-size // (count * max_size))


def create_shards(linears: Sequence[Linear], fused: FusedLayers | None, count: int) -> list[Shard]:
    """Return at most count shards that cover every parameter once."""
    groups = _group_rows(linears, count) if fused is None else _group_units(fused, count)
    shards, offset = [], 0
    for blocks in groups:
        shards.append(Shard(blocks, offset))
        offset += shards[-1].size
    return shards


def join_shards(shards: Sequence[Shard], values: Words) -> Words:
    """Reorder a vector that holds one shard after another into the flat parameter vector."""
    parameters = np.empty_like(values)
    for shard in shards:
        shard.put(parameters, values[shard.offset : shard.offset + shard.size])
    return parameters


def _group_units(fused: FusedLayers, count: int) -> list[list[Block]]:
    """A hidden unit's incoming and outgoing weights stay together. Shard 0 has the output bias."""
    unit_count, rows, column = fused.hidden.out_features, get_row_count(fused.hidden), slice(0, 1)
    groups = [
        [Block(fused.hidden, slice(0, rows), units), Block(fused.output, units, column)]
        for units in split_evenly(unit_count, min(count, unit_count))
    ]
    groups[0].append(Block(fused.output, slice(unit_count, unit_count + 1), column))
    return groups


def _group_rows(linears: Sequence[Linear], count: int) -> list[list[Block]]:
    """A matrix row belongs to the span that holds its first element."""
    groups = []
    for span in split_evenly(linears[-1].indexes.stop if linears else 0, count):
        blocks = []
        for layer in linears:
            start, stop = (
                min(
                    max(0, -((layer.indexes.start - edge) // layer.out_features)),
                    get_row_count(layer),
                )
                for edge in (span.start, span.stop)
            )
            if stop > start:
                blocks.append(Block(layer, slice(start, stop), slice(0, layer.out_features)))
        groups += [blocks] if blocks else []
    return groups
