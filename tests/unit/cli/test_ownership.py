"""Commands and nodes work with the permissions of a service user."""

import asyncio
import os
from pathlib import Path

import pytest

from duotrain.monitoring.monitor import Monitor
from support.cluster_harness import create_table, write_job, write_silos

SERVICE_USER_ID = 54321
CHECK_OPTIONS = "--offline --allow-gradient-sharing"
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def test_root_leaves_no_file_that_the_service_user_cannot_use(invoke, create_consortium, tmp_path):
    create_consortium()
    write_job(tmp_path / "job.toml")
    write_silos(tmp_path, create_table(100), [100])
    (tmp_path / "state").mkdir()
    (tmp_path / "state" / "state.lock").touch()

    def list_paths():
        directories = [tmp_path / "alpha", tmp_path / "state"]
        return [*directories, *(path for item in directories for path in item.rglob("*"))]

    for path in (old_paths := list_paths()):
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    for command in (
        f"check --identity alpha --state-dir state --data bank-000.parquet {CHECK_OPTIONS}",
        "keygen alpha --rotate",
    ):
        assert invoke(*command.split()).exit_status == 0
    assert len(list_paths()) > len(old_paths)
    assert [path for path in list_paths() if path.stat().st_uid != SERVICE_USER_ID] == []


def test_a_node_starts_below_a_directory_that_it_cannot_read(tmp_path):
    async def start_node():
        async with Monitor("north", "orchestrator", Path("/parent/state"), 1):
            os._exit(0)

    (tmp_path / "parent" / "state").mkdir(parents=True)
    os.chown(tmp_path / "parent" / "state", SERVICE_USER_ID, SERVICE_USER_ID)
    for path in tmp_path, tmp_path / "parent":
        path.chmod(0o711)
    if not (process_id := os.fork()):
        try:
            os.chroot(tmp_path)  # Only root can enter the ancestors of tmp_path.
            os.setuid(SERVICE_USER_ID)
            asyncio.run(start_node())
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0
