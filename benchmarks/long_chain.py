"""Measures a coordinator's memory and restart time after chains of several lengths.

    PYTHONPATH=tests python benchmarks/long_chain.py WORK --steps 20000 200000

Real nodes train a small job up to its first checkpoint. Two Ledgers then commit and prune a long
chain: the real setup record, filler steps and checkpoints, and the real last step and checkpoint
under new step numbers. Real nodes resume it and train, while each party is killed in turn.
"""

import argparse
import asyncio
import json
import os
import shutil
import sqlite3
import statistics
import tempfile
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from duotrain.commit.history import read_history
from duotrain.commit.persistence.payload_files import read_payload_file
from duotrain.commit.record import (
    SERVER_NAMES,
    compute_position_tag,
    compute_seed_hash,
    derive_mask_seed,
    derive_release_seed,
)
from duotrain.net.identities.identity import load_identity
from duotrain.protocol.sharing import derive_payload_seed, draw_sum
from support.cluster_harness import create_workspace, wait_until
from support.ledger_pair import LedgerPair, add_tags

CHECKPOINT_INTERVAL = 50
RECORDS_BETWEEN_KILLS = 100
KILLED_PARTIES = {
    "orchestrator": "orchestrator",
    "helper": "helper",
    "silo": "bank-000",
    "empty_helper": "helper",
}


async def write_chains(source: Path, directories: dict[int, Path]) -> None:
    """Store a chain of each step count in the servers' subdirectories of its run directory."""
    keys = [load_identity(source / "identities" / name).storage_key for name in SERVER_NAMES]
    history = read_history(source / "orchestrator")
    records = {entry.record.kind: entry.record for entry in history.entries}

    def draw_mask(attempt, name, size):
        derive_seed = derive_release_seed if name == "released" else derive_mask_seed
        return draw_sum([derive_payload_seed(derive_seed(k, attempt), name) for k in keys], size)

    async def commit_copy(pair, kind, step, is_filler):
        """An attempt ID names its record's position, so a moved payload needs a new mask."""
        template, head = records[kind], pair.ledgers[0].head
        tag = compute_position_tag(pair.ledgers[0].record_count, kind, step)
        attempt = template.attempt
        if kind != "setup":
            attempt = os.urandom(len(attempt) - len(tag)) + tag
        if is_filler and kind == head.kind == "step":
            digests = head.payload_digests  # These payloads are still stored.
        else:
            digests = {}
            for name, digest in template.payload_digests.items():
                payload = read_payload_file(source / "orchestrator", digest)
                if payload is None:  # Pruned, as it will be in the long chain.
                    payload = np.zeros(1, np.int64)
                payload = payload - draw_mask(template.attempt, name, len(payload))
                payload += draw_mask(attempt, name, len(payload))
                digests[name], _ = await asyncio.gather(*(x.stage(payload) for x in pair.ledgers))
        seed_hashes = [compute_seed_hash(key, attempt) for key in keys]
        record = pair.ledgers[0].create_record(
            kind, attempt, digests, seed_hashes, template.row_counts, roster=template.roster
        )
        await pair.commit_record(add_tags(record, keys))
        if kind == "checkpoint":
            await asyncio.gather(*(ledger.prune(record.index) for ledger in pair.ledgers))

    async def write_chain(step_count, run_directory):
        # A memory file system makes the fsyncs free. The measurement uses WORK's disk.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            pair = LedgerPair(Path(directory))
            await pair.restart(storage_keys=keys, job_hash=records["setup"].job_hash)
            await commit_copy(pair, "setup", 0, is_filler=False)
            for step in range(1, step_count + 1):
                await commit_copy(pair, "step", step, is_filler=step < step_count)
                if step % CHECKPOINT_INTERVAL == 0:
                    await commit_copy(pair, "checkpoint", step, is_filler=step < step_count)
            pair.close()
            shutil.copytree(directory, run_directory)
        shutil.copytree(source / "identities", run_directory / "identities")

    for step_count, run_directory in directories.items():
        if not run_directory.exists():
            await write_chain(step_count, run_directory)


def query_chain(run_directory: Path, query: str, *parameters):
    uri = f"{(run_directory / 'orchestrator/chain.sqlite').resolve().as_uri()}?mode=ro"
    with closing(sqlite3.connect(uri, uri=True)) as connection:
        return connection.execute(query, parameters).fetchone()


def wait_for_record(run_directory: Path, index: int) -> float:
    """Return the Unix time of the record's commit."""
    query = "SELECT committed_at FROM records WHERE record_index = ? AND is_confirmed"
    return wait_until(lambda: query_chain(run_directory, query, index), f"record {index}")[0]


def measure_run(workspace, chain_directory: Path) -> dict[str, float]:
    """Resume a copy of the chain. A restart lasts until three more records have committed."""
    run_directory, figures = workspace.run_directory, {}
    shutil.rmtree(run_directory, ignore_errors=True)
    shutil.copytree(chain_directory, run_directory)
    os.sync()

    def get_last_index():
        return query_chain(run_directory, "SELECT max(record_index) FROM records")[0]

    index, start_time = get_last_index(), time.time()
    with workspace.start_cluster(worker_count=1) as cluster:
        figures["launch_seconds"] = wait_for_record(run_directory, index + 3) - start_time
        for label, party_name in KILLED_PARTIES.items():
            wait_for_record(run_directory, get_last_index() + RECORDS_BETWEEN_KILLS)
            with cluster.take_offline(party_name):
                if label == "empty_helper":
                    shutil.rmtree(run_directory / party_name)
                index, start_time = get_last_index(), time.time()
            figures[f"{label}_seconds"] = wait_for_record(run_directory, index + 3) - start_time
            if party_name in SERVER_NAMES:
                wait_for_record(run_directory, index + RECORDS_BETWEEN_KILLS)
                process = psutil.Process(cluster.get_process_ids(party_name)[0])
                figures[f"{label}_resident_mb"] = process.memory_info().rss / 1e6
    figures["database_mb"] = (run_directory / "orchestrator/chain.sqlite").stat().st_size / 1e6
    return {name: round(value, 2) for name, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("work_directory", type=Path, help="chains in it are reused")
    parser.add_argument("--steps", type=int, nargs="+", default=[20_000, 200_000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if any(step_count % CHECKPOINT_INTERVAL for step_count in arguments.steps):
        parser.error(f"--steps must be multiples of {CHECKPOINT_INTERVAL}")
    work_directory = arguments.work_directory.resolve()
    training = {"steps": 10_000_000, "checkpoint_interval": CHECKPOINT_INTERVAL}
    workspace = create_workspace(work_directory, job={"training": training})
    source = replace(workspace, run_directory=work_directory / "source")
    if not source.run_directory.exists():
        source.run_cluster(stop_step=CHECKPOINT_INTERVAL, worker_count=1)
    directories = {count: work_directory / f"chain-{count}" for count in arguments.steps}
    asyncio.run(write_chains(source.run_directory, directories))
    runs = {step_count: [] for step_count in directories}
    for _ in range(arguments.repeats):
        for step_count, directory in directories.items():
            runs[step_count].append(measure_run(workspace, directory))
            print(json.dumps({"steps": step_count, **runs[step_count][-1]}), flush=True)
    for step_count, results in runs.items():
        medians = {name: statistics.median(run[name] for run in results) for name in results[0]}
        print(json.dumps({"steps": step_count, "median": medians}))


if __name__ == "__main__":
    main()
