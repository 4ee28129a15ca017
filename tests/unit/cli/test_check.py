"""The preflight check and its bound on the speed."""

import json
import re
import subprocess
import sys
from datetime import timedelta
from types import SimpleNamespace

import msgspec
import pytest

from duotrain import api
from duotrain.config.consortium import load_consortium
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.launcher.ports import reserve_addresses
from duotrain.monitoring.monitor import Monitor
from duotrain.net import probe
from duotrain.net.endpoint import Endpoint
from duotrain.net.probe import LinkMeasurement
from duotrain.preflight import checks
from duotrain.preflight.measurements import PartyMeasurement, read_measurement
from duotrain.preflight.throughput_estimate import OVERHEAD_FACTOR, StepPredictor
from duotrain.protocol.messages import FailedCheck
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME, FailedCheckFile
from duotrain.storage.state_directory import DirectoryLock
from duotrain.training.model import SplitModel
from duotrain.training.step_cost import measure_parameter_cost, measure_row_cost
from support.cluster_harness import create_workspace, wait_until, write_job

SILO_ARGUMENTS = [
    "--identity",
    "alpha",
    "--state-dir",
    "state",
    "--data",
    "data/bank-000.parquet",
    "--json",
    "--allow-gradient-sharing",
]


def get_results(outcome, expected_outcome):
    results = map(json.loads, outcome.stdout.splitlines())
    return {
        item["name"]: item["message"] for item in results if item["outcome"] == expected_outcome
    }


@pytest.fixture
def predict_speed(create_consortium, tmp_path):
    """Predict at north, which has a fast link. Each keyword argument is another party's link."""
    create_consortium()
    consortium = load_consortium(tmp_path / "consortium.toml")
    own = PartyMeasurement(
        party="north",
        job_hash="",
        row_count=None,
        links={"south": LinkMeasurement(0.001, 1e9, 1e9)},
    )

    def predict_job_speed(job, method=StepPredictor.compute_bound, **links_by_party):
        write_job(tmp_path / "job.toml", job)
        model = SplitModel(load_job(tmp_path / "job.toml"))
        others = {
            name: msgspec.structs.replace(own, party=name, links={"north": link})
            for name, link in links_by_party.items()
        }
        return method(StepPredictor(model, consortium, {"north": own, **others}, None))

    return predict_job_speed


def test_offline_check_passes(invoke, create_consortium, tmp_path):
    create_workspace(tmp_path)
    create_consortium()
    outcome = invoke("check", *SILO_ARGUMENTS, "--offline")
    assert outcome.exit_status == 0
    assert "400 rows" in get_results(outcome, "ok")["data"]
    assert (
        invoke(*["check", "--identity", "north", "--state-dir", "state", "--offline"]).exit_status
        == 0
    )


@pytest.mark.parametrize("identity", ["alpha", "north", "south"])
@pytest.mark.parametrize("is_corrupt", [False, True])
def test_stored_failed_range_check_is_reported_until_it_is_cleared(
    invoke, create_consortium, tmp_path, identity, is_corrupt
):
    create_workspace(tmp_path)
    create_consortium()
    (directory := tmp_path / "state").mkdir()
    DirectoryLock(directory).release()
    file = FailedCheckFile(directory, Monitor(identity, "silo", directory, 20))
    file.record_failure(FailedCheck(3, "a weight is too large"), "beta")
    if is_corrupt:
        (directory / FAILED_CHECK_FILE_NAME).write_bytes(b"x")
    server_arguments = ["--identity", identity, "--state-dir", "state", "--json"]
    command = "check", "--offline", *(SILO_ARGUMENTS if identity == "alpha" else server_arguments)
    outcome = invoke(*command)
    assert "these checks failed: range check;" in outcome.get_error()
    message = get_results(outcome, "failed")["range check"]
    assert ("file is corrupt" if is_corrupt else "a weight is too large") in message
    assert "duotrain clear-failure" in message
    assert invoke("clear-failure", "state").exit_status == 0
    assert invoke(*command).exit_status == 0


def test_independent_failures_are_all_reported(invoke, create_consortium, tmp_path, monkeypatch):
    create_workspace(tmp_path, job={"data": {"label": "chargeback"}})
    monkeypatch.setattr(checks, "DISK_RESERVE_BYTES", 10**18)
    monkeypatch.setattr(checks, "EXPIRY_WARNING_PERIOD", timedelta(days=1000))
    with reserve_addresses(4) as addresses:
        create_consortium(addresses)
        outcome = invoke("check", *SILO_ARGUMENTS)
    failures = get_results(outcome, "failed")
    assert "chargeback" in failures["data"]
    assert "free space" in failures["disk"]
    assert "firewalls" in failures["link"]
    assert "--rotate" in get_results(outcome, "warning")["certificates"]
    assert "data, disk, link" in outcome.get_error()


def test_identity_that_the_consortium_does_not_list_fails(invoke, create_consortium, tmp_path):
    create_workspace(tmp_path)
    create_consortium()
    invoke("keygen", "alpha", "--identity", "other")
    outcome = invoke(*["check", "--identity", "other", "--state-dir", "state", "--json"])
    assert "lists no certificate" in get_results(outcome, "failed")["identity"]


@pytest.mark.parametrize(
    "job",
    [
        {},
        {"model": {"silo": []}, "training": {"optimizer": {"type": "adam"}, "max_grad_norm": 1.0}},
        {"model": {"silo": [{"type": "linear", "out_features": 1}], "server": []}},
    ],
    ids=["split", "no-silo-layers", "no-server-layers"],
)
@pytest.mark.parametrize(
    ("slow_party", "link", "resource"),
    [
        ("beta", LinkMeasurement(0.001, 100, 1e9), "uplink"),
        ("alpha", LinkMeasurement(5.0, 1e9, 1e9), "latency"),
        ("south", LinkMeasurement(0.001, 1e9, 100), "link"),
    ],
)
def test_prediction_names_the_slow_party(predict_speed, job, slow_party, link, resource):
    baseline, estimate = predict_speed(job), predict_speed(job, **{slow_party: link})
    if resource == "latency" and job.get("model") == {"silo": []}:
        assert estimate == baseline  # A streamed step waits for no bank's round trip.
        return
    assert (estimate.party, estimate.resource) == (slow_party, resource)
    assert estimate.seconds > baseline.seconds


@pytest.mark.parametrize(
    ("model", "expected_count"),
    [
        ({}, 2),
        ({"server": [{"type": "linear", "out_features": 1}]}, 3),
        ({"silo": []}, 0),  # It is streamed.
        ({"silo": [{"type": "linear", "out_features": 1}], "server": []}, 1),
    ],
    ids=["fused", "not-fused", "no-silo-layers", "no-server-layers"],
)
def test_prediction_counts_a_silos_round_trips(predict_speed, model, expected_count):
    estimate = predict_speed({"model": model}, alpha=LinkMeasurement(60.0, 1e9, 1e9))
    assert estimate.seconds / 60 == pytest.approx(expected_count, abs=0.01)


def test_prediction_overlaps_the_server_update_with_a_distant_silo(predict_speed):
    def compute_adam_slowdown(silo_round_trip_seconds):
        links = {
            "south": LinkMeasurement(1.0, 1e9, 1e9),
            "alpha": LinkMeasurement(silo_round_trip_seconds, 1e9, 1e9),
        }
        adam = predict_speed({"training": {"optimizer": {"type": "adam"}}}, **links)
        return adam.seconds / predict_speed({}, **links).seconds

    assert compute_adam_slowdown(0.001) > 1.3
    assert compute_adam_slowdown(20.0) == pytest.approx(1, abs=0.01)


def test_estimate_adds_a_silos_transfers_to_its_round_trips(predict_speed):
    def estimate_step(round_trip_seconds, rate):
        link = LinkMeasurement(round_trip_seconds, 1e9, rate)
        return predict_speed({}, StepPredictor.estimate_step, alpha=link)

    transfer_seconds = predict_speed({}, alpha=LinkMeasurement(0.0, 1e9, 100)).seconds
    estimate = estimate_step(transfer_seconds / 2, 100)
    assert (estimate.party, estimate.resource) == ("alpha", "link and latency")
    assert estimate.seconds == pytest.approx(OVERHEAD_FACTOR * 2 * transfer_seconds, rel=0.01)


def test_estimate_of_a_streamed_job_has_no_silo_chain(predict_speed):
    job, link = {"model": {"silo": []}}, LinkMeasurement(60.0, 1e6, 1e9)
    bound = predict_speed(job, alpha=link)
    estimate = predict_speed(job, StepPredictor.estimate_step, alpha=link)
    assert estimate == bound._replace(seconds=OVERHEAD_FACTOR * bound.seconds)


def test_check_predicts_the_refusal_of_a_warm_start(invoke, create_consortium, tmp_path):
    create_workspace(tmp_path, job={"data": {"validation_fraction": 0.1}})
    create_consortium()
    (tmp_path / "data/bank-000.parquet").rename(tmp_path / "data/alpha.parquet")
    invoke("reference", "job.toml", "--data-dir", "data", "--output-dir", "out")

    def find_failure(fraction, data_name, *options):
        model = {"warm_start": "out/model.safetensors"}
        write_job(
            tmp_path / "job.toml", {"data": {"validation_fraction": fraction}, "model": model}
        )
        data_option = "--data", f"data/{data_name}.parquet"
        outcome = invoke("check", *SILO_ARGUMENTS, *data_option, "--offline", *options)
        return get_results(outcome, "failed").get("data")

    assert find_failure(0.1, "alpha") is None
    assert "exceeds the file's 0.1" in find_failure(0.2, "alpha")
    assert find_failure(0.1, "bank-001") is None
    assert find_failure(0.0, "bank-001") is None


@pytest.mark.parametrize("optimizer", ["sgd", "adam"])
def test_dry_run_counts_most_bytes_of_a_real_step_and_no_more(tmp_path, optimizer):
    layers = [{"type": "linear", "out_features": 256}, {"type": "relu"}]
    job = {
        "model": {"server": [*layers, {"type": "linear", "out_features": 1}]},
        "training": {"steps": 2, "optimizer": {"type": optimizer}},
    }
    create_workspace(tmp_path, job=job)
    api.train_local(tmp_path / "job.toml", tmp_path / "data", tmp_path / "run")
    entry = json.loads((tmp_path / "run/orchestrator/timing.jsonl").read_text().splitlines()[-1])
    model = SplitModel(load_job(tmp_path / "job.toml"))
    byte_count = model.job.training.batch_size * measure_row_cost(model).peer_bytes
    byte_count += model.server.layout.size * measure_parameter_cost(model).peer_bytes
    assert 0.6 < byte_count / entry["bytes_by_link"]["between_servers"] <= 1


def test_version_1_measurement_is_read(create_consortium, tmp_path):
    create_workspace(tmp_path)
    create_consortium()
    job_hash = get_job_hash(load_job(tmp_path / "job.toml"))
    link = LinkMeasurement(0.02, 1e8, 2e8)
    content = {"version": 1, "party": "beta", "job_hash": job_hash.hex(), "row_count": 150}
    content |= {"core_count": 4, "products_per_second": 1e10, "fsync_seconds": 0.001}
    (tmp_path / "beta.json").write_bytes(msgspec.json.encode(content | {"links": {"north": link}}))
    consortium = load_consortium(tmp_path / "consortium.toml")
    measurement = read_measurement(tmp_path / "beta.json", job_hash, consortium)
    assert (measurement.row_count, measurement.links) == (150, {"north": link})


def test_server_check_names_an_unreachable_sibling(invoke, create_consortium, tmp_path):
    create_workspace(tmp_path)
    create_consortium()
    (tmp_path / "consortium.toml").unlink()
    with reserve_addresses(6) as addresses:
        north, south = (",".join(map(str, addresses[index::2])) for index in range(2))
        certificates = [f"{name}/certificate.pem" for name in ("north", "south", "alpha")]
        invoke(
            "consortium", *certificates, f"--orchestrator=north={north}", f"--helper=south={south}"
        )
        worker = [sys.executable, "-m", "duotrain", "worker", "--identity=north", "--state-dir=w0"]
        with subprocess.Popen(worker) as process:
            try:
                wait_until((tmp_path / "w0/status.json").exists, "worker 0 has started")
                outcome = invoke("check", "--identity=north", "--state-dir=state", "--wait=1")
            finally:
                process.terminate()
    assert re.search(r"ok +link +north worker 0 at", outcome.stdout)
    assert re.search(r"failed +link +north worker 1: .*firewalls", outcome.stdout)


def test_rates_are_measured_once_per_host(invoke, create_consortium, tmp_path, monkeypatch):
    """On a slow link, each measurement takes over 2 s, and a round trip only milliseconds."""
    create_workspace(tmp_path)
    create_consortium(["127.0.0.2:1", "127.0.0.2:2", "127.0.0.3:1", "127.0.0.4:1"])
    measured_hosts = []

    async def time_exchange(host, upload_bytes, download_bytes):
        if upload_bytes:
            measured_hosts.append(host.name)
        return 1.0 if upload_bytes or download_bytes else 0.01

    async def open_connection(endpoint, address, expected_name, is_probe):
        return SimpleNamespace(name=address.host, close=lambda: None)

    monkeypatch.setattr(probe, "_time_exchange", time_exchange)
    monkeypatch.setattr(Endpoint, "_open_connection", open_connection)
    outcome = invoke("check", *SILO_ARGUMENTS, "--save", "alpha.json")
    assert measured_hosts == ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    assert outcome.stdout.count("round trip 10.0 ms") == 4
    links = json.loads((tmp_path / "alpha.json").read_text())["links"]
    assert links["north"] == links["south"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server keeps a rotation's sums")
def test_server_needs_under_2_gb_of_disk_for_32_million_sparse_parameters(
    invoke, create_consortium, tmp_path, monkeypatch
):
    merchant = {"buckets": 2_000_000, "embedding_dim": 16, "sparse": True}
    training = {"batch_size": 4096, "steps": 10_000, "optimizer": {"type": "adam"}}
    job = {"data": {"categorical": {"merchant": merchant}}, "training": training}
    create_workspace(tmp_path, job=job)
    create_consortium()
    monkeypatch.setattr(checks, "DISK_RESERVE_BYTES", 0)
    outcome = invoke("check", "--identity", "north", "--state-dir", "state", "--offline")
    assert float(re.findall(r"about ([\d.]+) GB needed", outcome.stdout)[0]) < 2


def test_disk_estimate_counts_the_exports_since_the_last_checkpoint(
    invoke, create_consortium, tmp_path
):
    """Each export keeps at least a word for each of 2^17 server weights, or 1.05 MB."""
    layers = [{"type": "linear", "out_features": count} for count in (512, 256, 1)]
    training = {"steps": 1000, "checkpoint_interval": 1000, "export_interval": 1}
    create_workspace(tmp_path, job={"model": {"server": layers}, "training": training})
    create_consortium()
    outcome = invoke("check", "--identity", "north", "--state-dir", "state", "--offline")
    assert float(re.findall(r"about ([\d.]+) GB needed", outcome.stdout + outcome.stderr)[0]) > 1


def test_disk_estimate_of_a_bank_counts_its_dense_parameters(invoke, create_consortium, tmp_path):
    """Its model and continuation files have four words for each of 8 million parameters."""
    merchant = {"buckets": 1_000_000, "embedding_dim": 8}
    training = {"optimizer": {"type": "adam"}}
    job = {"data": {"categorical": {"merchant": merchant}}, "training": training}
    create_workspace(tmp_path, job=job)
    create_consortium()
    outcome = invoke("check", *SILO_ARGUMENTS, "--offline")
    assert float(re.findall(r"about ([\d.]+) GB needed", outcome.stdout)[0]) > 0.26


def test_disk_estimate_counts_the_validations_that_are_not_stored_yet(
    invoke, create_consortium, tmp_path
):
    """Each of the 100 validations keeps 16.8 MB."""
    model = {"server": [{"type": "linear", "out_features": 128}], "loss": {"type": "cross_entropy"}}
    job = {"model": model, "training": {"steps": 1000}, "validation": {"interval": 10}}
    create_workspace(tmp_path, job=job)
    create_consortium()

    def read_needed_gigabytes():
        outcome = invoke("check", "--identity", "north", "--state-dir", "state", "--offline")
        return float(re.findall(r"about ([\d.]+) GB needed", outcome.stdout + outcome.stderr)[0])

    assert read_needed_gigabytes() == 1.8
    (tmp_path / "state/payloads").mkdir()
    with (tmp_path / "state/payloads" / ("0" * 64)).open("wb") as file:
        file.truncate(10**9)
    assert read_needed_gigabytes() == 0.8
