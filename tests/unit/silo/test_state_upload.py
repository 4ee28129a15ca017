"""A silo answers Pings while it uploads a large checkpoint, so no other silo has to repeat it."""

import asyncio
from types import SimpleNamespace

import numpy as np

from duotrain.config.job_file import load_job
from duotrain.protocol.sharing import draw_term_pad
from duotrain.ring.prg import Seed
from duotrain.silo.sums.term_sharing import TermSharing
from duotrain.training.model import SplitModel, Sum
from support.cluster_harness import write_job


def test_event_loop_runs_between_the_parts_of_a_checkpoint(tmp_path):
    column = {"buckets": 2**20, "embedding_dim": 1, "sparse": True}
    job = {"data": {"categorical": {"a": column}}, "training": {"optimizer": {"type": "adam"}}}
    write_job(tmp_path / "job.toml", job)
    model, seed, payloads = SplitModel(load_job(tmp_path / "job.toml")), Seed.generate(), []
    term = np.arange(model.get_sum_sizes("checkpoint")[Sum.SILO])

    async def wait_for_capacity():
        pass

    connection = SimpleNamespace(
        send_bulk=lambda _, words, **options: payloads.append(words),
        wait_for_capacity=wait_for_capacity,
    )
    attempt = SimpleNamespace(id=b"", kind="checkpoint", index=1)
    sharing = TermSharing(model, attempt, seed, [[connection] * 2])

    async def list_sent_counts():
        upload, counts = asyncio.create_task(sharing.stream_words(Sum.SILO, term)), set()
        while not upload.done():
            await asyncio.sleep(0)
            counts.add(len(payloads))
        return sorted(counts)

    parts = model.list_parts("checkpoint", Sum.SILO)
    assert asyncio.run(list_sent_counts()) == [*range(1, len(parts) + 1)]
    for part, words in zip(parts, payloads, strict=True):
        pad = draw_term_pad(seed.derive("terms", 1 - part.primary_index), part)
        np.testing.assert_array_equal(words + pad, term[part.span])
