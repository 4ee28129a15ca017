"""Measures the transport between two processes on loopback.

Usage: python benchmarks/transport.py [--gigabytes 1] [--connections 1000]

It prints the throughput and CPU cost by message size, the round trip of a small message, the time
for many connections to open at once, and the cost of their heartbeats.
"""

import argparse
import asyncio
import multiprocessing
import statistics
import tempfile
import time
from multiprocessing.connection import Connection as Pipe
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from duotrain.config.consortium import Address, Consortium, Server, Silo
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.identities.identity import Identity, generate_identity
from duotrain.ring.allocator import tune_allocator
from duotrain.ring.types import Words

MESSAGE_SIZES = (100_000, 1_000_000, 4_000_000)
PING_COUNT = 10_000
SMALL_MESSAGE_COUNT = 50_000
BURST_SIZE = 10
IDLE_SECONDS = 6


class Tensor(msgspec.Struct, tag="tensor"):
    """A payload that the listener discards."""


class Ping(msgspec.Struct, tag="ping"):
    """A request for the listener's CPU time, or the reply."""

    cpu_seconds: float = 0.0


def create_endpoint(identity: Identity, consortium: Consortium) -> Endpoint:
    return Endpoint(identity, consortium, b"benchmark", Tensor | Ping, print)


def run_listener(identity: Identity, consortium: Consortium, address_pipe: Pipe) -> None:
    async def serve_connection(connection: Connection) -> None:
        def handle_message(message: Tensor | Ping, payload: Words) -> None:
            if isinstance(message, Ping):
                connection.send(Ping(time.process_time()))

        connection.set_handler(handle_message)

    async def serve_forever() -> None:
        endpoint = create_endpoint(identity, consortium)
        listener = await endpoint.listen(Address("127.0.0.1", 0), ["silo"], serve_connection)
        address_pipe.send(listener.address)
        await asyncio.Event().wait()

    uvloop.run(serve_forever())


async def get_listener_cpu_seconds(connection: Connection) -> float:
    connection.send(Ping())
    reply, _ = await connection.receive()
    return reply.cpu_seconds


async def measure_throughput(connection: Connection, message_bytes: int, gigabytes: float) -> None:
    payload = np.random.default_rng(0).integers(0, 2**63, message_bytes // 8)
    message_count = max(1, round(gigabytes * 1e9 / message_bytes))
    gigabytes = message_count * message_bytes / 1e9
    receiver_start = await get_listener_cpu_seconds(connection)
    start, sender_start = time.perf_counter(), time.process_time()
    for _ in range(message_count):
        connection.send(Tensor(), payload)
        await connection.drain()
    receiver_seconds = await get_listener_cpu_seconds(connection) - receiver_start
    print(
        f"{message_bytes / 1e6:g} MB messages: {gigabytes / (time.perf_counter() - start):.2f} GB/s"
        f", CPU s/GB: sender {(time.process_time() - sender_start) / gigabytes:.3f}"
        f", receiver {receiver_seconds / gigabytes:.3f}"
    )


async def measure_small_messages(connection: Connection, word_count: int) -> None:
    payload = [np.arange(word_count)] if word_count else []
    receiver_start = await get_listener_cpu_seconds(connection)
    sender_start = time.process_time()
    for _ in range(SMALL_MESSAGE_COUNT // BURST_SIZE):
        for _ in range(BURST_SIZE - 1):
            connection.send(Tensor(), *payload)
        receiver_end = await get_listener_cpu_seconds(connection)
    scale = 1e6 / SMALL_MESSAGE_COUNT
    print(
        f"bursts of {word_count}-word messages, CPU us/message: "
        f"sender {(time.process_time() - sender_start) * scale:.1f}, "
        f"receiver {(receiver_end - receiver_start) * scale:.1f}"
    )


async def measure_latency(connection: Connection) -> None:
    durations = []
    cpu_start = await get_listener_cpu_seconds(connection)
    for _ in range(PING_COUNT):
        start = time.perf_counter()
        cpu_end = await get_listener_cpu_seconds(connection)
        durations.append((time.perf_counter() - start) * 1e6)
    percentiles = statistics.quantiles(durations, n=100)
    print(
        f"small message round trip: p50 {percentiles[49]:.0f} us, p99 {percentiles[98]:.0f} us, "
        f"CPU to receive and reply {(cpu_end - cpu_start) / PING_COUNT * 1e6:.0f} us"
    )


async def measure_connections(
    endpoint: Endpoint, address: Address, control: Connection, count: int
) -> None:
    cpu_start, start = await get_listener_cpu_seconds(control), time.perf_counter()
    await asyncio.gather(*(endpoint.connect(address, "orchestrator", Ping()) for _ in range(count)))
    cpu_connected = await get_listener_cpu_seconds(control)
    print(
        f"{count} connections at once: {time.perf_counter() - start:.2f} s, "
        f"listener CPU {cpu_connected - cpu_start:.2f} s"
    )
    await asyncio.sleep(IDLE_SECONDS)
    idle_cpu_seconds = await get_listener_cpu_seconds(control) - cpu_connected
    print(f"their heartbeats: {idle_cpu_seconds / IDLE_SECONDS:.1%} of the listener's core")


async def run_client(
    identity: Identity, consortium: Consortium, address: Address, arguments: argparse.Namespace
) -> None:
    endpoint = create_endpoint(identity, consortium)
    connection = await endpoint.connect(address, "orchestrator", Ping())
    for message_bytes in MESSAGE_SIZES:
        await measure_throughput(connection, message_bytes, arguments.gigabytes)
    for word_count in (0, 64):
        await measure_small_messages(connection, word_count)
    await measure_latency(connection)
    if arguments.connections:
        await measure_connections(endpoint, address, connection, arguments.connections)
    await endpoint.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=1.0, help="volume per message size")
    parser.add_argument("--connections", type=int, default=1000)
    arguments = parser.parse_args()
    tune_allocator()
    with tempfile.TemporaryDirectory() as directory:
        names = ("orchestrator", "helper", "bank")
        orchestrator, helper, bank = (generate_identity(n, Path(directory, n)) for n in names)
        servers = [
            Server(i.name, Address(i.name, 1), (Address(i.name, 2),), (i.certificate,))
            for i in (orchestrator, helper)
        ]
        consortium = Consortium(*servers, (Silo(bank.name, (bank.certificate,)),))
        address_receiver, address_sender = multiprocessing.Pipe(duplex=False)
        listener = multiprocessing.get_context("fork").Process(
            target=run_listener, args=(orchestrator, consortium, address_sender), daemon=True
        )
        listener.start()
        address_sender.close()
        uvloop.run(run_client(bank, consortium, address_receiver.recv(), arguments))


if __name__ == "__main__":
    main()
