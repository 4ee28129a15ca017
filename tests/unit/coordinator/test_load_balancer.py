"""The weights follow a model in which a machine's round trip grows with its share of the work."""

import random

import pytest

from duotrain.coordinator.load_balancer import (
    RATE_REPORT_COUNT,
    UNMEASURED_STEP_COUNT,
    SiloBalancer,
    WorkerBalancer,
)
from duotrain.training.placement.topology import MAX_WORKER_WEIGHT

HOSTS = ["a", "b", "c", "d"] * 2


def run_steps(balancer, speeds, step_count, seed=0):
    generator, history = random.Random(seed), []
    for _ in range(step_count):
        weights = balancer.get_weights()
        for index, host in enumerate(HOSTS):
            queue_seconds = 0.04 * weights[index] / sum(weights) / speeds.get(host, 1)
            balancer.add_sample(index, 0.005 + queue_seconds * generator.uniform(0.7, 1.3))
        balancer.update_weights()
        history.append(balancer.get_weights())
    return history


@pytest.mark.parametrize("seed", range(5))
def test_equal_machines_keep_equal_weights(seed):
    history = run_steps(WorkerBalancer(HOSTS), {}, 200, seed)
    assert history == [[MAX_WORKER_WEIGHT] * 8] * 200


def test_slow_machine_loses_work_and_regains_it():
    balancer = WorkerBalancer(HOSTS)
    history = run_steps(balancer, {"b": 1 / 3}, 60)[20:]
    assert sum(weights[1] for weights in history) <= 2.2 * len(history)  # The tolerance allows 2.
    for weights in history:
        assert weights[1] == weights[5] < MAX_WORKER_WEIGHT
        assert weights[0] == weights[2] == weights[3] == MAX_WORKER_WEIGHT
    assert run_steps(balancer, {}, 30)[-1] == [MAX_WORKER_WEIGHT] * 8


@pytest.mark.parametrize("seed", range(5))
def test_some_worker_always_has_a_weight(seed):
    generator, balancer = random.Random(seed), WorkerBalancer(HOSTS)
    for _ in range(500):
        for index in range(len(HOSTS)):
            balancer.add_sample(index, generator.random())
        balancer.update_weights()
        assert min(balancer.get_weights()) >= 0
        assert 0 < max(balancer.get_weights()) <= MAX_WORKER_WEIGHT


def test_late_small_silo_stops_dealing():
    balancer, row_counts = SiloBalancer(4096), {0: 2000, 1: 700, 2: 650, 3: 646, 4: 100}
    assert 4 in balancer.choose_dealers(row_counts, 0, [400] * 3)
    for _ in range(10):
        balancer.record_step({0: 0.15, 1: 0.1, 2: 0.1, 3: 0.1, 4: 0.3}, 0.3)
    assert sorted(balancer.choose_dealers(row_counts, 0, [400] * 3)) == [1, 2, 3]


def test_slow_links_are_found_although_most_silos_have_one():
    balancer = SiloBalancer(4096)
    balancer.configure_links(10**6, is_remote=True)
    for silo_index in range(3, 9):
        balancer.record_rate(silo_index, 50)
    for _ in range(3):
        balancer.record_step(dict.fromkeys(range(9), 0.0), 0.5)
    assert [*filter(balancer.is_limited_by_link, range(9))] == [*range(3, 9)]


def test_silo_deals_only_while_its_link_is_as_fast_as_the_others():
    balancer, row_counts = SiloBalancer(4096), {0: 3000, 1: 1000, 2: 96}
    balancer.configure_links(10**6, is_remote=False)

    def choose_dealers_after(*reports):
        for silo_index, upload_mbit in reports:
            balancer.record_rate(silo_index, upload_mbit)
        return balancer.choose_dealers(row_counts, 1_500_000, [10, 140])

    assert choose_dealers_after() == [2, 2]
    assert choose_dealers_after((2, 100), *[(2, 0)] * (RATE_REPORT_COUNT - 1)) == [1, 1]
    for _ in range(3):
        balancer.record_step(dict.fromkeys(row_counts, 0.0), 0.25)
    assert [*filter(balancer.is_limited_by_link, row_counts)] == [2]
    assert choose_dealers_after((2, 0)) == [2, 2]
    assert choose_dealers_after((0, 100), (1, 100), (2, 100)) == [2, 2]


def test_small_remote_silo_deals_only_once_a_slow_link_would_have_been_reported():
    balancer, row_counts = SiloBalancer(4096), {0: 3000, 1: 1000, 2: 96}
    balancer.configure_links(10**6, is_remote=True)
    for _ in range(UNMEASURED_STEP_COUNT):
        assert balancer.choose_dealers(row_counts, 1_500_000, [10, 140]) == [1, 1]
        balancer.record_step(dict.fromkeys(row_counts, 0.0), 0.25)
    assert balancer.choose_dealers(row_counts, 1_500_000, [10, 140]) == [2, 2]
