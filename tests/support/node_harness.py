"""Substitutes and options for tests that run parts of a node in the test's own process."""

import asyncio
from pathlib import Path

import numpy as np
import tomli_w

from duotrain.config.job_file import parse_job
from duotrain.net.identities.identity import generate_identity
from duotrain.runtime.options import NodeOptions
from support.cluster_harness import SMALL_JOB
from unit.net.harness import create_consortium

TIMEOUT_SECONDS = 5


class RecordingConnection:
    """Stores what is sent. The next send with a payload raises `send_error`, if that is set."""

    def __init__(self, peer_name="bank", hello=None):
        self.peer_name, self.hello = peer_name, hello
        self.sent = []
        self.send_error = None
        self.bytes_received = 0
        self.input_time = 0.0
        self._closed = asyncio.Event()

    @property
    def is_closed(self):
        return self._closed.is_set()

    def send(self, message, *arrays):
        if arrays and self.send_error is not None:
            error, self.send_error = self.send_error, None
            raise error
        self.sent.append((message, np.concatenate([np.zeros(0, np.int64), *arrays])))

    def set_handler(self, handler):
        self.handler = handler

    def refuse(self, reason):
        self.close()

    def close(self):
        self._closed.set()

    async def wait_closed(self):
        await self._closed.wait()


def create_options(directory: Path, name: str) -> NodeOptions:
    """Return the options of `name` in a consortium of two servers and the silo "bank"."""
    identities = {
        party: generate_identity(party, directory / "identities" / party)
        for party in ("orchestrator", "helper", "bank")
    }
    (directory / name).mkdir()
    job = parse_job(tomli_w.dumps(SMALL_JOB), "job")
    return NodeOptions(job, create_consortium(identities), identities[name], directory / name)


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition():
            await asyncio.sleep(0.001)
