"""`validation.release_best`: keeps the weights of the best validation (journal/best-weights.md).

The silos know the metrics, and keep their own weights. The server weights are the last rows of the
server state, so every step's record holds them. After a validation, each shard's dealer shares one
bit that selects between those rows and the current weights. No server learns it.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.mpc.engine import Engine, T
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT
from duotrain.ring.types import WORD_BYTES, Floats, Words

_HEADER_WORD_COUNT = 128


class Candidate(NamedTuple):
    """A validated step, and the silo weights after it. Step 0 stands for no validation."""

    step: int
    metrics: dict[str, float]
    silo_weights: Floats

    def encode_words(self) -> Words:
        """Return the weights, then the length-prefixed step and metrics."""
        content = msgspec.msgpack.encode((self.step, self.metrics))
        header = len(content).to_bytes(WORD_BYTES, "little") + content
        padded = header.ljust(WORD_BYTES * _HEADER_WORD_COUNT, b"\0")
        return np.append(self.silo_weights.view(np.int64), np.frombuffer(padded, np.int64))

    @classmethod
    def decode_words(cls, words: Words) -> "Candidate":
        weights, header = np.split(words, [len(words) - _HEADER_WORD_COUNT])
        step, metrics = msgspec.msgpack.decode(header[1:].tobytes()[: header[0]])
        return cls(step, metrics, weights.view(np.float64).copy())

    def is_exceeded_by(self, job: Job, metrics: dict[str, float]) -> bool:
        """The earliest of equal validations wins, and one without the metric never does."""
        name = job.validation.release_best
        if not name or name not in metrics:
            return False
        sign = -1 if name == "loss" else 1
        return sign * metrics[name] > sign * self.metrics.get(name, -sign * math.inf)


def count_best_rows(job: Job) -> int:
    """Return the number of rows that the server state has after the optimizer's."""
    return WEIGHT_ROW_COUNT if job.validation.release_best else 0


def count_header_words(job: Job) -> int:
    """Return the number of words that `Candidate.encode_words` adds to the weights."""
    return _HEADER_WORD_COUNT if job.validation.release_best else 0


def is_selection_due(job: Job, kind: str, step: int) -> bool:
    """Return whether the attempt at this record runs `select_best_rows` on each shard."""
    if not job.validation.release_best:
        return False
    return kind == "export" or (kind == "step" and job.validation.is_interval_step(step - 1))


async def select_best_rows(engine: Engine[T], weight_rows: T, best_rows: T) -> T:
    """Return weight_rows if the dealer's input is 1, and best_rows if it is 0."""
    difference = await engine.mask(weight_rows - best_rows)
    (is_best,) = await engine.receive_inputs((1,))
    change = await engine.absorb_offset(engine.multiply(is_best.reshape((1, 1)), difference))
    selected: T = best_rows + change
    return selected
