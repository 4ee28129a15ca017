"""A chain with made-up payloads, and a silo's follower that applies it without servers."""

import contextlib
import secrets
from typing import NamedTuple

import numpy as np
import tomli_w

from duotrain.commit.record import (
    EMPTY_CHAIN_HASH,
    Record,
    compute_payload_digest,
    compute_record_hash,
)
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.config.job_file import get_job_hash, parse_job
from duotrain.config.run_table import DEFAULT_RUN_TABLE
from duotrain.errors import DiskFullError
from duotrain.protocol import messages
from duotrain.protocol.sharing import draw_released_mask
from duotrain.ring.prg import Seed
from duotrain.silo.follower import SiloFollower
from duotrain.training.model import SplitModel, Sum
from duotrain.training.silo_state import SiloState
from support.cluster_harness import SMALL_JOB
from support.node_harness import create_options

JOB = SMALL_JOB | {"data": SMALL_JOB["data"] | {"standardize": False}}


class ChainEntry(NamedTuple):
    record: Record
    releases: list[messages.RecordDelivery]
    masked: np.ndarray


class FakeChain:
    """`state` is that of a silo that has applied every record."""

    def __init__(self, directory, *kinds, job=JOB):
        self.model = SplitModel(parse_job(tomli_w.dumps(job), "job"))
        self.state = SiloState(self.model)
        self.state_directory = directory / "bank"
        self.entries = []
        self._options = create_options(directory, "bank")
        self.append_records("setup", *kinds)

    def append_records(self, *kinds):
        job = self.model.job
        for kind in kinds:
            parent = self.entries[-1].record if self.entries else None
            step = (parent.step if parent else 0) + (kind == "step")
            seeds = [Seed.generate(), Seed.generate()]
            payload = self._create_payload(kind, step)
            masked = payload + draw_released_mask(job, seeds, len(payload))
            record = Record(
                get_job_hash(job),
                len(self.entries),
                kind,
                step,
                secrets.token_bytes(32),
                compute_record_hash(parent) if parent else EMPTY_CHAIN_HASH,
                {"released": compute_payload_digest(masked)},
                tuple(seed.get_fingerprint() for seed in seeds),
            )
            releases = [messages.RecordDelivery(record, seed.key, True) for seed in seeds]
            self.entries.append(ChainEntry(record, releases, masked))

    @contextlib.contextmanager
    def open_follower(self, run=DEFAULT_RUN_TABLE):
        heads = SiloHeadStore(self.state_directory, get_job_hash(self.model.job), run=run)
        with contextlib.closing(heads):
            follower = SiloFollower(self.model, heads, self._options)
            follower.state.create_layout({"bank": 100}, [0])
            yield follower

    def apply_records(self, follower, indexes):
        for index in indexes:
            follower.apply_release(*self.entries[index][1:])
            with contextlib.suppress(DiskFullError):
                follower.write_changes()

    def _create_payload(self, kind, step):
        if kind == "checkpoint":
            return self.state.create_checkpoint()
        if kind == "export":
            server_rows = np.full(self.model.export_row_count * self.model.server.layout.size, step)
            return np.concatenate([self.state.export_weights(), server_rows])
        payload = np.full(self.model.get_sum_sizes(kind).get(Sum.SILO, 0), step)
        if kind == "step":
            payload <<= self.model.silo.gradient_fraction_bits - 8
            self.state.apply_step(payload, step)
        return payload
