"""A log that nobody reads does not block a node."""

import contextlib
import os
import subprocess
import sys

import pytest

from duotrain.system.queued_streams import MAX_QUEUED_BYTES, QueuedStream
from support.cluster_harness import create_workspace


@contextlib.contextmanager
def open_full_pipe(is_blocking):
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor, "rb") as reader, os.fdopen(write_descriptor, "wb", 0) as writer:
        os.set_blocking(write_descriptor, False)
        while writer.write(b"\n"):
            pass
        os.set_blocking(write_descriptor, is_blocking)
        yield reader, writer


@pytest.mark.parametrize("is_blocking", [True, False])
def test_full_queue_drops_whole_lines_and_recovers(is_blocking):
    lines = [b"%0127d\n" % index for index in range(2 * MAX_QUEUED_BYTES // 128)]
    with open_full_pipe(is_blocking) as (reader, writer):
        stream, received = QueuedStream(writer.fileno()), filter(bytes.strip, reader)
        stream.writelines(lines)
        assert not stream.wait_until_written(0)
        expected = lines[: len(lines) // 2]
        assert [next(received) for _ in expected] == expected
        assert stream.wait_until_written(60)
        stream.write(b"later\n")
        assert next(received) == b"later\n"


def test_node_exits_while_its_standard_error_is_full(tmp_path):
    with open_full_pipe(is_blocking=True) as (_, writer):
        command = [sys.executable, "-m", "duotrain", "helper"]
        assert subprocess.run(command, cwd=tmp_path, stderr=writer, timeout=120).returncode == 2


@pytest.mark.cluster
def test_local_supervises_its_nodes_while_its_standard_error_is_full(tmp_path):
    workspace = create_workspace(tmp_path, (90, 10))
    command = [sys.executable, "-m", "duotrain", "local", *workspace.get_arguments()]
    with open_full_pipe(is_blocking=True) as (_, writer):
        output = subprocess.check_output(command, stderr=writer, text=True, timeout=120)
    assert workspace.compute_reference_digest() in output


def test_terminal_is_detected_for_the_progress_bar():
    primary, secondary = os.openpty()
    with os.fdopen(primary, "rb"), os.fdopen(secondary, "wb"), open_full_pipe(True) as (_, writer):
        assert QueuedStream(secondary).isatty()
        assert not QueuedStream(writer.fileno()).isatty()
