"""Child processes that share the rows of a central pass. Run as a module, this is one of them.

Threads would not scale, because a chunk's many short NumPy calls hold the GIL. The parent reads
the rows into shared memory. Each child adds the terms of some rows into its own vector, and then
sums one range of all vectors. Sums are exact, so the process count changes no result.
"""

import contextlib
import math
import mmap
import os
import subprocess
import sys
from collections.abc import Sequence
from itertools import accumulate, pairwise
from multiprocessing.connection import Connection, Pipe

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.data.rows import Rows
from duotrain.errors import HaltError, RangeError
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.memory_file import create_memory_file
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.system.exit_status import is_crash_status
from duotrain.system.resources import get_core_count
from duotrain.training.central.plain_rows import (
    CHUNK_ROW_COUNT,
    RowInputs,
    add_chunk_terms,
    create_central_model,
)
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.passes import ROW_KINDS
from duotrain.training.placement.topology import split_chunks, split_evenly
from duotrain.training.silo_rows.silo_data import Chunk

MIN_SPARE_CORE_COUNT = 8
"""From this many cores on, the parent keeps one to read the next batch."""
MIN_PROCESS_ROW_COUNT = 128
MIN_STEP_PRODUCT_COUNT = 2**22
"""Multiplications in the forward pass of one step that justify waking another process."""
MIN_RUN_PRODUCT_COUNT = 2**34
"""Multiplications in the forward passes of a run that justify starting another process."""
MAX_TERM_WORD_COUNT = 2**27
"""Bounds the vectors of all processes together."""


class _AddRows(msgspec.Struct, tag=True, array_like=True):
    kind: str
    step: int
    row_count: int


class _SumTerms(msgspec.Struct, tag=True, array_like=True):
    kind: str


def choose_process_count(model: SplitModel, step_count: int, batch_share: float = 1.0) -> int:
    """Return 0 if the run should stay in this process, which alone has a `torch` layer's module.

    batch_share is the fraction of each batch that this process computes.
    """
    if list_factories(model.job) or sys.platform != "linux":
        return 0
    parameters = [*model.silo.layout.parameters, *model.server.layout.parameters]
    batch_size = round(batch_share * model.job.training.batch_size)
    product_count = batch_size * sum(math.prod(p.shape) for p in parameters if p.is_transposed)
    core_count = get_core_count()
    count = min(
        core_count - (core_count >= MIN_SPARE_CORE_COUNT),
        batch_size // MIN_PROCESS_ROW_COUNT,
        product_count // MIN_STEP_PRODUCT_COUNT,
        product_count * step_count // MIN_RUN_PRODUCT_COUNT,
        MAX_TERM_WORD_COUNT // _PoolMemory.count_term_words(model),
    )
    return count if count > 1 else 0


def _list_term_sizes(model: SplitModel, kind: str) -> list[int]:
    sizes = model.get_sum_sizes(kind)
    return [sizes.get(name, 0) for name in SILO_TERM_SUMS]


def _split_words(words: Words, sizes: Sequence[int]) -> list[Words]:
    return [words[start:stop] for start, stop in pairwise(accumulate(sizes, initial=0))]


class _PoolMemory:
    """The weights, up to `batch_size` rows with keys, each process's terms and their total."""

    def __init__(self, model: SplitModel, process_count: int, descriptor: int) -> None:
        data, row_count = model.job.data, model.job.training.batch_size
        shapes = [
            (model.silo.layout.size,),
            (model.count_weight_rows("step"), model.server.layout.size),
            (row_count, len(data.numeric)),
            (row_count, len(data.categorical)),
            (2 + bool(data.weight), row_count),
            (row_count, model.refined_class_count),
            (process_count + 1, self.count_term_words(model)),
        ]
        sizes = list(map(math.prod, shapes))
        os.ftruncate(descriptor, WORD_BYTES * sum(sizes))
        parts = _split_words(np.frombuffer(mmap.mmap(descriptor, 0), np.int64), sizes)
        self.silo_weights, self.server_weights, numeric, categories, columns, self.keys, vectors = (
            part.reshape(shape) for part, shape in zip(parts, shapes, strict=True)
        )
        self.chunk = Chunk(Rows(numeric, categories, *columns[1:].view(np.float64)), columns[0])
        self.terms, self.total = vectors[:-1], vectors[-1]
        self.term_sizes = {kind: _list_term_sizes(model, kind) for kind in ROW_KINDS}

    @staticmethod
    def count_term_words(model: SplitModel) -> int:
        return max(sum(_list_term_sizes(model, kind)) for kind in ROW_KINDS)

    def split_terms(self, kind: str, vector: Words) -> dict[Sum, Words]:
        return dict(zip(SILO_TERM_SUMS, _split_words(vector, self.term_sizes[kind]), strict=True))


class RowPool:
    """The processes start with the first rows, and end with `close` or with this process."""

    def __init__(self, model: SplitModel, process_count: int) -> None:
        self._job = model.job
        self._process_count = process_count
        self._descriptor = create_memory_file("duotrain-reference")
        self._memory = _PoolMemory(model, process_count, self._descriptor)
        self.silo_weights = self._memory.silo_weights
        """`start_rows` need not copy the weights if they are this array."""
        self._children: list[tuple[subprocess.Popen[bytes], Connection]] = []

    def close(self) -> None:
        for process, connection in self._children:
            process.kill()
            connection.close()
        for process, _ in self._children:
            process.wait()
        os.close(self._descriptor)

    def start_rows(self, inputs: RowInputs, chunk: Chunk) -> None:
        """Start the work on at most `batch_size` rows. Call `finish_rows` before the next."""
        memory = self._memory
        if inputs.silo_weights is not memory.silo_weights:
            memory.silo_weights[:] = inputs.silo_weights
        for target, weights in zip(memory.server_weights, inputs.server_weights, strict=False):
            target[:] = weights
        for target, values in zip(memory.chunk.list_arrays(), chunk.list_arrays(), strict=True):
            target[: len(values)] = values
        if not self._children:
            self._start_processes()
        self._broadcast(_AddRows(inputs.kind, inputs.step, len(chunk.indexes)))

    def finish_rows(self, kind: str) -> dict[Sum, Words]:
        """Return the rows' sums, valid until the next call, or raise the first RangeError."""
        self._wait_for_replies()
        self._broadcast(_SumTerms(kind))
        self._wait_for_replies()
        return self._memory.split_terms(kind, self._memory.total)

    def copy_keys(self, row_count: int) -> Words:
        """Return the keys of a validation's rows. Call after `finish_rows`."""
        return self._memory.keys[:row_count].copy()

    def _start_processes(self) -> None:
        for index in range(self._process_count):
            connection, child_connection = Pipe()
            with child_connection:
                descriptors = child_connection.fileno(), self._descriptor
                arguments = map(str, (*descriptors, index, self._process_count))
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", __name__, *arguments],
                    pass_fds=descriptors,
                    env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
                    process_group=0,  # Ctrl-C then reaches only this process.
                )
            self._children.append((process, connection))
        # MessagePack cannot encode a listed integer above 64 bits.
        self._broadcast(msgspec.json.encode(self._job))

    def _broadcast(self, message: bytes | _AddRows | _SumTerms) -> None:
        encoded = msgspec.msgpack.encode(message)
        for _, connection in self._children:
            with contextlib.suppress(ConnectionError):  # The wait for the reply reports it.
                connection.send_bytes(encoded)

    def _wait_for_replies(self) -> None:
        """A reply is empty, or the message of a RangeError."""
        replies = []
        for process, connection in self._children:
            try:
                replies.append(connection.recv_bytes())
            except (EOFError, ConnectionError):
                raise HaltError(
                    f"a child process of the reference ended with status {process.wait()}; "
                    "check the free memory and start again"
                ).mark_transient(not is_crash_status(process.returncode)) from None
        if message := next(filter(None, replies), None):
            raise RangeError(message.decode())


def _serve_commands(connection: Connection, descriptor: int, index: int, count: int) -> None:
    content = msgspec.msgpack.decode(connection.recv_bytes(), type=bytes)
    model = create_central_model(msgspec.json.decode(content, type=Job))
    memory = _PoolMemory(model, count, descriptor)
    decoder = msgspec.msgpack.Decoder(_AddRows | _SumTerms)
    while True:
        command, reply = decoder.decode(connection.recv_bytes()), b""
        size = sum(memory.term_sizes[command.kind])
        if isinstance(command, _SumTerms):
            span = split_evenly(size, count)[index]
            np.sum(memory.terms[:, span], axis=0, out=memory.total[span])
        else:
            memory.terms[index, :size] = 0
            terms = memory.split_terms(command.kind, memory.terms[index])
            weights = memory.silo_weights, list(memory.server_weights)
            inputs = RowInputs(command.kind, command.step, *weights)
            own_span = split_evenly(command.row_count, count)[index]
            chunk = memory.chunk.select_rows(own_span)
            try:
                for span in split_chunks(len(chunk.indexes), CHUNK_ROW_COUNT):
                    for keys in add_chunk_terms(model, inputs, chunk.select_rows(span), terms):
                        memory.keys[own_span][span] = keys
            except RangeError as error:
                reply = str(error).encode()
        connection.send_bytes(reply)


if __name__ == "__main__":
    tune_allocator()
    with contextlib.suppress(EOFError, ConnectionError):  # The parent has ended.
        _serve_commands(Connection(int(sys.argv[1])), *map(int, sys.argv[2:]))
