"""How a silo shares its term of a sum, and how the servers' storage masks are derived."""

from collections.abc import Sequence

import numpy as np

from duotrain.commit.record import PayloadName
from duotrain.config.job import Job
from duotrain.nodes.messages import Attempt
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


def share_term(job: Job, term: Words, seed: Seed, ring: Ring) -> list[tuple[bytes, Words]]:
    """Return each server's seed and words. It expands the other half of its share from its seed."""
    if job.mode == "plaintext":
        return [(b"", term)]
    seeds = [seed.derive(server_index) for server_index in range(2)]
    messages = []
    for server_index in range(2):
        half = term[get_half(len(term), server_index)]
        pad = Stream(seeds[1 - server_index]).draw_words(half.shape)
        messages.append((seeds[server_index].key, ring.pack(np.subtract(half, pad, out=pad))))
    return messages


def add_share(
    job: Job, total: Words, server_index: int, seed: bytes, words: Words, ring: Ring
) -> None:
    """Add one result of `share_term` to total."""
    if job.mode == "plaintext":
        total += words
        return
    half = total[get_half(len(total), server_index)]
    half += ring.unpack(words, half.shape)
    other_half = total[get_half(len(total), 1 - server_index)]
    other_half += Stream(Seed(seed)).draw_words(other_half.shape)


def derive_payload_seed(mask_seed: Seed, name: PayloadName) -> Seed:
    return mask_seed.derive("payload", name)


def derive_weight_seed(state_seed: Seed, attempt_id: bytes) -> Seed:
    """Return a server's seed for the mask of an attempt's row weights. The silos derive it too."""
    return state_seed.derive("row weights", attempt_id)


def draw_mask_sum(job: Job, payload_seeds: Sequence[Seed], size: int) -> Words:
    """Return the first size words of a payload's whole mask, from both servers' seeds."""
    mask = Stream(payload_seeds[0]).draw_words(size)
    for server_index in get_computing_servers(job)[1:]:
        mask += Stream(payload_seeds[server_index]).draw_words(size)
    return mask
