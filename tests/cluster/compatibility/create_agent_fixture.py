"""Writes the agents' fixture of the installed release: a finished run and an interrupted one.

Usage: PYTHONPATH=tests RELEASE_PYTHON create_agent_fixture.py OUTPUT.tar.xz
"""

import signal
import sys
import tarfile
import tempfile
from pathlib import Path

from support.agent_harness import ALPHA, ENDLESS_JOB, create_agent_consortium


def select_member(member):
    is_skipped = member.name.endswith((".log", "/timing.jsonl", "/progress.jsonl"))
    is_cached = "/cache/" in member.name and not member.isdir()
    return None if is_skipped or is_cached else member


with tempfile.TemporaryDirectory() as name:
    with create_agent_consortium(Path(name)) as agents:
        agents.start_agents()
        (finished_id,) = agents.submit_job()
        for machine in agents.processes:
            agents.wait_for_run(machine, finished_id, "finished")
        (interrupted_id,) = agents.submit_job(ENDLESS_JOB)
        agents.wait_for_run(ALPHA, interrupted_id, "training", lambda run: run.committed_step > 5)
        for machine in list(agents.processes):
            agents.stop_agent(machine, signal.SIGTERM)
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for entry in "all", "identities", "state":
            archive.add(Path(name, entry), entry, filter=select_member)
