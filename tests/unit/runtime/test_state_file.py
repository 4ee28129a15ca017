"""The format, durability and error policy that all small state files share."""

import errno
import os
from unittest import mock

import msgspec
import pytest
from blake3 import blake3

from duotrain.errors import CorruptFileError, DiskFullError, StorageError
from duotrain.storage.state_file import StateFile, add_checksum, sync_state_files
from support.fsync_recorder import FsyncRecorder

each_writer = pytest.mark.parametrize("write", [StateFile.replace_value, StateFile.overwrite_value])


@pytest.fixture
def file(tmp_path):
    return StateFile(tmp_path / "state.v1", list[int])


@each_writer
@pytest.mark.parametrize(("value", "content"), [(b"raw", b"raw"), ([1, 2], b"\x92\x01\x02")])
def test_file_is_the_hash_and_then_the_content(tmp_path, write, value, content):
    file = StateFile(tmp_path / "state.v1", type(value))
    write(file, value * 100)
    write(file, value)
    assert file.path.read_bytes() == blake3(content).digest() + content
    assert file.path.stat().st_mode & 0o777 == 0o600
    assert file.read_value() == value


@each_writer
def test_write_is_durable_also_after_a_removal(file, write, monkeypatch):
    recorder = FsyncRecorder(monkeypatch, file.path.parent)
    for value in [1], [2]:
        write(file, value)
        assert recorder.is_durable(file.path)
        assert file.remove_file()
    assert not file.remove_file()
    assert file.read_value() is None


@pytest.mark.parametrize(
    "name", ["term.v1", "cleared-check.v1.7", "module-fingerprint", "validation.jsonl"]
)
def test_value_of_a_killed_writer_is_durable_before_it_is_read(tmp_path, monkeypatch, name):
    recorder, file = FsyncRecorder(monkeypatch, tmp_path), StateFile(tmp_path / name, list[int])
    file.path.write_bytes(add_checksum(msgspec.msgpack.encode([7])))
    sync_state_files(tmp_path)
    assert recorder.is_durable(file.path)
    assert file.read_value() == [7]


@pytest.mark.parametrize("content", [b"", bytes(32) + b"\x90", add_checksum(b"\xa1x")])
def test_invalid_content_is_corrupt_and_not_missing(file, content):
    file.path.write_bytes(content)
    with pytest.raises(CorruptFileError, match=r"state\.v1"):
        file.read_value()
    assert file.read_cached_value() is None


def test_unreadable_file_is_an_error_unless_it_is_a_cache(file):
    file.path.mkdir()
    with pytest.raises(StorageError, match="Cannot access"):
        file.read_value()
    assert file.read_cached_value() is None


def test_short_writes_are_completed(file, monkeypatch):
    write_at_offset = os.pwrite
    monkeypatch.setattr(
        os, "pwrite", lambda descriptor, data, offset: write_at_offset(descriptor, data[:5], offset)
    )
    file.overwrite_value([1, 2, 3])
    assert file.read_value() == [1, 2, 3]


def test_full_disk_refuses_a_value_but_not_its_invalidation(file, monkeypatch):
    file.overwrite_value([1])
    monkeypatch.setattr(os, "pwrite", mock.Mock(side_effect=OSError(errno.ENOSPC, "")))
    with pytest.raises(DiskFullError):
        file.overwrite_value([2])
    file.invalidate_value()
    with pytest.raises(CorruptFileError):
        file.read_value()
