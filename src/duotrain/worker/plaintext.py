"""Plaintext mode: traversal learning's base mode, in which the orchestrator sees everything.

This engine stands in for the server engine, and no dealer runs. A node uses it only if its own job
file says `mode = "plaintext"`.
"""

import math
from collections.abc import Sequence

from duotrain.mpc.engine import Shape
from duotrain.mpc.plain import PlainEngine
from duotrain.mpc.server import ServerLink
from duotrain.ring.types import Words


class PlaintextServerEngine(PlainEngine):
    def __init__(self, link: ServerLink) -> None:
        super().__init__()
        self.round_count = 0
        self._link = link
        self._phase = 0

    async def receive_inputs(
        self, *shapes: Shape, wide_shapes: Sequence[Shape] = ()
    ) -> list[Words]:
        self._phase += 1
        words = await self._link.receive_material(self._phase)
        inputs = []
        for shape in *shapes, *wide_shapes:
            inputs.append(words[: math.prod(shape)].reshape(shape))
            words = words[math.prod(shape) :]
        return inputs

    async def reveal(self, value: Words) -> None:
        self._link.send_to_owner(value)
