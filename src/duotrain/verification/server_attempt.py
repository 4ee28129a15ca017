"""A server's side of one attempt: it adds up its half of every sum, one sum after the other."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from duotrain.net.connection import Connection
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.verification import messages
from duotrain.verification.tags import draw_pad_sum


@dataclass
class _OpenSum:
    """sender_names has each bank that sent its term, and the other server once it sent its pads."""

    total: Words
    sender_names: set[str] = field(default_factory=set)
    has_sent_pads: bool = False


class ServerAttempt:
    """Every sum has a term of every bank, so the sum of the pads isolates no bank."""

    def __init__(
        self,
        attempt_id: bytes,
        banks: Mapping[str, Connection],
        peer: Connection,
        unsealing_seeds: Sequence[Seed | None],
    ) -> None:
        self.id = attempt_id
        self.banks = banks
        self.peer = peer
        hellos = [connection.hello for connection in banks.values()]
        self._pad_seeds = [Seed(hello.pad_seed) for hello in hellos]
        self._sum_index = 0
        self._sum: _OpenSum | None = None
        snapshot_steps = set.intersection(*({0, *hello.snapshot_steps} for hello in hellos))
        keys = (seed.key if seed else None for seed in unsealing_seeds)
        start = messages.AttemptStart(Seed.generate().key, max(snapshot_steps), *keys)
        for connection in banks.values():
            connection.send(start)

    def list_missing_names(self) -> list[str]:
        """Return the parties that the open sum waits for."""
        senders = self._sum.sender_names if self._sum else ()
        return [name for name in (*self.banks, self.peer.peer_name) if name not in senders]

    def add_term(self, connection: Connection, message: messages.TermHalf, words: Words) -> None:
        open_sum = self._add_words(connection, message.sum_index, words)
        if open_sum is not None and not open_sum.has_sent_pads:
            open_sum.has_sent_pads = True
            pads = draw_pad_sum(self._pad_seeds, message.sum_index, message.other_size)
            self.peer.send(messages.PadSum(self.id, message.sum_index), pads)
        self._send_total_if_complete()

    def add_pads(self, message: messages.PadSum, words: Words) -> None:
        if message.attempt_id == self.id:
            self._add_words(self.peer, message.sum_index, words)
            self._send_total_if_complete()

    def _add_words(self, sender: Connection, sum_index: int, words: Words) -> _OpenSum | None:
        """A bank sends its next term only after both halves, so no sender is a sum ahead."""
        open_sum = self._sum
        if sum_index != self._sum_index or (
            open_sum is not None
            and (sender.peer_name in open_sum.sender_names or len(words) != len(open_sum.total))
        ):
            sender.refuse(f"its words do not fit sum {self._sum_index} of the verification run")
            return None
        if open_sum is None:
            open_sum = self._sum = _OpenSum(words.copy())
        else:
            open_sum.total += words
        open_sum.sender_names.add(sender.peer_name)
        return open_sum

    def _send_total_if_complete(self) -> None:
        if self._sum is not None and len(self._sum.sender_names) > len(self.banks):
            for connection in self.banks.values():
                connection.send(messages.TotalHalf(), self._sum.total)
            self._sum, self._sum_index = None, self._sum_index + 1
