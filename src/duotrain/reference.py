"""Central training in one process: the same step functions on the plain engine."""

import asyncio
import functools
import os
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from duotrain.commit.record import PayloadName
from duotrain.config.job import Job
from duotrain.data.table import find_silo_files, find_validation_file
from duotrain.errors import ConfigError
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.programs import run_parameter_program
from duotrain.training.run_layout import RunLayout
from duotrain.training.schedule import Kind, Position, get_next_kind, get_stop_step
from duotrain.training.silo_data import Chunk, SiloData
from duotrain.training.silo_state import SiloState
from duotrain.training.topology import split_chunks
from duotrain.training.validation import FINISHERS, OWNERS, ROW_PROGRAMS

MAX_THREAD_COUNT = 8


class PlainAggregator:
    def __init__(self, model: SplitModel, kind: Kind, step: int) -> None:
        sizes = model.get_sum_sizes(kind)
        self.sums = {name: np.zeros(sizes.get(name, 0), np.int64) for name in Sum}
        self.payloads: dict[PayloadName, Words] = {}
        self._run = functools.partial(run_parameter_program, PlainEngine(), model, kind, step)

    async def get_sum(self, name: Sum) -> Words:
        return self.sums[name]

    async def run_program(self, name: str, operands: Words) -> Words:
        return await self._run(name, operands) if operands.size else operands[:-1]

    async def open_verdict(self, bits: Words) -> Words:
        return bits

    async def store(self, payload_name: PayloadName, value: Words) -> None:
        self.payloads[payload_name] = value


class CentralRun:
    """Treats the silos' files as one table, in order of silo name."""

    def __init__(self, job: Job, silos: Sequence[SiloData], executor: ThreadPoolExecutor) -> None:
        self.model = SplitModel(job)
        self.silo_state = SiloState(self.model)
        self.server_state = self.silo_state.create_server_state()
        self._silos = silos
        self._executor = executor
        summaries = list(executor.map(SiloData.scan_files, silos))
        self.layout = RunLayout(job, [summary.row_count for summary in summaries], 1)
        self.silo_state.apply_setup(np.sum([summary.moments for summary in summaries], axis=0))
        list(executor.map(lambda silo: silo.open_tables(self.silo_state.statistics), silos))
        self.has_validation_rows = any(summary.validation_row_count for summary in summaries)
        self.has_validation_rows |= bool(np.any(self.layout.stream.get_validation_counts()))

    async def train_step(self, step: int, debts: Sequence[int], counts: Sequence[int]) -> None:
        self.layout.check_counts(step, debts, counts)
        stream, silo_debts = self.layout.stream, self.layout.expand_debts(debts)
        indexes = [
            stream.get_rows(step, index, int(silo_debts[index]), count) - stream.offsets[index]
            for index, count in enumerate(counts)
        ]
        payloads = await self._run_pass("step", step, indexes)
        self.server_state = payloads["state"].reshape(self.model.server_state_shape)
        self.silo_state.apply_step(payloads["released"], step)

    async def validate(self, step: int) -> None:
        stream = self.layout.stream
        indexes = [silo.get_validation_indexes(stream, i) for i, silo in enumerate(self._silos)]
        payloads = await self._run_pass("validation", step, indexes)
        self.silo_state.apply_validation(payloads["released"], step)

    async def _run_pass(
        self, kind: Kind, step: int, local_indexes: Sequence[Words]
    ) -> dict[PayloadName, Words]:
        model, weights = self.model, self.silo_state.encode_weights()
        silo_indexes = np.repeat(np.arange(len(self._silos)), list(map(len, local_indexes)))
        row_indexes = np.concatenate(local_indexes)

        def run_chunk(span: slice) -> dict[Sum, Words]:
            terms: dict[Sum, Words] = {}
            chunk = self._read_chunk(silo_indexes[span], row_indexes[span])
            add_sum = functools.partial(terms.__setitem__, Sum.SILO)
            owner = OWNERS[kind](model, weights, chunk, step, add_sum)
            if not model.has_server_layers:
                next(owner, None)
                return terms
            row_count, server_weights = len(chunk.indexes), self.server_state[0]
            program = ROW_PROGRAMS[kind](PlainEngine(owner), model, server_weights, row_count)
            if parts := run_immediately(program):
                terms[Sum.SERVER] = np.concatenate(parts)
            return terms

        aggregator = PlainAggregator(model, kind, step)
        for terms in self._executor.map(run_chunk, split_chunks(len(row_indexes))):
            for name, term in terms.items():
                aggregator.sums[name] += term
        await FINISHERS[kind](aggregator, model, self.server_state)
        return aggregator.payloads

    def _read_chunk(self, silo_indexes: Words, row_indexes: Words) -> Chunk:
        offsets = self.layout.stream.offsets
        return Chunk.concatenate(
            [
                self._silos[index].read_chunk(row_indexes[silo_indexes == index], offsets[index])
                for index in np.unique(silo_indexes)
            ]
        )


def run_reference(
    job: Job,
    data_directory: Path,
    output_directory: Path,
    steps: int | None = None,
    plans: Sequence[Sequence[int]] | None = None,
    on_step: Callable[[int], None] | None = None,
) -> dict[str, object]:
    """Train, write the model and the result file, and return the result.

    plans holds each step's row count per silo, as a server logged them. By default, the plans are
    those of the `wait` policy.
    """
    tune_allocator()
    if plans is None:
        stop_step = get_stop_step(job, steps)
    elif (stop_step := len(plans) if steps is None else steps) > len(plans):
        raise ConfigError(f"--steps is {steps}, but the log has {len(plans)} steps; lower it")
    output_directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(prefix=".cache-", dir=output_directory) as cache,
        ThreadPoolExecutor(min(MAX_THREAD_COUNT, os.cpu_count() or 1)) as executor,
    ):
        silos = [
            SiloData(
                job, path, find_validation_file(data_directory, name), Path(cache, name), False
            )
            for name, path in find_silo_files(data_directory).items()
        ]
        run = CentralRun(job, silos, executor)
        last_step = asyncio.run(_follow_schedule(run, stop_step, plans, on_step))
    exported = run.model.server.get_exported_rows(run.server_state)
    return run.silo_state.write_outputs(output_directory, exported.ravel(), last_step)


async def _follow_schedule(
    run: CentralRun,
    stop_step: int,
    plans: Sequence[Sequence[int]] | None,
    on_step: Callable[[int], None] | None,
) -> int:
    position, layout = Position(kind="setup"), run.layout
    while kind := get_next_kind(layout.job, position, stop_step, run.has_validation_rows):
        step, debts = position.step, position.debts
        if kind == "step":
            step += 1
            counts = plans[step - 1] if plans else layout.stream.get_wait_counts(step).tolist()
            await run.train_step(step, debts, counts)
            debts = layout.get_next_debts(step, debts, counts)
            if on_step is not None:
                on_step(step)
        elif kind == "validation":
            await run.validate(step)
            stop_step = step if run.silo_state.has_stopped else stop_step
        position = Position(kind=kind, step=step, debts=debts)
    return position.step
