"""An exception that no caller receives is logged, and never with its message."""

import asyncio
import sys
import threading
from unittest import mock

import pytest
import uvloop

from duotrain.commit.errors import SessionError
from duotrain.coordinator.attempt import CoordinatorAttempt
from duotrain.coordinator.helper import Helper
from duotrain.coordinator.orchestrator import AttemptFailedError, Orchestrator
from duotrain.protocol import messages
from duotrain.protocol.failures import describe_failure
from duotrain.ring.prg import Seed
from duotrain.runtime.links import open_endpoint
from duotrain.system.concurrency import run_all, run_first
from duotrain.system.exit_status import EXIT_INTERNAL_ERROR
from duotrain.training.schedule import ChainHead
from support.node_harness import create_options, wait_until
from unit.net.harness import ALL_ROLES, ANY_PORT, Hello, Network

SECRET = "protected-value"


def raise_secret(*arguments):
    raise ValueError(SECRET)


async def raise_error(error):
    raise error


@pytest.fixture
def read_logged_types(capsys):
    def read_types():
        output = capsys.readouterr().err
        assert SECRET not in output
        return [line.split()[1] for line in output.splitlines()]

    return read_types


def create_context(tmp_path):
    """Return a coordinator's options and context. Only the model and the key are real."""
    options, context = create_options(tmp_path, "orchestrator"), mock.MagicMock()
    context.model, context.storage_key = options.create_model(), options.identity.storage_key
    context.server_index, context.executions = 0, {}
    return options, context


@pytest.mark.parametrize(
    ("second_error", "expected_types"),
    [
        (ValueError(SECRET), ["ValueError"]),
        (SessionError("expected"), []),
        (AttemptFailedError("expected"), []),
    ],
)
@pytest.mark.parametrize("combine", [run_first, lambda *awaitables: run_all(awaitables)])
def test_second_error_is_logged_unless_it_is_expected(
    read_logged_types, combine, second_error, expected_types
):
    with pytest.raises(KeyError):
        asyncio.run(combine(raise_error(KeyError(SECRET)), raise_error(second_error)))
    assert read_logged_types() == expected_types


def test_error_beside_the_first_result_is_logged(read_logged_types):
    async def return_result():
        return 7

    assert asyncio.run(run_first(return_result(), raise_error(ValueError(SECRET)))) == 7
    assert read_logged_types() == ["ValueError"]


def test_error_of_an_attempt_that_closes_before_its_record_is_logged(tmp_path, read_logged_types):
    _, context = create_context(tmp_path)
    context.silos.silo_key = Seed(bytes(32))

    async def run_attempt():
        context.mailboxes.open().get = raise_secret
        attempt = messages.Attempt(bytes(32), "checkpoint", 1, 0, [b""], [0], [], [], [])
        execution = CoordinatorAttempt(context, attempt)
        execution._get_owners = list
        execution.start(reveal_seed=b"")
        await wait_until(execution._task.done)
        execution.close()
        await asyncio.sleep(0)

    asyncio.run(run_attempt())
    assert read_logged_types() == ["ValueError"]


def test_error_in_the_opening_of_a_dropped_successor_is_logged(tmp_path, read_logged_types):
    options, context = create_context(tmp_path)
    context.range_checks.file.allows_opening = raise_secret

    async def drop_successor():
        orchestrator = Orchestrator(context, asyncio.Queue(), options, mock.MagicMock())
        orchestrator._pipeline.open_attempt("step", ChainHead())
        await asyncio.sleep(0)
        orchestrator._pipeline.drop_attempts()

    asyncio.run(drop_successor())
    assert read_logged_types() == ["ValueError"]


def test_error_of_the_helpers_second_proposal_is_logged(tmp_path, read_logged_types):
    _, context = create_context(tmp_path)
    context.changes.wait_until.side_effect = [KeyError(SECRET), ValueError(SECRET)]

    async def run_helper():
        inbox = asyncio.Queue()
        for attempt_id in (b"1" * 16, b"2" * 16):
            attempt = messages.Attempt(attempt_id, "setup", 0, 0, [b""], [0], [], [], [])
            inbox.put_nowait(messages.Propose(attempt))
        helper = Helper(context, inbox, mock.Mock(state_directory=None), mock.MagicMock())
        helper._find_parent = lambda attempt: ChainHead()
        await helper.run()

    with pytest.raises(KeyError):
        asyncio.run(run_helper())
    assert read_logged_types() == ["ValueError"]


def test_error_that_fails_an_attempt_is_logged_where_it_occurs(read_logged_types):
    assert SECRET not in describe_failure(b"closed", ValueError(SECRET)).reason
    assert read_logged_types() == ["ValueError"]


@pytest.mark.parametrize("delay_seconds", [0, 0.01])
def test_errors_of_threads_are_logged_and_that_of_a_callback_also_ends_the_process(
    tmp_path, monkeypatch, read_logged_types, delay_seconds
):
    """A silo's child process installs no handler other than through open_endpoint."""
    monkeypatch.setattr(threading, "excepthook", threading.__excepthook__)
    monkeypatch.setattr(sys, "unraisablehook", sys.__unraisablehook__)

    async def run_child():
        async with open_endpoint(create_options(tmp_path, "bank"), None):
            thread = threading.Thread(target=raise_secret)
            thread.start()
            thread.join()
            type("Finalized", (), {"__del__": raise_secret})()
            asyncio.get_running_loop().call_later(delay_seconds, raise_secret)
            await asyncio.sleep(10)

    with pytest.raises(SystemExit) as raised:
        uvloop.run(run_child())
    assert raised.value.code == EXIT_INTERNAL_ERROR
    assert read_logged_types() == ["ValueError"] * 3


def test_error_of_a_connections_task_is_reported_before_the_task_is_collected(tmp_path):
    tasks, errors = [], []

    async def serve_client(connection):
        tasks.append(asyncio.current_task())
        raise_secret()

    async def connect_client():
        loop, network = asyncio.get_running_loop(), Network(tmp_path)
        loop.set_exception_handler(lambda _, context: errors.append(context["exception"]))
        async with network.cleanup:
            server = network.create_endpoint("orchestrator")
            listener = await server.listen(ANY_PORT, ALL_ROLES, serve_client)
            await network.create_endpoint("bank").connect(listener.address, "orchestrator", Hello())
            await wait_until(lambda: errors)

    asyncio.run(connect_client())
    assert errors == [tasks[0].exception()]
