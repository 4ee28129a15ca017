"""A validation's summed histograms, which its participants need before the commit."""

import numpy as np

from duotrain.protocol.data_messages import ReleaseSeed
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.sharing import get_computing_servers
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.runtime.mailbox import Mailbox
from duotrain.training.model import SplitModel, Sum

SUMMARY_KEY = "summary"
"""The mailbox key of (server index, ReleasedPart or ReleaseSeed, payload)."""


async def receive_summary(model: SplitModel, mailbox: Mailbox) -> tuple[Words, list[Seed]]:
    """Return the validation's masked Sum.SILO and its mask seeds. A part may arrive twice."""
    parts = dict(enumerate(model.list_parts("validation", Sum.SILO)))
    masked = np.empty(sum(part.size for part in parts.values()), np.int64)
    missing_indexes = set(parts)
    servers, seeds = get_computing_servers(model.job), dict[int, Seed]()
    while missing_indexes or len(seeds) < len(servers):
        server_index, message, payload = await mailbox.get(SUMMARY_KEY)
        if isinstance(message, ReleaseSeed):
            seeds.setdefault(server_index, Seed(message.seed))
            continue
        part = parts.get(message.part_index)
        if part is None or (server_index, payload.size) != (part.primary_index, part.size):
            raise ProtocolViolation(
                f"part {message.part_index} of a validation's sum has the wrong size "
                "or came from the wrong server"
            )
        masked[part.span] = payload
        missing_indexes.discard(part.part_index)
    return masked, [seeds[index] for index in servers]
