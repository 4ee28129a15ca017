"""One seeded run under faults passes the checker, and each check fails on a corrupted record."""

import copy
import json
import os
import socket
from contextlib import ExitStack

import numpy as np
import pytest

from checker import checks, leaks
from checker.deployment import Options, prepare_deployment
from checker.history import History
from checker.loopback import run_loopback
from checker.records import RecordWriter, read_entries

FAULTS = [
    ("helper", "backup", 0),
    ("bank-02", "pause", 1),
    ("orchestrator", "kill", 0),
    ("helper", "restore", 0),
    ("bank-00", "empty", 0),
]
PORT_COUNT = 20
LIMITS = checks.Limits()


def find_free_base_port():
    """Returns the first of PORT_COUNT free ports below the ephemeral range."""
    for base_port in range(20_000 + os.getpid() % 400 * PORT_COUNT, 32_000, PORT_COUNT):
        with ExitStack() as stack:
            try:
                for port in range(base_port, base_port + PORT_COUNT):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
        return base_port
    raise OSError(f"no {PORT_COUNT} consecutive ports are free")


def find_entries(entries, kind, node=None):
    return [
        entry for entry in entries if entry["kind"] == kind and node in (None, entry.get("node"))
    ]


def create_entry(kind, time, **fields):
    return {"kind": kind, "time": time, "host": "127.0.0.1", **fields}


def update_last(kind, node, **fields):
    return lambda entries, log: find_entries(entries, kind, node)[-1].update(fields)


def drop_result(entries, log):
    entries.remove(find_entries(entries, "result")[0])


def change_logged_step(entries, log):
    entries.append(create_entry("log", log[1][4], node="helper", rows=[[1, *log[1][1:]]]))


def report_step_early(entries, log):
    entries.append(create_entry("status", log[0][4] - 1, node="bank-00", committed_step=1))


def skip_step(entries, log):
    del log[5]


def change_helper_log(entries, log):
    find_entries(entries, "final_log", "helper")[0]["rows"][3][1] = "0"


def drop_row(entries, log):
    log[3][3][0] -= 1


def leave_debt(entries, log):
    log[-1][3][0] += 1
    log[-1][3][1] -= 1


def exceed_deferral_window(entries, log):
    for row in log[:30]:
        row[3][3] = 0


def leave_two_contributors(entries, log):
    log[0][3][2:] = [0, 0]


def commit_without_helper(entries, log):
    entries.append(create_entry("pause", 0, node="helper", start=log[0][4] - 1, end=log[9][4] + 1))


def repeat_fingerprint(entries, log):
    first, *_, last = (entry for entry in find_entries(entries, "fingerprints") if entry["items"])
    last["items"].append(first["items"][0])


def repeat_attempt(entries, log):
    chain = find_entries(entries, "final_log", "orchestrator")[0]["chain"]
    chain[2][2] = chain[1][2]


def show_paused_node_as_training(entries, log):
    states = {"state": "training", "expected_state": "unresponsive"}
    entries.append(create_entry("fault_status", 0, node="helper", **states))


def delay_last_commit(entries, log):
    for entry in find_entries(entries, "log") + find_entries(entries, "final_log"):
        for row in entry["rows"]:
            row[4] += 1000 * (row[0] == len(log))
    return log[-1][4] - 500


def name_working_silo(entries, log):
    event = {"event": "waiting", "time": log[-1][4] + 500, "parties": ["bank-01"], "seconds": 2}
    entries.append(create_entry("events", 0, node="orchestrator", items=[event]))


def omit_late_silo(entries, log):
    time = delay_last_commit(entries, log)
    entries.append(create_entry("pause", time, node="bank-01", start=time, end=time + 10))
    for entry in find_entries(entries, "health"):
        entry["waiting_for"] = []


def recover_slowly(entries, log):
    time = delay_last_commit(entries, log)
    event = {"event": "state", "time": time + 1, "state": "connecting", "step": 0}
    entries.append(create_entry("start", time, node="bank-01"))
    entries.append(create_entry("events", time, node="bank-01", items=[event]))


CORRUPTIONS = [
    (checks.check_completeness, drop_result, "no `result`"),
    (checks.check_exit_statuses, update_last("exit", "helper", exit_status=1), "status 1"),
    (checks.check_reported_steps, change_logged_step, "lost or changed"),
    (checks.check_reported_steps, report_step_early, "not committed then"),
    (checks.check_reported_steps, update_last("result", None, head=[1, "0"]), "record 1"),
    (checks.check_durability, update_last("start", "orchestrator", disk_step=-1), "on disk"),
    (checks.check_order, skip_step, "not consecutive"),
    (checks.check_agreement, change_helper_log, "differ"),
    (checks.check_batches, drop_row, "has 1023 rows"),
    (checks.check_batches, update_last("replay", None, use_digest="0"), "lose or repeat"),
    (checks.check_deferral, leave_debt, "remain"),
    (checks.check_deferral, exceed_deferral_window, "exceed 20 steps"),
    (checks.check_deferral, leave_two_contributors, "only 2"),
    (checks.check_absences, commit_without_helper, "while helper was absent"),
    (checks.check_digests, update_last("result", None, model_digest="0"), "model_digest"),
    (checks.check_randomness, repeat_fingerprint, "fingerprint"),
    (checks.check_randomness, repeat_attempt, "attempt"),
    (checks.check_audits, update_last("audit", None, exit_status=2), "failed"),
    (checks.check_plaintext, update_last("scan", None, findings=["leak"]), "leak"),
    (checks.check_resources, update_last("scan", None, size_bytes=3 * 10**9), "size_bytes"),
    (checks.check_states, show_paused_node_as_training, "shown as training"),
    (checks.check_late_parties, name_working_silo, "named ['bank-01']"),
    (checks.check_late_parties, omit_late_silo, "bank-01 was absent"),
    (checks.check_recovery_time, recover_slowly, "bank-01 was ready"),
]


@pytest.mark.cluster
def test_run_under_faults_passes_and_each_corruption_fails(tmp_path):
    settings = ["training.straggler_policy=defer", "training.max_deferred_steps=20"]
    hosts = (["127.0.0.1"], ["127.0.0.2"], ["127.0.0.3"])
    sizes = {"silos": 4, "rows": 8000, "steps": 200, "workers": 1}
    options = Options(*hosts, "demo", **sizes, base_port=find_free_base_port(), settings=settings)
    deployment = prepare_deployment(tmp_path / "deployment", options)
    run_loopback(deployment, tmp_path, FAULTS, timeout_seconds=240)
    entries = read_entries([tmp_path / "records"])

    assert len(find_entries(entries, "fault")) == len(FAULTS)
    for check, messages in checks.find_violations(History(deployment, entries), LIMITS).items():
        assert check in checks.TIMING_CHECKS or messages == []

    for check, corrupt_entries, expected_text in CORRUPTIONS:
        corrupted = copy.deepcopy(entries)
        # The orchestrator's log comes first, so that History takes it from two of equal length.
        corrupted.sort(key=lambda e: e["kind"] == "final_log" and e["node"] == "helper")
        corrupt_entries(corrupted, find_entries(corrupted, "final_log", "orchestrator")[0]["rows"])
        messages = list(check(History(deployment, corrupted), LIMITS))
        assert any(expected_text in message for message in messages), (expected_text, messages)


def test_every_check_has_a_corruption():
    assert {check for check, _, _ in CORRUPTIONS} == set(checks.CHECKS)


def test_record_resumes_after_an_incomplete_line(tmp_path):
    writer = RecordWriter(tmp_path, "host")
    writer.append_entry("first")
    writer.path.write_bytes(writer.path.read_bytes() + b'{"version":1,"ti')
    RecordWriter(tmp_path, "host").append_entry("second")
    assert [entry["kind"] for entry in read_entries([tmp_path, tmp_path])] == ["first", "second"]


GENERATOR = np.random.default_rng(0)
WEIGHTS, ACTIVATIONS = GENERATOR.normal(size=(2, 1000))
RANDOM_BYTES = GENERATOR.bytes(100_000)
FILE_CASES = {
    "masked": ("payloads/a", RANDOM_BYTES, None),
    "unsynced": ("payloads/a", RANDOM_BYTES + bytes(9000), None),
    "fixed-point": ("payloads/a", (ACTIVATIONS * 2**16).astype(np.int64).tobytes(), "uniform"),
    "float32": ("payloads/a", RANDOM_BYTES + ACTIVATIONS.astype(np.float32).tobytes(), "uniform"),
    "unaligned": ("chain.sqlite", b"abc" + WEIGHTS[10:14].tobytes(), "pairs"),
    "text-values": ("events.jsonl", "a={} b={} c={}".format(*WEIGHTS[5:8]).encode(), "as text"),
    "text-array": ("output.log", json.dumps(ACTIVATIONS[:9].tolist()).encode(), "an array"),
    "unknown": ("dump.npy", b"", "not a documented file"),
}


@pytest.mark.parametrize("case", FILE_CASES)
def test_scanner_finds_planted_plaintext(tmp_path, case):
    name, content, expected_text = FILE_CASES[case]
    (tmp_path / "payloads").mkdir()
    (tmp_path / name).write_bytes(content)
    findings = leaks.LeakScanner([WEIGHTS]).scan_file(tmp_path / name)
    assert expected_text in " ".join(findings) if expected_text else findings == []
