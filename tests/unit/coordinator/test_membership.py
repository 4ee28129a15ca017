"""The choice of workers for any set of faulty links, and the timeouts of silent links."""

import itertools
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.coordinator.load_balancer import WorkerBalancer
from duotrain.coordinator.planning.link_faults import LinkFaults
from duotrain.coordinator.planning.membership import choose_workers
from duotrain.net.liveness import SERVER_PING_LIMITS
from duotrain.protocol.messages import LinkReport
from duotrain.protocol.nodes import COORDINATORS, list_workers
from duotrain.training.placement.topology import Topology

WORKERS = list_workers(3)
LINKS = [*itertools.permutations(WORKERS, 2), *((COORDINATORS[w.server_index], w) for w in WORKERS)]
LINK = COORDINATORS[0], WORKERS[0]


@given(st.sets(st.sampled_from(LINKS), max_size=12), st.sets(st.sampled_from(WORKERS)))
def test_choice_has_a_pair_if_one_exists_and_every_member_that_fits(links, members):
    def is_usable(workers):
        return not any({*link} <= {*COORDINATORS, *workers} for link in links)

    chosen = choose_workers(WORKERS, links, members)
    has_pair = any(map(is_usable, itertools.product(WORKERS[:3], WORKERS[3:])))
    assert {worker.server_index for worker in chosen} == ({0, 1} if has_pair else set())
    assert is_usable(chosen)
    assert not has_pair or not any(is_usable({*chosen, worker}) for worker in members - chosen)


def measure_timeout(faults, clock, max_seconds=10.0):
    """Let LINK be silent until it is down or for max_seconds, and return that time."""
    start_time = clock.clock_seconds - SERVER_PING_LIMITS.timeout_seconds
    faults.record_report(LinkReport(LINK[0], [], [LINK[1]]))
    while not faults.is_down(LINK) and clock.clock_seconds < start_time + max_seconds:
        clock.clock_seconds += 0.001
    faults.record_report(LinkReport(LINK[0], [], []))
    return pytest.approx(clock.clock_seconds - start_time, abs=0.01)


@pytest.mark.parametrize(("step_seconds", "expected"), [(0.02, 0.85), (0.2, 0.4), (2.0, 3.0)])
def test_timeout_follows_the_step_time(step_seconds, expected):
    clock = SimpleNamespace(clock_seconds=0.0, step_seconds=step_seconds)
    assert measure_timeout(LinkFaults(clock), clock) == expected


def test_late_answer_raises_the_timeout_until_it_has_decayed():
    clock = SimpleNamespace(clock_seconds=0.0, step_seconds=0.4)
    faults = LinkFaults(clock)
    measure_timeout(faults, clock, 0.5)
    assert measure_timeout(faults, clock) == 0.75
    for _ in range(100):
        faults.record_commit()
    assert measure_timeout(faults, clock) == 0.6


def test_each_timeout_without_a_commit_doubles_the_next():
    clock = SimpleNamespace(clock_seconds=0.0, step_seconds=0.4)
    faults = LinkFaults(clock)
    for _ in range(2):
        faults.record_timeout()
    assert measure_timeout(faults, clock) == 2.4


def test_slow_machine_loses_work_while_another_is_lost():
    balancer = WorkerBalancer(["fast", "slow", "lost"])
    balancer.absent_indexes = {2}
    for _ in range(20):
        balancer.add_sample(0, 0.005)
        balancer.add_sample(1, 0.015)
        balancer.update_weights()
    assert balancer.get_weights()[:2] == [4, 0]


def test_no_collector_is_a_worker_without_a_weight():
    weights = [[0, 4, 4, 4], [4, 4, 0, 4]]
    topology = Topology([100] * 33, 4096, 4, 1, weights, collects_on_routes=True)
    pairs = [topology.get_collectors(index)[0] for index in range(len(topology.routes))]
    assert [*map(set, zip(*pairs, strict=True))] == [{1, 2, 3}, {0, 1, 3}]
