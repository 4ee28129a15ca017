"""How a silo shares its terms of the sums, and how the servers' masks are derived."""

from collections.abc import Sequence

import numpy as np

from duotrain.commit.record import PayloadName
from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash
from duotrain.protocol.messages import Attempt
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum, SumPart
from duotrain.training.placement.shards import Shard, join_shards

EXPORT_PART_WORD_COUNT = 2**19
"""A silo gets an export in parts of this size. The last one is shorter, and may be empty."""
DRAW_BLOCK_SIZE = 2**15
"""This many words stay in the L2 cache between the cipher and their sum."""


def get_computing_servers(job: Job) -> range:
    """Return the indexes of the servers that compute. In plaintext mode the helper only logs."""
    return range(1 if job.mode == "plaintext" else 2)


def get_half(size: int, server_index: int) -> slice:
    return slice(size // 2, size) if server_index else slice(0, size // 2)


def list_contributors(job: Job, attempt: Attempt, name: Sum) -> list[int]:
    """Return the silos that send a term of a sum. Only the first shares the setup state."""
    if name in (Sum.SILO, Sum.SUB_BINS):
        return attempt.participants
    if attempt.kind == "setup":
        return attempt.participants[:1]
    return attempt.participants if job.mode == "secure" and name in SILO_TERM_SUMS else []


def draw_term_pad(seed: Seed, part: SumPart) -> Words:
    """Return the share of a silo's term that the part's secondary server expands from seed."""
    return Stream(seed.derive(f"{part.name.name} {part.part_index}")).draw_words(part.size)


def derive_payload_seed(mask_seed: Seed, name: PayloadName) -> Seed:
    return mask_seed.derive("payload", name)


def derive_silo_key(storage_key: bytes, job: Job, silo_names: Sequence[str]) -> Seed:
    """Return the key that a server shares with all silos of a run. It masks nothing stored."""
    return Seed(storage_key).derive("silo key", get_job_hash(job), *silo_names)


def derive_weight_seed(silo_key: Seed, attempt_id: bytes) -> Seed:
    """Return a server's seed for the mask of an attempt's row weights. The silos derive it too."""
    return silo_key.derive("row weights", attempt_id)


def draw_weight_mask(
    model: SplitModel, seeds: Sequence[Seed], row_index: int, shard: Shard | None = None
) -> Words:
    """Return the sum of the seeds' masks on a row of weights, or on one shard of it."""
    row_seeds = [seed.derive(f"row {row_index}") for seed in seeds]
    if shard is None:
        return join_shards(model.shards, draw_sum(row_seeds, model.server.layout.size))
    return draw_sum(row_seeds, shard.size, shard.offset)


def draw_weight_mask_difference(model: SplitModel, seeds: Sequence[Seed], row_index: int) -> Words:
    """Return server 0's mask on a row of weights minus that of server 1."""
    first, second = (draw_weight_mask(model, [seed], row_index) for seed in seeds)
    return np.subtract(first, second, out=first)


def draw_released_mask(
    job: Job, release_seeds: Sequence[Seed], size: int, start_index: int = 0
) -> Words:
    """Return size words of the mask on a payload "released", from the servers' seeds."""
    servers = get_computing_servers(job)
    seeds = [derive_payload_seed(release_seeds[j], "released") for j in servers]
    return draw_sum(seeds, size, start_index)


def draw_sum(seeds: Sequence[Seed], size: int, start_index: int = 0) -> Words:
    total = Stream(seeds[0], start_index).draw_words(size)
    for seed in seeds[1:]:
        stream = Stream(seed, start_index)
        for start in range(0, size, DRAW_BLOCK_SIZE):
            block = total[start : start + DRAW_BLOCK_SIZE]
            block += stream.draw_words(len(block))
    return total
