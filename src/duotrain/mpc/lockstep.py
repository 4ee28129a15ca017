"""Runs independent branches of a program in the same rounds.

Each branch runs up to its next exchange, in order, and then one message carries all of them. The
dealer stops at the same points with empty messages, so it draws from each stream in the same order
as that stream's server.
"""

from collections.abc import Awaitable, Callable, Generator, Sequence
from itertools import accumulate, chain
from typing import Any

import numpy as np

from duotrain.mpc.engine import Branch
from duotrain.ring.types import Words
from duotrain.ring.wire import check_payload_size


class _Request:
    """What a branch yields: arrays for the peer, or a function whose result it needs."""

    def __init__(self, content: list[Words] | Callable[[], Awaitable[Words]]) -> None:
        self.content = content

    def __await__(self) -> Generator["_Request", list[Words], list[Words]]:
        return (yield self)


class Lockstep:
    """Every suspension of an engine inside a branch must go through `exchange` or `wait_for`."""

    def __init__(self, exchange: Callable[[Words], Awaitable[Words]]) -> None:
        self.round_count = 0
        self._send_and_receive = exchange
        self._depth = 0

    async def exchange(self, words: Words) -> Words:
        """Send words to the peer and return its words of the same round, in the same shape."""
        if self._depth:
            return (await _Request([words]))[0]
        return (await self._exchange(words)).reshape(words.shape)

    async def skip_exchange(self) -> None:
        """Let the other branches run, as `exchange` does, without a message."""
        if self._depth:
            await _Request([])

    async def wait_for(self, receive: Callable[[], Awaitable[Words]]) -> Words:
        """Await receive() without letting another branch run."""
        return (await _Request(receive))[0] if self._depth else await receive()

    async def gather(self, branches: Sequence[Branch]) -> list[Any]:
        results: dict[int, Any] = {}
        replies: dict[int, list[Words] | None] = dict.fromkeys(range(len(branches)))
        try:
            while True:
                messages: dict[int, list[Words]] = {}
                for index, reply in replies.items():
                    try:
                        while callable(content := self._resume(branches[index], reply).content):
                            reply = [await self.wait_for(content)]
                        messages[index] = content
                    except StopIteration as stop:
                        results[index] = stop.value
                if not messages:
                    return [results[index] for index in range(len(branches))]
                parts = iter(await self._exchange_parts(list(chain(*messages.values()))))
                replies = {
                    index: [next(parts) for _ in message] for index, message in messages.items()
                }
        finally:
            for branch in branches:
                branch.close()

    async def _exchange(self, words: Words) -> Words:
        self.round_count += 1
        return check_payload_size(await self._send_and_receive(words), words.size)

    async def _exchange_parts(self, parts: list[Words]) -> list[Words]:
        """Only the outermost call joins the parts, so nested branches cost no further copy."""
        if self._depth:
            return await _Request(parts)
        if not parts:
            return []
        reply = await self._exchange(np.concatenate(parts, axis=None) if parts[1:] else parts[0])
        stops = accumulate(part.size for part in parts)
        return [
            reply[stop - part.size : stop].reshape(part.shape)
            for part, stop in zip(parts, stops, strict=True)
        ]

    def _resume(self, branch: Branch, reply: list[Words] | None) -> _Request:
        self._depth += 1
        try:
            request: _Request = branch.send(reply)
            return request
        finally:
            self._depth -= 1
