"""A silo restores every Announce and RecordDelivery from bytes that omit the per-silo lists."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from cluster.tampering import cases
from duotrain.commit.record import Record
from duotrain.data.batching.deferral import plan_step
from duotrain.data.synthetic.generator import divide_rows
from duotrain.protocol.data_messages import Message
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import Announce, Attempt, CompactPlan, RecordDelivery
from duotrain.protocol.plan_compression import PlanCompressor, PlanDeriver, PlanExpander
from duotrain.training.placement.run_layout import RunLayout
from support.data_fixtures import create_job

DECODER = msgspec.msgpack.Decoder(Message)
STEP_COUNT = 24


def create_layout(silo_count, policy="defer", row_count=2_000_000, step_count=200):
    training = {"batch_size": 4096, "steps": step_count, "straggler_policy": policy}
    return RunLayout(create_job(training=training), divide_rows(silo_count, row_count).tolist())


class Link:
    def __init__(self, sender_deriver, silo_layout, get_record_count=lambda: 0):
        self.compressor = PlanCompressor(sender_deriver, get_record_count)
        self.expander = PlanExpander(PlanDeriver(silo_layout))

    def transmit_message(self, message):
        """Return the size on the wire."""
        encoded = msgspec.msgpack.encode(self.compressor.compress_message(message))
        expected = DECODER.decode(msgspec.msgpack.encode(message))
        assert self.expander.expand_message(DECODER.decode(encoded)) == expected
        return len(encoded)


def create_messages(layout, step, debts, late_silos):
    planned = plan_step(layout.stream, step, layout.expand_debts(debts), late_silos)
    counts = layout.get_base_counts(step, debts) if planned is None else planned.tolist()
    participants = np.flatnonzero(counts).tolist()
    slow_silos = [index for index in participants if (index % 3 and index != step)]
    attempt = Attempt(
        bytes(40), "step", step, step, [bytes(40)], participants, counts, list(debts), [0],
        slow_silos=slow_silos,
    )  # fmt: skip
    record = Record(
        bytes(32), step, "step", step, bytes(40), bytes(32), {"released": bytes(32)}, (b"", b""),
        tuple(counts), tuple(layout.get_next_debts(step, debts, counts)),
    )  # fmt: skip
    return Announce(attempt, bytes(16), bytes(16)), RecordDelivery(record, bytes(32), False)


def list_steps(layout, first_step=1):
    """Two or three silos are late in each step, so the debts are never zero."""
    steps, debts = [], ()
    for step in range(first_step, first_step + STEP_COUNT):
        late_silos = {3 + step % 5, 9, len(layout.table_sizes) - 1 - step % 2}
        steps.append(create_messages(layout, step, debts, late_silos))
        debts = steps[-1][1].record.debts
    return steps


@pytest.mark.parametrize("policy", ["wait", "defer"])
@pytest.mark.parametrize("lead_count", [1, 7])
def test_message_size_does_not_depend_on_the_silo_count(policy, lead_count):
    """Announcements lead the releases, and the silo gets only each third, as if it had no rows."""
    sizes = {}
    for silo_count in 20, 1000:
        layout = create_layout(silo_count, policy)
        steps, deriver = list_steps(layout), PlanDeriver(layout)
        assert bool(steps[-1][1].record.debts) == (policy == "defer")
        link, other_link = (Link(deriver, create_layout(silo_count, policy)) for _ in range(2))
        sizes[silo_count] = []
        for index, (announcement, _) in enumerate(steps):
            other_link.transmit_message(announcement)
            if index % 3 == 0:
                sizes[silo_count].append(link.transmit_message(announcement))
            if index >= lead_count:
                sizes[silo_count].append(link.transmit_message(steps[index - lead_count][1]))
    # The first announcements name the slow silos that the connection has not seen.
    assert max(sizes[1000][-10:]) <= max(sizes[20][-10:]) + 40


def test_a_new_connection_and_a_retry_get_the_right_debts():
    layout = create_layout(30)
    steps, deriver = list_steps(layout), PlanDeriver(layout)
    link = Link(deriver, create_layout(30))
    link.transmit_message(steps[10][1])
    for late_silos in {4}, {5, 6}, set():
        announcement, release = create_messages(layout, 12, steps[10][1].record.debts, late_silos)
        link.transmit_message(announcement)
        link.transmit_message(create_messages(layout, 13, release.record.debts, {7})[0])
    for announcement, release in steps[11:] + steps[:3]:
        link.transmit_message(announcement)
        link.transmit_message(release)


def test_a_catch_up_computes_no_batch_at_the_coordinator(monkeypatch):
    """Each old record would otherwise cost the batches of 3 * max_deferred_steps steps."""
    layout, silo_layout = (create_layout(14, step_count=2000) for _ in range(2))
    old_steps, new_steps = (list_steps(layout, first_step) for first_step in (1, 1000))
    link = Link(PlanDeriver(layout), silo_layout, lambda: 1000 + STEP_COUNT)
    with monkeypatch.context() as patch:
        patch.setattr(layout.stream, "get_wait_counts", lambda step: pytest.fail(f"step {step}"))
        for _, release in old_steps:
            link.transmit_message(release)
    for _, release in new_steps:
        link.transmit_message(release)
    assert isinstance(link.compressor.compress_message(new_steps[-1][1]), CompactPlan)


@pytest.mark.parametrize("message_index", range(2), ids=["Announce", "RecordDelivery"])
def test_an_altered_message_arrives_unchanged(message_index):
    """So the tampering tests, which alter complete messages, reach the silo's own checks."""
    layout = create_layout(14)
    message = list_steps(layout)[5][message_index]
    link = Link(PlanDeriver(layout), layout)
    for case in cases.iterate_field_cases("alter", type(message).__name__, None):
        if case.path[-1] in ("step", "participants", "row_counts", "debts", "slow_silos"):
            link.transmit_message(cases.alter_message(message, case))


def test_an_altered_compact_plan_is_refused():
    layout = create_layout(14)
    announcement = list_steps(layout)[5][0]
    compact = PlanCompressor(PlanDeriver(layout), lambda: 0).compress_message(announcement)
    assert isinstance(compact, CompactPlan)
    assert compact.debts
    changes = [
        *({"late_silos": value} for value in ([], [()], [(2**61,)], [(0, 1, 2)], [()] * 999)),
        *({"debts": value} for value in (None, (), (1,), (2**63,) * 14, (-(2**62),) * 14)),
        {"digest": bytes(8)},
        *(
            {"message": replace(compact.message, attempt=replace(announcement.attempt, step=step))}
            for step in (-2, 0, 7, 2**63)
        ),
    ]
    for change in changes:
        with pytest.raises(ProtocolViolation, match="differs from the batch order"):
            PlanExpander(PlanDeriver(layout)).expand_message(replace(compact, **change))


def test_a_silo_with_another_batch_order_restores_no_record():
    layout = create_layout(14, "wait")
    link = Link(PlanDeriver(layout), create_layout(14, "wait", row_count=2_000_100))
    with pytest.raises(ProtocolViolation, match="differs from the batch order"):
        link.transmit_message(list_steps(layout)[0][1])
