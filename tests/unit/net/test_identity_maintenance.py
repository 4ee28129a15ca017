"""`keygen` keeps an identity readable for its node, and pins no issuer in place of a leaf."""

import os
import stat

import pytest

from duotrain.errors import ConfigError
from duotrain.net.identities.certificates import parse_leaf_certificate
from duotrain.net.identities.identity import generate_identity, load_identity, rotate_certificate


@pytest.mark.parametrize("mode", [0o440, 0o640])
def test_rotated_key_has_the_access_of_its_identity(tmp_path, monkeypatch, mode):
    generate_identity("alpha", tmp_path)
    for path in tmp_path.iterdir():
        path.chmod(mode)
    status = (tmp_path / "identity.json").stat()
    if mode & stat.S_IWUSR:  # Root maintains the files of a node with another group.
        monkeypatch.setattr(os, "geteuid", lambda: 0)
        monkeypatch.setattr(os, "getegid", lambda: status.st_gid + 1)
        monkeypatch.setattr(os, "getgroups", list)
        with pytest.raises(ConfigError, match="accessible to other users"):
            load_identity(tmp_path)
    actual = rotate_certificate(tmp_path).credentials[0].key_path.stat()
    assert (actual.st_mode, actual.st_uid, actual.st_gid) == (
        status.st_mode,
        status.st_uid,
        status.st_gid,
    )


@pytest.mark.parametrize("line_index", [0, 2, -1])
def test_chain_with_a_damaged_certificate_is_refused(tmp_path, line_index):
    leaf, other = (generate_identity(name, tmp_path / name).certificate for name in ("a", "b"))
    lines = leaf.splitlines(keepends=True)
    del lines[line_index]
    with pytest.raises(ConfigError, match="not a duotrain certificate"):
        parse_leaf_certificate("".join([*lines, other]).encode(), tmp_path)
