"""How a silo shares its terms of an attempt's sums with its collectors."""

import asyncio
from collections.abc import Sequence

from duotrain.net.connection import Connection
from duotrain.net.uplink.access_link import LinkRates
from duotrain.protocol.data_messages import Contribution, TermSeed
from duotrain.protocol.messages import Attempt
from duotrain.protocol.priorities import Stage, get_upload_priority
from duotrain.protocol.sharing import draw_term_pad
from duotrain.ring.prg import Seed
from duotrain.ring.types import WORD_BYTES, Words
from duotrain.training.model import SplitModel, Sum, SumPart


class TermSharing:
    """For each part of a term, one server gets words and the other expands its share from a seed.

    The seeds do not depend on the terms, so they go out early, and the secondary's share of a sum
    is ready before the last silo has finished. collectors holds the connections to both servers
    for each owner of parts.
    """

    def __init__(
        self,
        model: SplitModel,
        attempt: Attempt,
        root_seed: Seed,
        collectors: Sequence[Sequence[Connection]],
    ) -> None:
        self._model = model
        self._attempt = attempt
        self._seeds = [root_seed.derive("terms", server_index) for server_index in range(2)]
        self._collectors = collectors
        self.is_routed = model.collects_on_routes and not attempt.has_owner_collectors

    def send_seeds(self, rates: LinkRates) -> None:
        for server_index, connections in enumerate(zip(*self._collectors, strict=True)):
            for connection in dict.fromkeys(connections):
                connection.send(TermSeed(self._attempt.id, self._seeds[server_index].key, rates))

    def get_primary(self, part: SumPart) -> Connection:
        """Return the connection that carries a part of the term, and that part of the sum."""
        return self._collectors[part.owner_index][part.primary_index]

    def count_bytes(self, part: SumPart) -> int:
        """Return the packed size of a part of the term, and of that part of the sum."""
        ring = self._model.get_ring(self._attempt.kind, part.name)
        return WORD_BYTES * ring.count_packed_words((part.size,))

    def send_words(self, name: Sum, term: Words) -> list[Words]:
        """Return the payload of each part's message."""
        parts = self._model.list_parts(self._attempt.kind, name)
        return [self._send_part(part, term) for part in parts]

    async def stream_words(self, name: Sum, term: Words) -> None:
        """Like `send_words`, but the event loop runs between the parts, and few of them queue."""
        for part in self._model.list_parts(self._attempt.kind, name):
            self._send_part(part, term)
            await self.get_primary(part).wait_for_capacity()
            await asyncio.sleep(0)

    def _send_part(self, part: SumPart, term: Words) -> Words:
        model, attempt = self._model, self._attempt
        words = model.take_part(part, term)
        if model.job.mode == "secure":
            pad = draw_term_pad(self._seeds[1 - part.primary_index], part)
            words = model.get_ring(attempt.kind, part.name).pack_difference(words, pad)
        else:
            words = words.copy()  # The next attempt overwrites the term.
        message = Contribution(attempt.id, part.name, part.part_index)
        priority = get_upload_priority(attempt.index, Stage.TERMS)
        is_streamed = self.is_routed and (attempt.kind, part.name) == ("step", Sum.SILO)
        share = model.get_link_share(part.primary_index) if is_streamed else 0.0
        self.get_primary(part).send_bulk(message, words, priority=priority, link_share=share)
        return words
