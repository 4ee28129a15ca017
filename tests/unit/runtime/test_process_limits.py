"""CPU quotas of nested cgroups, refused socket options and the rate of connection attempts."""

import os
from unittest.mock import Mock

import pytest

from duotrain.net import endpoint, sockets
from duotrain.net.errors import NetworkError
from duotrain.net.proxies import routing
from duotrain.system.resources import get_core_count
from unit.net.harness import ANY_PORT, Hello, run_on_network


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/a/b", {"a/b/cpu.max": "250000 100000"}, 3),
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "200000 100000"}, 2),
        ("0::/", {"cpu.max": "50000 100000"}, 1),
        (
            "3:cpu,cpuacct:/a",
            {"cpu/a/cpu.cfs_quota_us": "400", "cpu/a/cpu.cfs_period_us": "100"},
            4,
        ),
        ("3:cpu,cpuacct:/a", {"cpu/a/cpu.cfs_quota_us": "-1", "cpu/a/cpu.cfs_period_us": "100"}, 8),
    ],
)
def test_core_count_follows_the_tightest_quota(tmp_path, monkeypatch, membership, files, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    contents = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (contents | {"proc/self/cgroup": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert get_core_count(tmp_path) == expected


def test_refused_socket_option_does_not_skip_the_next():
    sock = Mock(setsockopt=Mock(side_effect=OSError), getsockopt=Mock(return_value=b"bbr"))
    sockets._shorten_timeouts(sock)
    assert sockets._TCP_RTO_MIN_US in [call.args[1] for call in sock.setsockopt.call_args_list]


@run_on_network
async def test_silo_backs_off_during_a_long_outage(network, monkeypatch):
    delays = []

    async def record_delay(max_seconds):
        delays.append(max_seconds)
        if sum(delays) > 60:
            raise TimeoutError

    monkeypatch.setattr(endpoint, "_sleep_with_jitter", record_delay)
    monkeypatch.setattr(routing, "connect_socket", Mock(side_effect=NetworkError("refused")))
    with pytest.raises(TimeoutError):
        await network.create_endpoint("bank").connect(ANY_PORT, "orchestrator", Hello())
    assert max(delays[:200]) == endpoint.SHORT_BACKOFF_SECONDS  # The first 10 s.
    assert set(delays[210:]) == {0.5}
