"""The interval between a silo's snapshots."""

from types import SimpleNamespace

import pytest

from duotrain.config.consortium import Address
from duotrain.silo.state_files.snapshots import get_snapshot_interval


@pytest.mark.parametrize(
    ("host", "state_mebibytes", "expected_seconds"),
    [
        ("127.0.0.1", 8, 7),
        ("::1", 8, 7),
        ("localhost", 8, 7),
        ("localhost", 1, 1),
        ("127.north.example", 8, 1),
        ("north.example", 8, 1),
        ("north.example", 64, 4),
    ],
)
def test_only_silos_on_one_machine_share_the_write_rate(host, state_mebibytes, expected_seconds):
    orchestrator = SimpleNamespace(address=Address(host, 7400))
    consortium = SimpleNamespace(orchestrator=orchestrator, silos=[None] * 14)
    assert get_snapshot_interval(state_mebibytes * 2**20, consortium) == expected_seconds
