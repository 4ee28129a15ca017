"""Runs independent branches of a program in the same rounds.

Each branch runs up to its next exchange, in order, and then one message carries all of them. The
dealer stops at the same points with empty messages, so it draws from each stream in the same order
as that stream's server.
"""

from collections.abc import Awaitable, Callable, Generator, Sequence
from typing import Any

import numpy as np

from duotrain.mpc.engine import Branch
from duotrain.ring.types import Words


class _Request:
    """What a branch yields: words for the peer, or a function whose result it needs."""

    def __init__(self, content: Words | Callable[[], Awaitable[Words]]) -> None:
        self.content = content

    def __await__(self) -> Generator["_Request", Words, Words]:
        return (yield self)


class Lockstep:
    """Every suspension of an engine inside a branch must go through `exchange` or `wait_for`."""

    def __init__(self, exchange: Callable[[Words], Awaitable[Words]]) -> None:
        self._exchange = exchange
        self._depth = 0

    async def exchange(self, words: Words) -> Words:
        """Send words to the peer and return its words of the same round, in the same shape."""
        reply = await (_Request(words) if self._depth else self._exchange(words))
        return reply.reshape(words.shape)

    async def wait_for(self, receive: Callable[[], Awaitable[Words]]) -> Words:
        """Await receive() without letting another branch run."""
        return await (_Request(receive) if self._depth else receive())

    async def gather(self, branches: Sequence[Branch]) -> list[Any]:
        results: dict[int, Any] = {}
        replies: dict[int, Words | None] = dict.fromkeys(range(len(branches)))
        try:
            while True:
                messages: dict[int, Words] = {}
                for index, reply in replies.items():
                    try:
                        while callable(content := self._resume(branches[index], reply).content):
                            reply = await self.wait_for(content)
                        messages[index] = content.reshape(-1)
                    except StopIteration as stop:
                        results[index] = stop.value
                if not messages:
                    return [results[index] for index in range(len(branches))]
                parts = list(messages.values())
                joined = await self.exchange(np.concatenate(parts) if parts[1:] else parts[0])
                replies = {}
                for index, words in messages.items():
                    replies[index], joined = joined[: words.size], joined[words.size :]
        finally:
            for branch in branches:
                branch.close()

    def _resume(self, branch: Branch, reply: Words | None) -> _Request:
        self._depth += 1
        try:
            request: _Request = branch.send(reply)
            return request
        finally:
            self._depth -= 1
