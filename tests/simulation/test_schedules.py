"""Seeded fault schedules pass, reach the rare branches, and replay exactly."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from simulation.schedule import run_schedule
from support.deployment_branches import BRANCHES

BATCH_COUNT = 20
BATCH_SCHEDULE_COUNT = 50
WIDE_BATCH_SCHEDULE_COUNT = 15
MAX_COVERAGE_SCHEDULE_COUNT = 400
SERVER_NAMES = ["orchestrator", "helper"]
REPAIRS = ["copy_records", "copy_payloads", "set_aside_chain", "set_aside_payload", "repair_chain"]
INTERRUPTIONS = ["kill", "power loss", "pause", "disconnect"]
POINTS = ["send", "receive", "before fsync", "after fsync"] + [
    f"{moment} transaction" for moment in ("before", "during", "after")
]
# Prefixes of event names, and arguments of run_schedule that make them more frequent.
COVERAGE = {
    "interruptions": (
        [f"{action} at {point}" for action in INTERRUPTIONS for point in POINTS],
        {"fault_names": ["interrupt_at_point"] * 3 + ["interrupt_commit"], "model": "silo-only"},
    ),
    "features": (
        [
            *(f"{kind} committed" for kind in ("checkpoint", "validation", "export")),
            *(f"duplicate {name}" for name in SERVER_NAMES),
            *(f"disk full in {call}" for call in ("create", "transaction", "write")),
            *BRANCHES,
            "abort",
            "halt for rewind",
            "partition",
            "rows deferred",
            "silo resumed from a snapshot",
            "silo state loaded",
            "sum received without the own term",
            "sum unmasked before its commit",
            "wrong key refused",
        ],
        {},
    ),
    "wide": (
        ["corrupt output", "halt for rewind", "replay delayed", "run resumed", "slow link"],
        {"is_wide": True},
    ),
    "rewinds": (
        ["halt for rewind", "loss after a rewind", "rewind approved"],
        {"fault_names": ["restore_both_servers_twice", "interrupt_at_point"]},
    ),
    "repairs": (
        [
            *(f"{repair} on {name}" for repair in REPAIRS for name in SERVER_NAMES),
            *(f"{damage} server disk" for damage in ("old", "empty", "corrupt")),
        ],
        {"fault_names": ["damage_server_disk", "corrupt_payload", "corrupt_record"]},
    ),
    "discarded decision": (
        ["discard_pending on orchestrator"],
        {
            "fault_names": [
                "interrupt_commit",
                "start_duplicate",
                "start_duplicate_at_decision",
                "damage_server_disk",
            ],
            "mode": "plaintext",
        },
    ),
}


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_schedules_keep_the_promises(batch_index):
    for seed in range(batch_index * BATCH_SCHEDULE_COUNT, (batch_index + 1) * BATCH_SCHEDULE_COUNT):
        violations = run_schedule(seed).violations
        assert not violations, f"replay with `python -m simulation --first-seed {seed}`"


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
def test_wide_schedules_keep_the_promises(batch_index):
    for seed in range(batch_index, BATCH_COUNT * WIDE_BATCH_SCHEDULE_COUNT, BATCH_COUNT):
        violations = run_schedule(seed, is_wide=True).violations
        assert not violations, f"replay with `python -m simulation --wide --first-seed {seed}`"


@pytest.mark.parametrize("name", COVERAGE)
def test_schedules_reach_the_rare_branches(name):
    missing_events, focus = COVERAGE[name]
    for seed in range(MAX_COVERAGE_SCHEDULE_COUNT):
        outcome = run_schedule(seed, **focus)
        assert not outcome.violations, seed
        missing_events = [
            prefix
            for prefix in missing_events
            if not any(event.startswith(prefix) for event in outcome.counters)
        ]
        if not missing_events:
            break
    assert missing_events == []


def test_a_seed_determines_the_whole_trace():
    """Another process has other hash values and addresses, and has run no earlier schedule."""
    for seed in range(4):
        trace = run_schedule(seed, is_verbose=True).trace
        output = subprocess.check_output(
            [sys.executable, "-m", "simulation", "--verbose", f"--first-seed={seed}"],
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
            text=True,
        )
        assert output.splitlines()[:-1] == trace


@pytest.mark.parametrize(
    ("target", "limit"),
    [
        ("duotrain.worker.links.MAX_SUM_BACKLOG_BYTES", 0),
        ("duotrain.silo.sums.released_sums.MAX_SUM_COUNT", 1),
    ],
)
def test_clip_factor_dealer_gets_its_sum_beyond_each_queue_limit(monkeypatch, target, limit):
    """The log cannot replace this sum, because the step commits only with the clip factor."""
    monkeypatch.setattr(target, limit)
    for seed in range(10):
        outcome = run_schedule(seed, has_clipping=True, straggler_policy="wait", model="linear")
        assert not outcome.violations, seed


@pytest.mark.parametrize("has_clipping", [False, True])
def test_cached_values_of_fused_layers_survive_faults_and_shard_moves(has_clipping):
    for seed in range(8):
        assert not run_schedule(seed, has_clipping=has_clipping, model="fused").violations, seed
