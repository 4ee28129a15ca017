"""A bank's connections to both servers for one attempt, and the sums that it computes over them."""

import asyncio
import secrets
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from duotrain.config.consortium import Consortium, Server
from duotrain.errors import HaltError, quote_claim
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.errors import ConnectionClosed
from duotrain.protocol.messages import Finish, Ping, Pong
from duotrain.ring.prg import SEED_BYTES, Seed
from duotrain.ring.types import Words
from duotrain.system.concurrency import run_all, run_first
from duotrain.verification import messages
from duotrain.verification.tags import TaggedSum, derive_attempt_key

MessageT = TypeVar("MessageT")


class RunEndedError(HaltError):
    """A server has ended the run. With is_complete, it says that every bank has a result."""

    def __init__(self, server_name: str, reason: str | None) -> None:
        super().__init__(quote_claim(server_name, reason or "the verification run has ended"))
        self.is_complete = reason is None


class Session:
    """Its seeds exist only in this object, and it serves one attempt. So no pad is used twice."""

    def __init__(
        self,
        consortium: Consortium,
        silo_name: str,
        head_hash: bytes,
        on_connect: Callable[[], None],
    ) -> None:
        self.connections: dict[str, Connection] = {}
        self.completed_step = 0
        self.initial_seeds: list[Seed] = []
        self.final_seeds: list[Seed] = []
        self._on_connect = on_connect
        self._servers = consortium.servers
        self._silo_index = [silo.name for silo in consortium.silos].index(silo_name)
        self._silo_count = len(consortium.silos)
        self._head_hash = head_hash
        self._pad_seeds = [Seed.generate() for _ in self._servers]
        self._queues: list[asyncio.Queue[tuple[Any, Words]]] = [asyncio.Queue(1) for _ in range(2)]
        self._loop = asyncio.get_running_loop()
        self._end: asyncio.Future[Exception] = self._loop.create_future()
        self._attempt_key: Seed
        self._sum_index = 0

    async def serve_connections(
        self,
        endpoint: Endpoint,
        snapshot_steps: list[int],
        has_result: bool,
        seals: messages.Seals,
    ) -> None:
        """Run until either connection ends. The session's other methods then raise the cause."""
        nonce = secrets.token_bytes(SEED_BYTES)

        async def serve_connection(index: int, server: Server) -> None:
            seed = self._pad_seeds[index].key
            hello = messages.SessionHello(
                nonce, seed, self._head_hash, snapshot_steps, has_result, seals
            )
            connection = await endpoint.connect(server.address, server.name, hello)
            self.connections[server.name] = connection
            self._on_connect()
            while True:
                message, payload = await connection.receive()
                if isinstance(message, Finish):
                    raise RunEndedError(server.name, message.reason)
                if isinstance(message, Ping):
                    connection.send(Pong())
                elif self._queues[index].full():
                    connection.refuse("it sent a message that this bank did not request")
                else:
                    self._queues[index].put_nowait((message, payload))

        cause: Exception = ConnectionClosed("this node is stopping")
        try:
            await run_first(*(serve_connection(*item) for item in enumerate(self._servers)))
        except Exception as error:
            cause = error
        finally:
            self._end.set_result(cause)
            for connection in self.connections.values():
                connection.close()

    async def wait_for_end(self) -> None:
        """Raise ConnectionClosed or RunEndedError."""
        raise await asyncio.shield(self._end)

    async def wait_for_start(self, snapshot_steps: Sequence[int]) -> int:
        """Return the step of the snapshot that the attempt starts from, or 0."""
        starts = [message for message, _ in await self._receive_both(messages.AttemptStart)]
        step = starts[0].snapshot_step
        if step != starts[1].snapshot_step or step not in (0, *snapshot_steps):
            raise HaltError("a server chose a snapshot that this bank lacks; verify again")
        self._attempt_key = derive_attempt_key([start.key for start in starts], self._head_hash)
        self.initial_seeds = [Seed(key) for start in starts if (key := start.initial_seed)]
        self.final_seeds = [Seed(key) for start in starts if (key := start.final_seed)]
        return step

    def broadcast(self, message: messages.ResultStored) -> None:
        for connection in self.connections.values():
            connection.send(message)

    def add_terms(self, name: str, term: Words) -> Words:
        """Return the checked sum of all banks' terms. Call this outside the event loop's thread."""
        index, self._sum_index = self._sum_index, self._sum_index + 1
        seed = self._attempt_key.derive(index, name, self.completed_step, len(term))
        tagged_sum = TaggedSum(seed, len(term), self._silo_index, self._silo_count)
        exchange = self._exchange_halves(
            index, tagged_sum.encode_term(term, self._pad_seeds, index)
        )
        return tagged_sum.decode_total(
            asyncio.run_coroutine_threadsafe(exchange, self._loop).result()
        )

    async def _exchange_halves(self, sum_index: int, halves: Sequence[Words]) -> list[Words]:
        for server, half, other_half in zip(self._servers, halves, halves[::-1], strict=True):
            message = messages.TermHalf(sum_index, len(other_half), self.completed_step)
            self.connections[server.name].send_capped(message, half)
        return [words for _, words in await self._receive_both(messages.TotalHalf)]

    async def _receive_both(self, expected_type: type[MessageT]) -> list[tuple[MessageT, Words]]:
        replies: list[tuple[MessageT, Words]] = await run_first(
            run_all(queue.get() for queue in self._queues), self.wait_for_end()
        )
        for server, (message, _) in zip(self._servers, replies, strict=True):
            if not isinstance(message, expected_type):
                self.connections[server.name].refuse(f"expected a {expected_type.__name__} message")
                await self.wait_for_end()
        return replies
