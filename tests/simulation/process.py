"""The simulated clock, and processes that each have their own asyncio event loop."""

import asyncio
import contextlib
import contextvars
import heapq
import itertools
from collections import defaultdict, deque
from random import Random

PREEMPTION_PROBABILITY = 0.05
MAX_PREEMPTION_SECONDS = 0.001


class Scheduler:
    """Runs callbacks in the order of their simulated times."""

    def __init__(self):
        self.now = 0.0
        self._heap = []
        self._sequence_numbers = itertools.count()

    def call_at(self, time, callback, *arguments):
        heapq.heappush(self._heap, (time, next(self._sequence_numbers), callback, arguments))

    def call_later(self, delay_seconds, callback, *arguments):
        self.call_at(self.now + delay_seconds, callback, *arguments)

    def run_until(self, condition, timeout_seconds):
        """Return whether `condition` became true within `timeout_seconds`."""
        heap, deadline = self._heap, self.now + timeout_seconds
        while not condition():
            if not heap or heap[0][0] > deadline:
                self.now = deadline
                return False
            time, _, callback, arguments = heapq.heappop(heap)
            self.now = max(self.now, time)
            callback(*arguments)
        return True


class Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context=None):
        self.callback, self.arguments = callback, arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.arguments = None


def get_current_process():
    """Return the process whose code is running, or None in the simulation's own code."""
    loop = asyncio._get_running_loop()
    return loop if type(loop) is Process else None


@contextlib.contextmanager
def leave_process():
    """Run a block with the real clock, threads and files."""
    loop = asyncio._get_running_loop()
    asyncio._set_running_loop(None)
    try:
        yield
    finally:
        asyncio._set_running_loop(loop)


class Process(asyncio.AbstractEventLoop):
    """One incarnation of a node. Computation takes no simulated time.

    `on_point(process, name)` is called wherever a fault may strike, and `on_error(process, error)`
    for each exception that the node's code does not handle.
    """

    def __init__(self, node, scheduler: Scheduler, random: Random, on_point, on_error):
        self.node = node
        self.scheduler = scheduler
        self.random = random
        self.is_alive = True
        self.resume_time = 0.0
        self.disk = None
        self.connections = {}
        self._on_point, self._on_error = on_point, on_error
        self._ready = deque()
        self._is_scheduled = False
        self._tasks = {}
        self._calls_by_executor = defaultdict(deque)

    @property
    def is_paused(self):
        return self.scheduler.now < self.resume_time

    def reach_point(self, name):
        if self.is_alive:
            self._on_point(self, name)

    def report_error(self, error):
        if self.is_alive:
            self._on_error(self, error)

    def pause(self, duration_seconds):
        self.resume_time = max(self.resume_time, self.scheduler.now + duration_seconds)

    def resume(self):
        self.resume_time = 0.0
        self.scheduler.call_later(0, self._run_ready)

    def terminate(self):
        """The current callback still ends and the tasks unwind, but none of that has an effect."""
        self.is_alive = False
        self.scheduler.call_later(0, self.unwind_tasks)

    def unwind_tasks(self):
        asyncio._set_running_loop(self)
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            self._run_iteration()
        self._ready.clear()
        asyncio._set_running_loop(None)

    def time(self):
        return self.scheduler.now

    def call_soon(self, callback, *arguments, context=None):
        handle = Handle(callback, arguments, context)
        self._ready.append(handle)
        if not self._is_scheduled:
            self._is_scheduled = True
            self.scheduler.call_later(0, self._run_ready)
        return handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *arguments, context=None):
        handle = Handle(callback, arguments, context)
        self.scheduler.call_at(when, self._deliver, handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self.scheduler.now + delay, callback, *arguments, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        task = asyncio.Task(coroutine, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor, function, *arguments):
        """Calls start in order on an executor with one thread, and in any order otherwise."""
        future = self.create_future()
        is_serial = getattr(executor, "_max_workers", None) == 1
        calls = self._calls_by_executor[executor] if is_serial else deque()
        calls.append((function, arguments, future))
        if len(calls) == 1:
            self.call_later(self._draw_thread_delay(), self._execute_call, calls)
        return future

    def call_exception_handler(self, context):
        self.report_error(context.get("exception") or RuntimeError(context["message"]))

    def set_exception_handler(self, handler):
        """Every unhandled exception goes to `on_error` instead."""

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def _deliver(self, handle):
        if handle.callback is not None and self.is_alive:
            self._ready.append(handle)
            if not self._is_scheduled:
                self._run_ready()

    def _run_ready(self):
        """A preemption between two iterations lets messages and timers in, as a busy loop does."""
        self._is_scheduled = True
        asyncio._set_running_loop(self)
        try:
            while self._ready and self.is_alive and not self.is_paused:
                self._run_iteration()
                if self._ready and self.random.random() < PREEMPTION_PROBABILITY:
                    self.pause(self.random.uniform(0, MAX_PREEMPTION_SECONDS))
        finally:
            asyncio._set_running_loop(None)
        if self._ready and self.is_alive:
            self.scheduler.call_at(self.resume_time, self._run_ready)
        else:
            self._is_scheduled = False

    def _run_iteration(self):
        ready = self._ready
        for _ in range(len(ready)):
            handle = ready.popleft()
            if handle.callback is not None:
                try:
                    handle.context.run(handle.callback, *handle.arguments)
                except Exception as error:
                    self.report_error(error)

    def _execute_call(self, calls):
        function, arguments, future = calls[0]
        result = error = None
        # A thread may start a call just before its future is cancelled.
        if not future.cancelled() or self.random.random() < 0.5:
            try:
                result = function(*arguments)
            except Exception as raised:
                error = raised
        self.call_later(self._draw_thread_delay(), self._finish_call, calls, result, error)

    def _finish_call(self, calls, result, error):
        future = calls.popleft()[2]
        if not future.cancelled():
            future.set_result(result) if error is None else future.set_exception(error)
        if calls:
            self.call_later(self._draw_thread_delay(), self._execute_call, calls)

    def _draw_thread_delay(self):
        return self.random.uniform(0, 0.1 if self.random.random() < 0.01 else 0.002)
