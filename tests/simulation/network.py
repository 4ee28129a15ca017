"""Substitutes for Endpoint and Connection. Messages are encoded and decoded as on a real link."""

import asyncio
import functools
import math
from collections import defaultdict, deque
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np

from duotrain.net import frames
from duotrain.net.errors import ConnectionClosed, PeerRefused
from duotrain.net.uplink.access_link import AccessLink, LinkRates
from duotrain.net.uplink.bulk_queue import BulkChannel, BulkQueue
from duotrain.training.placement.topology import is_remote
from simulation.process import Process, Scheduler, get_current_process

TIMEOUT_TICK_COUNT = 4
BACKOFF_SECONDS = 0.05
REFUSAL_BACKOFF_SECONDS = 0.25
SLOW_MESSAGE_SECONDS = 0.05
SLOW_BYTES_PER_SECOND = 1e6

_get_decoder = functools.cache(msgspec.msgpack.Decoder)


class Network:
    """`on_message(sender, receiver, message, payload)` observes each message when it is sent."""

    def __init__(self, scheduler: Scheduler, random: Random, on_message):
        self.scheduler, self.random = scheduler, random
        self.on_message = on_message
        self.latency_seconds = random.choice([0.001, 0.002, 0.005])
        self.timeout_seconds = random.choice([0.4, 0.4, 1.5, 1.5, 6.0])
        self.blocked_until = {}
        """Maps (sending node, receiving node) to the time at which that direction heals."""
        self.slow_until = {}
        """Maps such a direction to the time until which it delivers one message at a time."""
        self.listeners = defaultdict(list)
        self.open_connections = {}
        self.connection_count = 0
        self._check_timeouts()

    def draw_latency(self):
        is_retransmitted = self.random.random() < 0.002
        return self.random.random() * (0.05 if is_retransmitted else self.latency_seconds)

    def get_heal_time(self, sender: Process, receiver: Process):
        return self.blocked_until.get((sender.node, receiver.node), 0.0)

    def is_audible(self, sender: Process, receiver: Process):
        """Whether a heartbeat of `sender` would reach `receiver` now."""
        is_running = sender.is_alive and sender.resume_time < self.scheduler.now + 0.01
        return is_running and self.get_heal_time(sender, receiver) <= self.scheduler.now

    def find_listener(self, client: Process, address):
        """Return an endpoint with which a handshake succeeds. Duplicates share their address."""
        listeners = self.listeners[address]
        listeners[:] = [item for item in listeners if item.process.is_alive and not item.is_closed]
        if listeners:
            listener = self.random.choice(listeners)
            server = listener.process
            if self.is_audible(client, server) and self.is_audible(server, client):
                return listener
        return None

    def _check_timeouts(self):
        for connection in list(self.open_connections):
            peer = connection.peer
            if not peer.is_closed and self.is_audible(peer.process, connection.process):
                connection.silent_tick_count = 0
            elif not connection.process.is_paused:
                connection.silent_tick_count += 1
                if connection.silent_tick_count == TIMEOUT_TICK_COUNT:
                    connection.abort(is_silent=False)
        self.scheduler.call_later(self.timeout_seconds / TIMEOUT_TICK_COUNT, self._check_timeouts)


class SimulatedEndpoint:
    def __init__(self, network, identity, consortium, job_hash, message_type, on_refusal, *_):
        self.network = network
        self.process = get_current_process()
        self.name, self.role = identity.name, consortium.get_party(identity.name)[1]
        self.decoder = _get_decoder(message_type)
        self.on_refusal = on_refusal
        self.run_table = consortium.run
        self.other_table_names = set()
        self.is_closed = False
        self.heartbeats = SimpleNamespace()
        self.link, self.bulk_queue = AccessLink(), BulkQueue()
        if is_remote(consortium):
            rates = (network.random.choice([SLOW_BYTES_PER_SECOND, math.inf]) for _ in range(2))
            self.link.set_measured_rates(LinkRates(*rates))
        self._last_connections = {}
        self._tasks = {}

    async def listen(self, bind_address, allowed_roles, on_connection):
        self.allowed_roles, self._on_connection = allowed_roles, on_connection
        self.network.listeners[bind_address].append(self)

    async def connect(self, address, expected_name, hello):
        network, previous = self.network, self._last_connections.get(address)
        if previous is not None and isinstance(previous.close_error, PeerRefused):
            await asyncio.sleep(network.random.uniform(0.5, 1) * REFUSAL_BACKOFF_SECONDS)
        await asyncio.sleep(3 * network.draw_latency())
        while (
            listener := network.find_listener(self.process, address)
        ) is None or self.run_table.describe_difference(listener.run_table):
            await asyncio.sleep(network.random.uniform(0.5, 1) * BACKOFF_SECONDS)
        assert listener.name == expected_name
        assert self.role in listener.allowed_roles
        near, far = SimulatedConnection(self, listener), SimulatedConnection(listener, self)
        near.peer, far.peer = far, near
        listener.start_serving(far)
        near.send(hello)
        self._last_connections[address] = near
        return near

    async def close(self):
        self.is_closed = True
        for task in self._tasks:
            task.cancel()
        for connection in list(self.process.connections):
            connection.close()

    def schedule_bulk(self):
        """After a random delay, send the first bulk message of any connection."""
        delay = self.network.draw_latency() * self.network.random.choice([0, 1, 1, 4, 10])
        self.network.scheduler.call_later(delay, self.process.call_soon, self._send_first_bulk)

    def _send_first_bulk(self):
        if entry := self.bulk_queue.find_first():
            self.bulk_queue.write_fragment(entry, frames.MAX_PAYLOAD_BYTES)

    def start_serving(self, connection):
        def start_task():
            if self.is_closed:
                connection.close()
            else:
                task = self.process.create_task(self._serve_client(connection))
                self._tasks[task] = None
                task.add_done_callback(self._tasks.pop)

        self.process.call_soon(start_task)

    async def _serve_client(self, connection):
        try:
            connection.hello, _ = await connection.receive()
            await self._on_connection(connection)
        except ConnectionClosed:
            connection.close()
        except Exception as error:
            self.process.report_error(error)
        except asyncio.CancelledError:
            connection.close()
            raise


class SimulatedConnection:
    """One end of an ordered, reliable stream. Each end notices a failure independently."""

    def __init__(self, endpoint: SimulatedEndpoint, peer_endpoint: SimulatedEndpoint):
        self.process = endpoint.process
        self.peer_name, self.peer_role = peer_endpoint.name, peer_endpoint.role
        self.peer = self.hello = self.close_error = self.on_transfer = None
        self.compress_message = self.expand_message = None
        self.is_closed = False
        self.bytes_sent = self.bytes_received = self.silent_tick_count = 0
        self.input_time = self._delivery_time = -math.inf
        self._endpoint, self._network = endpoint, endpoint.network
        self._handler = self._handler_error = None
        self._in_flight, self._queue = deque(), deque()
        self._channel, self._bulk_frames = BulkChannel(self._transmit_bulk), {}
        self._queue_changed, self._closed = asyncio.Event(), asyncio.Event()
        self._bulk_queue_shrunk = asyncio.Event()
        self._network.connection_count += 1
        self._number = self._network.connection_count
        self.process.connections[self] = self._network.open_connections[self] = None

    def __hash__(self):
        """The order of a set of connections must not depend on memory addresses."""
        return self._number

    @property
    def bytes_acknowledged(self):
        return self.peer.bytes_received

    @property
    def queued_bytes(self):
        return self._channel.byte_count

    def send(self, message, *arrays):
        if frame := self._encode_frame(message, arrays):
            self._transmit_frame(*frame)

    def send_capped(self, message, *arrays):
        """A simulated link has no upload limit."""
        self.send(message, *arrays)

    def send_bulk(self, message, *arrays, priority, link_share=0.0):
        """Until the message leaves, `send` and any lower priority overtake it."""
        if frame := self._encode_frame(message, arrays):
            self._bulk_frames[b"".join(frames.encode_message(message, arrays)[0])] = frame
            content = frames.encode_content(message, arrays)
            self._endpoint.bulk_queue.add_message(self._channel, message, content, priority, 0.0)
            self._endpoint.schedule_bulk()

    def limit_rate(self, bytes_per_second):
        """A simulated link has no rate."""

    def poll_window(self, byte_count, bytes_per_second):
        """A simulated link loses no packets."""
        return False

    def set_priority_limit(self, limit):
        for _ in self._channel.held_entries:
            self._endpoint.schedule_bulk()
        self._endpoint.bulk_queue.set_priority_limit(self._channel, limit)

    def discard_bulk(self, is_obsolete):
        self._endpoint.bulk_queue.discard_messages(self._channel, is_obsolete)
        self._bulk_queue_shrunk.set()

    async def wait_for_capacity(self, max_queued_bytes=0):
        """The default is 0, so that a tiny model reaches it."""
        while self.queued_bytes > max_queued_bytes:
            self._bulk_queue_shrunk.clear()
            await self._bulk_queue_shrunk.wait()

    async def drain(self):
        await self.wait_for_capacity(0)

    def _transmit_bulk(self, parts):
        frame = self._bulk_frames.get(b"".join(parts))
        assert frame, "an array changed after send_bulk"
        if len(self._channel.entries) == 1:
            self._bulk_frames.clear()
        self._transmit_frame(*frame)
        self._bulk_queue_shrunk.set()

    def _encode_frame(self, message, arrays):
        """Return None if the message is dropped."""
        assert all(array.dtype == np.int64 for array in arrays)
        name = type(message).__name__
        if not self.is_closed:
            self.process.reach_point(f"send {name}")
        if not self.is_closed and self.process.is_alive:
            compressed = self.compress_message(message) if self.compress_message else message
            header = msgspec.msgpack.encode(compressed)
            payload = b"".join([array.tobytes() for array in arrays])
            self._network.on_message(self.process, self.peer.process, message, payload)
            if self.on_transfer is not None:
                self.on_transfer(message, len(header) + len(payload), False)
            return name, header, payload
        return None

    async def receive(self):
        while not self._queue:
            if self.is_closed:
                raise self._handler_error or self.close_error
            self._queue_changed.clear()
            await self._queue_changed.wait()
        return self._queue.popleft()

    def set_handler(self, handler):
        self._handler = handler
        while self._queue and self._handler is not None:
            self._call_handler(*self._queue.popleft())

    async def wait_closed(self):
        await self._closed.wait()
        if self._handler_error is not None:
            raise self._handler_error

    def close(self):
        self._queue.clear()
        self._endpoint.bulk_queue.flush_channel(self._channel)
        self._end_stream(ConnectionClosed("closed"), is_silent=False)

    def refuse(self, reason):
        self._queue.clear()
        self._end_stream(PeerRefused(reason), is_silent=False)

    def abort(self, is_silent):
        """Lose the newest messages in flight. The peer of a silent end stays half-open."""
        if not self.is_closed:
            for _ in range(self._network.random.randint(0, len(self._in_flight))):
                self._in_flight.pop()
            self._end_stream(ConnectionClosed("aborted"), is_silent)

    def _end_stream(self, error, is_silent):
        if not self.is_closed:
            self.is_closed, self.close_error = True, error
            del self.process.connections[self], self._network.open_connections[self]
            self._queue_changed.set()
            self._closed.set()
            self.discard_bulk(lambda _: True)
            if isinstance(error, PeerRefused):
                self._endpoint.on_refusal(error.reason)
            if not is_silent:
                self._transmit(self.peer._end_stream, type(error)(error.reason), True)

    def _transmit_frame(self, name, header, payload):
        self.bytes_sent += len(header) + len(payload)
        self._transmit(self.peer._receive_frame, name, header, payload)

    def _transmit(self, *call):
        self._in_flight.append(call)
        self._network.scheduler.call_later(self._network.draw_latency(), self._deliver_next)

    def _deliver_next(self):
        scheduler = self._network.scheduler
        heal_time = self._network.get_heal_time(self.process, self.peer.process)
        link = self.process.node, self.peer.process.node
        if self._network.slow_until.get(link, 0.0) > scheduler.now:
            heal_time = max(heal_time, self._delivery_time + SLOW_MESSAGE_SECONDS)
        if heal_time > scheduler.now:
            scheduler.call_at(heal_time, self._deliver_next)
        elif self._in_flight:
            self._delivery_time = scheduler.now
            self.peer.process.call_soon(*self._in_flight.popleft())

    def _receive_frame(self, name, header, payload):
        if not self.is_closed:
            self.process.reach_point(f"receive {name}")
        if not self.is_closed:
            self.input_time = asyncio.get_running_loop().time()
            self.bytes_received += len(header) + len(payload)
            message = self._endpoint.decoder.decode(header)
            if self.expand_message is not None:
                message = self.expand_message(message)
            if self.on_transfer is not None:
                self.on_transfer(message, len(header) + len(payload), True)
            words = np.frombuffer(bytearray(payload), np.int64)
            if self._handler is not None and not self._queue:
                self._call_handler(message, words)
            else:
                self._queue.append((message, words))
                self._queue_changed.set()

    def _call_handler(self, message, payload):
        try:
            self._handler(message, payload)
        except Exception as error:
            self._handler_error = error
            self.close()
