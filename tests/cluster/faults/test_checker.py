"""One seeded run under faults passes the checker, and each check fails on a corrupted record."""

import copy
import dataclasses
import functools
import json
import os
import shutil
import socket
import sqlite3
from contextlib import ExitStack, closing
from pathlib import Path

import blake3
import msgspec
import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

import duotrain
from checker import checks, collector, consent_checks, formats, leaks, product, recovery_checks
from checker.deployment import Options, prepare_deployment
from checker.history import History
from checker.loopback import run_loopback
from checker.records import RecordWriter, read_entries
from duotrain.coordinator.standby.terms import StoredTerm

FAULTS = [
    ("helper", "backup", 0),
    ("bank-02", "pause", 1),
    ("orchestrator", "kill", 0),
    ("helper", "restore", 0),
    ("bank-00", "empty", 0),
    ("bank-01", "no_consent", 0),
    ("helper", "busy_port", 0),
    ("orchestrator", "other_job", 0),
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


def drop_last_step(entries, log):
    for entry in find_entries(entries, "final_log"):
        entry["rows"].pop()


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


def exceed_added_rows(entries, log):
    log[0][3][3] *= 6


def cut_below_half(entries, log):
    log[0][3][0] //= 3


def set_record_field(record_index, field_index, value):
    def corrupt_entries(entries, log):
        contents = find_entries(entries, "final_log", "helper")[0]["contents"]
        contents[record_index][field_index] = value

    return corrupt_entries


def break_chain(entries, log):
    find_entries(entries, "final_log", "helper")[0]["chain"][3][3] = False


def change_logged_hash(entries, log):
    log[3][2] = "0"


def serve_old_step(entries, log):
    event = {"event": "state", "time": log[-1][4] + 501, "state": "training", "step": 1}
    entries.append(create_entry("start", log[-1][4] + 500, node="helper", disk_step=len(log)))
    entries.append(create_entry("events", 0, node="helper", items=[event]))


def log_undocumented_field(entries, log):
    event = {"event": "stall", "time": 0, "party": "bank-00", "seconds": 1, "loss": 0.5}
    entries.append(create_entry("events", 0, node="helper", items=[event]))


def commit_without_helper(entries, log):
    entries.append(create_entry("pause", 0, node="helper", start=log[0][4] - 1, end=log[9][4] + 1))


def repeat_fingerprint(entries, log):
    first, *_, last = (entry for entry in find_entries(entries, "fingerprints") if entry["items"])
    last["items"].append(first["items"][0])


def drop_material(entries, log):
    for entry in find_entries(entries, "material", "bank-01"):
        entry["items"] = []


def repeat_attempt(entries, log):
    chain = find_entries(entries, "final_log", "orchestrator")[0]["chain"]
    chain[2][2] = chain[1][2]


def show_paused_node_as_training(entries, log):
    states = {"state": "training", "expected_state": "unresponsive"}
    entries.append(create_entry("fault_status", 0, node="helper", **states))


def delay_commits(entries, log, first_step):
    """Inserts 1,000 s before `first_step`, and returns the middle of that gap."""
    for entry in find_entries(entries, "log") + find_entries(entries, "final_log"):
        for row in entry["rows"]:
            row[4] += 1000 * (row[0] >= first_step)
    return log[first_step - 1][4] - 500


def delay_last_commit(entries, log):
    return delay_commits(entries, log, len(log))


def add_pause(entries, node, start, end):
    entries.append(create_entry("pause", start, node=node, start=start, end=end))


def add_restart(entries, node, time):
    event = {"event": "state", "time": time + 1, "state": "connecting", "step": 0}
    entries.append(create_entry("start", time, node=node))
    entries.append(create_entry("events", time, node=node, items=[event]))


def commit_before_silo_connects(entries, log, previous_row_count=1):
    log[-2][3][1] = previous_row_count
    time = delay_last_commit(entries, log)
    add_pause(entries, "bank-01", time - 1, time + 600)
    add_restart(entries, "orchestrator", time)


def name_silo_for_helper(entries, log):
    time = delay_last_commit(entries, log)
    add_pause(entries, "helper", time, time + 100)
    fields = {"committed_step": 0, "waiting_for": ["helper", "bank-01"], "http_status": 200}
    entries.append(create_entry("health", time + 2, node="orchestrator", state="waiting", **fields))


def defer_silo_for_helper(entries, log):
    time = delay_commits(entries, log, len(log) - 5)
    add_pause(entries, "helper", time, log[-1][4])
    log[-2][3][3], log[-1][3][3] = 100, 0


def wait_for_deferrable_silo(entries, log):
    """Step 2 takes 1,000 s while bank-03 is paused and no other node has a fault."""
    time = delay_commits(entries, log, 2)
    entries[:] = [
        entry for entry in entries if entry["kind"] not in ("start", "pause", "heartbeat")
    ]
    add_pause(entries, "bank-03", time, time + 10)


def name_working_silo(entries, log):
    event = {"event": "waiting", "time": log[-1][4] + 500, "parties": ["bank-01"], "seconds": 2}
    entries.append(create_entry("events", 0, node="orchestrator", items=[event]))


def omit_late_silo(entries, log):
    time = delay_last_commit(entries, log)
    add_pause(entries, "bank-01", time, time + 10)
    for entry in find_entries(entries, "health"):
        entry["waiting_for"] = []


def recover_slowly(entries, log):
    add_restart(entries, "bank-01", delay_last_commit(entries, log))


def update_misconfiguration(action, /, **fields):
    def corrupt_entries(entries, log):
        for entry in find_entries(entries, "misconfiguration"):
            if entry["action"] == action:
                entry.update(fields)

    return corrupt_entries


def copy_silo_evidence(entries, log):
    entries.append(find_entries(entries, "evidence", "bank-01")[0] | {"node": "bank-02"})


def copy_silo_fingerprints(entries, log):
    """Give another directory the same fingerprints."""
    entry = find_entries(entries, "evidence", "bank-01")[0]
    file = json.loads(entry["text"])
    for node in file["nodes"]:
        node["directory_id"] = "another directory"
    file["checksum"] = blake3.blake3(msgspec.json.encode(file["nodes"])).hexdigest()
    entries.append(entry | {"node": "bank-02", "text": json.dumps(file)})


def log_warning(entries, log):
    event = {"event": "warning", "time": 0, "reason": "bank-01 is absent"}
    entries.append(create_entry("events", 0, node="orchestrator", items=[event]))


def add_deferred_plans(*plans):
    items = [[1, [], counts] for counts in plans]
    return lambda entries, log: entries.append(create_entry("deferred_plans", 0, items=items))


def add_second_model(entries, log):
    entries.append(find_entries(entries, "model")[0] | {"file_digest": "0"})


def add_rollback(**rewind_fields):
    def corrupt_entries(entries, log):
        entries.append(create_entry("operation", 1, action="rollback", step=5))
        if rewind_fields:
            fields = {"step": 5, "disk_step": 5, "hash": log[4][2]} | rewind_fields
            entries.append(create_entry("operation", 2, action="rewind", **fields))

    return corrupt_entries


def grow_helper_memory(entries, log):
    for step in range(1000, 4001, 500):
        fields = {"committed_step": step, "resident_bytes": step * 10**5}
        entries.append(create_entry("metrics", log[-1][4] + step, node="helper", **fields))


CORRUPTIONS = [
    (consent_checks.check_consent, add_second_model, "2 different models"),
    (recovery_checks.check_rewinds, add_rollback(), "no node asked"),
    (recovery_checks.check_rewinds, add_rollback(step=4), "the backups have 5"),
    (recovery_checks.check_rewinds, add_rollback(disk_step=6), "before the rewind"),
    (recovery_checks.check_rewinds, add_rollback(hash="0"), "lacks the approved"),
    (checks.check_memory_growth, grow_helper_memory, "helper grew"),
    (consent_checks.check_consent, update_last("model", None, step=7), "model of step 7"),
    (consent_checks.check_consent, update_last("model", None, time=0), "before step 200"),
    (
        consent_checks.check_consent,
        update_misconfiguration("no_consent", exit_status=None),
        "did not refuse",
    ),
    (
        consent_checks.check_consent,
        update_misconfiguration("other_job", action="early_end", events=[]),
        "--steps",
    ),
    (consent_checks.check_attempts, update_misconfiguration("other_job", events=[]), "another job"),
    (consent_checks.check_attempts, update_last("final_log", None, job_hashes=["0"]), "jobs ['0']"),
    (consent_checks.check_attempts, update_last("final_log", None, misplaced_attempts=[3]), "[3]"),
    (consent_checks.check_privacy_bounds, add_deferred_plans([1000, 12, 12, 0]), "dominates"),
    (
        consent_checks.check_privacy_bounds,
        add_deferred_plans([560, 280, 184, 0], [570, 270, 184, 0]),
        "mostly in two",
    ),
    (
        consent_checks.check_privacy_bounds,
        add_deferred_plans([0, 1, 1, 1], [1, 0, 1, 1], [1, 1, 0, 1]),
        "deferred plans",
    ),
    (checks.check_exit_statuses, update_misconfiguration("busy_port", exit_status=2), "busy port"),
    (checks.check_exit_statuses, update_last("files", None, internal_errors=["a"]), "printed: a"),
    (checks.check_files, update_last("files", None, undocumented_names=["a"]), "files ['a']"),
    (checks.check_files, log_warning, "incomplete result"),
    (checks.check_audits, copy_silo_evidence, "of one directory"),
    (checks.check_audits, copy_silo_fingerprints, "all evidence files"),
    (checks.check_completeness, drop_result, "no `result`"),
    (checks.check_completeness, drop_last_step, "199 of 200"),
    (checks.check_completeness, update_last("exit", "helper", is_finished=False), "by itself"),
    (checks.check_exit_statuses, update_last("exit", "helper", exit_status=1), "status 1"),
    (checks.check_reported_steps, change_logged_step, "lost or changed"),
    (checks.check_reported_steps, report_step_early, "not committed then"),
    (checks.check_reported_steps, update_last("result", None, head=[1, "0"]), "record 1"),
    (checks.check_durability, update_last("start", "orchestrator", disk_step=-1), "on disk"),
    (checks.check_durability, serve_old_step, "served at step 1,"),
    (checks.check_durability, update_last("start", "helper", missing_payloads=["a"]), "payloads"),
    (checks.check_order, skip_step, "not consecutive"),
    (checks.check_order, break_chain, "is broken"),
    (checks.check_order, change_logged_hash, "its database does not"),
    (checks.check_records, set_record_field(1, 2, [1024, 0, 0, 0]), "counts [1024,"),
    (checks.check_records, set_record_field(1, 3, [1, -1, 0, 0]), "debts [1, -1,"),
    (checks.check_records, set_record_field(51, 0, "validation"), "`checkpoint` records"),
    (checks.check_records, set_record_field(-1, 1, 199), "not the export"),
    (checks.check_files, update_last("files", "bank-01", run_end=None), "finished.v1 of bank-01"),
    (checks.check_files, update_last("files", "bank-01", private_modes=[0o644]), "mode 644"),
    (checks.check_files, log_undocumented_field, "'loss'"),
    (checks.check_agreement, change_helper_log, "differ"),
    (checks.check_batches, drop_row, "has 1023 rows"),
    (checks.check_batches, update_last("replay", None, use_digest="0"), "lose or repeat"),
    (checks.check_batches, update_last("replay", None, row_counts=[]), "differs from the logged"),
    (checks.check_deferral, exceed_added_rows, "over 3 averages"),
    (checks.check_deferral, cut_below_half, "under half"),
    (checks.check_deferral, leave_debt, "remain"),
    (checks.check_deferral, exceed_deferral_window, "exceed 20 steps"),
    (checks.check_deferral, leave_two_contributors, "only 2"),
    (checks.check_absences, commit_without_helper, "while helper was absent"),
    (checks.check_absences, commit_before_silo_connects, "without bank-01"),
    (checks.check_digests, update_last("result", None, model_digest="0"), "model_digest"),
    (checks.check_digests, update_last("result", None, file_digest="0"), "file_digest"),
    (checks.check_digests, update_last("result", None, validation={}), "validation"),
    (checks.check_randomness, repeat_fingerprint, "fingerprint"),
    (checks.check_randomness, repeat_attempt, "attempt"),
    (checks.check_material, drop_material, "bank-01 has no"),
    (checks.check_audits, update_last("audit", None, exit_status=2), "failed"),
    (checks.check_plaintext, update_last("scan", None, findings=["leak"]), "leak"),
    (checks.check_plaintext, update_last("metrics", None, unknown_names=["loss"]), "['loss']"),
    (checks.check_resources, update_last("scan", None, size_bytes=3 * 10**9), "size_bytes"),
    (checks.check_states, show_paused_node_as_training, "shown as training"),
    (checks.check_states, update_last("health", None, http_status=500), "returned"),
    (checks.check_late_parties, name_silo_for_helper, "/health named ['bank-01']"),
    (checks.check_late_parties, name_silo_for_helper, "stayed 200"),
    (checks.check_late_parties, name_working_silo, "named ['bank-01']"),
    (checks.check_late_parties, omit_late_silo, "bank-01 was absent"),
    (checks.check_healthy_deferrals, defer_silo_for_helper, "step 200 deferred bank-03"),
    (checks.check_failover, wait_for_deferrable_silo, "after step 1 "),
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

    def check_changed_entries(check, corrupt_entries):
        corrupted = copy.deepcopy(entries)
        # The orchestrator's log comes first, so that History takes it from two of equal length.
        corrupted.sort(key=lambda e: e["kind"] == "final_log" and e["node"] == "helper")
        corrupt_entries(corrupted, find_entries(corrupted, "final_log", "orchestrator")[0]["rows"])
        return list(check(History(deployment, corrupted), LIMITS))

    restart_during_deferral = functools.partial(commit_before_silo_connects, previous_row_count=0)
    assert check_changed_entries(checks.check_absences, restart_during_deferral) == []
    for check, corrupt_entries, expected_text in CORRUPTIONS:
        messages = check_changed_entries(check, corrupt_entries)
        assert any(expected_text in message for message in messages), (expected_text, messages)

    assert_empty_standby_hides_no_weights(deployment, tmp_path)
    assert_damaged_files_are_detected(tmp_path / "state", tmp_path / "copy")


@pytest.mark.cluster
def test_retry_that_reuses_its_material_fails_only_the_material_check(tmp_path, monkeypatch):
    """The mutant logs a fresh root seed, and then derives a task's seeds from the step instead."""
    package = shutil.copytree(Path(duotrain.__file__).parent, tmp_path / "mutant" / "duotrain")
    path = package / "silo" / "executor" / "attempt.py"
    source, original_text = path.read_text(), "generate_seed().derive(self.id)"
    assert source.count(original_text) == 1
    seed_text = "Seed(bytes(32)).derive(context.settings.silo_index, command.kind, self.step)"
    path.write_text(source.replace(original_text, f"generate_seed() and {seed_text}"))
    monkeypatch.setenv("PYTHONPATH", str(package.parent), prepend=os.pathsep)
    hosts = (["127.0.0.1"], ["127.0.0.2"], ["127.0.0.3"])
    sizes = {"silos": 3, "rows": 6000, "steps": 200, "workers": 1}
    options = Options(*hosts, "demo", **sizes, base_port=find_free_base_port())
    deployment = prepare_deployment(tmp_path / "deployment", options)
    run_loopback(deployment, tmp_path, [("helper", "kill", 0)] * 2, timeout_seconds=240)
    history = History(deployment, read_entries([tmp_path / "records"]))
    violations = checks.find_violations(history, LIMITS)
    failed_checks = {check for check, messages in violations.items() if messages}
    assert failed_checks - set(checks.TIMING_CHECKS) == {checks.check_material}
    assert all("was sent" in message for message in violations[checks.check_material])


def assert_empty_standby_hides_no_weights(deployment, directory):
    """The standby has no log to replay, so the scan needs the other coordinator's weights."""
    deployment, host = copy.deepcopy(deployment), "127.0.0.2"
    deployment.nodes["helper.1"] = dataclasses.replace(deployment.nodes["helper"], name="helper.1")
    state_root = shutil.copytree(directory / "state" / host, directory / "standby-state")
    (state_root / "helper.1").mkdir()
    tensors = load_file(directory / "state" / "127.0.0.3" / "bank-01" / "model.safetensors")
    (state_root / "helper.1" / "weights").write_bytes(tensors["server.0.weight"].tobytes())
    collector.collect_host(deployment, host, state_root, directory / "standby-records")
    [scan] = find_entries(read_entries([directory / "standby-records"]), "scan", "helper.1")
    assert "pairs of weights" in " ".join(scan["findings"])


def assert_damaged_files_are_detected(state_root, copy_directory):
    shutil.copytree(state_root / "127.0.0.2" / "helper", copy_directory)
    with formats.open_database_copy(copy_directory) as database:
        record = [item for item in formats.decode_records(database) if item.kind == "step"][-1]
    paths = {
        name: copy_directory / "payloads" / digest.hex()
        for name, digest in record.payload_digests.items()
    }
    paths["state"].unlink()
    paths["gradient"].write_bytes(bytes(paths["gradient"].stat().st_size))
    expected = [f"`{name}` of record {record.index}" for name in ("gradient", "state")]
    assert sorted(formats.find_missing_payloads(copy_directory)) == expected

    database_path = copy_directory / "chain.sqlite"
    fields = msgspec.to_builtins(record, builtin_types=[bytes])
    for changed_fields, expected_text in [
        ([*fields, ACTIVATIONS.tobytes()], "documented format"),
        ([*fields[:9], list(range(100)), []], "one entry per silo"),
    ]:
        with closing(sqlite3.connect(database_path)) as database, database:
            encoding = msgspec.msgpack.encode(changed_fields)
            database.execute("UPDATE records SET record = ? WHERE record_index = 1", [encoding])
        assert expected_text in " ".join(leaks.LeakScanner([WEIGHTS]).scan_file(database_path))
    with closing(sqlite3.connect(database_path)) as database, database:
        database.execute("CREATE TABLE activations (words BLOB)")
    assert "'activations'" in " ".join(leaks.LeakScanner([WEIGHTS]).scan_file(database_path))

    silo_directory = state_root / "127.0.0.3" / "bank-01"
    model_path, result = silo_directory / "model.safetensors", product.read_result(silo_directory)
    with safe_open(model_path, "numpy") as model:
        metadata = model.metadata()
    tensors = load_file(model_path)
    save_file(tensors | {"server.0.bias": tensors["server.0.bias"] + 2**-40}, model_path, metadata)
    assert product.read_result(silo_directory)["file_digest"] != result["file_digest"]


def test_every_check_has_a_corruption():
    assert {check for check, _, _ in CORRUPTIONS} == set(checks.CHECKS)


@pytest.mark.parametrize("sum_bit_count", [48, 53, 60])
def test_formats_accept_a_narrow_step_of_release_0_3_0(sum_bit_count):
    digest = bytes(32)
    fields = [digest, 1, "step", 1, b"", digest, {}, [b"", b""], [1], [], [], 0, None, 0, None]
    record = msgspec.convert([*fields, sum_bit_count], formats.Record)
    assert record.sum_bit_count == sum_bit_count


def test_formats_accept_every_field_of_a_stored_term():
    stored_term = StoredTerm(3, True, True, 5, 4, 2, 1)
    term = msgspec.msgpack.decode(msgspec.msgpack.encode(stored_term), type=formats.Term)
    assert msgspec.structs.asdict(term) == stored_term._asdict()


def test_record_resumes_after_an_incomplete_line(tmp_path):
    writer = RecordWriter(tmp_path, "host")
    writer.append_entry("first")
    writer.path.write_bytes(writer.path.read_bytes() + b'{"version":1,"ti')
    RecordWriter(tmp_path, "host").append_entry("second")
    assert [entry["kind"] for entry in read_entries([tmp_path, tmp_path])] == ["first", "second"]


GENERATOR = np.random.default_rng(0)
WEIGHTS, ACTIVATIONS = GENERATOR.normal(size=(2, 1000))
RANDOM_BYTES = GENERATOR.bytes(100_000)
STORAGE_KEY = GENERATOR.bytes(32)


def encode_run_end(suffix=b"", **fields):
    run_end = {"type": "RunEnded", "record_hash": bytes(32), "step": 10**8, "is_final": True}
    return encode_checked([bytes(32), run_end | fields], suffix)


def encode_checked(value, suffix=b""):
    body = msgspec.msgpack.encode(value) + suffix
    return blake3.blake3(body).digest() + body


FILE_CASES = {
    "run-end": ("finished.v1", encode_run_end(), None),
    "run-end-field": ("finished.v1", encode_run_end(a=1), "unknown field"),
    "run-end-hash": ("finished.v1", encode_run_end(record_hash=bytes(36)), "length <= 32"),
    "run-end-suffix": ("finished.v1", encode_run_end(b"a"), "trailing"),
    "run-end-checksum": ("finished.v1", bytes(32) + encode_run_end()[32:], "checksum"),
    "run-end-size": ("finished.v1", encode_run_end(ACTIVATIONS.tobytes()), "at most 160"),
    "rewind": ("rewind.v1", bytes(32), "not a documented file"),
    "lock-size": ("state.lock", b"a", "expected 0"),
    "fingerprints": ("fingerprints.v1.log", b"abc\0\0" + b"0f" * 16 + b"\n", None),
    "fingerprints-words": ("fingerprints.v1.log", RANDOM_BYTES[:64], "not a fingerprint"),
    "key": ("payloads/a", RANDOM_BYTES + STORAGE_KEY, "storage key"),
    "key-text": ("output.log", STORAGE_KEY.hex().encode(), "storage key"),
    "masked": ("payloads/a", RANDOM_BYTES, None),
    "unsynced": ("payloads/a", RANDOM_BYTES + bytes(9000), None),
    "48-bits": (
        "payloads/a",
        (np.frombuffer(RANDOM_BYTES, np.uint64) >> 16).tobytes(),
        "uniform",
    ),
    "48-bit-mask": (
        "payloads/a",
        (
            (np.frombuffer(RANDOM_BYTES, np.uint64) >> 16).astype(np.int64)
            + np.resize(ACTIVATIONS * 2**48, len(RANDOM_BYTES) // 8).astype(np.int64)
        ).tobytes(),
        "uniform",
    ),
    "unmasked-narrow-sum": (
        "payloads/a",
        ((ACTIVATIONS * 2**36).astype(np.int64) % 2**48).tobytes(),
        "uniform",
    ),
    "float64": ("payloads/a", ACTIVATIONS.tobytes(), "uniform"),
    "fixed-point": ("payloads/a", (ACTIVATIONS * 2**16).astype(np.int64).tobytes(), "uniform"),
    "float32": ("payloads/a", RANDOM_BYTES + ACTIVATIONS.astype(np.float32).tobytes(), "uniform"),
    "unaligned": ("chain.sqlite", b"abc" + WEIGHTS[10:14].tobytes(), "pairs"),
    "text-values": ("events.jsonl", "a={} b={} c={}".format(*WEIGHTS[5:8]).encode(), "as text"),
    "text-array": ("output.log", json.dumps(ACTIVATIONS[:9].tolist()).encode(), "an array"),
    "ciphertext": ("encrypted-metrics/3", bytes(288) + bytes(range(144)) * 2, None),
    "metrics": ("encrypted-metrics/3", b'{"loss":0.25}'.ljust(288), "nor a ciphertext"),
    "unknown": ("dump.npy", b"", "not a documented file"),
}


@pytest.mark.parametrize("case", FILE_CASES)
def test_scanner_finds_planted_plaintext(tmp_path, case):
    name, content, expected_text = FILE_CASES[case]
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_bytes(content)
    findings = leaks.LeakScanner([WEIGHTS], [STORAGE_KEY]).scan_file(tmp_path / name)
    assert expected_text in " ".join(findings) if expected_text else findings == []


def test_scanner_accepts_statistics_without_a_pair_of_values(tmp_path):
    (path := tmp_path / "output.log").write_text("step 1 of 300 is committed")
    assert leaks.LeakScanner([np.zeros(1), np.ones(1)]).scan_file(path) == []
