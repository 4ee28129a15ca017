"""A consortium on loopback, and a TCP proxy that can drop or throttle one direction."""

import asyncio
import contextlib
import functools
import inspect
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import msgspec
import uvloop

from duotrain.config.consortium import Address, Consortium, Server, Silo
from duotrain.net.connection import Connection
from duotrain.net.endpoint import Endpoint
from duotrain.net.identities.identity import Identity, generate_identity

JOB_HASH = b"\x11" * 32
ANY_PORT = Address("127.0.0.1", 0)
ALL_ROLES = ("orchestrator", "helper", "silo")
TEST_TIMEOUT_SECONDS = 60


class Hello(msgspec.Struct, tag="hello"):
    index: int = 0


class Tensor(msgspec.Struct, tag="tensor"):
    index: int = 0
    note: bytes = b""


def create_consortium(identities: dict[str, Identity]) -> Consortium:
    """The advertised addresses are never used: tests pass the bound address to `connect`."""
    servers = [
        Server(
            name,
            Address(f"{name}.invalid", 1),
            (Address(f"{name}.invalid", 2),),
            (identities[name].certificate,),
        )
        for name in ("orchestrator", "helper")
    ]
    silos = tuple(
        Silo(name, (identity.certificate,))
        for name, identity in identities.items()
        if name not in ("orchestrator", "helper")
    )
    return Consortium(*servers, silos)


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.002)


class Network:
    """Creates endpoints for "orchestrator", "helper" and "bank", and records their refusals."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.identities = {
            name: generate_identity(name, directory / name)
            for name in ("orchestrator", "helper", "bank")
        }
        self.refusals: dict[str, list[str]] = defaultdict(list)
        self.endpoints: dict[str, Endpoint] = {}
        self.accepted: asyncio.Queue[Connection] = asyncio.Queue()
        self.cleanup = contextlib.AsyncExitStack()

    def create_endpoint(self, name, *, consortium=None, job_hash=JOB_HASH) -> Endpoint:
        endpoint = Endpoint(
            self.identities[name],
            consortium or create_consortium(self.identities),
            job_hash,
            Hello | Tensor,
            self.refusals[name].append,
        )
        self.endpoints[name] = endpoint
        self.cleanup.push_async_callback(endpoint.close)
        return endpoint

    async def listen(self, name="orchestrator", roles=ALL_ROLES, **options) -> Address:
        endpoint = self.create_endpoint(name, **options)
        return (await endpoint.listen(ANY_PORT, roles, self.accepted.put)).address

    async def connect(self, address: Address, name="bank") -> tuple[Connection, Connection]:
        """Return the client's and the listener's side of a new connection."""
        client = await self.create_endpoint(name).connect(address, "orchestrator", Hello(7))
        return client, await self.accepted.get()

    async def create_pair(self) -> tuple[Connection, Connection]:
        return await self.connect(await self.listen())

    async def create_proxied_pair(self) -> tuple[Connection, Connection, "Proxy"]:
        proxy = Proxy(await self.listen())
        server = await asyncio.start_server(proxy.serve_client, *ANY_PORT)
        self.cleanup.callback(server.close)
        client, accepted = await self.connect(Address(*server.sockets[0].getsockname()))
        self.cleanup.callback(proxy.abort_connections)
        return client, accepted, proxy


class Proxy:
    """Forwards bytes. While `upload_budget` is not None, only that many more reach the target."""

    def __init__(self, target: Address) -> None:
        self.target = target
        self.upload_budget: int | None = None
        self.corrupts_upload = False
        self._writers: list[asyncio.StreamWriter] = []

    async def serve_client(self, client_reader, client_writer) -> None:
        target_reader, target_writer = await asyncio.open_connection(*self.target)
        self._writers += [client_writer, target_writer]
        with contextlib.suppress(OSError, RuntimeError, asyncio.CancelledError):
            await asyncio.gather(
                self._forward(client_reader, target_writer, is_upload=True),
                self._forward(target_reader, client_writer, is_upload=False),
            )

    def abort_connections(self) -> None:
        for writer in self._writers:
            writer.transport.abort()

    async def _forward(self, reader, writer, is_upload: bool) -> None:
        while chunk := await reader.read(100):
            if is_upload and self.upload_budget is not None:
                await wait_until(lambda: self.upload_budget is None or self.upload_budget > 0)
            if is_upload and self.upload_budget is not None:
                self.upload_budget -= len(chunk)
            if is_upload and self.corrupts_upload:
                chunk = chunk[:-1] + bytes([chunk[-1] ^ 1])
            writer.write(chunk)
        writer.close()


def run_on_network(test):
    """Run an async test on uvloop with a Network as its first argument.

    The test fails if a callback or task reports an exception to the event loop.
    """

    async def run_test(directory, arguments):
        loop_errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, error: loop_errors.append(error))
        network = Network(directory)
        async with network.cleanup, asyncio.timeout(TEST_TIMEOUT_SECONDS):
            await test(network, **arguments)
        assert loop_errors == []

    @functools.wraps(test)
    def wrapper(tmp_path, **arguments):
        uvloop.run(run_test(tmp_path, arguments))

    first, *others = inspect.signature(test).parameters.values()
    wrapper.__signature__ = inspect.Signature([first.replace(name="tmp_path"), *others])
    return wrapper
