"""A seeded subset of the fault schedules passes, and reaches the rare branches."""

from collections import Counter

from simulation.schedule import run_schedule

SCHEDULE_COUNT = 100
INTERRUPTIONS = ["kill", "power loss", "pause"]
PHASES = ["begin", "contribute", "exchange", "stage", "commit", "committed", "release"]
WRITE_POINTS = [
    f"{moment} {write}"
    for moment in ("before", "during", "after")
    for write in ("write_payload", "write_records")
]
REPAIRS = ["copy_records", "copy_payloads", "set_aside_chain", "set_aside_payload"]
EXPECTED_EVENTS = [
    *(f"{action} at {point}" for action in INTERRUPTIONS for point in PHASES + WRITE_POINTS),
    *(f"{repair} on server {index}" for repair in REPAIRS for index in (0, 1)),
    *(f"{damage} server disk" for damage in ("old", "empty", "corrupt")),
    *(f"disk full in {write}" for write in ("write_payload", "write_records", "write_slot")),
    "abort",
    "abort after decision",
    "discard_pending on server 0",
    "duplicate of server 0",
    "duplicate of server 1",
    "halt for rewind",
    "partition",
    "payload pruned during replay",
    "silo skipped pruned records",
    "wrong key refused",
]


def test_schedules_keep_the_promises_and_reach_the_rare_branches():
    counters = Counter()
    for seed in range(SCHEDULE_COUNT):
        outcome = run_schedule(seed)
        assert not outcome.violations, f"replay with `python -m simulation --first-seed {seed}`"
        counters += outcome.counters
    assert [event for event in EXPECTED_EVENTS if not counters[event]] == []


def test_a_seed_determines_the_whole_trace():
    assert run_schedule(7).trace == run_schedule(7).trace != run_schedule(8).trace
