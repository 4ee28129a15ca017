"""Signs submissions and amendments, and has both servers' agents store them."""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from duotrain.agent.channel import MAX_BATCH_LENGTH, SubmitReply, SubmitRequest, open_channel
from duotrain.agent.settings import Member
from duotrain.agent.statements import (
    DATASET_PATTERN,
    ID_LENGTH,
    Amendment,
    Statement,
    Submission,
    sanitize_text,
    sign_statement,
)
from duotrain.errors import ConfigError
from duotrain.net.errors import NetworkError, PeerRefused, ProxyRefused
from duotrain.system.concurrency import run_first

TIMEOUT_SECONDS = 30.0
CONFIRMATION_TIMEOUT_SECONDS = 10.0
RETRY_DELAY_SECONDS = 0.25
MIN_HANDSHAKE_TIMEOUT_SECONDS = 3.0
MAX_IDLE_SECONDS = 10.0
"""An agent closes a silent connection, as while a slow link carries a sweep to the other server."""


def create_submissions(
    member: Member, dataset: str, jobs: Sequence[tuple[str, dict[str, str]]]
) -> list[Submission]:
    """Return one sweep. `jobs` has each run's job text and parameters."""
    if not re.match(DATASET_PATTERN, dataset):
        raise ConfigError(
            f"the dataset is {dataset[:80]!r}; give its name in the banks' policies, never a path"
        )
    sweep_id = secrets.token_hex(ID_LENGTH // 2)
    return [
        create_submission(member, dataset=dataset, sweep_id=sweep_id, job=job, parameters=values)
        for job, values in jobs
    ]


class OtherSilosError(PeerRefused):
    """A verification must name `silos`, the banks of its run, instead of the current ones."""

    def __init__(self, message: str, silos: tuple[str, ...]) -> None:
        super().__init__(message)
        self.silos = silos


def create_submission(member: Member, silos: tuple[str, ...] = (), **fields: Any) -> Submission:
    consortium = member.consortium
    return Submission(
        party=member.name,
        orchestrator=consortium.orchestrator.name,
        helper=consortium.helper.name,
        silos=silos or tuple(silo.name for silo in consortium.silos),
        **fields,
    )


def check_run_id(run_id: str) -> str:
    if not re.fullmatch(f"[0-9a-f]{{{ID_LENGTH}}}", run_id):
        raise ConfigError(
            f"{run_id[:80]!r} is not a run ID of {ID_LENGTH} digits; "
            "copy it from `duotrain runs --json`"
        )
    return run_id


def send_proposals(member: Member, proposals: Sequence[Submission | Amendment]) -> list[str]:
    """Return the IDs of `proposals` once both servers' agents have stored them."""
    request = SubmitRequest([sign_statement(member.credential, each) for each in proposals])
    for signed in request.statements:
        signed.decode_statement()  # Refuses what the servers would refuse for its form or size.
    with ThreadPoolExecutor(1) as thread:  # The caller, such as a notebook, may run an event loop.
        thread.submit(asyncio.run, _send_request(member, request)).result()
    return [signed.compute_id() for signed in request.statements]


def send_verification(member: Member, run_id: str) -> str:
    """Return the ID of a verification by the banks of `run_id`, which the servers' agents know."""
    submission = create_submission(member, verified_run_id=run_id)
    try:
        return send_proposals(member, [submission])[0]
    except OtherSilosError as error:
        if error.silos == submission.silos:
            raise
        submission = create_submission(member, error.silos, verified_run_id=run_id)
    return send_proposals(member, [submission])[0]


async def confirm_statements(member: Member, statements: Sequence[Statement]) -> bool:
    """Return whether a server's agent has stored this party's `statements` within the timeout."""
    signed = [sign_statement(member.credential, each) for each in statements]

    async def send_to_server(name: str) -> None:
        for start in range(0, len(signed), MAX_BATCH_LENGTH):
            for timeout_seconds in _iterate_handshake_timeouts():
                try:
                    channel = await open_channel(member, name, timeout_seconds)
                    with contextlib.closing(channel):
                        batch = signed[start : start + MAX_BATCH_LENGTH]
                        await channel.send_message(SubmitRequest(batch))
                        if await channel.receive_message() == SubmitReply():
                            break
                except ProxyRefused:
                    await asyncio.sleep(CONFIRMATION_TIMEOUT_SECONDS)
                except NetworkError:
                    pass
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CONFIRMATION_TIMEOUT_SECONDS):
            await run_first(*map(send_to_server, member.agent_addresses))
            return True
    return False


def _iterate_handshake_timeouts() -> Iterator[float]:
    """Yield timeouts that grow with the elapsed time, so that a slow agent still succeeds.

    The first ones leave time for the next IP address if a frozen proxy accepts the connection.
    """
    start_time = time.monotonic()
    while True:
        yield MIN_HANDSHAKE_TIMEOUT_SECONDS + time.monotonic() - start_time


async def _send_request(member: Member, request: SubmitRequest) -> None:
    """Send nothing until both agents answer, so that an outage rarely leaves the result open."""
    deadline, may_be_stored = time.monotonic() + TIMEOUT_SECONDS, False
    for timeout_seconds in _iterate_handshake_timeouts():
        name = ""
        try:
            with contextlib.ExitStack() as stack:
                channels = {}
                for name in member.agent_addresses:
                    channels[name] = await open_channel(member, name, timeout_seconds)
                    stack.callback(channels[name].close)
                idle_deadline = time.monotonic() + MAX_IDLE_SECONDS
                for name in channels:
                    if time.monotonic() > idle_deadline:
                        channels[name] = await open_channel(member, name)
                        stack.callback(channels[name].close)
                    was_stored, may_be_stored = may_be_stored, True
                    await channels[name].send_message(request)
                    reply = await channels[name].receive_message()
                    if not isinstance(reply, SubmitReply):
                        raise PeerRefused("it sent no reply; check that it is a duotrain agent")
                    if reply.refusal:
                        may_be_stored = was_stored
                        if reply.silos and not may_be_stored:
                            raise OtherSilosError(sanitize_text(reply.refusal), reply.silos)
                        raise PeerRefused(sanitize_text(reply.refusal))
                return
        except OtherSilosError:
            raise
        except NetworkError as error:
            if isinstance(error, PeerRefused | ProxyRefused) or time.monotonic() > deadline:
                ids = " ".join(signed.compute_id()[:12] for signed in request.statements)
                consequence = f"It may still run, so check `duotrain runs` for {ids}"
                raise NetworkError(
                    f"the agent of {name} did not confirm the submission: {error}. "
                    + (consequence if may_be_stored else "Nothing was submitted")
                ) from None
        await asyncio.sleep(RETRY_DELAY_SECONDS)
