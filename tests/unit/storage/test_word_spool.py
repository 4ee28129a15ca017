"""A spool returns its words, whichever of them are on the disk."""

import errno
import re
import shutil
import tempfile
from types import SimpleNamespace

import numpy as np
import pytest

from duotrain.errors import StorageError
from duotrain.storage import word_spool
from duotrain.storage.word_spool import WordSpool


@pytest.fixture(autouse=True)
def set_small_blocks(monkeypatch):
    monkeypatch.setattr(word_spool, "BLOCK_WORD_COUNT", 10)


def check_content(spool, expected):
    assert np.array_equal(np.concatenate(list(spool)), expected)
    for start in range(expected.size):
        for stop in range(start, expected.size + 1):
            assert np.array_equal(spool.read_span(slice(start, stop)), expected.flat[start:stop])


def test_spool_returns_its_rows_and_has_no_file_name(tmp_path):
    spool, rows = WordSpool(tmp_path, 3), np.arange(75).reshape(-1, 3)
    for part in np.split(rows, [1, 1, 2, 14, 15]):
        spool.append_words(part)
    check_content(spool, rows)
    assert not list(tmp_path.iterdir())


def limit_file_size(tmp_path, monkeypatch):
    """Return the spool's file, and a list whose item is the free bytes of its disk."""
    file, free_bytes = tempfile.TemporaryFile(buffering=0, dir=tmp_path), [100]  # noqa: SIM115
    write_bytes = file.write

    def write_until_full(content):
        if not (count := min(len(content), free_bytes[0])):
            raise OSError(errno.ENOSPC, "No space left on device")
        free_bytes[0] -= count
        return write_bytes(content[:count])

    file.write = write_until_full
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **_: file)
    return file, free_bytes


def test_words_stay_in_memory_while_the_disk_is_full(tmp_path, monkeypatch, caplog):
    file, free_bytes = limit_file_size(tmp_path, monkeypatch)
    spool, rows = WordSpool(tmp_path), np.arange(55).reshape(-1, 1)
    for row in rows[:45]:
        spool.append_words(row)
    check_content(spool, rows[:45])
    assert caplog.text.count("is full") == 1
    free_bytes[0] = 1000
    spool.append_words(rows[45:])
    check_content(spool, rows)
    assert file.seek(0, 2) == 50 * 8


def test_spool_leaves_free_space_on_a_nearly_full_disk(tmp_path, monkeypatch):
    file, free_bytes = limit_file_size(tmp_path, monkeypatch)
    disk_bytes, spool = free_bytes[0], WordSpool(tmp_path)
    spool.append_words(np.arange(45))
    assert file.seek(0, 2) < disk_bytes


def test_spool_leaves_min_free_bytes_to_other_files(tmp_path, monkeypatch):
    file, free_bytes = limit_file_size(tmp_path, monkeypatch)
    free_bytes[0] = word_spool.MIN_FREE_BYTES + 200
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: SimpleNamespace(total=2**40, free=free_bytes[0])
    )
    spool, rows = WordSpool(tmp_path), np.arange(45).reshape(-1, 1)
    spool.append_words(rows)
    assert file.seek(0, 2) == 20 * 8
    check_content(spool, rows)


@pytest.mark.parametrize("fault", ["read_error", "truncation"])
def test_unreadable_words_raise_an_error_instead_of_being_omitted(tmp_path, monkeypatch, fault):
    path = tmp_path / "words"
    with path.open("wb" if fault == "read_error" else "w+b", buffering=0) as file:
        monkeypatch.setattr(tempfile, "TemporaryFile", lambda **_: file)
        spool = WordSpool(tmp_path)
        spool.append_words(np.arange(25))
        if fault == "truncation":
            file.truncate(15 * 8)
        with pytest.raises(StorageError, match=re.escape(str(tmp_path))):
            list(spool)
