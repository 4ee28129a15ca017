"""The tasks' inputs and outputs in central training, where the model is one shard of values."""

from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np

from duotrain.errors import RangeError
from duotrain.mpc.engine import Owner, Shape
from duotrain.mpc.plain import PlainEngine
from duotrain.nn.metrics.sub_bins import count_sub_bins
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words
from duotrain.training.model import SILO_TERM_SUMS, SplitModel, Sum
from duotrain.training.programs import (
    DealerInput,
    Input,
    Intermediate,
    Output,
    TaskContext,
    compute_silo_squares,
    find_dealer_input,
    list_parameter_tasks,
    raise_for_failed_check,
)

SumRows = Callable[[Sequence[Words]], Iterable[Mapping[Sum, Words]]]
"""Maps the published weights to the terms of each chunk of rows."""
RemoteSum = Callable[[str, Words], Words]
"""Maps a sum's name and this process's term to the total of all banks of a verification run."""


class PlainPort:
    """The `ParameterPort` of every task of one pass. stored holds the newest step's values.

    key_arrays must hold all rows' keys once sum_rows has ended. With remote_sum, sum_rows and
    key_arrays cover only this process's rows.
    """

    def __init__(
        self,
        model: SplitModel,
        kind: str,
        stored: Mapping[str, Words],
        sum_rows: SumRows = lambda weights: (),
        key_arrays: Iterable[Words] = (),
        remote_sum: RemoteSum | None = None,
    ) -> None:
        sizes = model.get_sum_sizes(kind)
        self._sums = {name: np.zeros(sizes.get(name, 0), np.int64) for name in Sum}
        self._model = model
        self._kind = kind
        self._stored = stored
        self._key_arrays = key_arrays
        self._remote_sum = remote_sum
        self._sum_rows: SumRows | None = sum_rows
        self._weights: list[Words] = []
        self._outputs: dict[str, Words] = {"state": stored["state"]}

    async def run_tasks(self, step: int, dealer_bit: bool = True) -> None:
        """Run the pass, or raise RangeError. dealer_bit is from `SiloState.get_dealer_bit`."""
        for task in list_parameter_tasks(self._model, self._kind):
            input_name = find_dealer_input(self._model, self._kind, step, task)
            owner = self._own_input(input_name, step, dealer_bit) if input_name else None
            context = TaskContext(self._model, self._kind, step, task.part_index)
            await task.program(context, PlainEngine(owner), self)
        self._add_rows()

    def get_step_values(self) -> dict[str, Words]:
        """Return `stored` for the passes after this step."""
        return self._outputs | {"gradient": self._sums[Sum.SERVER]}

    def get_released(self) -> Words:
        if self._kind == "validation":
            summary = self._outputs["moments"]
            return np.append(summary, self._outputs.get("numerators", summary[:0]))
        if self._kind == "export":
            return self._outputs.get("export", np.empty(0, np.int64)).ravel()
        factor = self._outputs.get("clip_factor") if self._model.releases_clip_factor else None
        return self._sums[Sum.SILO] if factor is None else np.append(self._sums[Sum.SILO], factor)

    async def load(self, name: Input, shape: Shape) -> Words:
        return self._stored[name].reshape(shape)

    async def get_sum(self, name: Sum, size: int) -> Words:
        if name in SILO_TERM_SUMS:
            self._add_rows()
        if name is Sum.SUB_BINS:
            counts = count_sub_bins(self._model.job, self._sums[Sum.SILO], self._key_arrays)
            return counts if self._remote_sum is None else self._remote_sum("sub-bins", counts)
        return self._sums[name]

    def add_term(self, name: Sum, term: Words, indexes: Words | None = None) -> None:
        np.add.at(self._sums[name], np.arange(len(term)) if indexes is None else indexes, term)

    def store(self, name: Output, value: Words) -> None:
        if name == "check_result":
            raise_for_failed_check(self._model, self._kind, value)
        self._outputs[name] = value

    def cache(self, name: Intermediate, value: Words) -> None:
        """Each pass starts from the stored values alone."""

    async def publish_weights(self, row_index: int, weights: Words) -> Words:
        self._weights.append(weights)
        return weights

    def _add_rows(self) -> None:
        sum_rows, self._sum_rows = self._sum_rows, None
        if sum_rows is None:
            return
        if self._remote_sum is None:
            self._add_local_rows(sum_rows)
            return
        error = None
        try:
            self._add_local_rows(sum_rows)
        except RangeError as local_error:
            error = local_error
        self._add_remote_rows(self._remote_sum, error)

    def _add_local_rows(self, sum_rows: SumRows) -> None:
        for terms in sum_rows(self._weights):
            for name, term in terms.items():
                self._sums[name] += term

    def _add_remote_rows(self, remote_sum: RemoteSum, error: RangeError | None) -> None:
        """The last word counts the banks with an error, so that all of them raise RangeError."""
        sums = [self._sums[name] for name in SILO_TERM_SUMS]
        term = np.concatenate([*sums, [int(error is not None)]])
        if error is not None:  # A sum without some rows would isolate them.
            term[:-1] = Stream(Seed.generate()).draw_words(len(term) - 1)
        total = remote_sum(self._kind, term)
        if total[-1]:
            raise error or RangeError("a row of another bank exceeds a fixed-point limit")
        parts = np.split(total[:-1], np.cumsum(list(map(len, sums[:-1]))))
        self._sums.update(zip(SILO_TERM_SUMS, parts, strict=True))

    def _own_input(self, name: DealerInput, step: int, dealer_bit: bool) -> Owner:
        if name == "dealer_bit":
            yield [np.array([dealer_bit], np.int64)]
        else:
            self._add_rows()
            yield [compute_silo_squares(self._model, self._sums[Sum.SILO], step)]
