"""No child of `run_first` or `run_all` runs after its parent's cancellation or end."""

import asyncio

import pytest
import uvloop

from duotrain.system.concurrency import discard_futures, run_all, run_first


async def run_all_arguments(*awaitables):
    return await run_all(awaitables)


each_function = pytest.mark.parametrize("combine", [run_first, run_all_arguments])
each_loop = pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def run_nested(combine, depth, events, run_leaf):
    """Append each level's depth to events in its cleanup."""
    try:
        if depth:
            await combine(run_nested(combine, depth - 1, events, run_leaf), asyncio.Event().wait())
        else:
            await run_leaf()
    finally:
        events.append(depth)


async def raise_after(iteration_count):
    await run_iterations(iteration_count)
    raise KeyError


@each_loop
@each_function
@pytest.mark.parametrize("is_woken_first", [False, True])
def test_descendant_that_is_woken_with_the_cancellation_only_cleans_up(
    run_loop, combine, is_woken_first
):
    events = []

    async def cancel_task():
        is_ready = asyncio.Event()

        async def run_leaf():
            await is_ready.wait()
            events.append("resumed")

        task = asyncio.create_task(run_nested(combine, 3, events, run_leaf))
        await run_iterations(10)
        if is_woken_first:
            is_ready.set()
        discard_futures([task])
        is_ready.set()
        await run_iterations(1)
        assert task.cancelled()

    run_loop(cancel_task())
    assert events == [0, 1, 2, 3]


@each_loop
@each_function
@pytest.mark.parametrize("iteration_count", range(6, 10))
def test_error_is_raised_after_the_cleanup_of_every_descendant(run_loop, combine, iteration_count):
    events = []

    async def run_parent():
        descendants = run_nested(combine, 3, events, lambda: run_iterations(100))
        with pytest.raises(KeyError):
            await combine(descendants, raise_after(iteration_count))
        assert events == [0, 1, 2, 3]

    run_loop(run_parent())


@each_loop
@each_function
@pytest.mark.parametrize("cancellation_count", [0, 1, 2])
def test_parent_waits_for_a_cleanup_that_awaits(run_loop, combine, cancellation_count):
    events = []

    async def clean_up_slowly():
        try:
            await asyncio.Event().wait()
        finally:
            await run_iterations(20)
            events.append("child")

    async def run_parent():
        task = asyncio.create_task(combine(clean_up_slowly(), raise_after(1)))
        task.add_done_callback(lambda _: events.append("parent"))
        for _ in range(cancellation_count):
            await run_iterations(8)
            task.cancel()
        with pytest.raises(asyncio.CancelledError if cancellation_count else KeyError):
            await task

    run_loop(run_parent())
    assert events == ["child", "parent"]


@each_function
@pytest.mark.parametrize("iteration_count", range(1, 5))
def test_cancellation_that_coincides_with_a_childs_error_is_not_lost(combine, iteration_count):
    async def run_parent():
        task = asyncio.create_task(combine(raise_after(1), asyncio.Event().wait()))
        await run_iterations(iteration_count)
        assert task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(run_parent())


def test_earliest_argument_wins_among_those_that_end_together():
    async def run_parent():
        futures = [asyncio.Future() for _ in range(3)]
        task = asyncio.create_task(run_first(*futures))
        await run_iterations(1)
        for index in (2, 1):
            futures[index].set_result(index)
        return await task, futures[0].cancelled()

    assert asyncio.run(run_parent()) == (1, True)


@pytest.mark.parametrize("count", [0, 1, 3])
def test_results_have_the_order_of_the_arguments(count):
    async def return_index(index):
        await run_iterations(count - index)
        return index

    assert asyncio.run(run_all(map(return_index, range(count)))) == list(range(count))
