"""On shares, the optimizers equal the plain engine, keep their cost and send only uniform words."""

import collections

import numpy as np
import pytest

from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.optimizers.clipping import GradientClipper
from duotrain.ring.prg import Seed, Stream
from support.mpc_harness import ExtremeStream, MemoryLink, Traffic, run_on_shares
from support.optimizer_harness import (
    GRADIENT_BITS,
    create_job,
    create_server_optimizer,
    draw_extreme_sums,
    update_state,
)

SGD = 'type = "sgd", lr = 0.05, momentum = 0.9'
ADAM = 'type = "adam"'
ADOPT = 'type = "adopt"'


def create_step_program(job, parameter_count):
    optimizer = create_server_optimizer(job)
    clipper = job.training.max_grad_norm and GradientClipper(job, parameter_count)

    async def run_step(engine, state, sums, step=1):
        factor = None
        if clipper:
            total = await clipper.sum_squares(engine, sums, GRADIENT_BITS)
            factor = await clipper.compute_factor(engine, total)
        return await update_state(optimizer, engine, state, sums, step, factor)

    return optimizer, run_step


@pytest.mark.parametrize("stream_type", [Stream, ExtremeStream])
@pytest.mark.parametrize(
    ("options", "extra"),
    [
        ('type = "sgd"', ""),
        (SGD, ""),
        (f"{SGD}, nesterov = true, weight_decay = 0.01", "max_grad_norm = 1"),
        (ADAM, ""),
        (f"{ADAM}, betas = [0, 0], eps = 1e-12, weight_decay = 0.01", ""),
        ('type = "adamw", lr = 1e-5', "max_grad_norm = 100\nschedule.warmup_steps = 50"),
        (ADOPT, ""),
        (f"{ADOPT}, root_interval = 1, betas = [0, 0.9], eps = 1e-12", ""),
        (f"{ADOPT}, lr = 1e-5, weight_decay = 0.1", "max_grad_norm = 1"),
    ],
)
def test_update_on_shares_equals_plain(options, extra, stream_type):
    generator = np.random.default_rng(0)
    sums = draw_extreme_sums(generator, 400)[:, :-3]
    optimizer, run_step = create_step_program(create_job(options, extra), sums.shape[1])
    state = optimizer.create_state(generator.normal(size=sums.shape[1]))
    for step, row in enumerate(sums, 1):
        expected = run_immediately(run_step(PlainEngine(), state, row, step))
        if step in (1, 2, 200, 201, 400):
            sharing = {"seed": step, "primary_index": step % 2, "stream_type": stream_type}
            actual = run_on_shares(lambda *x, t=step: run_step(*x, t), state, row, **sharing)
            np.testing.assert_array_equal(actual, expected)
        state = expected


@pytest.mark.parametrize("options", [SGD, ADAM, ADOPT])
def test_update_of_a_slice_equals_the_slice_of_the_update(options):
    optimizer, run_step = create_step_program(create_job(options), 0)
    sums = draw_extreme_sums(np.random.default_rng(0), 1)[0]
    state = optimizer.create_state(np.linspace(-1, 1, len(sums)))
    expected = run_immediately(run_step(PlainEngine(), state, sums))
    for columns in (slice(0, 1), slice(1, 66)):
        actual = run_on_shares(run_step, state[:, columns], sums[columns])
        np.testing.assert_array_equal(actual, expected[:, columns])


@pytest.mark.parametrize(
    ("options", "round_count", "dealt_words", "peer_words"), [(SGD, 3, 12, 5), (ADAM, 17, 63, 43)]
)
def test_cost_per_parameter(options, round_count, dealt_words, peer_words):
    optimizer, run_step = create_step_program(create_job(options), 0)
    traffic, sums = Traffic(), np.zeros(640, np.int64)
    run_on_shares(run_step, optimizer.create_state(np.zeros(640)), sums, traffic=traffic)
    assert traffic.round_count <= round_count
    assert traffic.dealt_words <= dealt_words * 640
    assert traffic.peer_words <= peer_words * 640


@pytest.mark.parametrize(("options", "later_round_count"), [(SGD, 5), (ADAM, 18)])
def test_clip_factor_is_loaded_after_the_rounds_that_do_not_need_it(options, later_round_count):
    optimizer = create_server_optimizer(create_job(options, "max_grad_norm = 1"))
    sums = draw_extreme_sums(np.random.default_rng(0), 1)[0] >> 20
    inputs, traffic, load_rounds = (optimizer.create_state(sums * 0.0), sums), Traffic(), []

    async def run_update(engine, state, gradient, factor):
        async def load_factor():
            load_rounds.append(getattr(engine, "round_count", None))
            return factor

        return await update_state(optimizer, engine, state, gradient, 1, load_factor)

    factor = np.array([12345])
    expected = run_immediately(update_state(optimizer, PlainEngine(), *inputs, 1, factor))
    actual = run_on_shares(run_update, *inputs, factor, traffic=traffic)
    np.testing.assert_array_equal(actual, expected)
    assert load_rounds == [None, 4, 4]
    assert traffic.round_count == 4 + later_round_count


@pytest.mark.parametrize(("options", "expected_counts"), [(SGD, [3, 3]), (ADAM, [15, 17])])
def test_rounds_until_the_weights_and_until_the_state(options, expected_counts):
    optimizer, round_counts = create_server_optimizer(create_job(options)), []

    async def run_update(engine, state, gradient):
        update = await optimizer.start_update(engine, state, gradient, 2)
        if engine.is_primary:
            round_counts.append(engine.round_count)
        await update.compute_state()
        if engine.is_primary:
            round_counts.append(engine.round_count)

    run_on_shares(run_update, optimizer.create_state(np.zeros(3)), np.zeros(3, np.int64))
    assert round_counts == expected_counts


class ZeroStream:
    def draw_words(self, shape):
        return np.zeros(shape, np.int64)


@pytest.mark.parametrize("receiver_index", [0, 1])
def test_received_words_are_uniform_without_the_receivers_randomness(receiver_index, monkeypatch):
    """All inputs and the receiver's own stream are 0, so only the peer's stream can hide them."""
    peer_key = Seed(bytes(32)).derive(0).derive(1 - receiver_index).key
    primary_links, received = [], collections.defaultdict(list)
    put_material, receive_from_peer = MemoryLink.put_material, MemoryLink.receive_from_peer

    def record_material(link, phase, arrays):
        primary_links.append(link)
        received[id(link)].extend(array.flatten() for array in arrays)
        put_material(link, phase, arrays)

    async def record_message(link):
        words = await receive_from_peer(link)
        received[id(link)].append(words.copy())
        return words

    monkeypatch.setattr(MemoryLink, "put_material", record_material)
    monkeypatch.setattr(MemoryLink, "receive_from_peer", record_message)
    optimizer, run_step = create_step_program(create_job(ADAM, "max_grad_norm = 1"), 200)
    run_on_shares(
        run_step,
        optimizer.create_state(np.zeros(200)),
        np.zeros(200, np.int64),
        primary_index=receiver_index,
        stream_type=lambda seed: Stream(seed) if seed.key == peer_key else ZeroStream(),
    )
    words = np.concatenate(received[id(primary_links[0])])
    assert len(words) > 20_000
    # A word without a fresh term would repeat, or have too few or too many ones.
    ones = np.bitwise_count(words.view(np.uint64))
    assert 10 <= ones.min() <= ones.max() <= 54
    assert abs(ones.mean() - 32) < 0.1
    assert len(np.unique(words)) == len(words)


@pytest.mark.parametrize(("step", "round_counts"), [(2, (9, 6, 3)), (100, (1, 6, 3))])
def test_adopt_rounds_before_the_gradient_until_the_weights_and_after(step, round_counts):
    optimizer, counts = create_server_optimizer(create_job(ADOPT)), [0]

    async def run_update(engine, state, gradient):
        def record_count():
            if engine.is_primary:
                counts.append(engine.round_count)

        async def load_gradient():
            record_count()
            return gradient

        update = await optimizer.start_update(engine, state, load_gradient, step)
        record_count()
        await update.compute_state()
        record_count()

    run_on_shares(run_update, optimizer.create_state(np.zeros(3)), np.zeros(3, np.int64))
    assert tuple(np.diff(counts)) == round_counts
