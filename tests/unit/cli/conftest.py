"""Fixtures for the command-line tests."""

import math
from typing import NamedTuple

import pytest

from duotrain.cli import display
from duotrain.cli.main import run_command


class Outcome(NamedTuple):
    exit_status: int
    stdout: str
    stderr: str

    def get_error(self):
        """Return the message of a failure, which must be exactly one line."""
        assert self.exit_status == 2
        (line,) = self.stderr.splitlines()
        assert line.startswith("error: ")
        return line


@pytest.fixture
def invoke(capsys, monkeypatch, tmp_path):
    """Run a command in this process, with tmp_path as the working directory."""
    monkeypatch.chdir(tmp_path)
    # On a loaded machine, a progress line would precede the error in stderr.
    monkeypatch.setattr(display, "PLAIN_PROGRESS_INTERVAL_SECONDS", math.inf)

    def invoke_command(*arguments):
        exit_status = run_command([str(argument) for argument in arguments])
        return Outcome(exit_status, *capsys.readouterr())

    return invoke_command


@pytest.fixture
def create_consortium(invoke):
    """Create identities and consortium.toml for north, south, alpha and beta."""

    def create_files(addresses=tuple(f"127.0.0.1:{port}" for port in range(7400, 7404))):
        names = ("north", "south", "alpha", "beta")
        for name in names:
            assert invoke("keygen", name).exit_status == 0
        outcome = invoke(
            "consortium",
            *(f"{name}/certificate.pem" for name in names),
            f"--orchestrator=north={addresses[0]},{addresses[1]}",
            f"--helper=south={addresses[2]},{addresses[3]}",
        )
        assert outcome.exit_status == 0

    return create_files
