"""Counts the bytes and rounds of a step by running its programs on zeros.

The dry run uses the engine of the secondary server, which needs no material. So the figures follow
the protocol without a second description of it.
"""

from dataclasses import dataclass

import numpy as np

from duotrain.mpc.engine import Shape
from duotrain.mpc.plain import run_immediately
from duotrain.mpc.server import ServerEngine
from duotrain.mpc.tensors import Masked, Secret, Shared
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.ring.wire import FULL_RING, Ring
from duotrain.training.dealer_ports import DealerRowPort
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.placement.topology import CHUNK_ROW_COUNT
from duotrain.training.programs import TaskContext, run_shard


@dataclass
class Cost:
    """The bytes per row or per server parameter, and the rounds that the next step waits for."""

    upload_bytes: float = 0.0
    download_bytes: float = 0.0
    peer_bytes: float = 0.0
    """Both directions between the servers together."""
    round_count: int = 0


class _CountingEngine(ServerEngine):
    """Is its own `ServerLink`, whose peer returns each message. The others are for the owner."""

    def __init__(self, ring: Ring, unit_count: int) -> None:
        super().__init__(1, 0, Stream(Seed.generate().derive("dry run")), self, ring)
        self.cost = Cost()
        self._bytes_per_word = WORD_BYTES / unit_count
        self._last_words: Words = np.empty(0, np.int64)

    def send_to_peer(self, words: Words) -> None:
        self._last_words = words
        self.cost.peer_bytes += self._bytes_per_word * words.size
        self.cost.download_bytes += self._bytes_per_word * words.size

    async def receive_from_peer(self) -> Words:
        self.cost.peer_bytes += self._bytes_per_word * self._last_words.size
        self.cost.download_bytes -= self._bytes_per_word * self._last_words.size
        return self._last_words.flatten()

    def send_to_owner(self, words: Words) -> None:
        self.cost.download_bytes += 2 * self._bytes_per_word * words.size  # One of two halves.

    async def receive_material(self, phase: int) -> Words:
        raise RuntimeError("the secondary server expands all its material from its seed")

    async def _take_words(self, shape: Shape, phase: int, ring: Ring | None = None) -> Words:
        word_count = (ring or self._ring).count_packed_words(shape)
        self.cost.upload_bytes += self._bytes_per_word * word_count
        return await super()._take_words(shape, phase, ring)

    async def _take_material(self, shape: Shape, phase: int) -> Words:
        """Only masked inputs reach the secondary, and the primary gets them too."""
        words = np.zeros(shape, np.int64)
        self.cost.upload_bytes += 2 * self._bytes_per_word * words.size
        return words

    async def _take_dealt(self, shape: Shape, phase: int) -> Words:
        words = await super()._take_dealt(shape, phase)
        self.cost.upload_bytes += self._bytes_per_word * words.size
        return words


class _ZeroPort:
    """A `ParameterPort` whose inputs are zeros. It counts the rounds from gradient to weights."""

    def __init__(self, engine: _CountingEngine) -> None:
        self._engine = engine
        self._gradient_round = 0

    async def load(self, name: str, shape: Shape) -> Secret:
        if name == "masked_weights":
            return Masked(np.zeros(shape, np.int64), np.zeros(shape, np.int64), 1)
        if name in ("gradient", "expanded_gradient"):
            self._gradient_round = self._engine.round_count
        return Shared(np.zeros(shape, np.int64))

    async def get_sum(self, name: Sum, size: int) -> Secret:
        return Shared(np.zeros(size, np.int64))

    def add_term(self, name: Sum, term: Secret, indexes: Words | None = None) -> None:
        pass

    def store(self, name: str, value: Secret) -> None:
        pass

    def cache(self, name: str, value: Secret) -> None:
        pass

    async def publish_weights(self, row_index: int, weights: Secret) -> Secret:
        if row_index == 0:
            self._engine.cost.round_count = self._engine.round_count - self._gradient_round + 1
        zeros = np.zeros(weights.shape, np.int64)
        return Masked(zeros, zeros, 1)


def measure_row_cost(model: SplitModel, kind: str = "step") -> Cost:
    if not model.has_server_layers:
        return Cost()
    # An even row_count gives a split reveal equal halves, so the peer can return the message.
    row_count = min(CHUNK_ROW_COUNT, max(1, model.job.training.batch_size // 2 * 2))
    engine = _CountingEngine(model.get_ring(kind), row_count)
    zeros = np.zeros(model.server.layout.size, np.int64)
    port = DealerRowPort([Masked(zeros, zeros, 1)] * model.count_weight_rows(kind))
    run_immediately(get_row_pass(model, kind).run_rows(engine, model, port, row_count))
    engine.cost.round_count = engine.round_count
    return engine.cost


def measure_parameter_cost(model: SplitModel) -> Cost:
    """The first shard stands for all."""
    if not model.shards:
        return Cost()
    engine = _CountingEngine(FULL_RING, model.shards[0].size)
    run_immediately(
        run_shard(TaskContext(model, "step", 2, 0, is_step_cached=True), engine, _ZeroPort(engine))
    )
    return engine.cost


def count_term_bytes(model: SplitModel, kind: str = "step") -> float:
    """Return what each participant uploads for its terms of the sums."""
    sizes = model.get_sum_sizes(kind)
    return sum(
        sizes.get(name, 0) * model.get_ring(kind, name).bit_count / 8 for name in SILO_TERM_SUMS
    )
