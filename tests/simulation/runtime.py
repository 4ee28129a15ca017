"""A simulated clock, process and network for asyncio code. One seeded generator drives them."""

import asyncio
import contextvars
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

KEEPALIVE_TIMEOUT_SECONDS = 0.3

_current_process = contextvars.ContextVar("current_process")


class SimulatedLoop(asyncio.BaseEventLoop):
    """Advances its clock instead of sleeping, and runs executor calls on the simulated process."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector = self

    def time(self):
        return self._now

    def select(self, timeout):
        assert timeout is not None, "every task waits and no timer is set"
        self._now += timeout

    def create_task(self, coroutine, **options):
        task = super().create_task(coroutine, **options)
        if (process := _current_process.get(None)) is not None:
            process.adopt_task(task)
        return task

    def run_in_executor(self, executor, function, *arguments):
        return _current_process.get().submit_call(lambda: function(*arguments))

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass


@dataclass
class Trigger:
    """A fault that starts when a process has reached a number of matching points."""

    remaining_count: int
    start_fault: Callable[[str], None]
    point_suffix: str = ""


class Process:
    """One incarnation of a node. Timers, messages and disk calls reach it through `deliver`."""

    def __init__(self, name: str, random: Random):
        self.name = name
        self.random = random
        self.loop = asyncio.get_running_loop()
        self.is_alive = True
        self.connections = []
        self.accept_connection = None
        self.on_call_executed = lambda: None
        self.trigger: Trigger | None = None
        self._context = contextvars.Context()
        self._context.run(_current_process.set, self)
        self._tasks = {}
        self._calls = deque()
        self._deferred_callbacks = None

    def reach_point(self, point: str):
        trigger = self.trigger
        if trigger is not None and self.is_alive and point.endswith(trigger.point_suffix):
            trigger.remaining_count -= 1
            if trigger.remaining_count == 0:
                trigger.start_fault(point)

    def deliver(self, callback):
        if self._deferred_callbacks is not None:
            self._deferred_callbacks.append(callback)
        elif self.is_alive:
            self._context.copy().run(callback)

    def schedule(self, delay_seconds, callback):
        return self.loop.call_later(delay_seconds, self.deliver, callback)

    def start_task(self, coroutine):
        return self._context.copy().run(self.loop.create_task, coroutine)

    def adopt_task(self, task):
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        if not self.is_alive:
            task.cancel()

    async def sleep(self, delay_seconds):
        event = asyncio.Event()
        self.schedule(delay_seconds, event.set)
        await event.wait()

    def pause(self, duration_seconds):
        if self._deferred_callbacks is None:
            self._deferred_callbacks = []
            self.loop.call_later(duration_seconds, self._resume)

    def terminate(self, closes_connections: bool):
        self.is_alive = False
        for connection in list(self.connections):
            connection.close(is_silent=not closes_connections)
        for task in self._tasks:
            task.cancel()

    def submit_call(self, function):
        """Queue a blocking call for the process's single disk thread."""
        future = self.loop.create_future()
        self._calls.append((function, future))
        if len(self._calls) == 1:
            self.schedule(self._draw_disk_delay(), self._execute_call)
        return future

    def _execute_call(self):
        function, future = self._calls[0]
        result = error = None
        # A thread may start a call just before its future is cancelled.
        if not future.cancelled() or self.random.random() < 0.5:
            try:
                result = function()
            except Exception as raised:
                error = raised
            self.on_call_executed()
        self.schedule(self._draw_disk_delay(), lambda: self._finish_call(result, error))

    def _finish_call(self, result, error):
        _, future = self._calls.popleft()
        if not future.cancelled():
            future.set_result(result) if error is None else future.set_exception(error)
        if self._calls:
            self.schedule(self._draw_disk_delay(), self._execute_call)

    def _draw_disk_delay(self):
        return self.random.uniform(0, 0.1 if self.random.random() < 0.01 else 0.002)

    def _resume(self):
        callbacks, self._deferred_callbacks = self._deferred_callbacks, None
        for callback in callbacks:
            self.deliver(callback)


class Connection:
    """One end of an ordered, reliable stream. Each end notices a failure independently."""

    def __init__(self, network: "Network", process: Process):
        self.process = process
        self.peer = None
        self.is_closed = False
        self.on_message = self.on_close = lambda *arguments: None
        self._network = network
        self._in_flight = deque()
        process.connections.append(self)

    def send(self, *content):
        if not self.is_closed:
            self.transmit(lambda: self.peer.is_closed or self.peer.on_message(*content))

    def transmit(self, callback):
        """Run `callback` in the peer's process after everything that was transmitted before."""
        self._in_flight.append(callback)
        self.process.loop.call_later(self._network.draw_latency(), self._deliver_next)

    def close(self, is_silent=False):
        """Close this end. The peer of a silent end stays half-open until its keepalive fails."""
        if self.is_closed:
            return
        self.is_closed = True
        self.process.connections.remove(self)
        if is_silent:
            self.peer.process.schedule(KEEPALIVE_TIMEOUT_SECONDS, self.peer.close)
        else:
            self.transmit(self.peer.close)
        self.process.schedule(0, self.on_close)

    def _deliver_next(self):
        loop = self.process.loop
        link = (self.process.name, self.peer.process.name)
        blocked_seconds = self._network.blocked_until.get(link, 0) - loop.time()
        if blocked_seconds > 0:
            loop.call_later(blocked_seconds + 1e-6, self._deliver_next)
            if blocked_seconds > KEEPALIVE_TIMEOUT_SECONDS:
                self.peer.process.schedule(KEEPALIVE_TIMEOUT_SECONDS, self.peer.close)
        else:
            self.peer.process.deliver(self._in_flight.popleft())


class Network:
    def __init__(self, random: Random):
        self._random = random
        self._latency_seconds = random.choice([0.001, 0.004, 0.01])
        # Maps (sender name, receiver name) to the time at which that direction heals.
        self.blocked_until = {}

    def draw_latency(self):
        return self._random.uniform(0, self._latency_seconds)

    def connect(self, client: Process, server: Process, hello) -> Connection:
        near, far = Connection(self, client), Connection(self, server)
        near.peer, far.peer = far, near
        if server.is_alive and server.accept_connection is not None:
            near.transmit(lambda: far.is_closed or server.accept_connection(far, hello))
        else:
            far.close()
        return near
