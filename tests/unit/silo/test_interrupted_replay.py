"""A finished silo that fails to rewrite its final model stays finished."""

from unittest import mock

import pytest

from duotrain.model_file import read_result
from duotrain.silo.state_files.release_store import RELEASE_FILE_NAME
from support.follower_harness import JOB, FakeChain


def test_failed_rewrite_of_the_final_model_keeps_the_silo_finished(tmp_path):
    job = JOB | {"training": JOB["training"] | {"steps": 1}}
    chain = FakeChain(tmp_path, "step", "export", job=job)
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(3))
    expected_hash, expected_result = (
        follower.outputs.export_hash,
        read_result(chain.state_directory),
    )
    (chain.state_directory / RELEASE_FILE_NAME).unlink()  # 6bd944d stored none.

    with chain.open_follower() as follower:
        chain.apply_records(follower, range(2))
        failing_write = mock.patch("duotrain.model_file.save_model", side_effect=OSError("full"))
        for _ in range(2):  # The silo retries while its disk is full.
            with failing_write, pytest.raises(OSError, match="full"):
                chain.apply_records(follower, [2])

    assert read_result(chain.state_directory) == expected_result != {}
    with chain.open_follower() as follower:
        assert follower.outputs.export_hash == expected_hash != b""
        assert not follower.releases.has_outputs(expected_hash)
        chain.apply_records(follower, range(3))
        assert follower.releases.has_outputs(expected_hash)


def test_outputs_of_an_earlier_step_are_not_the_final_model(tmp_path):
    job = JOB | {"training": JOB["training"] | {"steps": 2}}
    chain = FakeChain(tmp_path, "step", "export", "step", "export", job=job)
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(3))
        paths = [chain.state_directory / name for name in ("model.safetensors", "result.json")]
        backup = {path: path.read_bytes() for path in paths}
        chain.apply_records(follower, [3, 4])
    (chain.state_directory / RELEASE_FILE_NAME).unlink()  # 6bd944d stored none.
    with chain.open_follower() as follower:
        assert follower.outputs.export_hash != b""
    for path, content in backup.items():
        path.write_bytes(content)
    with chain.open_follower() as follower:
        assert follower.outputs.export_hash == b""
