"""Runs a program on a dealer and two servers in one process, with chosen masks."""

import asyncio
import contextlib
from dataclasses import dataclass, field

import numpy as np

from duotrain.mpc.dealer import DealerEngine
from duotrain.mpc.lazy_array import LazyArray, evaluate_part
from duotrain.mpc.plain import run_immediately
from duotrain.mpc.server import ServerEngine
from duotrain.mpc.tensors import Shared
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.wire import FULL_RING

EXTREME_WORDS = np.array([0, 1, -1, -(2**63), 2**63 - 1, 2**62, -(2**62)], np.int64)


class ExtremeStream:
    """Draws only extreme words, so that the sums of masks are extreme too."""

    def __init__(self, seed):
        self._stream = Stream(seed)

    def draw_words(self, shape):
        return EXTREME_WORDS[self._stream.draw_words(shape) % len(EXTREME_WORDS)]


@dataclass
class Traffic:
    round_count: int = 0
    dealt_words: int = 0
    peer_words: int = 0


@dataclass
class MemoryLink:
    traffic: Traffic
    peer_inbox: asyncio.Queue
    inbox: asyncio.Queue
    owner_inbox: asyncio.Queue
    material: list = field(default_factory=lambda: [asyncio.Queue() for _ in range(8)])

    def send_to_peer(self, words):
        self.traffic.peer_words += words.size
        self.peer_inbox.put_nowait(words.flatten())

    async def receive_from_peer(self):
        return await self.inbox.get()

    def send_to_owner(self, words):
        self.owner_inbox.put_nowait(words.copy())

    async def receive_material(self, phase):
        return await self.material[phase].get()

    def put_material(self, phase, arrays):
        words = np.concatenate([np.empty(0, np.int64), *(array.ravel() for array in arrays)])
        self.traffic.dealt_words += words.size
        # Some messages are empty, and most end inside a tensor.
        boundaries = np.random.default_rng(words.size).integers(0, words.size + 1, 3)
        for part in np.split(words, np.sort(boundaries)):
            self.material[phase].put_nowait(part)


def yield_inputs(*inputs):
    """An owner that receives nothing."""
    yield inputs


def run_on_shares(
    program,
    *inputs,
    owner=None,
    seed=0,
    primary_index=0,
    stream_type=Stream,
    traffic=None,
    ring=FULL_RING,
    narrow_bit_count=0,
    is_direct=False,
):
    """Share inputs, run `program(engine, *inputs)` and return the opened result."""
    traffic = traffic or Traffic()
    root = Seed(bytes(32)).derive(seed)
    seeds = [root.derive(index) for index in range(2)]
    sharing = stream_type(root.derive("inputs"))
    pads = [sharing.draw_words(value.shape) for value in inputs]
    shares = [[value - pad for value, pad in zip(inputs, pads, strict=True)], pads]
    dealer = DealerEngine(
        [stream_type(seed) for seed in seeds], primary_index, ring, narrow_bit_count, is_direct
    )
    placeholders = [Shared(LazyArray.from_zeros(value.shape)) for value in inputs]
    dealer_result = run_immediately(program(dealer, *placeholders))

    async def run_owner(links):
        link = links[primary_index]
        link.put_material(0, dealer.take_independent_material())
        if owner is None:
            return
        with contextlib.suppress(StopIteration):
            values = next(owner)
            for phase in range(1, len(link.material)):
                material = dealer.take_input_material(values)
                link.put_material(phase, material)
                if count := dealer.broadcast_counts[phase]:
                    links[1 - primary_index].put_material(phase, material[:count])
                shares = [await link.owner_inbox.get()]
                if dealer.count_output_messages() == 2:
                    shares.append(await links[1 - primary_index].owner_inbox.get())
                values = owner.send(dealer.take_output_decoder()(*shares))

    async def run_parties():
        queues = [asyncio.Queue() for _ in range(4)]
        links = [MemoryLink(traffic, queues[1 - j], queues[j], queues[2 + j]) for j in range(2)]
        pads = [stream_type(root.derive("reveal")) if is_direct else None for _ in range(2)]
        servers = [
            ServerEngine(
                j, primary_index, stream_type(seeds[j]), links[j], ring, narrow_bit_count, pads[j]
            )
            for j in (0, 1)
        ]
        runs = [program(servers[j], *map(Shared, shares[j])) for j in range(2)]
        owner_task = asyncio.create_task(run_owner(links))
        results = asyncio.gather(*runs)
        # An owner that receives nothing outlasts the servers.
        await asyncio.wait([owner_task, results], return_when=asyncio.FIRST_COMPLETED)
        if owner_task.done():
            owner_task.result()
        await results
        traffic.round_count = servers[0].round_count
        return results.result()

    results = [*asyncio.run(run_parties()), dealer_result]
    if dealer_result is None:
        return None
    return sum(evaluate_part(result.to_shared().part) for result in results)
