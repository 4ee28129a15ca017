"""`verify --distributed`, `verify` with a server's state directory, and a bank's refusals."""

import json
import os
import shutil
import signal
import subprocess
import sys
from datetime import date, timedelta
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster.compatibility.archives import extract_run
from duotrain import api
from duotrain.cli.main import run_command
from duotrain.config.consortium import Silo, load_consortium, write_consortium
from duotrain.errors import DuotrainError
from duotrain.model_file import MODEL_FILE_NAME, read_model, save_model
from duotrain.monitoring.status_files import read_node_status
from duotrain.net.identities.identity import rotate_certificate
from duotrain.verification.replay import Outputs
from duotrain.verification.result import get_verification_directory, read_result
from support.cluster_harness import (
    TIMEOUT_SECONDS,
    create_table,
    create_workspace,
    run_cli,
    wait_until,
    write_job,
    write_silos,
)

pytestmark = pytest.mark.cluster

SILO = "bank-000"


@pytest.fixture(scope="module")
def trained_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trained")
    create_workspace(directory, (90, 60)).run_cluster()
    return directory


@pytest.fixture
def workspace(trained_directory, tmp_path):
    shutil.copytree(trained_directory / "run", tmp_path / "run")
    return create_workspace(tmp_path, (90, 60))


def verify_distributed(workspace):
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    return api.verify_distributed(*paths)


def list_bank_arguments(workspace, has_consent=True):
    run = workspace.run_directory
    return [
        *("silo", "--verify", "--job", workspace.job_path, "--consortium", run / "consortium.toml"),
        *("--identity", run / "identities" / SILO, "--state-dir", run / SILO),
        *("--data", workspace.data_directory / f"{SILO}.parquet"),
        *["--allow-gradient-sharing"] * has_consent,
    ]


def run_bank(workspace, has_consent=True):
    """Return the error of a bank that refuses to verify."""
    process = run_cli(*list_bank_arguments(workspace, has_consent))
    assert process.returncode == 2
    return process.stderr.splitlines()[-1]


def change_mean(path):
    model = read_model(path)
    model.statistics.mean[1] += 1
    save_model(path, model)


def test_command_passes_only_while_every_model_file_is_the_replay(workspace):
    arguments = "verify", *workspace.get_arguments(), "--distributed"
    process = run_cli(*arguments)
    assert process.returncode == 0, process.stderr
    assert process.stdout.count(workspace.compute_reference_digest()) == 2
    assert run_command(["audit", "--run-dir", str(workspace.run_directory)]) == 0

    change_mean(workspace.run_directory / "bank-001" / MODEL_FILE_NAME)
    process = run_cli(*arguments)
    assert process.returncode == 2
    assert process.stdout.startswith(f"{SILO}: passed\nbank-001: failed (the statistics of f0 ")
    assert process.stderr.splitlines()[-1].startswith("error: the verification failed at bank-001")


def test_bank_with_other_data_sends_no_term(workspace):
    write_silos(workspace.data_directory, create_table(150, seed=1), (90, 60))
    with pytest.raises(DuotrainError, match="differs from the data that the run began with"):
        verify_distributed(workspace)
    results = [read_result(workspace.run_directory / name) for name in (SILO, "bank-001")]
    assert {result.state for result in results if result} == {"incomplete"}


def test_refused_repetition_keeps_the_passes(workspace):
    verify_distributed(workspace)
    write_silos(workspace.data_directory, create_table(150, seed=1), (90, 60))
    with pytest.raises(DuotrainError, match="differs from the data that the run began with"):
        verify_distributed(workspace)
    arguments = "audit", "--run-dir", str(workspace.run_directory), "--require-verification"
    assert run_command(arguments) == 0


def test_expired_certificate_is_refused_until_the_run_renews_it(workspace):
    path, identities = (workspace.run_directory / x for x in ("consortium.toml", "identities"))
    certificate = rotate_certificate(identities / SILO, timedelta(seconds=-60)).certificate
    consortium = load_consortium(path)
    silos = Silo(SILO, (certificate,)), *consortium.silos[1:]
    write_consortium(path, msgspec.structs.replace(consortium, silos=silos))
    with pytest.raises(DuotrainError, match=f"the certificate of {SILO} has expired"):
        verify_distributed(workspace)
    workspace.run_cluster()
    assert {result.state for result in verify_distributed(workspace)} == {"passed"}


def test_function_refuses_a_run_directory_with_another_model(workspace):
    change_mean(workspace.run_directory / MODEL_FILE_NAME)
    with pytest.raises(DuotrainError, match="is not the model that the banks have verified"):
        verify_distributed(workspace)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_stopped_bank_does_not_exit_with_0(workspace, signal_number):
    with subprocess.Popen(
        [sys.executable, "-m", "duotrain", *list_bank_arguments(workspace)]
    ) as bank:
        try:
            wait_until(lambda: read_result(workspace.run_directory / SILO), "result")
        finally:
            bank.send_signal(signal_number)
    assert bank.returncode == 128 + signal_number


@pytest.mark.parametrize("content", ["", '{"validation": {"loss": 0.1}}'])
def test_bank_with_a_damaged_result_file_signs_nothing(workspace, content):
    path = workspace.run_directory / SILO / "result.json"
    path.write_text(content and json.dumps(json.loads(path.read_text()) | json.loads(content)))
    assert "result.json is missing, or" in run_bank(workspace)
    assert read_result(path.parent) is None


def test_bank_with_other_module_code_signs_nothing(tmp_path, monkeypatch):
    workspace = extract_run("d26514a/module", tmp_path)
    source = (Path(__file__).parents[2] / "stored_modules.py").read_text()
    (tmp_path / "stored_modules.py").write_text(source.replace("torch.relu", "torch.abs"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    assert "install the version that the run used" in run_bank(workspace)
    assert read_result(workspace.run_directory / SILO) is None


def create_typed_workspace(directory, cells):
    job = {"data": {"categorical": {"merchant": {"buckets": 8}}}}
    table = (
        create_table(150).drop_columns("merchant").append_column("merchant", pa.array(cells * 50))
    )
    return create_workspace(directory, (90, 60), job, table)


def test_types_of_a_converted_file_are_no_difference(tmp_path):
    days = [date(2024, 3, day) for day in (1, 2, 3)]
    workspace = create_typed_workspace(tmp_path, [f"{day:%Y%m%d}" for day in days])
    workspace.run_cluster()
    create_typed_workspace(tmp_path, days)
    assert {result.state for result in verify_distributed(workspace)} == {"passed"}
    directory = workspace.run_directory / SILO
    for path, form in (directory, "compact_date"), (get_verification_directory(directory), "date"):
        assert read_model(path / MODEL_FILE_NAME).statistics.column_forms == (("merchant", form),)


def convert_merchant_column(workspace, cells):
    path = workspace.data_directory / f"{SILO}.parquet"
    table = pq.read_table(path).drop_columns("merchant")
    pq.write_table(table.append_column("merchant", pa.array(cells * 30)), path)


def assert_verifications_pass(workspace):
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    assert run_command(["verify", *map(str, workspace.get_arguments())]) == 0
    assert {result.state for result in api.verify_distributed(*paths)} == {"passed"}


def test_converted_file_without_its_leading_zeros_is_verified(tmp_path):
    workspace = create_typed_workspace(tmp_path, ["0742", "0763", "5411"])
    workspace.run_cluster()
    convert_merchant_column(workspace, [742, 763, 5411])
    assert_verifications_pass(workspace)


def test_warm_start_is_verified_with_a_converted_file_that_needs_no_key_format(tmp_path):
    days = [date(2024, 3, day) for day in (1, 2, 5)]
    workspace = create_typed_workspace(tmp_path, [f"{day:%d.%m.%Y}" for day in days])
    for name in SILO, "bank-001":
        path = workspace.data_directory / f"{name}.parquet.toml"
        path.write_text('date_formats.merchant = "%d.%m.%Y"')
    job = {"data": {"split_key": "merchant", "validation_fraction": 0.5}}
    write_job(workspace.job_path, job)
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "first")
    write_job(workspace.job_path, job | {"model": {"warm_start": "first/model.safetensors"}})
    workspace.run_cluster()
    convert_merchant_column(workspace, days)
    (workspace.data_directory / f"{SILO}.parquet.toml").unlink()
    assert_verifications_pass(workspace)


def test_other_refused_cells_give_no_pass_and_no_false_failure(tmp_path):
    """The same forms result if a server alters them in the setup's sum."""
    seconds = [30, 60, 90]
    workspace = create_typed_workspace(tmp_path, seconds)
    workspace.run_cluster()
    paths = workspace.job_path, workspace.data_directory, workspace.run_directory
    create_typed_workspace(tmp_path, [timedelta(seconds=x) for x in seconds])
    assert api.verify_run(*paths).differing_columns == ("merchant",)
    with pytest.raises(DuotrainError, match="the cell forms of merchant differ"):
        verify_distributed(workspace)
    states = {read_result(workspace.run_directory / name).state for name in (SILO, "bank-001")}
    assert states == {"incomplete"}
    create_typed_workspace(tmp_path, seconds)
    assert {result.state for result in verify_distributed(workspace)} == {"passed"}


def test_audit_knows_the_party_of_a_directory_without_a_status(workspace, tmp_path, capsys):
    """A power loss can leave status.json empty. The copy has no local run around it."""
    directory = shutil.copytree(workspace.run_directory / SILO, tmp_path / "copies" / "state")
    (directory / "status.json").write_bytes(b"")
    assert run_command(["audit", str(directory)]) == 0
    assert f"State directory: {SILO}\n" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("has_consent", "expected_text"),
    [(False, "pass --allow-gradient-sharing"), (True, "has no released model")],
)
def test_bank_needs_consent_and_a_model(workspace, has_consent, expected_text):
    run = workspace.run_directory
    (run / SILO / MODEL_FILE_NAME).unlink()
    assert expected_text in run_bank(workspace, has_consent)
    assert not (get_verification_directory(run / SILO) / "verification.json").exists()


def test_bank_refuses_to_compute_the_model_of_a_trial_run(workspace):
    write_job(
        workspace.job_path, {"data": {"validation_fraction": 0.1}, "training": {"trial": True}}
    )
    assert "a trial run has no model to verify" in run_bank(workspace, has_consent=True)


def test_early_stop_must_follow_from_the_replay(workspace):
    model = read_model(workspace.run_directory / MODEL_FILE_NAME)
    stopped, continuing = Outputs(model, {}, True), Outputs(model, {}, False)
    assert "stopped early" in stopped.describe_difference(continuing)
    assert stopped.describe_difference(stopped) is None


def test_central_replay_accepts_a_server_state_directory(workspace, tmp_path, capsys):
    def run_verify(directory, *options):
        arguments = *workspace.get_arguments()[:-1], directory, *options
        return run_command(["verify", *map(str, arguments)])

    assert run_verify(workspace.run_directory / "helper") == 0
    copy = shutil.copytree(workspace.run_directory / "helper", tmp_path / "server")
    model_path = workspace.run_directory / SILO / MODEL_FILE_NAME
    assert run_verify(copy) == 2
    assert "with --model" in capsys.readouterr().err
    assert run_verify(copy, "--model", model_path) == 0
    change_mean(model_path)
    assert run_verify(copy, "--model", model_path) == 2


@pytest.mark.parametrize(
    "name",
    [
        "2c5c32f/categorical",
        "6bd944d/adam_deferred",
        "d26514a/holdout_warm_start",
        "d26514a/module",
        "d26514a/server_only_rewound",
    ],
)
def test_run_of_an_earlier_release_passes(tmp_path, monkeypatch, name):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    results = verify_distributed(extract_run(name, tmp_path))
    assert {(result.state, result.reason) for result in results} == {("passed", "")}


def test_stopped_bank_with_a_stored_failure_keeps_it_and_does_not_exit_with_0(workspace):
    change_mean((directory := workspace.run_directory / SILO) / MODEL_FILE_NAME)
    assert verify_distributed(workspace)[0].state == "failed"
    command = [sys.executable, "-m", "duotrain", *list_bank_arguments(workspace)]
    with subprocess.Popen(command) as bank:

        def is_connecting():
            status = read_node_status(get_verification_directory(directory))
            return status and (status.process_id, status.state) == (bank.pid, "connecting")

        try:
            wait_until(is_connecting, "start of the bank")
        finally:
            bank.terminate()
    assert (bank.returncode, read_result(directory).state) == (128 + signal.SIGTERM, "failed")
    write_silos(workspace.data_directory, create_table(150, seed=1), (90, 60))
    with pytest.raises(DuotrainError, match="differs from the data that the run began with"):
        verify_distributed(workspace)
    assert read_result(directory).state == "failed"


def test_passed_bank_that_exits_before_both_servers_start_can_join_them(workspace):
    assert {result.state for result in verify_distributed(workspace)} == {"passed"}
    run, other_name = workspace.run_directory, "bank-001"
    (get_verification_directory(run / other_name) / "verification.json").unlink()
    arguments = [str(item) for item in list_bank_arguments(workspace)]
    assert run_cli(*arguments, "--linger", "0.2").returncode == 0
    commands = [[item.replace(SILO, other_name) for item in arguments]]
    for name in "orchestrator", "helper":
        paths = "--identity", run / "identities" / name, "--state-dir", run / name
        commands.append([name, *arguments[1:6], *paths])

    def is_waiting_for_bank():
        status = read_node_status(get_verification_directory(run / "orchestrator"))
        return status and status.process_id == nodes[1].pid and list(status.waiting_since) == [SILO]

    nodes = [subprocess.Popen([sys.executable, "-m", "duotrain", *item]) for item in commands]
    try:
        wait_until(is_waiting_for_bank, "wait for the passed bank")
        assert run_cli(*arguments, "--linger", "60").returncode == 0
        assert [node.wait(TIMEOUT_SECONDS) for node in nodes] == [0] * 3
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    assert read_result(run / other_name).state == "passed"


def test_central_replay_accepts_the_types_of_a_converted_file(tmp_path):
    days = [date(2024, 3, day) for day in (1, 2, 3)]
    workspace = create_typed_workspace(tmp_path, [f"{day:%Y%m%d}" for day in days])
    workspace.run_cluster()
    convert_merchant_column(workspace, days)
    assert_verifications_pass(workspace)


def test_bank_without_its_result_file_signs_nothing(workspace):
    (workspace.run_directory / SILO / "result.json").unlink()
    assert "result.json is missing, or" in run_bank(workspace)
    assert read_result(workspace.run_directory / SILO) is None
