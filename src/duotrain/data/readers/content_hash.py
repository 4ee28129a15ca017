"""The digest of a table's values. One hash per column makes it independent of where batches end.

A column's hash must get its batches in order, so processes divide the columns. Threads would wait
for the GIL after each column: see journal/rows-beyond-memory.md.
"""

import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing.connection import Connection

from blake3 import blake3

from duotrain.data.readers.forked_process import fork_process, translate_connection_errors
from duotrain.ring.types import Floats

BatchLocation = tuple[int, int]
"""A slot's index and the batch's row count."""


class ContentHasher:
    def __init__(self, column_count: int) -> None:
        self.column_count = column_count
        self._hashes = [blake3() for _ in range(column_count)]
        self._remote_digests: dict[int, bytes] = {}

    def add_values(self, values: Floats, columns: slice = slice(None)) -> None:
        for column_hash, column in zip(self._hashes[columns], values[columns], strict=True):
            column_hash.update(column.data.cast("B"))

    def compute_digest(self) -> bytes:
        digests = self._get_digests(slice(None)) | self._remote_digests
        return blake3(b"".join(digests.values())).digest()

    @contextlib.contextmanager
    def fork_processes(
        self, count: int, get_values: Callable[[BatchLocation], Floats]
    ) -> Iterator[Callable[[BatchLocation], None]]:
        """Yield a function that starts hashing a batch, and waits for the one before it."""
        connections: list[Connection] = []

        def exchange_messages(location: BatchLocation | None) -> None:
            with translate_connection_errors():
                for connection in connections:
                    connection.send(location)
                for connection in connections * (1 if location else 2):
                    self._remote_digests |= connection.recv()

        with contextlib.ExitStack() as stack:
            for index in range(count):
                serve = partial(self._serve_batches, slice(index, None, count), get_values)
                connections.append(stack.enter_context(fork_process(serve)))
            yield exchange_messages
            exchange_messages(None)

    def _serve_batches(
        self, columns: slice, get_values: Callable[[BatchLocation], Floats], connection: Connection
    ) -> None:
        """Confirm each batch once it is hashed, and answer None with the digests."""
        connection.send({})  # So each answer that the parent awaits is that of the batch before.
        while location := connection.recv():
            self.add_values(get_values(location), columns)
            connection.send({})
        connection.send(self._get_digests(columns))

    def _get_digests(self, columns: slice) -> dict[int, bytes]:
        return {index: self._hashes[index].digest() for index in range(self.column_count)[columns]}
