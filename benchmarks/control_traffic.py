"""Bytes and CPU seconds of a step's Announce and RecordDelivery, with and without CompactPlan.

    python benchmarks/control_traffic.py --silos 14 60 200 1000

It runs both ends of every connection in this process, without TLS. Each silo has its own caches
only for a sample of the silos, whose time is scaled to all.
"""

import argparse
import time
from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np

from duotrain.commit.record import Record
from duotrain.config.job import Job
from duotrain.data.batching.deferral import plan_step
from duotrain.data.synthetic.generator import divide_rows
from duotrain.protocol.data_messages import Message
from duotrain.protocol.messages import Announce, Attempt, RecordDelivery
from duotrain.protocol.plan_compression import PlanCompressor, PlanDeriver, PlanExpander
from duotrain.training.placement.run_layout import RunLayout

STEP_COUNT, WARM_UP_STEP_COUNT, SAMPLE_SIZE = 60, 20, 10


def create_layout(silo_count: int, policy: str) -> RunLayout:
    content = {
        "data": {"label": "y", "numeric": ["x"]},
        "model": {
            "silo": [],
            "server": [{"type": "linear", "out_features": 1}],
            "loss": {"type": "bce"},
        },
        "training": {
            "batch_size": 4096,
            "steps": 1000,
            "optimizer": {"type": "sgd", "lr": 0.1},
            "straggler_policy": policy,
        },
    }
    return RunLayout(msgspec.convert(content, Job), divide_rows(silo_count, 2_000_000).tolist())


def iterate_steps(layout: RunLayout) -> Iterator[tuple[Announce, RecordDelivery]]:
    """Under `defer`, two random silos are late in each step."""
    generator, debts, digest = np.random.default_rng(0), [], bytes(32)
    for step in range(1, STEP_COUNT + 1):
        late_silos = generator.integers(1, len(layout.table_sizes), 2).tolist()
        planned = plan_step(layout.stream, step, layout.expand_debts(debts), late_silos)
        counts = layout.get_base_counts(step, debts) if planned is None else planned.tolist()
        participants = np.flatnonzero(counts).tolist()
        attempt = Attempt(
            bytes(40), "step", step, step, [bytes(40)], participants, counts, debts, [0]
        )
        debts = layout.get_next_debts(step, debts, counts)
        record = Record(
            digest, step, "step", step, bytes(40), digest,
            {"released": digest, "state": digest, "gradient": digest}, (bytes(16), bytes(16)),
            tuple(counts), tuple(debts), tags=(bytes(16), bytes(16)),
        )  # fmt: skip
        yield Announce(attempt, bytes(16), bytes(16)), RecordDelivery(record, digest, False)


def measure_steps(silo_count: int, policy: str, is_compact: bool) -> list[float]:
    """Return the bytes, the servers' seconds and the silos' seconds of one step."""
    decoder, layout = msgspec.msgpack.Decoder(Message), create_layout(silo_count, policy)
    derivers = PlanDeriver(layout), PlanDeriver(layout)
    compressors = [
        [PlanCompressor(each, lambda: 0) for _ in range(silo_count)] for each in derivers
    ]
    sample = np.linspace(0, silo_count - 1, SAMPLE_SIZE).astype(int).tolist()
    layouts = {index: create_layout(silo_count, policy) for index in sample}
    expanders = {
        index: [PlanExpander(deriver), PlanExpander(deriver)]
        for index in sample
        for deriver in [PlanDeriver(layouts[index])]
    }
    totals = np.zeros(3)
    for announcement, release in iterate_steps(layout):
        attempt = announcement.attempt
        sends: list[tuple[int, int, Any]] = [(0, i, announcement) for i in attempt.participants]
        sends += [(server, i, release) for server in range(2) for i in range(silo_count)]
        start_time = time.process_time()
        frames = [
            msgspec.msgpack.encode(
                compressors[server][index].compress_message(message) if is_compact else message
            )
            for server, index, message in sends
        ]
        received = [(*send, frame) for send, frame in zip(sends, frames, strict=True)]
        received = [item for item in received if item[1] in expanders]
        middle_time = time.process_time()
        for server, index, message, frame in received:
            expanders[index][server].expand_message(decoder.decode(frame))
            if message is announcement:
                layouts[index].check_counts(attempt.step, attempt.debts, attempt.row_counts)
        silo_seconds = (time.process_time() - middle_time) * silo_count / SAMPLE_SIZE
        if attempt.step > WARM_UP_STEP_COUNT:
            totals += sum(map(len, frames)), middle_time - start_time, silo_seconds
    return list(totals / (STEP_COUNT - WARM_UP_STEP_COUNT))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--silos", type=int, nargs="+", default=[14, 60, 200, 1000])
    for silo_count in parser.parse_args().silos:
        for policy in "wait", "defer":
            for is_compact in False, True:
                byte_count, server_seconds, silo_seconds = measure_steps(
                    silo_count, policy, is_compact
                )
                print(
                    f"{silo_count} silos, {policy}, {'compact' if is_compact else 'complete'}: "
                    f"{byte_count / 1e3:.1f} kB, servers {server_seconds * 1e3:.2f} ms, "
                    f"silos {silo_seconds * 1e3:.1f} ms"
                )


if __name__ == "__main__":
    main()
