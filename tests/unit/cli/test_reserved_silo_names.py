"""A local run keeps each bank's state directory beside its own files."""

import pytest

from support.cluster_harness import create_workspace, run_cli


@pytest.mark.parametrize(
    "name",
    [
        *("result.json", "model.safetensors", "consortium.toml", "local.lock"),
        *("processes.json", "processes.json.tmp", "bank-000.1"),
    ],
)
def test_bank_named_like_an_entry_of_the_run_directory_is_refused(tmp_path, name):
    workspace = create_workspace(tmp_path, (90, 40), {"training": {"steps": 2}})
    path = workspace.data_directory / "bank-001.parquet"
    path.rename(path.with_name(f"{name}.parquet"))
    process = run_cli("local", *workspace.get_arguments())
    assert process.returncode == 2
    assert "reserved" in process.stderr
    assert "rename" in process.stderr
    assert not (workspace.run_directory / "orchestrator").exists()
