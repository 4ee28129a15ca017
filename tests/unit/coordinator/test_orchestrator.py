"""Which open attempts a failure ends."""

import asyncio
from unittest import mock

import pytest

from duotrain.coordinator.orchestration.open_attempt import OpenAttempt
from duotrain.coordinator.orchestrator import Orchestrator
from duotrain.protocol import messages
from duotrain.runtime.failed_checks import FailedCheckFile
from duotrain.training.schedule import ChainHead
from support.node_harness import create_options


@pytest.mark.parametrize("first_kind", ["checkpoint", "step"])
def test_failure_does_not_end_the_attempt_before_it(tmp_path, first_kind):
    async def fail_successor():
        options = create_options(tmp_path, "orchestrator")
        context = mock.MagicMock(model=options.create_model())
        orchestrator = Orchestrator(context, asyncio.Queue(), options, mock.Mock(silent_seconds=0))
        attempts = [OpenAttempt(kind, ChainHead()) for kind in (first_kind, "step")]
        for attempt in attempts:
            attempt.plan = mock.Mock()
        orchestrator._pipeline.attempts = attempts
        context.workers.on_failure(messages.Failure(attempts[1].proposal_id, "a cause"))
        return [attempt.failure.done() for attempt in attempts]

    assert asyncio.run(fail_successor()) == [False, True]


def test_failed_check_ends_only_the_attempts_with_rows_from_its_record_on(tmp_path):
    file = FailedCheckFile(tmp_path, mock.Mock())
    file.record_failure(messages.FailedCheck(5, "a cause"), "bank")
    positions = [("step", 4), ("step", 5), ("validation", 6), ("checkpoint", 5), ("export", 5)]
    results = [file.allows_commit(mock.Mock(kind=kind, index=index)) for kind, index in positions]
    assert results == [True, False, False, True, True]
