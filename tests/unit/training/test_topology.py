"""The division of rows and parameter tasks among routes and workers."""

import math
from collections import Counter
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.consortium import Address
from duotrain.config.job_file import parse_job
from duotrain.data.synthetic.profiles import PROFILES, format_job
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel, Sum
from duotrain.training.placement.topology import (
    CHUNK_ROW_COUNT,
    FUSED_CHUNK_ROW_COUNT,
    LOCAL_CHUNK_ROW_COUNT,
    MAX_ROUTE_COUNT,
    MAX_UNGROUPED_SILO_COUNT,
    Topology,
    choose_chunk_row_count,
    choose_collector,
    choose_dealers,
    prefers_direct_reveals,
    split_chunks,
    split_evenly,
)

table_sizes = st.lists(st.integers(1, 10) | st.integers(1, 10**9), min_size=1, max_size=60)
batch_sizes = st.integers(1, 65536)
worker_counts = st.integers(1, 32)


def assign_routes(sizes, batch_size, worker_count):
    topology = Topology(sizes, batch_size, worker_count, 1)
    return [[first for first, _ in pairs] for pairs in topology.routes]


def list_indexes(spans):
    return [index for span in spans for index in range(span.start, span.stop)]


@given(st.integers(0, 2000), st.integers(1, 40))
def test_even_spans_cover_each_index_once(size, count):
    spans = split_evenly(size, count)
    assert len(spans) == count
    assert list_indexes(spans) == list(range(size))
    assert {span.stop - span.start for span in spans} <= {size // count, size // count + 1}


@given(st.integers(0, 5000))
def test_chunks_cover_each_row_once_and_are_bounded(row_count):
    spans = split_chunks(row_count)
    assert list_indexes(spans) == list(range(row_count))
    assert all(0 < span.stop - span.start <= CHUNK_ROW_COUNT for span in spans)


@pytest.mark.parametrize(
    ("helper_host", "layer_type", "expected_count"),
    [
        ("first", '"linear"', LOCAL_CHUNK_ROW_COUNT),
        ("second", '"linear"', CHUNK_ROW_COUNT),
        ("first", '"torch", factory = "modules:Block"', CHUNK_ROW_COUNT),
    ],
)
def test_chunks_are_larger_only_on_one_host_without_torch(helper_host, layer_type, expected_count):
    text = format_job("demo", PROFILES["demo"], 7, 10).replace('"linear"', layer_type, 1)
    orchestrator, helper = (
        SimpleNamespace(workers=[Address(host, 7000)]) for host in ("first", helper_host)
    )
    consortium = SimpleNamespace(servers=[orchestrator, helper])
    assert choose_chunk_row_count(parse_job(text), consortium) == expected_count


@pytest.mark.parametrize(
    ("worker_hosts", "expected"),
    [
        (("a", "b"), True),
        (("aa", "bb"), True),
        (("aa", "aa"), False),
        (("ab", "cc"), False),
        (("aa", "bc"), False),
    ],
)
def test_direct_reveals_need_one_separate_host_per_server(worker_hosts, expected):
    servers = [SimpleNamespace(workers=[Address(h, 7000) for h in hosts]) for hosts in worker_hosts]
    assert prefers_direct_reveals(SimpleNamespace(servers=servers)) == expected


@given(table_sizes, batch_sizes, worker_counts)
def test_every_silo_has_routes_and_no_worker_is_needlessly_idle(sizes, batch_size, worker_count):
    routes = assign_routes(sizes, batch_size, worker_count)
    assert len(routes) == len(sizes)
    assert all(1 <= len(workers) <= MAX_ROUTE_COUNT for workers in routes)
    used_workers = {worker for workers in routes for worker in workers}
    assert used_workers == set(range(min(worker_count, sum(map(len, routes)))))
    route_counts = [count for _, count in sorted(zip(sizes, map(len, routes), strict=True))]
    assert route_counts == sorted(route_counts)


def test_equal_silos_load_the_workers_equally():
    routes = assign_routes([1000] * 24, 4096, 6)
    assert Counter(worker for workers in routes for worker in workers) == dict.fromkeys(range(6), 4)


@given(st.data(), table_sizes, batch_sizes, worker_counts)
def test_each_silo_has_one_listed_collector_per_owner(data, sizes, batch_size, worker_count):
    owner_count = data.draw(st.integers(1, worker_count))
    is_routed = data.draw(st.booleans())
    topology = Topology(sizes, batch_size, worker_count, owner_count, collects_on_routes=is_routed)
    assert topology.owners == [(index, index) for index in range(owner_count)]
    for index, routes in enumerate(topology.routes):
        expected = routes[:1] * owner_count if is_routed else topology.owners
        assert topology.get_collectors(index) == expected


def test_many_equal_silos_load_the_collectors_and_their_paths_equally():
    topology = Topology([1000] * 64, 4096, 8, 2, [[4] * 8] * 2, [list(range(8))] * 2, True)
    pairs = [topology.get_collectors(index)[1] for index in range(64)]
    assert sorted(pairs) == [(first, second) for first in range(8) for second in range(8)]


@pytest.mark.parametrize(("width", "is_routed"), [(512, True), (4096, False)])
def test_only_a_small_model_is_collected_on_routes(width, is_routed):
    text = format_job("benchmark", PROFILES["benchmark"], 7, 100).replace("= 512", f"= {width}")
    model = SplitModel(parse_job(text, "job"), 8, has_many_silos=True)
    topology = model.get_topology([1000] * 64)
    assert (len(set(topology.get_collectors(5))) == 1) == is_routed
    assert model.get_link_share(0) + model.get_link_share(1) == pytest.approx(1)


def test_term_of_one_of_many_banks_takes_under_400_ms_with_cubic_and_loss():
    """At 0.1% loss and 80 ms, CUBIC has Reno's rate. Each connection has its own window.

    That window makes the owners collect; see tests/simulation/test_collector_choice.py.
    """
    bytes_per_second = 1448 / 0.08 * math.sqrt(1.5 / 0.001)
    job = parse_job(format_job("benchmark", PROFILES["benchmark"], 7, 100), "job")
    durations = []
    for silo_count in 32, 33:
        model = SplitModel(job, 8, has_many_silos=silo_count > MAX_UNGROUPED_SILO_COUNT)
        collectors, byte_counts = (
            model.get_topology([1000] * silo_count).get_collectors(
                5, model.get_routed_bytes("step") > 0
            ),
            Counter(),
        )
        for part in model.list_parts("step", Sum.SILO):
            worker_index = collectors[part.owner_index][part.primary_index]
            byte_counts[part.primary_index, worker_index] += WORD_BYTES * part.size
        durations.append(max(byte_counts.values()) / bytes_per_second)
    assert max(durations) < 0.4, durations


@pytest.mark.parametrize("weight", range(4))
def test_lower_weight_moves_only_that_workers_silos(weight):
    before, after = (
        [choose_collector(ordinal, weights, shift=1) for ordinal in range(800)]
        for weights in ([4, 4, 2, 4], [4, weight, 2, 4])
    )
    assert {old for old, new in zip(before, after, strict=True) if old != new} == {1}
    expected_counts = [800 * item / (10 + weight) for item in (4, weight, 2, 4)]
    assert [*map(after.count, range(4))] == pytest.approx(expected_counts, rel=0.15)


def test_each_server_divides_its_work_by_its_own_weights():
    topology = Topology([1000] * 16, 4096, 4, 4, [[4, 4, 0, 0], [1, 1, 2, 4]])
    routes = [pair for pairs in topology.routes for pair in pairs]
    assert Counter(first for first, _ in routes) == {0: 8, 1: 8}
    assert Counter(second for _, second in routes) == {0: 2, 1: 2, 2: 4, 3: 8}
    assert Counter(first for first, _ in topology.owners) == {0: 2, 1: 2}


@given(
    st.dictionaries(st.integers(0, 60), st.integers(0, 4096), min_size=1),
    st.lists(st.integers(1, 500), max_size=40),
)
def test_only_participants_deal_and_no_dealer_could_pass_a_task_on(row_counts, task_costs):
    dealers = choose_dealers(row_counts, task_costs, dict.fromkeys(row_counts, 1))
    loads = dict(row_counts)
    assert set(dealers) <= row_counts.keys()
    tasks = list(zip(dealers, task_costs, strict=True))
    for dealer, cost in tasks:
        loads[dealer] += cost
    assert all(loads[dealer] - cost <= min(loads.values()) for dealer, cost in tasks)


def test_the_costliest_task_goes_to_the_silo_with_the_fewest_rows():
    assert choose_dealers({0: 300, 1: 100, 2: 200}, [10, 500, 150], {0: 1, 1: 1, 2: 1}) == [0, 1, 2]


@pytest.mark.parametrize(
    ("layer_type", "expected_count"),
    [('"linear"', FUSED_CHUNK_ROW_COUNT), ('"torch", factory = "modules:Block"', CHUNK_ROW_COUNT)],
)
def test_fused_chunks_are_smaller_on_several_machines_without_torch(layer_type, expected_count):
    text = format_job("demo", PROFILES["demo"], 7, 10).replace('"linear"', layer_type, 1)
    servers = [
        SimpleNamespace(workers=[Address(name, 2), Address(f"{name}-2", 2)])
        for name in ("first", "second")
    ]
    consortium = SimpleNamespace(servers=servers, helper=servers[1], silos=[])
    assert choose_chunk_row_count(parse_job(text), consortium, is_fused=True) == expected_count


def test_routes_spread_over_the_pairs_of_machines():
    sizes, machines = [10**6 // rank for rank in range(1, 15)], [[0, 1, 2, 3] * 2] * 2
    topology = Topology(sizes, 4096, 8, 8, [[4] * 8] * 2, machines)
    paths = Counter((first % 4, second % 4) for pairs in topology.routes for first, second in pairs)
    assert len(paths) >= 12
    assert paths[0, 0] <= 1  # The coordinators use this path.
    assert len({first % 4 for first, _ in topology.routes[0]}) == 4


@given(st.data(), table_sizes, batch_sizes, st.integers(1, 8))
def test_worker_with_weight_zero_gets_no_work_on_any_machines(data, sizes, batch_size, count):
    values = st.lists(st.integers(0, 4), min_size=count, max_size=count)
    weights = [data.draw(values.filter(any)) for _ in range(2)]
    machines, is_routed = [data.draw(values)] * 2, data.draw(st.booleans())
    topology = Topology(sizes, batch_size, count, count, weights, machines, is_routed)
    for pairs in *topology.routes, topology.owners:
        assert all(weights[0][first] and weights[1][second] for first, second in pairs)
