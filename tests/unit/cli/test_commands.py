"""Commands that need no running node."""

import gzip
import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from duotrain.cli import consortium as consortium_commands
from duotrain.cli.main import COMMANDS
from duotrain.config.consortium import load_consortium
from duotrain.launcher.run_directory import RunDirectory
from duotrain.net.identities.identity import load_identity
from support.cluster_harness import create_workspace, write_job

COMMANDS_PAGE = Path(__file__).parents[3] / "docs" / "commands.md"


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_and_option_is_documented(invoke, monkeypatch, name):
    monkeypatch.setenv("COLUMNS", "200")
    outcome = invoke(name, "--help")
    assert outcome.exit_status == 0
    page = COMMANDS_PAGE.read_text()
    assert f"`{name}" in page
    for option in set(re.findall(r"--[a-z][a-z-]+", outcome.stdout)):
        assert option in page


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("locale", "No such command"),
        ("local job.toml --run-dir run", "--data-dir"),
        ("local job.toml --data-dir data --run-dir run --steps -1", "--steps"),
        ("local job.toml --data-dir data --run-dir run --steps 21", "0 to 20"),
        ("local missing.toml --data-dir data --run-dir run", "missing.toml"),
        ("local job.toml --data-dir missing --run-dir run", "missing"),
        ("local job.toml --data-dir data --run-dir job.toml", "job.toml"),
        ("reference job.toml --data-dir data --output-dir out --arithmetic half", "float64"),
        ("reference job.toml --data-dir data --output-dir out --replay data", "chain.sqlite"),
        ("verify job.toml --data-dir data --run-dir run", "holds no run"),
        ("status", "--run-dir"),
        ("status --state-dir data", "no status file"),
        ("log data", "orchestrator or the helper"),
        ("audit --run-dir data", "no state directory"),
        ("export data -o model.onnx", "stop step"),
        ("report data", "no status file"),
        ("rewind data --to 12", "record hash"),
        ("keygen a/b", "party name"),
        ("synth out --silos 0", "silo count"),
        ("synth out --profile large", "benchmark"),
        ("consortium job.toml --orchestrator a=b:1,b:2 --helper c=b:3,b:4", "not a duotrain cert"),
    ],
)
def test_invalid_input_gives_one_line_and_creates_no_run(
    invoke, tmp_path, arguments, expected_text
):
    create_workspace(tmp_path)
    assert expected_text in invoke(*arguments.split()).get_error()
    assert not (tmp_path / "run").exists()


def test_unexpected_exception_prints_frames_but_not_its_message(invoke, monkeypatch):
    def raise_with_value(path):
        raise ValueError("activation 0.8125")

    monkeypatch.setattr(consortium_commands, "load_job", raise_with_value)
    outcome = invoke("hash", "job.toml")
    assert outcome.exit_status == 1
    (line,) = outcome.stderr.splitlines()
    assert "ValueError" in line
    assert "raise_with_value" in line
    assert "0.8125" not in line


def test_batches_cover_each_epoch_once_for_any_cut(invoke, tmp_path):
    outputs = []
    for name, row_counts in (("one", [100]), ("three", [60, 1, 39])):
        workspace = create_workspace(tmp_path / name, row_counts)
        arguments = workspace.job_path, "--data-dir", workspace.data_directory, "--steps", 7
        outputs.append(invoke("batches", *arguments).stdout)
    assert outputs[0] == outputs[1]
    batches = [json.loads(line) for line in outputs[0].splitlines()]
    assert [len(batch) for batch in batches] == [32] * 7
    rows = [row for batch in batches for row in batch]
    assert sorted(rows[:100]) == sorted(rows[100:200]) == list(range(100))


@pytest.mark.parametrize("arithmetic", ["fixed", "float64"])
def test_reference_trains_on_synthetic_data(invoke, tmp_path, arithmetic):
    assert invoke("synth", "s", "--silos", 2, "--rows", 300, "--profile", "demo").exit_status == 0
    arguments = [
        "s/job.toml",
        "--data-dir",
        "s/data",
        "--output-dir",
        "out",
        "--steps",
        "2",
        "--arithmetic",
    ]
    outcome = invoke("reference", *arguments, arithmetic)
    result = json.loads((tmp_path / "out" / "result.json").read_text())
    assert result["steps"] == 2
    assert result["model_digest"] in outcome.stdout


def test_job_hash_ignores_comments_but_not_values(invoke, tmp_path):
    write_job(tmp_path / "a.toml")
    (tmp_path / "b.toml").write_text("# approved\n" + (tmp_path / "a.toml").read_text())
    write_job(tmp_path / "c.toml", {"mode": "plaintext"})
    first, second, third = (invoke("hash", f"{name}.toml").stdout for name in "abc")
    assert first == second != third


def test_rotation_keeps_the_storage_key_and_both_certificates(invoke, create_consortium, tmp_path):
    create_consortium()
    original = load_identity(tmp_path / "north")
    (tmp_path / "old.pem").write_text(original.certificate)
    assert "already holds an identity" in invoke("keygen", "north").get_error()
    assert "'north'" in invoke("keygen", "south", "--identity", "north", "--rotate").get_error()
    assert invoke("keygen", "north", "--rotate").exit_status == 0
    assert load_identity(tmp_path / "north").storage_key == original.storage_key
    servers = "--orchestrator", "north=a:1,a:2", "--helper", "south=b:1,b:2"
    certificates = ["old.pem", *tmp_path.glob("*/certificate.pem")]
    assert invoke("consortium", *certificates, *servers).exit_status == 0
    consortium = load_consortium(tmp_path / "consortium.toml")
    assert len(consortium.orchestrator.certificates) == 2
    assert [silo.name for silo in consortium.silos] == ["alpha", "beta"]
    assert "private key" in invoke("consortium", "north/key-1.pem", *servers).get_error()
    assert "no certificate" in invoke("consortium", "old.pem", *servers).get_error()


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("helper --identity north", "run `duotrain orchestrator`"),
        ("worker --identity alpha", "run `duotrain silo`"),
        ("worker --identity south --index 1", "1 worker(s)"),
        ("orchestrator --identity north --bind 7400", "HOST:PORT"),
        ("silo --identity missing --data data.csv", "keygen"),
    ],
)
def test_node_refuses_wrong_arguments(
    invoke, create_consortium, tmp_path, arguments, expected_text
):
    create_consortium()
    write_job(tmp_path / "job.toml")
    assert expected_text in invoke(*arguments.split(), "--state-dir", "state").get_error()


def test_silo_command_imports_no_large_library():
    modules = "duotrain.cli.main, duotrain.cli.nodes, duotrain.silo.process"
    script = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"pyarrow", "rich", "torch", "onnx", "prometheus_client", "psutil"} & set(loaded)


def test_audit_distinguishes_a_run_directory_from_a_damaged_state_directory(invoke, tmp_path):
    with RunDirectory(tmp_path / "run").acquire_lock():
        outcome = invoke("audit", "run")
    assert "pass it as --run-dir" in outcome.get_error()
    assert "FAILED" not in outcome.stdout


@pytest.mark.parametrize("command", ["local --run-dir run", "reference --output-dir out"])
def test_training_prints_each_silo_and_its_row_count(invoke, tmp_path, command):
    (tmp_path / "job.toml").write_text(
        '[data]\nlabel = "y"\nnumeric = ["x"]\n'
        '[model]\nsilo = [{ type = "linear", out_features = 1 }]\n'
        "[training]\nbatch_size = 8\nsteps = 2\n"
    )
    (tmp_path / "a.csv").write_text("x,y\n" + "1,0\n2,1\n" * 600)
    (tmp_path / "b.csv.gz").write_bytes(gzip.compress(b"x,y\n" + b"3,0\n4,1\n" * 4))
    outcome = invoke(*command.split(), "job.toml", "--data-dir", ".")
    assert outcome.exit_status == 0
    assert outcome.stderr.count("Silo a: 1,200 rows\nSilo b: 8 rows\n") == 1
