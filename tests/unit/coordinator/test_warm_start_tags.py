"""A run whose setup has committed with different warm-start files does not resume."""

import asyncio
import dataclasses
from unittest import mock

import msgspec
import pytest

from duotrain.coordinator.metrics_store import MetricsStore
from duotrain.coordinator.silos.record_stream import RecordDeliverySource, SiloLink
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.errors import HaltError
from duotrain.protocol import messages
from duotrain.system.concurrency import Notifier
from support.node_harness import RecordingConnection, create_options


def test_different_tag_after_the_setup_halts_before_any_record_is_sent(tmp_path):
    options = create_options(tmp_path, "helper")
    model = msgspec.structs.replace(options.job.model, warm_start="model.safetensors")
    options = dataclasses.replace(options, job=msgspec.structs.replace(options.job, model=model))

    async def subscribe_with_tags(tags):
        ledger = mock.Mock(record_count=0, check_silo_head=mock.AsyncMock())
        ledger.get_latest.return_value = None
        ledger.list_checkpoints.return_value = []
        ledger.is_other_run.return_value = False
        registry = SiloRegistry(
            options, RecordDeliverySource(ledger, b"", 1, True, MetricsStore(tmp_path)), Notifier()
        )
        registry.allow_feeds()
        ledger.record_count = 1
        for tag in tags:
            connection = RecordingConnection("bank", messages.SiloHello(0, 100, 0, b"", None))
            subscription = messages.Subscribe(messages.Applied(-1, 0, False), 0, warm_start_tag=tag)
            connection.receive = mock.AsyncMock(return_value=(subscription, None))
            await registry.serve_silo(connection)

    with (
        mock.patch.object(SiloLink, "feed_records", mock.AsyncMock()) as feed_records,
        pytest.raises(HaltError, match="began with different warm-start files"),
    ):
        asyncio.run(subscribe_with_tags([b"current", b"current", b"older"]))
    assert feed_records.call_count == 2
