"""Every word that a server receives has its own one-time pad from the other server's stream.

Uniform words are not enough: a share without a pad is uniform, but the receiver can combine it
with its own share. So these tests fix the receiver's stream and the inputs, and vary one draw of
the other stream at a time. A draw pads some words if flipping bit b of one of its words changes one
of them from bit b upward, as addition, subtraction and XOR do. If it affects no other word, those
words are uniform whatever the others are, and can be removed. No word may remain.
A circuit draws a round's masks, or its pads, as one matrix, and a row may also enter the words of
other rows. So when no draw can be removed, the rows of the last such matrix are varied one by one.
"""

import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable

import msgspec
import numpy as np
import pytest

from cluster.privacy.jobs import create_job_workspace
from duotrain.config.job_file import load_job
from duotrain.data.rows import Rows
from duotrain.mpc.engine import MantissaTable, Rounding
from duotrain.mpc.server import ServerEngine
from duotrain.nn.optimizers.inverse_root import (
    evaluate_inverse_root,
    fit_coefficients,
    list_exponents,
)
from duotrain.ring.fixed import encode_fixed
from duotrain.ring.prg import Stream
from duotrain.ring.types import Words
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import TaskContext, find_dealer_input, list_parameter_tasks
from duotrain.training.silo_rows.silo_data import Chunk
from support import mpc_harness
from support.scale_harness import RecordingRowPort

ROW_COUNT = 6
RECEIVER_AND_PRIMARY_INDEXES = [(0, 0), (1, 0)]


class RecordingLink:
    def __init__(self, link, received: list[Words]) -> None:
        self._link = link
        self._received = received

    def __getattr__(self, name: str):
        method = getattr(self._link, name)

        async def receive_words(*arguments):
            words = await method(*arguments)
            self._received.append(words.flatten())
            return words

        return receive_words if name.startswith("receive") else method


class Experiment:
    """Repeats `run(**harness_options)` with changes to the stream that the receiver lacks."""

    def __init__(self, run: Callable[..., object], receiver_index: int, primary_index: int) -> None:
        self.draw_shapes: dict[int, tuple[int, ...]] = {}
        self.missing_draw_index: int | None = None
        self._run = run
        self._receiver_index = receiver_index
        self._primary_index = primary_index
        self._unknown_seed = None

    def count_unpadded_words(self) -> int:
        self.receive_words()  # Finds the unknown seed.
        baseline, generator = self.receive_words(), np.random.default_rng(0)
        assert len(baseline)

        def vary_draw(index: int) -> tuple[Counter, Words, Words]:
            flips = 1 << generator.integers(0, 64, self.draw_shapes[index])
            noise = generator.integers(-(2**63), 2**63, flips.shape)
            changes = self.receive_words(index, flips) ^ baseline
            is_affected = (self.receive_words(index, noise) != baseline) | (changes != 0)
            return Counter(flips.ravel().tolist()), changes & -changes, is_affected

        def vary_row(index: int, row_index: int) -> tuple[Counter, Words, Words]:
            """A row must pad by XOR."""
            noise = np.zeros(self.draw_shapes[index], np.int64)
            noise[row_index] = generator.integers(-(2**63), 2**63, noise.shape[1])
            changes = self.receive_words(index, noise) ^ baseline
            return Counter(noise[row_index].tolist()), changes, changes != 0

        effects = {index: [vary_draw(index)] for index in reversed(self.draw_shapes)}
        matrix_indexes = [index for index in effects if len(self.draw_shapes[index]) == 2]
        is_unpadded = np.ones(len(baseline), bool)
        while previous_count := int(is_unpadded.sum()):
            for draw_changes, word_changes, is_affected in itertools.chain(*effects.values()):
                if Counter(word_changes[is_affected & is_unpadded].tolist()) <= draw_changes:
                    is_unpadded &= ~is_affected
            if is_unpadded.sum() == previous_count:
                matrix_indexes = [i for i in matrix_indexes if is_unpadded[effects[i][0][2]].any()]
                if not matrix_indexes:
                    break
                index = matrix_indexes.pop(0)
                row_indexes = reversed(range(self.draw_shapes[index][0]))
                effects[index] = [vary_row(index, row_index) for row_index in row_indexes]
        return previous_count

    def receive_words(self, varied_index: int | None = None, xor_words: Words | None = None):
        experiment, received = self, []

        class VariedStream(Stream):
            def __init__(self, seed):
                super().__init__(seed)
                self.seed, self._indexes = seed, itertools.count()

            def draw_words(self, shape):
                words, index = super().draw_words(shape), next(self._indexes)
                if self.seed == experiment._unknown_seed:
                    experiment.draw_shapes[index] = words.shape
                    if index == varied_index:
                        words ^= xor_words.reshape(words.shape)
                    words *= index != experiment.missing_draw_index
                return words

        def create_engine(server_index, primary_index, stream, link, *arguments):
            if server_index == self._receiver_index:
                link = RecordingLink(link, received)
            else:
                self._unknown_seed = stream.seed
            return ServerEngine(server_index, primary_index, stream, link, *arguments)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(mpc_harness, "ServerEngine", create_engine)
            self._run(primary_index=self._primary_index, stream_type=VariedStream)
        return np.concatenate(received)


class OperandPort:
    """A `ParameterPort` whose inputs are all prefixes of one shared vector."""

    def __init__(self, engine, operands) -> None:
        self._engine = engine
        self._operands = operands

    async def load(self, name, shape):
        return self._operands[: math.prod(shape)].reshape(shape)

    async def get_sum(self, name, size):
        return self._operands[:size]

    def add_term(self, name, term, indexes=None) -> None:
        """Terms go to workers of the same server."""

    def store(self, name, value) -> None:
        """Results go to the same server's coordinator."""

    def cache(self, name, value) -> None:
        """Cached values stay inside their server."""

    async def publish_weights(self, row_index, weights):
        return await self._engine.mask(weights)


def create_model(directory, job_name: str, straggler_policy: str = "wait") -> SplitModel:
    job = load_job(create_job_workspace(directory, job_name).job_path)
    training = msgspec.structs.replace(job.training, straggler_policy=straggler_policy)
    return SplitModel(msgspec.structs.replace(job, training=training))


def create_row_run(model: SplitModel, kind: str) -> Callable[..., object]:
    generator, data = np.random.default_rng(0), model.job.data
    rows = Rows(
        encode_fixed(generator.normal(size=(ROW_COUNT, len(data.numeric))), 16),
        np.zeros((ROW_COUNT, len(data.categorical)), np.int64),
        np.arange(ROW_COUNT) % 2.0,
    )
    chunk = Chunk(rows, np.arange(ROW_COUNT))
    silo_weights = model.silo.encode_weights(model.silo.create_initial_weights())
    server = model.server
    state = server.optimizer.create_state(server.layout.create_initial_weights(model.job.seed))

    weights, row_pass = state[0], get_row_pass(model, kind)

    async def run_program(engine, weights):
        rows = [await engine.mask(weights * 1) for _ in range(model.count_weight_rows(kind))]
        await row_pass.run_rows(engine, model, RecordingRowPort(*rows), ROW_COUNT)
        await engine.reveal(weights[:1])  # The harness expects an answer to the last input.

    def run(**options):
        silo_sum = np.zeros(model.get_sum_sizes(kind).get(Sum.SILO, 0), np.int64)
        owner = row_pass.own_rows(model, silo_weights, chunk, 1, silo_sum)
        ring = model.get_ring(kind)
        mpc_harness.run_on_shares(run_program, weights, owner=owner, ring=ring, **options)

    return run


@pytest.mark.parametrize("indexes", RECEIVER_AND_PRIMARY_INDEXES, ids=str)
def test_narrow_upload_and_split_reveal_have_their_own_pads(tmp_path, monkeypatch, indexes):
    monkeypatch.setattr("duotrain.mpc.party.MIN_SPLIT_REVEAL_SIZE", 1)
    model = create_model(tmp_path, "one_hidden_layer")
    run = functools.partial(
        create_row_run(model, "step"), narrow_bit_count=model.server.input_bit_count
    )
    assert Experiment(run, *indexes).count_unpadded_words() == 0


@pytest.mark.parametrize("indexes", [*RECEIVER_AND_PRIMARY_INDEXES, (0, 1), (1, 1)], ids=str)
@pytest.mark.parametrize("kind", ["step", "validation"])
@pytest.mark.parametrize(
    "job_name", ["linear_server", "one_hidden_layer", "two_hidden_layers_adam"]
)
def test_row_programs_pad_every_word(tmp_path, job_name, kind, indexes):
    run = create_row_run(create_model(tmp_path, job_name), kind)
    assert Experiment(run, *indexes).count_unpadded_words() == 0


@pytest.mark.parametrize("indexes", RECEIVER_AND_PRIMARY_INDEXES, ids=str)
@pytest.mark.parametrize("job_name", ["linear_server", "no_silo_layers_adam"], ids=["mse", "fused"])
def test_step_with_the_loss_on_shares_pads_every_word(tmp_path, job_name, indexes):
    model = SplitModel(
        load_job(create_job_workspace(tmp_path, job_name, model={"silo": []}).job_path)
    )
    assert model.shared_loss is not None
    assert Experiment(create_row_run(model, "step"), *indexes).count_unpadded_words() == 0


@pytest.mark.parametrize("indexes", RECEIVER_AND_PRIMARY_INDEXES, ids=str)
@pytest.mark.parametrize(
    ("job_name", "straggler_policy"),
    [
        ("one_hidden_layer", "wait"),
        ("no_silo_layers_adam", "wait"),
        ("clipped_sgd", "wait"),
        ("clipped_sgd", "defer"),
        ("clipped_adopt", "wait"),
        ("two_hidden_layers_weighted_adam", "wait"),
    ],
)
def test_parameter_programs_pad_every_word(tmp_path, job_name, straggler_policy, indexes):
    model = create_model(tmp_path, job_name, straggler_policy)
    sizes = model.get_sum_sizes("step").values()
    operands = np.ones(max(math.prod(model.server_state_shape), *sizes), np.int64)
    for task in list_parameter_tasks(model, "step"):

        def run(task=task, **options):
            has_owner = find_dealer_input(model, "step", 2, task) is not None

            async def run_program(engine, operands):
                context = TaskContext(model, "step", 2, task.part_index)
                await task.program(context, engine, OperandPort(engine, operands))
                if has_owner:
                    await engine.reveal(operands[:1])

            def own_silo_squares():
                yield [np.ones(model.clipper.summary_size, np.int64)]

            owner = own_silo_squares() if has_owner else None
            mpc_harness.run_on_shares(run_program, operands, owner=owner, **options)

        assert Experiment(run, *indexes).count_unpadded_words() == 0, task.program.__name__


async def multiply_by_extension(engine, value):
    return [await engine.multiply_extended(value[0], 43, await engine.mask(value))]


async def look_up_inverse_root(engine, value):
    exponents = list_exponents(2)
    table = fit_coefficients(exponents, 2.0**50, 1.0)
    views, _ = await engine.decompose(value)
    return await evaluate_inverse_root(engine, views, table, exponents > 40)


async def multiply_by_inverse_root(engine, value):
    exponents, (views, parities) = list_exponents(2), await engine.decompose(value, 0, [32])
    table = fit_coefficients(exponents, 2.0**50, 1.0)
    factor, _ = await evaluate_inverse_root(engine, views, table, is_signed=True)
    operands = await engine.truncate_each(value[0], [Rounding(32, 0)], parities)
    return [await engine.multiply_signed(*operands, factor)]


async def look_up_products(engine, value):
    generator, (views, _) = np.random.default_rng(0), await engine.decompose(value)
    columns = MantissaTable((10, 11), generator.integers(99, size=(4, 4)))
    products, _ = await engine.look_up_products(views, generator.integers(2, size=(96, 5)), columns)
    return [products]


async def multiply_saturated(engine, value):
    return [await engine.multiply_saturated(value, 22, await engine.mask(value), value * 3, 7)]


async def truncate_selection(engine, value):
    return [await engine.truncate_selected(await engine.is_positive(value, 1), value, 16)]


async def compare_product(engine, value):
    masked = await engine.mask(value)
    return [await engine.is_positive(engine.multiply(masked, masked), 36)]


OPERATIONS = {
    "sign of a product": compare_product,
    "with sign": lambda engine, x: engine.truncate_with_sign(x, 16, 19),
    "selected": truncate_selection,
    "one tree": lambda engine, x: engine.truncate_each(x, [Rounding(12, 0), Rounding(32, 2**31)]),
    "two trees": lambda engine, x: engine.truncate_each(x, [Rounding(5, 16), Rounding(9, 32)]),
    "squares": lambda engine, x: engine.square_truncations(x, [18, 34]),
    "twice, opened at once": lambda engine, x: engine.truncate_twice(x, 22, x * 3, -1001, 38),
    "twice, opened in turn": lambda engine, x: engine.truncate_twice(x, 22, x * 3, -1001, 48),
    "extension": multiply_by_extension,
    "saturated product": multiply_saturated,
    "products of a lookup": look_up_products,
    "lookup": look_up_inverse_root,
    "signed lookup and parities": multiply_by_inverse_root,
}


@pytest.mark.parametrize("indexes", [*RECEIVER_AND_PRIMARY_INDEXES, (0, 1), (1, 1)], ids=str)
@pytest.mark.parametrize("name", OPERATIONS)
def test_compound_operations_pad_every_word(name, indexes):
    async def run_program(engine, value):
        await engine.absorb_offset(engine.concatenate(await OPERATIONS[name](engine, value)))

    def run(**options):
        mpc_harness.run_on_shares(run_program, np.ones((2, 3), np.int64), **options)

    assert Experiment(run, *indexes).count_unpadded_words() == 0


@pytest.mark.parametrize("indexes", RECEIVER_AND_PRIMARY_INDEXES, ids=str)
def test_check_detects_each_single_missing_mask(tmp_path, indexes):
    run = create_row_run(create_model(tmp_path, "linear_server"), "step")
    experiment = Experiment(run, *indexes)
    assert experiment.count_unpadded_words() == 0
    for index in [index for index, shape in experiment.draw_shapes.items() if all(shape)]:
        experiment.missing_draw_index = index
        assert experiment.count_unpadded_words() > 0, f"draw {index}"
