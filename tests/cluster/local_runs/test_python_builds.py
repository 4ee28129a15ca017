"""Nodes run on a Python that lacks the same optional attributes as conda-forge's."""

import os

import pytest

from support.cluster_harness import create_workspace
from support.fault_injection.runner import start_run

STARTUP_SOURCE = """
import os, socket
vars(os).pop("memfd_create", None)
vars(socket).pop("TCP_NOTSENT_LOWAT", None)
"""


@pytest.mark.cluster
def test_silo_with_child_processes_needs_no_os_memfd_create(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(STARTUP_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    job = {"training": {"batch_size": 1024, "steps": 3}}
    with start_run(create_workspace(tmp_path, (3000, 100), job), has_separate_hosts=True) as run:
        run.finish_and_verify()
