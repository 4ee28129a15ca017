"""The monitor, its files, its HTTP endpoint and their interpretation by `status`."""

import asyncio
import contextlib
import http.client
import json
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from duotrain.errors import ConfigError, RangeError
from duotrain.inspection.status import get_party_status
from duotrain.inspection.timing import get_step_timing
from duotrain.launcher.ports import reserve_addresses
from duotrain.monitoring import metrics_server, status_files
from duotrain.monitoring import monitor as monitor_module
from duotrain.monitoring.monitor import Monitor
from duotrain.monitoring.status_files import (
    EVENTS_FILE,
    STATUS_FILE,
    read_json_lines,
    read_node_status,
)
from support.cluster_harness import wait_until


def run_with_monitor(directory, function, metrics_address=None):
    async def run_function():
        async with Monitor(
            "north", "orchestrator", directory, 10, metrics_address, 0.01
        ) as monitor:
            function(monitor)

    asyncio.run(run_function())


def send_request(address, path):
    connection = http.client.HTTPConnection(*address)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def test_status_names_late_parties_and_the_log_records_the_stall(tmp_path, monkeypatch):
    monkeypatch.setattr(monitor_module, "MIN_STALL_SECONDS", 0)

    def wait_for_two_banks(monitor):
        monitor.set_state("training")
        monitor.record_commit(1)
        monitor.set_state("waiting", ["beta"])
        first_start = monitor.get_status().waiting_since["beta"]
        monitor.set_state("waiting", ["alpha", "beta"])
        assert monitor.get_status().waiting_since["beta"] == first_start
        wait_until(
            lambda: read_node_status(tmp_path) and len(get_party_status(tmp_path).waiting_for) == 2,
            "status with two late parties",
        )
        status = get_party_status(tmp_path)
        assert (status.state, status.waiting_for) == ("waiting", ["alpha", "beta"])
        assert status.waiting_seconds["beta"] >= status.waiting_seconds["alpha"]
        monitor.set_state("training")

    run_with_monitor(tmp_path, wait_for_two_banks)
    events = read_json_lines(tmp_path / EVENTS_FILE)
    assert [event["party"] for event in events if event["event"] == "stall"] == ["alpha", "beta"]
    assert get_party_status(tmp_path).state == "finished"


@pytest.mark.parametrize(
    ("error", "state", "detail"),
    [
        (RangeError("server.0 overflowed"), "failed", "server.0 overflowed"),
        (ValueError("0.8125"), "failed", "internal error (ValueError)"),
        (asyncio.CancelledError(), "stopped", ""),
    ],
)
def test_final_state_follows_the_exception(tmp_path, error, state, detail):
    def raise_error(monitor):
        raise error

    with pytest.raises(type(error)):
        run_with_monitor(tmp_path, raise_error)
    status = get_party_status(tmp_path)
    assert (status.state, status.detail) == (state, detail)


def test_status_of_a_dead_process_is_stopped(tmp_path):
    run_with_monitor(tmp_path, lambda monitor: monitor.record_commit(4))
    with subprocess.Popen([sys.executable, "-c", ""]) as process:
        pass
    stale = msgspec.structs.replace(
        read_node_status(tmp_path), state="training", process_id=process.pid, steps_per_minute=9.0
    )
    (tmp_path / STATUS_FILE).write_bytes(msgspec.json.encode(stale))
    status = get_party_status(tmp_path)
    assert (status.state, status.committed_step, status.steps_per_minute) == ("stopped", 4, 0)


def test_node_continues_on_a_full_disk(tmp_path):
    for name in (EVENTS_FILE, f"{STATUS_FILE}.tmp"):
        (tmp_path / name).symlink_to("/dev/full")

    def commit_then_free_space(monitor):
        monitor.record_timing(1, {"commit": 0.1}, {"between_servers": 8}, 3)
        wait_until(lambda: get_step_timing(tmp_path), "write after the failed ones")
        (tmp_path / f"{STATUS_FILE}.tmp").unlink()
        monitor.record_commit(1)

    run_with_monitor(tmp_path, commit_then_free_space)
    assert get_party_status(tmp_path).committed_step == 1


def test_event_file_is_bounded_skips_torn_lines_and_omits_arrays(tmp_path, monkeypatch):
    monkeypatch.setattr(status_files, "MAX_FILE_BYTES", 1000)
    path = tmp_path / EVENTS_FILE
    for index in range(500):
        status_files.append_json_lines(path, [{"index": np.int64(index), "value": np.ones(2)}])
    with path.open("ab") as file:
        file.write(b'{"index": 5')
    assert sum(file.stat().st_size for file in tmp_path.iterdir()) < 2100
    assert read_json_lines(path)[-1] == {"index": 499, "value": "<ndarray>"}


@pytest.mark.parametrize(
    ("label", "table_header"), [("phase", "| Phase | Ends"), ("link", "| Link | Traffic")]
)
def test_each_timing_counter_is_zero_before_the_first_step(tmp_path, label, table_header):
    page = (Path(__file__).parents[3] / "docs" / "monitoring.md").read_text(encoding="utf-8")
    table = page.partition(table_header)[2].partition("\n\n")[0]
    names = re.findall(r"\w+", " ".join(re.findall(r"^\| ([^|]+)", table, re.MULTILINE)))
    assert names

    def check_counters(monitor):
        families = text_string_to_metric_families(send_request(address, "/metrics")[1])
        samples = {
            s.labels[label]: s.value for f in families for s in f.samples if label in s.labels
        }
        assert samples == dict.fromkeys(names, 0)

    with reserve_addresses(1) as (address,):
        run_with_monitor(tmp_path, check_counters, address)


def test_endpoint_serves_metrics_and_health(tmp_path, monkeypatch):
    def send_requests(monitor):
        monitor.record_commit(3)
        for step in (2, 3):
            monitor.record_timing(step, {"commit": 0.25}, {"between_servers": 100}, 7)
        monitor.set_state("waiting", ['a "quoted" bank'])
        families = text_string_to_metric_families(send_request(address, "/metrics")[1])
        samples = {(s.name, *s.labels.values()): s.value for f in families for s in f.samples}
        assert samples["duotrain_committed_step",] == 3
        assert samples["duotrain_uncopied_records",] == 0
        assert samples["duotrain_link_bytes_total", "between_servers"] == 200
        assert samples["duotrain_state", "waiting"] == 1
        page = (Path(__file__).parents[3] / "docs" / "monitoring.md").read_text(encoding="utf-8")
        table = page.partition("| `event` | Fields")[2].partition("\n\n")[0]
        event_names = {key[1] for key in samples if key[0] == "duotrain_events_total"}
        assert event_names == set(re.findall(r"^\| `(\w+)`", table, re.MULTILINE))
        assert samples["duotrain_events_total", "refusal"] == 0
        with contextlib.closing(http.client.HTTPConnection(*address)) as connection:
            connection.request("HEAD", "/health")
            assert connection.getresponse().status == 200
        assert ("duotrain_waiting_seconds", 'a "quoted" bank') in samples
        assert send_request(address, "/health")[0] == 200
        monkeypatch.setattr(metrics_server, "MAX_HEALTHY_WAIT_SECONDS", 0)
        status_code, body = send_request(address, "/health")
        assert (status_code, json.loads(body)["waiting_for"]) == (503, ['a "quoted" bank'])
        assert send_request(address, "/status.json")[0] == 404
        with pytest.raises(ConfigError, match="--metrics"):
            metrics_server.serve_metrics(monitor.get_status, monitor.totals, address).__enter__()

    with reserve_addresses(1) as (address,):
        run_with_monitor(tmp_path, send_requests, address)
    assert get_step_timing(tmp_path).seconds_by_phase == {"commit": 0.25}


@pytest.mark.parametrize(
    ("error_type", "expected_types"), [(BrokenPipeError, []), (ValueError, ["ValueError"])]
)
def test_error_in_a_request_prints_no_message(
    tmp_path, monkeypatch, capsys, error_type, expected_types
):
    def raise_error(status):
        raise error_type("protected-value")

    def request_health(monitor):
        with pytest.raises(http.client.RemoteDisconnected):
            send_request(address, "/health")

    monkeypatch.setattr(metrics_server, "is_healthy", raise_error)
    with reserve_addresses(1) as (address,):
        run_with_monitor(tmp_path, request_health, address)
    output = capsys.readouterr().err
    assert "protected-value" not in output
    assert [line.split()[1] for line in output.splitlines()] == expected_types


def test_metrics_client_is_dropped_close_to_the_limit_on_open_files(tmp_path, monkeypatch):
    def request_health(monitor):
        assert send_request(address, "/health")[0] == 200
        monkeypatch.setattr("duotrain.net.listener.RESERVED_FILE_COUNT", 2**62)
        with pytest.raises(ConnectionError):
            send_request(address, "/health")

    with reserve_addresses(1) as (address,):
        run_with_monitor(tmp_path, request_health, address)


def test_dropped_attempt_count_survives_an_empty_status(tmp_path):
    """A power loss can leave status.json empty."""
    for expected_count in 1, 2, 3:
        run_with_monitor(tmp_path, lambda monitor: monitor.record_dropped_attempt(b"id", "step", 1))
        assert read_node_status(tmp_path).dropped_attempt_count == expected_count
        (tmp_path / STATUS_FILE).write_bytes(b"")
