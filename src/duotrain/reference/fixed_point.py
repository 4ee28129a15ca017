"""Central training on one machine: the same step functions on the plain engine."""

import contextlib
import functools
import logging
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, islice, pairwise
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np

from duotrain.compatibility.positional_split import list_holdout_warnings
from duotrain.config.job import Job
from duotrain.data.preparation.cache import open_temporary_cache
from duotrain.data.preparation.row_set import RowSet
from duotrain.data.sources.copies import check_distinct_tables
from duotrain.data.sources.files import find_silo_files, find_validation_file, get_table_size
from duotrain.data.statistics import clear_columns
from duotrain.errors import ConfigError, RangeError
from duotrain.model_file import resolve_run_rules
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.prg import Seed
from duotrain.ring.types import Words
from duotrain.storage.atomic_file import create_directory
from duotrain.storage.state_directory import translate_os_errors
from duotrain.storage.word_spool import WordSpool
from duotrain.system.resources import get_core_count
from duotrain.training.bank_metrics import check_evaluation_rows, evaluate_banks
from duotrain.training.central.plain_ports import PlainPort, RemoteSum
from duotrain.training.central.plain_rows import (
    CHUNK_ROW_COUNT,
    RowInputs,
    add_chunk_terms,
    create_central_model,
)
from duotrain.training.central.row_pool import RowPool, choose_process_count
from duotrain.training.continued_runs.continuation import open_state
from duotrain.training.continued_runs.warm_start import check_output_directories
from duotrain.training.model import SILO_TERM_SUMS, Sum
from duotrain.training.placement.topology import split_chunks, split_evenly
from duotrain.training.schedule import (
    ChainHead,
    Kind,
    describe_last_model,
    get_next_kind,
    get_stop_step,
)
from duotrain.training.setup_results import reduce_setup_sum
from duotrain.training.silo_rows.silo_data import Chunk, SiloData
from duotrain.training.silo_rows.silo_profile import add_baseline
from duotrain.training.silo_state import SiloState

MAX_THREAD_COUNT = 8
MIN_ISOLATED_FILE_BYTES = 2**25
"""A larger file is read by a child process, because readers in threads contend for the GIL."""
InputDigests = dict[str, tuple[bytes, bytes]]
"""The digests of each silo's tables and of the warm-start file, by silo name."""


MAX_PENDING_CHUNK_COUNT = 256
"""Bounds the memory of the chunks' terms, which wait for those of earlier chunks."""

Indexes = TypeVar("Indexes", Words, RowSet)


class RemoteSilos(NamedTuple):
    """The silos whose rows other processes replay, in a verification run."""

    names: Sequence[str] = ()
    add_terms: RemoteSum | None = None
    unsealing_seeds: Sequence[Seed] | None = None
    """The servers' seeds, for a continued run."""


NO_REMOTE_SILOS = RemoteSilos()


class RunSnapshot(NamedTuple):
    """What `CentralRun.load_snapshot` needs to continue after `position`, which is a step."""

    position: ChainHead
    silo_state: Words
    server_values: dict[str, Words]


class CentralRun:
    """Treats the silos' files as one table, in order of silo name.

    Only `_add_remote_terms` and `PlainPort` combine values of several silos. So with
    `remote_silos`, the same code is one bank's part of a verification run.
    """

    is_fixed_point = True

    def __init__(
        self,
        job: Job,
        silos: Mapping[str, SiloData],
        executor: ThreadPoolExecutor,
        remote_silos: RemoteSilos = NO_REMOTE_SILOS,
        *,
        is_replay: bool = False,
    ) -> None:
        self.model = create_central_model(job)
        self.row_pool: RowPool | None = None
        """If set, it runs the chunks of rows instead of the executor's threads."""
        self.silo_state = SiloState(self.model, self.is_fixed_point)
        self._stored: dict[str, Words] = {"state": self.silo_state.create_server_state()}
        self._silo_weights = np.empty(self.model.silo.layout.size, np.int64)
        self._next_batch: Chunk | None = None
        self.position = ChainHead(kind="setup")
        """The last record that `follow_schedule` has computed."""
        names = sorted([*silos, *remote_silos.names]) if remote_silos.names else list(silos)
        if (origin := self.silo_state.origin) is not None:
            seeds = remote_silos.unsealing_seeds
            open_state(self.model, self._stored["state"], origin, names, seeds)
        self._silos = {index: silos[name] for index, name in enumerate(names) if name in silos}
        self._executor = executor
        self._remote_sum = remote_silos.add_terms
        summaries = list(executor.map(SiloData.scan_files, silos.values()))
        check_distinct_tables(table for silo in silos.values() for table in silo.contents)
        counts = np.zeros((len(names), 3), np.int64)
        for index, item in zip(self._silos, summaries, strict=True):
            counts[index] = item.row_count, item.held_out_count, item.validation_row_count
        counts = self._add_remote_terms("row counts", counts.ravel()).reshape(counts.shape)
        table_sizes, held_out_counts, file_row_counts = counts.T.tolist()
        row_counts = dict(zip(names, table_sizes, strict=True))
        self.layout = self.silo_state.create_layout(row_counts, held_out_counts)
        self._summaries = dict(zip(silos, summaries, strict=True))
        terms = [self.silo_state.create_setup_term(*item) for item in self._summaries.items()]
        summed_terms = self._add_remote_terms("setup", np.sum(terms, axis=0))
        self._setup_sum = run_immediately(reduce_setup_sum(PlainEngine(), job, summed_terms))
        self.silo_state.apply_setup(self._setup_sum, is_replay)
        statistics = self.silo_state.statistics
        list(executor.map(lambda silo: silo.open_tables(statistics), silos.values()))
        self.has_validation_rows = any(self.layout.count_validation_rows(file_row_counts))
        check_evaluation_rows(job, self.has_validation_rows)

    def get_input_digests(self) -> InputDigests:
        return {
            name: (summary.content_digest, self.silo_state.warm_start_digest)
            for name, summary in self._summaries.items()
        }

    def list_profile_warnings(self) -> list[str]:
        job, statistics = self.model.job, self.silo_state.statistics
        return [
            f"{name}: {warning}"
            for name, summary in self._summaries.items()
            for warning in add_baseline(
                summary.profile, job, statistics, summary.moments, self._setup_sum
            ).warnings
            + list_holdout_warnings(self.silo_state.split, name)
        ]

    def create_snapshot(self) -> RunSnapshot:
        """Call from the `on_step` of `follow_schedule`."""
        return RunSnapshot(self.position, self.silo_state.create_checkpoint(), self._stored)

    def load_snapshot(self, snapshot: RunSnapshot) -> None:
        self.position, self._stored = snapshot.position, snapshot.server_values
        self.silo_state.load_checkpoint(snapshot.silo_state, self.position.step)

    async def train_step(self, step: int, debts: Sequence[int], counts: Sequence[int]) -> None:
        self.layout.check_counts(step, debts, counts, is_logged=True)
        for index, silo in self._silos.items():
            silo.prefetch_steps(self.layout.stream, index, step, debts[index] if debts else 0)
        port = await self._run_pass("step", step, self._list_batch_rows(step, debts, counts))
        self._stored = port.get_step_values()
        self.silo_state.apply_step(port.get_released(), step)

    async def validate(self, step: int) -> None:
        stream = self.layout.stream
        indexes = self._map_silos(lambda index, silo: silo.get_validation_indexes(stream, index))
        port = await self._run_pass("validation", step, indexes)
        self.silo_state.apply_validation(port.get_released(), step)

    def write_outputs(self, directory: Path, step: int) -> dict[str, object]:
        port = PlainPort(self.model, "export", self._stored)
        run_immediately(port.run_tasks(step, self.silo_state.get_dealer_bit("export", step)))
        return self.silo_state.write_outputs(directory, port.get_released(), step)

    def write_bank_metrics(self, directory: Path) -> None:
        """Call after `write_outputs`, while the silos' caches exist."""
        names, stream = list(self._summaries), self.layout.stream
        banks = {
            name: (silo, silo.get_validation_indexes(stream, index))
            for name, (index, silo) in zip(names, self._silos.items(), strict=True)
        }
        evaluate_banks(self.model, directory, banks, self._executor)

    def _add_remote_terms(self, name: str, term: Words) -> Words:
        return term if self._remote_sum is None else self._remote_sum(name, term)

    def _map_silos(self, list_rows: Callable[[int, SiloData], Indexes]) -> list[Indexes | Words]:
        """Return list_rows(index, silo) for each silo. A remote silo has no rows here."""
        rows: list[Indexes | Words] = [np.empty(0, np.int64)] * len(self.layout.table_sizes)
        for index, silo in self._silos.items():
            rows[index] = list_rows(index, silo)
        return rows

    async def _run_pass(
        self, kind: Kind, step: int, local_indexes: Sequence[Words | RowSet]
    ) -> PlainPort:
        silo_weights = self.row_pool.silo_weights if self.row_pool else self._silo_weights
        self.silo_state.write_weights(silo_weights)
        offsets = self.layout.table_offsets
        row_counts = list(map(len, local_indexes))
        starts = list(accumulate(row_counts, initial=0))
        directory = next(iter(self._silos.values())).cache_directory
        keys = WordSpool(directory, self.model.refined_class_count)

        def read_span(span: slice) -> Chunk:
            indexes = range(bisect_right(starts, span.start) - 1, bisect_left(starts, span.stop))
            parts = [
                local_indexes[index][max(0, span.start - starts[index]) : span.stop - starts[index]]
                for index in indexes
            ]
            silos, rows = np.repeat(indexes, list(map(len, parts))), np.concatenate(parts)
            batch = self._next_batch
            if batch is not None and np.array_equal(batch.indexes, offsets[silos] + rows):
                return batch
            chunk = self._read_chunk(silos, rows)
            if step == 0:
                names = self.silo_state.statistics.activated_columns
                clear_columns(self.model.job, names, chunk.rows)
            return chunk

        def run_chunk(inputs: RowInputs, span: slice) -> tuple[dict[Sum, Words], list[Words]]:
            sizes = self.model.get_sum_sizes(kind)
            terms = {name: np.zeros(sizes.get(name, 0), np.int64) for name in SILO_TERM_SUMS}
            return terms, add_chunk_terms(self.model, inputs, read_span(span), terms)

        def sum_rows(server_weights: Sequence[Words]) -> Iterator[dict[Sum, Words]]:
            inputs = RowInputs(kind, step, silo_weights, server_weights)
            if self.row_pool is None:
                spans, run = (
                    iter(self._split_rows(row_counts)),
                    functools.partial(run_chunk, inputs),
                )
                while pending_spans := list(islice(spans, MAX_PENDING_CHUNK_COUNT)):
                    for terms, key_arrays in self._executor.map(run, pending_spans):
                        for key_array in key_arrays:
                            keys.append_words(key_array)
                        yield terms
                return
            for span in split_chunks(starts[-1], self.model.job.training.batch_size):
                self.row_pool.start_rows(inputs, read_span(span))
                if kind == "step":
                    self._next_batch = self._read_wait_batch(step + 1)  # While the children work.
                yield self.row_pool.finish_rows(kind)
                if kind == "validation" and self.model.refined_class_count:
                    keys.append_words(self.row_pool.copy_keys(span.stop - span.start))

        port = PlainPort(self.model, kind, self._stored, sum_rows, keys, self._remote_sum)
        await port.run_tasks(step, self.silo_state.get_dealer_bit(kind, step))
        return port

    def _list_batch_rows(
        self, step: int, debts: Sequence[int], counts: Sequence[int]
    ) -> list[Words]:
        """Return the local indexes of each silo's rows."""
        stream = self.layout.stream
        batch = stream.get_batch(step, self.layout.expand_debts(debts), np.array(counts))
        ranks = batch - np.repeat(stream.offsets[:-1], counts)
        starts = list(accumulate(counts, initial=0))
        return self._map_silos(
            lambda i, silo: silo.holdout.find_training_rows(ranks[starts[i] : starts[i + 1]])
        )

    def _read_batch(self, step: int, debts: Sequence[int], counts: Sequence[int]) -> Chunk:
        rows = self._list_batch_rows(step, debts, counts)
        silo_indexes = np.repeat(np.arange(len(rows)), list(map(len, rows)))
        return self._read_chunk(silo_indexes, np.concatenate(rows))

    def _read_wait_batch(self, step: int) -> Chunk | None:
        counts = self.layout.stream.get_wait_counts(step).tolist()
        return self._read_batch(step, (), counts) if any(counts[i] for i in self._silos) else None

    def _split_rows(self, row_counts: Sequence[int]) -> Iterable[slice]:
        """Return the chunks of a pass, given each silo's row count.

        A `torch` layer rounds its gradient once per chunk, so it needs the silos' own chunks.
        """
        if not list_factories(self.model.job):
            return split_chunks(sum(row_counts), CHUNK_ROW_COUNT)
        sizes = (
            chunk.stop - chunk.start
            for row_count, route_count in zip(row_counts, self.layout.route_counts, strict=True)
            for route_rows in split_evenly(row_count, route_count)
            for chunk in split_chunks(route_rows.stop - route_rows.start)
        )
        return (slice(*pair) for pair in pairwise(accumulate(sizes, initial=0)))

    def _read_chunk(self, silo_indexes: Words, row_indexes: Words) -> Chunk:
        """silo_indexes must be in ascending order."""
        offsets = self.layout.table_offsets
        indexes, starts = np.unique(silo_indexes, return_index=True)
        parts = zip(indexes, np.split(row_indexes, starts[1:]), strict=True)
        return Chunk.concatenate([self._silos[i].read_chunk(rows, offsets[i]) for i, rows in parts])


def run_reference(
    job: Job,
    data_directory: Path,
    output_directory: Path,
    steps: int | None = None,
    plans: Sequence[Sequence[int]] | None = None,
    on_step: Callable[[int], None] | None = None,
    run_type: type[CentralRun] = CentralRun,
    on_start: Callable[[dict[str, int]], None] | None = None,
    on_warnings: Callable[[list[str]], None] | None = None,
    on_digests: Callable[[InputDigests], None] | None = None,
    last_kinds: Sequence[str] = (),
) -> dict[str, object]:
    """Train, write the model and the result file, and return the result.

    plans holds each step's row count per silo, as a server logged them. By default, the plans are
    those of the `wait` policy. on_start receives the row count of each silo's training file,
    and on_warnings the profile warnings that the silos of a cluster would print. last_kinds are
    those of the last step's logged records.
    """
    tune_allocator()
    check_output_directories(job, [output_directory])
    job = resolve_run_rules(job, job.setup_version)
    if plans is None:
        stop_step = get_stop_step(job, steps)
    elif (stop_step := len(plans) if steps is None else steps) > len(plans):
        raise ConfigError(f"--steps is {steps}, but the log has {len(plans)} steps; lower it")
    silo_files = find_silo_files(data_directory, is_new_run=plans is None)
    with translate_os_errors(output_directory):
        create_directory(output_directory)
    with (
        open_temporary_cache(output_directory) as cache,
        ThreadPoolExecutor(min(MAX_THREAD_COUNT, get_core_count())) as executor,
        contextlib.ExitStack() as resources,
    ):
        silos = {
            name: SiloData(
                job,
                path,
                find_validation_file(data_directory, name, is_new_run=plans is None),
                Path(cache, name),
                isolate=get_table_size(path) > MIN_ISOLATED_FILE_BYTES,
            )
            for name, path in silo_files.items()
        }
        run = run_type(job, silos, executor, is_replay=plans is not None)
        if plans is None and run.silo_state.model_refusal:
            raise ConfigError(run.silo_state.model_refusal)
        has_bank_metrics = plans is None and run.is_fixed_point
        if has_bank_metrics:
            list(executor.map(SiloData.read_incumbent_scores, silos.values(), silos))
        if on_digests is not None:
            on_digests(run.get_input_digests())
        if on_start is not None:
            on_start(dict(zip(silo_files, map(int, run.layout.table_sizes), strict=True)))
        if process_count := choose_process_count(run.model, stop_step):
            run.row_pool = RowPool(run.model, process_count)
            resources.callback(run.row_pool.close)
        if on_warnings is not None:
            on_warnings(run.list_profile_warnings())
        last_step = run_immediately(follow_schedule(run, stop_step, plans, on_step, last_kinds))
        result = run.write_outputs(output_directory, last_step)
        if has_bank_metrics and run.silo_state.metrics:
            run.write_bank_metrics(output_directory)
    return result


async def follow_schedule(
    run: CentralRun,
    stop_step: int,
    plans: Sequence[Sequence[int]] | None,
    on_step: Callable[[int], None] | None,
    last_kinds: Sequence[str] = (),
) -> int:
    """Continue from `run.position`, and return the last step."""
    layout = run.layout
    while kind := get_next_kind(layout.job, run.position, stop_step, run.has_validation_rows):
        step, debts = run.position.step, run.position.debts
        if kind == "step":
            step += 1
            counts = plans[step - 1] if plans else layout.stream.get_wait_counts(step).tolist()
            try:
                await run.train_step(step, debts, counts)
            except RangeError as error:
                raise RangeError(f"{error}; {describe_last_model(step - 1)}") from None
            debts = layout.get_next_debts(step, debts, counts)
        elif kind == "validation":
            if step == stop_step:
                run.silo_state.replay_exports(last_kinds)
            try:
                await run.validate(step)
            except RangeError as error:
                if step < stop_step:
                    raise RangeError(f"{error}; {describe_last_model(step)}") from None
                logging.getLogger(__name__).warning("no validation metrics, because %s", error)
            stop_step = step if run.silo_state.has_stopped else stop_step
        run.position = ChainHead(kind=kind, step=step, debts=debts)
        if kind == "step" and on_step is not None:
            on_step(step)
    return run.position.step
