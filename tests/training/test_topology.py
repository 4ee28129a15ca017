"""The division of rows and parameter tasks among routes and workers."""

from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from duotrain.training.topology import (
    CHUNK_ROW_COUNT,
    MAX_ROUTE_COUNT,
    assign_routes,
    choose_dealers,
    split_chunks,
    split_evenly,
)

table_sizes = st.lists(st.integers(1, 10) | st.integers(1, 10**9), min_size=1, max_size=60)
batch_sizes = st.integers(1, 65536)
worker_counts = st.integers(1, 32)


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


@given(st.data(), table_sizes, batch_sizes, worker_counts, st.integers(0, 40))
def test_only_participants_deal(data, sizes, batch_size, worker_count, task_count):
    routes = assign_routes(sizes, batch_size, worker_count)
    silo_indexes = st.integers(0, len(sizes) - 1)
    row_counts = data.draw(st.dictionaries(silo_indexes, st.integers(0, batch_size), min_size=1))
    dealers = choose_dealers(routes, row_counts, task_count)
    assert len(dealers) == task_count
    assert all(silo in row_counts and 0 <= route < len(routes[silo]) for silo, route in dealers)


def test_tasks_go_to_idle_workers_first():
    routes = assign_routes([1000] * 8, 2048, 4)
    dealers = choose_dealers(routes, dict.fromkeys(range(8), 256), 4)
    assert {routes[silo][route] for silo, route in dealers} == set(range(4))


def test_no_worker_gets_a_second_task_while_one_that_serves_only_large_silos_is_idle():
    sizes = [1_000_000 // rank for rank in range(1, 15)]
    routes = assign_routes(sizes, 4096, 8)
    row_counts = {index: 4096 * size // sum(sizes) for index, size in enumerate(sizes)}
    dealers = choose_dealers(routes, row_counts, 8)
    assert sorted(routes[silo][route] for silo, route in dealers) == list(range(8))
