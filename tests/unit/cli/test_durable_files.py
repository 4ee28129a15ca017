"""Files and directories are durable and whole when a command or node relies on them."""

import asyncio
import errno
import fcntl

import pytest

from duotrain.launcher.run_directory import RunDirectory
from duotrain.monitoring.monitor import Monitor
from duotrain.storage.atomic_file import open_replacement
from support.fsync_recorder import FsyncRecorder


@pytest.fixture
def recorder(monkeypatch, tmp_path):
    return FsyncRecorder(monkeypatch, tmp_path)


@pytest.mark.parametrize("exists", [False, True])
def test_state_directory_is_durable(recorder, tmp_path, exists):
    state_directory = tmp_path / "state" / "run" / "north"
    if exists:
        state_directory.mkdir(parents=True)

    async def start_node():
        async with Monitor("north", "orchestrator", state_directory, 1):
            assert recorder.is_durable(state_directory)

    asyncio.run(start_node())


def test_a_node_removes_the_temporary_file_of_a_killed_writer(tmp_path):
    path = tmp_path / ".deferred-plans.v1.tmp"
    path.touch()

    async def start_node():
        async with Monitor("south", "helper", tmp_path, 1):
            assert not path.exists()

    asyncio.run(start_node())


def test_a_node_keeps_the_temporary_files_of_other_programs(tmp_path):
    paths = [tmp_path / name for name in (".notes.tmp", ".scores.csv.tmp", ".model.onnx.tmp")]
    own_paths = [tmp_path / name for name in (".model.safetensors.tmp", ".release.v1.tmp.1")]
    for path in paths + own_paths:
        path.touch()

    async def start_node():
        async with Monitor("bank", "silo", tmp_path, 1):
            assert [path for path in paths + own_paths if path.exists()] == paths

    asyncio.run(start_node())


def test_run_directory_is_durable(recorder, tmp_path):
    run = RunDirectory(tmp_path / "runs" / "first")
    with run.acquire_lock():
        assert recorder.is_durable(run.path)


def test_command_outputs_are_durable(recorder, tmp_path, invoke, create_consortium):
    create_consortium()
    assert recorder.list_volatile_paths(tmp_path) == []
    for arguments in (
        ("keygen", "gamma", "--identity", "identities/gamma"),
        ("synth", "runs/synthetic", "--silos", 2, "--rows", 10_000, "--profile", "demo"),
    ):
        assert invoke(*arguments).exit_status == 0
        assert recorder.list_volatile_paths(tmp_path) == []


@pytest.mark.parametrize("has_locks", [True, False])
def test_overlapping_writers_each_publish_a_whole_file(tmp_path, monkeypatch, has_locks):
    def refuse_lock(*_):
        raise OSError(errno.ENOLCK, "No locks available")

    if not has_locks:
        monkeypatch.setattr(fcntl, "flock", refuse_lock)
    path = tmp_path / "scores.csv"
    first_writer = open_replacement(path)
    first_writer.__enter__().write(b"first, whole")
    with open_replacement(path) as second_file:
        second_file.write(b"second")
        second_file.flush()
        first_writer.__exit__(None, None, None)
        assert path.read_bytes() == b"first, whole"
        second_file.write(b", whole")
    assert path.read_bytes() == b"second, whole"
    assert list(tmp_path.iterdir()) == [path]
