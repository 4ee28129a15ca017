"""Key files as secret volumes and administrators provide them."""

import os
from types import SimpleNamespace

import pytest

from duotrain.net.identities.identity import generate_identity, load_identity
from duotrain.net.identities.key_permissions import is_exposed


def test_identity_loads_through_the_symbolic_links_of_a_secret_volume(tmp_path):
    expected = generate_identity("bank", tmp_path / "..data")
    for path in (tmp_path / "..data").iterdir():
        path.chmod(0o440)
        (tmp_path / path.name).symlink_to(path)
    assert load_identity(tmp_path).storage_key == expected.storage_key


@pytest.mark.parametrize(
    ("mode", "is_owner", "is_member", "expected"),
    [
        (0o440, True, True, False),
        (0o640, False, True, False),
        (0o640, True, True, True),
        (0o440, True, False, True),
        (0o460, False, True, True),
        (0o444, False, True, True),
    ],
)
def test_only_the_node_group_may_read(mode, is_owner, is_member, expected, tmp_path, monkeypatch):
    (path := tmp_path / "key").touch()
    path.chmod(mode)
    status = path.stat()
    monkeypatch.setattr(os, "geteuid", lambda: status.st_uid + (not is_owner))
    monkeypatch.setattr(os, "getegid", lambda: status.st_gid + 1)
    monkeypatch.setattr(os, "getgroups", lambda: [status.st_gid] * is_member)
    assert is_exposed(path) == expected


@pytest.mark.parametrize(
    ("file_system", "options", "expected"),
    [("tmpfs", "ro,relatime", False), ("tmpfs", "rw", True), ("ext4", "ro", True)],
)
def test_secret_volume_may_have_any_mode(file_system, options, expected, tmp_path, monkeypatch):
    (path := tmp_path / "key").touch()
    path.chmod(0o644)
    mounts = [
        SimpleNamespace(mountpoint=str(tmp_path.resolve()), fstype=file_system, opts=options),
        SimpleNamespace(mountpoint="/", fstype="tmpfs", opts="ro"),
    ]
    monkeypatch.setattr("psutil.disk_partitions", lambda **_: mounts)
    assert is_exposed(path) == expected
