"""A worker's answers to a silo whose upload for a validation advances."""

import asyncio
from unittest.mock import Mock

import pytest

from duotrain.net.liveness import SILO_PING_LIMITS
from duotrain.protocol.messages import Pong
from duotrain.runtime.ping_detector import PingDetector
from duotrain.worker import upload_progress


def test_silo_counts_progress_only_for_polls_in_which_its_upload_advanced(monkeypatch):
    monkeypatch.setattr(upload_progress, "POLL_SECONDS", 0)
    increments, progress_counts = [0, 2000, 0, 600, 600, 2000], []

    async def run_polls():
        worker_side, silo_side = Mock(bytes_received=10**6), Mock()
        detector = PingDetector(silo_side, SILO_PING_LIMITS)
        detector.set_handler(Mock())
        (deliver_message,) = silo_side.set_handler.call_args.args
        worker_side.send = lambda message: deliver_message(message, None)

        def get_connections():
            progress_counts.append(detector.progress_report_count)
            if not increments:
                raise EOFError
            worker_side.bytes_received += increments.pop(0)
            worker_side.send(Pong())  # The answer to a Ping is no progress.
            return [worker_side]

        await upload_progress.report_upload_progress(get_connections)

    with pytest.raises(EOFError):
        asyncio.run(run_polls())
    assert progress_counts == [0, 0, 1, 1, 1, 1, 2]
