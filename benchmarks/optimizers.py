"""Measure the optimizers' rounds, words and CPU time per party, and Adam's error.

Usage: PYTHONPATH=tests python benchmarks/optimizers.py [--columns N]

The three parties run in one thread over memory, so the times contain no transport.
"""

import argparse
import gc
import time
import timeit
import tracemalloc

import numpy as np

from duotrain.config.job_file import parse_job
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.optimizers.clipping import GradientClipper
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.ring.allocator import tune_allocator
from duotrain.training.model import SplitModel
from support.mpc_harness import Traffic, run_on_shares
from support.optimizer_harness import (
    GRADIENT_BITS,
    GRADIENT_UNIT,
    TorchTwin,
    create_job,
    create_server_optimizer,
    draw_typical_sums,
    update_state,
)

MOMENTUM_SGD = 'type = "sgd", lr = 0.05, momentum = 0.9'
ADAM = 'type = "adam"'
CLIPPING = "max_grad_norm = 1"
SILO_PARAMETER_COUNT = 250_000
SILO_GRADIENT_BITS = 36
REPEAT_COUNT = 25
SHARD_UNIT_COUNT = 16
MAIN_JOB = """
data = { label = "y", numeric = ["x"] }
model.silo = [{ type = "linear", out_features = 512 }, { type = "relu" }]
model.server = [
  { type = "linear", out_features = 128 }, { type = "relu" }, { type = "linear", out_features = 1 }
]
[training]
batch_size = 4096
steps = 1000
"""


def measure_peak_bytes(program, inputs):
    """Return the dealer's peak, and half of the servers' peak without the dealt words."""
    dealer_peaks, start_sizes = [], []

    async def run_traced(engine, *operands):
        if len(dealer_peaks) != len(start_sizes):
            gc.collect()
            tracemalloc.reset_peak()
            start_sizes.append(tracemalloc.get_traced_memory()[0])
        result = await program(engine, *operands)
        if not dealer_peaks:
            dealer_peaks.append(tracemalloc.get_traced_memory()[1])
        return result

    tracemalloc.start()
    run_on_shares(run_traced, *inputs)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return dealer_peaks[0], (peak - start_sizes[0]) / 2


def print_cost(name, program, *inputs):
    dealer_times, total_times = [], []

    async def run_timed(engine, *operands):
        start = time.thread_time()
        result = await program(engine, *operands)
        if len(dealer_times) == len(total_times):  # The dealer runs first, and never suspends.
            dealer_times.append(time.thread_time() - start)
        return result

    for _ in range(REPEAT_COUNT):
        traffic, start = Traffic(), time.thread_time()
        run_on_shares(run_timed, *inputs, traffic=traffic)
        total_times.append(time.thread_time() - start)
    dealer_bytes, server_bytes = measure_peak_bytes(program, inputs)
    count = inputs[0].shape[-1] if inputs[0].shape[-1] > 64 else 1
    dealer_ms, server_ms = 1e3 * min(dealer_times), 500 * (min(total_times) - min(dealer_times))
    print(
        f"{name:24} {traffic.round_count:3} rounds {traffic.dealt_words / count:7.1f} dealt "
        f"{traffic.peer_words / count / 2:7.1f} sent per server "
        f"{dealer_ms:5.1f} ms dealer {server_ms:5.1f} ms per server "
        f"{dealer_bytes / count:5.0f} B dealer {server_bytes / count:5.0f} B per server"
    )


def print_update_cost(name, job, sums):
    optimizer = create_server_optimizer(job)

    def run_update(engine, state, gradient, factor=None):
        return update_state(optimizer, engine, state, gradient, 1, factor)

    factors = [np.ones(1, np.int64)] if job.training.max_grad_norm else []
    print_cost(name, run_update, optimizer.create_state(np.zeros(len(sums))), sums, *factors)


def print_shard_cost(name, options):
    """Measure one of 8 shards of the main job, from the fused terms to the new state."""
    job = parse_job(f"{MAIN_JOB}optimizer = {{ {options} }}")
    model = SplitModel(job)
    optimizer, size = model.server.optimizer, SHARD_UNIT_COUNT * (512 + 2) + 1

    async def run_update(engine, state, terms):
        gradient = await model.fused.expand_terms(engine, await engine.mask(state[0]), terms)
        return await engine.absorb_offset(await update_state(optimizer, engine, state, gradient, 1))

    print_cost(name, run_update, optimizer.create_state(np.zeros(size)), np.zeros(size, np.int64))


def print_silo_time(name, job, sums):
    optimizer = SiloOptimizer(job, SILO_GRADIENT_BITS)
    state = optimizer.create_state(np.ones(len(sums)))
    seconds = min(timeit.repeat(lambda: optimizer.update(state, sums, 1), number=1, repeat=50))
    print(f"{name:24} {1e3 * seconds:.2f} ms for {len(sums)} silo parameters")


def print_adam_error(step_count):
    job = create_job(ADAM, steps=step_count)
    optimizer, sums = (
        create_server_optimizer(job),
        draw_typical_sums(np.random.default_rng(0), step_count, 6),
    )
    state, twin, errors = optimizer.create_state(np.zeros(6)), TorchTwin(job, np.zeros(6)), []
    for step, row in enumerate(sums, 1):
        twin.weights[:] = optimizer.decode_weights(state)
        state = run_immediately(update_state(optimizer, PlainEngine(), state, row, step))
        twin.apply_step(row * GRADIENT_UNIT)
        errors.append(np.abs(optimizer.decode_weights(state) - twin.weights))
    print(f"Adam's error per step / lr, over {step_count} steps, for gradients of 1e-7 to 1e-2:")
    for name, function in (("median", np.median), ("largest", np.max)):
        row = function(errors, axis=0) / job.training.optimizer.lr
        print(f"{name:8}", *(f"{error:.1e}" for error in row))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--columns", type=int, default=11_008, help="parameters in one task")
    tune_allocator()
    (sums,) = draw_typical_sums(np.random.default_rng(0), 1, parser.parse_args().columns)
    for name, options in (("momentum SGD", MOMENTUM_SGD), ("Adam", ADAM)):
        print_update_cost(name, create_job(options), sums)
        print_update_cost(f"{name}, clipped", create_job(options, CLIPPING), sums)
        print_shard_cost(f"{name}, main job", options)
        print_silo_time(name, create_job(options), np.resize(sums, SILO_PARAMETER_COUNT))
    clipper = GradientClipper(create_job(ADAM, CLIPPING), 65_793 + SILO_PARAMETER_COUNT)
    for name, bits in (("server", GRADIENT_BITS), ("silo", SILO_GRADIENT_BITS)):
        print_cost(f"{name} gradient norm", lambda *x, b=bits: clipper.sum_squares(*x, b), sums)
    print_cost("clip factor (in total)", clipper.compute_factor, np.ones(clipper.summary_size, int))
    print_adam_error(30_000)


if __name__ == "__main__":
    main()
