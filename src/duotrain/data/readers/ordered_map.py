"""Runs a pool over a stream, with the results and the first error of a sequential loop."""

import contextlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import TypeVar

import pyarrow as pa

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_MAX_THREAD_COUNT = 8


@contextlib.contextmanager
def open_generator_pool(thread_count: int) -> Iterator[Executor]:
    """Yield a thread pool that a generator can hold across `yield`. Its exit joins no thread.

    The garbage collector can close a suspended generator inside `Thread.start`, which holds a lock
    that `Thread.join` needs.
    """
    pool = ThreadPoolExecutor(thread_count)
    try:
        yield pool
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def map_in_order(
    pool: Executor, function: Callable[[_Item], _Result], items: Iterable[_Item], window_size: int
) -> Iterator[_Result]:
    """Yield `function(item)` for each item. An error of `items` follows all earlier results.

    Item i + `window_size` is taken only after the caller has finished with result i.
    """
    futures: deque[Future[_Result]] = deque()
    iterator = iter(items)
    while True:
        try:
            item = next(iterator)
        except StopIteration:
            break
        except Exception as error:
            futures.append(Future())
            futures[-1].set_exception(error)
            break
        futures.append(pool.submit(function, item))
        if len(futures) == window_size:
            yield futures.popleft().result()
    while futures:
        yield futures.popleft().result()


def map_in_threads(
    function: Callable[[_Item], _Result], items: Iterable[_Item]
) -> Iterator[_Result]:
    """Apply `map_in_order` to a `function` that spends its time in Arrow, without the GIL."""
    thread_count = min(pa.cpu_count(), _MAX_THREAD_COUNT)
    with open_generator_pool(thread_count) as pool:
        yield from map_in_order(pool, function, items, thread_count + 1)
