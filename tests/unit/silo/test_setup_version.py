"""A silo finds its run's setup version, and a job file cannot choose one."""

import asyncio
import shutil
import sys

import pyarrow.parquet as pq
import pytest

from cluster.compatibility.archives import RUNS, extract_run
from duotrain.config.job_file import get_job_hash, load_job, parse_job
from duotrain.config.run_rules import SETUP_VERSION, RunRules
from duotrain.errors import ConfigError, DataError, HaltError
from duotrain.runtime.options import DEFAULT_LINGER_SECONDS
from duotrain.silo.setup_version import (
    VersionChange,
    run_with_setup_version,
    select_previous_version,
)
from support.cluster_harness import create_table, create_workspace, run_cli


def find_version(server_versions, refusing_versions=()):
    tried_versions = []

    async def run_node(version, is_fallback):
        tried_versions.append(version)
        if version in refusing_versions:
            return select_previous_version(version, DataError(f"refused by version {version}"))
        for server_version in server_versions:
            if server_version != version:
                return VersionChange(server_version)
        return None

    asyncio.run(run_with_setup_version(run_node))
    return tried_versions[-1]


@pytest.mark.parametrize("version", range(1, SETUP_VERSION + 1))
def test_silo_adopts_the_version_even_if_later_versions_refuse_its_data(version):
    assert find_version([version]) == version
    assert find_version([version], range(version + 1, SETUP_VERSION + 1)) == version


@pytest.mark.parametrize("version", range(1, SETUP_VERSION + 1))
def test_error_is_that_of_the_version_of_the_run(version):
    with pytest.raises(DataError, match=f"refused by version {version}"):
        find_version([version], [version])


def test_one_server_cannot_impose_a_version():
    with pytest.raises(HaltError, match="the servers disagree"):
        find_version([1, SETUP_VERSION])


def test_rules_are_neither_hashed_nor_a_key_of_the_job_file(tmp_path):
    job_path = create_workspace(tmp_path, (40, 40)).job_path
    job = load_job(job_path)
    assert get_job_hash(job.replace_rules(RunRules(1, 1))) == get_job_hash(job)
    with pytest.raises(ConfigError, match="unknown key 'rules'"):
        parse_job("rules = { setup_version = 1 }\n" + job_path.read_text())


@pytest.mark.cluster
def test_new_silo_without_servers_reports_a_cell_that_only_version_1_accepts(tmp_path):
    table = create_table(80).append_column("flag", [[0, 1] * 40])
    job = {"data": {"categorical": {"flag": {"values": [0, 1, 2]}}}}
    create_workspace(tmp_path, (40, 40), job, table).run_cluster(stop_step=0)
    table = create_table(40).append_column("flag", [[False, True] * 20])
    pq.write_table(table, tmp_path / "booleans.parquet")
    process = run_cli(
        *("silo", "--consortium", "run/consortium.toml", "--data", "booleans.parquet"),
        *("--identity", "run/identities/bank-001", "--state-dir", "empty"),
        "--allow-gradient-sharing",
        cwd=tmp_path,
    )
    assert (process.returncode, "is not a listed value" in process.stderr) == (2, True)
    assert "start this silo after a coordinator" in process.stderr


@pytest.mark.cluster
def test_emptied_silo_of_an_earlier_run_waits_for_a_late_server(tmp_path):
    workspace = extract_run("6bd944d/numeric_period", tmp_path)
    shutil.rmtree(workspace.run_directory / "bank-001")
    delay = f'[ "$1" != helper ] || sleep {DEFAULT_LINGER_SECONDS + 5}; exec "$0" -m duotrain "$@"'
    result = workspace.run_cluster(command_prefix=("sh", "-c", delay, sys.executable))
    assert result["model_digest"] == RUNS["6bd944d/numeric_period"]["final_digest"]
