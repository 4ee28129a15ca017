"""A silo joins the parts of a validation's summary before its commit."""

import asyncio

import numpy as np
import pytest

from duotrain.config.job_file import load_job
from duotrain.protocol.data_messages import ReleasedPart, ReleaseSeed
from duotrain.protocol.failures import ProtocolViolation
from duotrain.ring.prg import Seed
from duotrain.runtime.mailbox import Mailbox
from duotrain.silo.sums.validation_sums import SUMMARY_KEY, receive_summary
from duotrain.training.model import SplitModel, Sum
from support.cluster_harness import write_job
from support.scale_harness import list_layers


@pytest.fixture
def model(tmp_path):
    overrides = {"model": {"server": list_layers(3), "loss": {"type": "cross_entropy"}}}
    write_job(tmp_path / "job.toml", overrides)
    return SplitModel(load_job(tmp_path / "job.toml"), worker_count=2)


def deliver_messages(model, items):
    async def receive_items():
        mailbox = Mailbox()
        for item in items:
            mailbox.put(SUMMARY_KEY, item)
        return await receive_summary(model, mailbox)

    return asyncio.run(receive_items())


def test_repeated_part_is_accepted(model):
    """With groups of collectors, a silo can be connected to two workers that send one part."""
    first, second = model.list_parts("validation", Sum.SILO)
    masked, seeds = np.arange(second.span.stop), [Seed.generate(), Seed.generate()]
    items = [(index, ReleaseSeed(b"", 1, seeds[index].key), None) for index in (1, 1, 0)]
    items += [
        (part.primary_index, ReleasedPart(b"", 1, part.part_index), masked[part.span])
        for part in (second, second, first)
    ]
    received_words, received_seeds = deliver_messages(model, items)
    assert np.array_equal(received_words, masked)
    assert received_seeds == seeds


@pytest.mark.parametrize(
    ("server_change", "index", "size_change"), [(1, 0, 0), (0, 2, 0), (0, 0, 1)]
)
def test_invalid_part_is_refused(model, server_change, index, size_change):
    part = model.list_parts("validation", Sum.SILO)[0]
    payload = np.zeros(part.size + size_change, np.int64)
    item = part.primary_index ^ server_change, ReleasedPart(b"", 1, index), payload
    with pytest.raises(ProtocolViolation, match=f"part {index} of a validation's sum"):
        deliver_messages(model, [item])
