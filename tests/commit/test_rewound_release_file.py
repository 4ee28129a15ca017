"""A coordinator's rewound-releases.v1 on a full disk."""

import errno
from unittest import mock

import pytest

from duotrain.coordinator import rewound_releases
from duotrain.coordinator.rewound_releases import RewoundReleases
from duotrain.protocol.messages import ModelRelease
from ledger_pair import run_with_pair


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file has no reserved space")
@run_with_pair
async def test_rewound_release_survives_a_kill_on_a_full_disk(pair):
    directory, ledger = pair.directories[0], pair.ledgers[0]
    release = ModelRelease(6, 8, b"x" * 32, b"y" * 32, ledger.get_record(0).attempt)
    store = RewoundReleases(directory, ledger)
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch.object(rewound_releases, "open_replacement", side_effect=error):
        store.add_release("bank-a", release)
    assert RewoundReleases(directory, ledger).get_releases("bank-a") == [release]
