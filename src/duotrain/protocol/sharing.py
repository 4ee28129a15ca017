"""How a silo shares its term of a sum, and how the servers' storage masks are derived."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from duotrain.commit.record import PayloadName
from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash
from duotrain.mpc.engine import Shape
from duotrain.net.connection import Connection
from duotrain.protocol.messages import Attempt, Contribution
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.ring.wire import Ring
from duotrain.training.model import Sum


def get_computing_servers(job: Job) -> range:
    """Return the indexes of the servers that compute. In plaintext mode the helper only logs."""
    return range(1 if job.mode == "plaintext" else 2)


def get_half(size: int, server_index: int) -> slice:
    return slice(size // 2, size) if server_index else slice(0, size // 2)


def list_contributions(
    job: Job, attempt: Attempt, silo_index: int, sum_sizes: dict[Sum, int]
) -> list[Sum]:
    """Return the sums to which a participant contributes. Only the first shares the setup state."""
    if attempt.kind == "setup":
        has_server_term = silo_index == attempt.participants[0]
    else:
        has_server_term = job.mode == "secure"
    return [name for name in sum_sizes if name is Sum.SILO or has_server_term]


class TermSharing:
    """Shares one term of a sum. Server j gets half j as words, and the other half as a seed.

    The seeds do not depend on the term, so they go out early, and each server's other half of the
    whole sum is ready before the last silo has finished.
    """

    def __init__(
        self, job: Job, header: Contribution, seed: Seed, connections: Sequence[Connection]
    ) -> None:
        self._is_plaintext = job.mode == "plaintext"
        self._header = header
        self._seeds = [seed.derive(server_index) for server_index in range(2)]
        self._connections = connections

    def send_seeds(self) -> None:
        for index, seed in enumerate([] if self._is_plaintext else self._seeds):
            self._connections[index].send(
                replace(self._header, half_index=1 - index, seed=seed.key)
            )

    def send_words(self, term: Words, ring: Ring) -> None:
        for index in range(2):
            header, half = replace(self._header, half_index=index), term[get_half(len(term), index)]
            if self._is_plaintext:
                self._connections[0].send(header, half)
            else:
                pad = Stream(self._seeds[1 - index]).draw_words(half.shape)
                self._connections[index].send(header, ring.pack(np.subtract(half, pad, out=pad)))


def read_share(message: Contribution, payload: Words, shape: Shape, ring: Ring) -> Words:
    if message.seed:
        return Stream(Seed(message.seed)).draw_words(shape)
    return ring.unpack(payload, shape)


def derive_payload_seed(mask_seed: Seed, name: PayloadName) -> Seed:
    return mask_seed.derive("payload", name)


def derive_silo_key(storage_key: bytes, job: Job, silo_names: Sequence[str]) -> Seed:
    """Return the key that a server shares with all silos of a run. It masks nothing stored."""
    return Seed(storage_key).derive("silo key", get_job_hash(job), *silo_names)


def derive_weight_seed(silo_key: Seed, attempt_id: bytes) -> Seed:
    """Return a server's seed for the mask of an attempt's row weights. The silos derive it too."""
    return silo_key.derive("row weights", attempt_id)


def draw_mask_sum(job: Job, payload_seeds: Sequence[Seed], size: int) -> Words:
    """Return the first size words of a payload's whole mask, from both servers' seeds."""
    mask = Stream(payload_seeds[0]).draw_words(size)
    for server_index in get_computing_servers(job)[1:]:
        mask += Stream(payload_seeds[server_index]).draw_words(size)
    return mask
