"""Minimal coordinators and silos around the production Ledger and SiloHeadStore.

The model is one integer. Attempts, aborts, plans, checkpoints and replay follow the real nodes.
"""

import asyncio
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from duotrain.commit.errors import DiskFullError, PrunedPayloadError, SessionError
from duotrain.commit.ledger import Ledger
from duotrain.commit.messages import LedgerMessage
from duotrain.commit.record import compute_record_hash, compute_seed_hash
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.errors import DuotrainError
from simulation.checker import BATCH_SIZE, MODULUS, compute_gradient, update_weight

JOB_HASH = b"j" * 32
SILO_COUNT = 3
ATTEMPT_TIMEOUT_SECONDS = 0.12
_decoder = msgspec.msgpack.Decoder(LedgerMessage)


def draw_nonce(process, record_count: int) -> bytes:
    """Stands for operating-system randomness, which does not depend on `record_count`."""
    return process.random.randbytes(8)


def find_contributors(plan):
    return [silo_index for silo_index, row_count in enumerate(plan) if row_count]


class Coordinator:
    def __init__(self, world, node, storage_key: bytes):
        self.world, self.node, self.process = world, node, node.process
        self.server_index = node.server_index
        self.storage_key = storage_key
        self.peer = self.attempt_task = None
        self.silos, self.checked_silos = [], set()
        self.mailbox = defaultdict(self.process.loop.create_future)
        self.has_changed = asyncio.Event()
        self.observed_count = 0

    def start(self):
        self.ledger = Ledger(
            Path(self.node.name),
            JOB_HASH,
            self.storage_key,
            self.server_index,
            lambda action, _: self.world.count_event(f"{action} on server {self.server_index}"),
            lambda _: self.world.open_disk(self.node),
        )
        self.process.on_call_executed = self.observe_ledger
        self.process.accept_connection = self.accept_connection
        self.observe_ledger()
        if self.server_index == 0:
            self.start_task(None, self.connect_to_helper)

    def start_task(self, connection, function, *arguments):
        """Run a coroutine function under the Ledger's error contract."""

        async def run_function():
            try:
                await function(*arguments)
            except (SessionError, DiskFullError):
                connection.close()
            except Exception as error:
                self.world.handle_exit(self.node, self.process, error)

        return self.process.start_task(run_function())

    def observe_ledger(self):
        ledger = self.ledger
        while self.process.is_alive and self.observed_count < ledger.record_count:
            index = self.observed_count
            self.world.observe_confirmed(ledger.get_record(index), ledger.get_record_hash(index))
            self.observed_count += 1
        self.has_changed.set()

    async def wait_until(self, condition):
        while not condition():
            self.has_changed.clear()
            await self.has_changed.wait()

    def post(self, key, value):
        if not self.mailbox[key].done():
            self.mailbox[key].set_result(value)

    def accept_connection(self, connection, hello):
        if hello is None:
            self.open_peer(connection)
        else:
            task = self.start_task(connection, self.serve_silo, connection, *hello)
            connection.on_message, connection.on_close = self.post, task.cancel

    async def connect_to_helper(self):
        while True:
            helper = self.world.resolve_server(1).process
            await self.open_peer(self.world.network.connect(self.process, helper, None))
            is_active = self.world.get_active_server(0) is self.node
            await self.process.sleep(self.process.random.uniform(0, 0.05 if is_active else 0.8))

    def open_peer(self, connection):
        def send(message, *arrays):
            words = np.concatenate([np.zeros(0, np.int64), *arrays])
            connection.send("ledger", msgspec.msgpack.encode(message), words)

        def handle_message(tag, *fields):
            if tag == "ledger":
                session.handle_message(_decoder.decode(fields[0]), fields[1])
            elif self.peer is connection and tag == "begin":
                self.begin_attempt(*fields)
            elif self.peer is connection:
                self.post(tag, fields)

        async def supervise_session():
            driver = self.start_task(connection, self.drive_attempts)
            try:
                await session.wait_for_failure()
            finally:
                driver.cancel()
                if self.peer is connection:
                    self.reset_session(None)

        self.reset_session(connection)
        session = self.ledger.open_session(send)
        connection.on_message, connection.on_close = handle_message, session.close
        return self.start_task(connection, supervise_session)

    def reset_session(self, connection):
        self.cancel_attempt()
        for _, silo in self.silos:
            silo.close()
        self.peer, self.silos, self.checked_silos = connection, [], set()

    def cancel_attempt(self):
        if self.attempt_task is not None:
            self.attempt_task.cancel()

    async def serve_silo(self, connection, silo_index, head, next_index):
        await self.ledger.check_silo_head(head, f"silo{silo_index}")
        self.world.observe_serving(self)
        self.silos.append((silo_index, connection))
        self.checked_silos.add(silo_index)
        self.has_changed.set()
        while next_index is not None:
            await self.wait_until(lambda index=next_index: index < self.ledger.record_count)
            try:
                for record in self.ledger.get_replay_records(next_index):
                    payload = await self.ledger.read_payload(record, "released")
                    self.process.reach_point("release")
                    connection.send("record", record, int(payload[0]))
                    next_index = record.index + 1
            except PrunedPayloadError:
                self.world.count_event("payload pruned during replay")

    async def drive_attempts(self):
        await self.ledger.synchronize()
        self.world.observe_serving(self)
        random, late_silo = self.process.random, None
        while self.server_index == 0 and not self.world.is_finished(self.ledger.head):
            await self.wait_until(lambda: len(self.checked_silos) == SILO_COUNT)
            kinds = ["step"] * 9 + ["checkpoint", "checkpoint", "validation", "export"]
            kind = random.choice(kinds) if self.ledger.head else "setup"
            responsive_silos = [index for index in range(SILO_COUNT) if index != late_silo]
            rows = random.choices(responsive_silos, k=BATCH_SIZE if kind == "step" else 1)
            plan = [rows.count(index) for index in range(SILO_COUNT)]
            record_count = self.ledger.record_count
            begin = (draw_nonce(self.process, record_count), self.ledger.head_hash, kind, plan)
            self.peer.send("begin", *begin)
            self.begin_attempt(*begin)
            timer = self.process.schedule(ATTEMPT_TIMEOUT_SECONDS, self.attempt_task.cancel)
            await asyncio.wait([self.attempt_task])
            timer.cancel()
            late_silo = None
            if self.attempt_task.cancelled():
                await self.ledger.synchronize()
                is_committed = self.ledger.record_count > record_count
                self.world.count_event("abort after decision" if is_committed else "abort")
                late_silo = random.choice([None, *range(SILO_COUNT)])

    def begin_attempt(self, *begin):
        self.cancel_attempt()
        self.mailbox.clear()
        self.attempt_task = self.start_task(self.peer, self.run_attempt, self.peer, *begin)

    async def run_attempt(self, peer, nonce, head_hash, kind, plan):
        ledger, process, checker = self.ledger, self.process, self.world.checker
        checker.require(head_hash == ledger.head_hash, "P1: an attempt starts from unequal heads")
        process.reach_point("begin")
        if self.server_index == 1:
            attempt = nonce + draw_nonce(process, ledger.record_count)
            peer.send(("accept", nonce), attempt)
        else:
            (attempt,) = await self.mailbox["accept", nonce]
        checkpoint = ledger.get_latest("checkpoint")
        if checkpoint is not None and process.random.random() < 0.3:
            await ledger.prune(checkpoint.index)
        weight = 0
        if (latest := ledger.get_latest("setup", "step")) is not None:
            weight = int((await ledger.read_payload(latest, "state"))[0])
            checker.observe_weight(self.node.name, ledger.record_count - 1, head_hash, weight)

        await self.wait_until(lambda: len(self.checked_silos) == SILO_COUNT)
        for silo_index, silo in self.silos:
            if silo_index in find_contributors(plan):
                silo.send("request", attempt, head_hash, kind, plan[silo_index])
        total = sum([await self.mailbox[attempt, index] for index in find_contributors(plan)])
        process.reach_point("exchange")
        seed_hashes = [compute_seed_hash(self.storage_key, attempt)] * 2
        checker.observe_masking(self.server_index, seed_hashes[0])
        peer.send(("exchange", attempt), seed_hashes[0])
        (seed_hashes[1 - self.server_index],) = await self.mailbox["exchange", attempt]

        process.reach_point("stage")
        # Without the second word, as in plaintext mode, payloads of different records can be equal.
        mask = [int.from_bytes(attempt[:7])] if self.world.has_masked_payloads else []
        values = {"released": total % MODULUS}
        if kind in ("setup", "step"):
            values["state"] = update_weight(weight, total) if kind == "step" else 0
        digests = {name: await ledger.stage(np.array([values[name], *mask])) for name in values}
        process.reach_point("commit")
        await ledger.commit(ledger.create_record(kind, attempt, digests, seed_hashes, plan))
        process.reach_point("committed")


class Silo:
    def __init__(self, world, node, silo_index: int):
        self.world, self.node, self.process = world, node, node.process
        self.silo_index = silo_index
        self.weight = self.step = self.record_step = self.next_index = 0
        self.head_hash = bytes(32)
        self.requests = {}

    def start(self):
        self.store = SiloHeadStore(
            Path(self.node.name), JOB_HASH, lambda _: self.world.open_disk(self.node)
        )
        self.process.start_task(self.connect_to_servers())

    async def connect_to_servers(self):
        while True:
            if self.record_step != self.step:  # The replay was interrupted before a checkpoint.
                self.next_index = 0
            has_closed = asyncio.Event()
            source_index = self.process.random.randrange(2)
            connections = [self.connect(index, index == source_index) for index in range(2)]
            for connection in connections:
                connection.on_close = has_closed.set
            await has_closed.wait()
            for connection in connections:
                connection.close()
            self.requests.clear()
            await self.process.sleep(self.process.random.uniform(0.01, 0.1))

    def connect(self, server_index, is_source):
        hello = (self.silo_index, self.store.head, self.next_index if is_source else None)
        server = self.world.resolve_server(server_index).process
        connection = self.world.network.connect(self.process, server, hello)
        connection.on_message = lambda *content: self.handle_message(connection, *content)
        return connection

    def handle_message(self, connection, tag, *fields):
        if tag == "request":
            self.requests[connection] = fields
        else:
            try:
                self.apply_record(*fields)
            except DuotrainError as error:
                self.world.handle_exit(self.node, self.process, error)
        for server, (attempt, head_hash, kind, row_count) in list(self.requests.items()):
            if head_hash == self.head_hash:
                del self.requests[server]
                self.process.reach_point("contribute")
                self.world.checker.observe_contribution(attempt, self.silo_index, row_count)
                gradient = compute_gradient(self.silo_index, self.step + 1, row_count, self.weight)
                server.send((attempt, self.silo_index), gradient if kind == "step" else self.weight)

    def apply_record(self, record, value):
        self.store.accept_record(record)
        if record.index > self.next_index:
            self.world.count_event("silo skipped pruned records")
        self.next_index, self.head_hash = record.index + 1, compute_record_hash(record)
        self.record_step = record.step
        if record.kind == "step":
            self.weight, self.step = update_weight(self.weight, value), self.step + 1
        elif record.kind == "setup":
            self.weight = self.step = 0
        elif record.kind == "checkpoint":
            self.weight, self.step = value, record.step
        if record.kind in ("step", "checkpoint"):
            checker = self.world.checker
            checker.observe_weight(self.node.name, record.index, self.head_hash, self.weight)
