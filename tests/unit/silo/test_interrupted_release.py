"""A silo's memory of a private job's validation that no export has followed."""

from unittest import mock

import pytest

from duotrain.commit.record import compute_record_hash
from duotrain.errors import DiskFullError
from duotrain.model_file import MODEL_FILE_NAME
from duotrain.protocol.messages import SessionConfig
from duotrain.silo.state_files import release_store
from duotrain.storage.state_directory import create_disk_full_error
from duotrain.storage.state_file import StateFile
from support.follower_harness import JOB, FakeChain

PRIVATE_JOB = JOB | {"model": JOB["model"] | {"silo": []}}


@pytest.mark.parametrize(
    ("server_claims", "checkpoint_index", "is_discarded"),
    [
        ((True, True), 5, True),
        ((True, True), 2, False),
        ((True, False), 5, False),
        ((False, True), 5, False),
        ((False, False), 5, False),
    ],
)
def test_only_a_later_step_of_its_chain_discards_a_validation(
    tmp_path, server_claims, checkpoint_index, is_discarded
):
    kinds = "step", "checkpoint", "validation", "step", "checkpoint"
    chain = FakeChain(tmp_path, *kinds, job=PRIVATE_JOB)
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(4))
    with chain.open_follower() as follower:
        for claims in (True, True), server_claims:  # Only the current session counts.
            settings = [100], 1, checkpoint_index, bytes(32)
            configs = [SessionConfig(*settings, has_release=claim) for claim in claims]
            follower.create_subscription(configs)
        chain.apply_records(follower, [0, checkpoint_index])
        assert (follower.releases.release is None) == is_discarded


@pytest.mark.parametrize("indexes", [range(5), [0, 3, 4]])
def test_validation_names_its_step_record_after_any_replay(tmp_path, indexes):
    chain = FakeChain(tmp_path, "step", "step", "checkpoint", "validation", job=PRIVATE_JOB)
    with chain.open_follower() as follower:
        chain.apply_records(follower, indexes)
    with chain.open_follower() as follower:
        assert follower.releases.release.step_hash == compute_record_hash(chain.entries[2].record)


def simulate_full_disk():
    error = create_disk_full_error(release_store.RELEASE_FILE_NAME)
    return mock.patch.object(StateFile, "replace_value", side_effect=error)


def read_stored_release(chain):
    return release_store.ReleaseStore(chain.state_directory).release


def test_step_discards_a_validation_on_a_full_disk(tmp_path):
    chain = FakeChain(tmp_path, "step", "validation", "step", "step", job=PRIVATE_JOB)
    with chain.open_follower() as follower:
        chain.apply_records(follower, range(3))
        with simulate_full_disk():
            chain.apply_records(follower, [3])
        assert (follower.state.step, follower.releases.release) == (2, None)
        assert read_stored_release(chain).step == 1
        chain.apply_records(follower, [4])
        assert read_stored_release(chain) is None


@pytest.mark.parametrize("kinds", [("step", "validation"), ("step",)])
def test_release_is_remembered_on_a_full_disk_and_stored_before_the_model(tmp_path, kinds):
    chain = FakeChain(tmp_path, *kinds, "export", job=PRIVATE_JOB)
    export_index, model_path = len(kinds) + 1, chain.state_directory / MODEL_FILE_NAME
    with chain.open_follower() as follower:
        with simulate_full_disk():
            chain.apply_records(follower, range(export_index))
            assert (follower.releases.release is not None) == ("validation" in kinds)
            for _ in range(2):
                with pytest.raises(DiskFullError):
                    chain.apply_records(follower, [export_index])
        assert (follower.releases.release.step, model_path.exists()) == (1, False)
        chain.apply_records(follower, [export_index])
        assert model_path.exists()
        assert read_stored_release(chain) == follower.releases.release


def test_validation_is_durable_before_an_attempt_can_follow_it(tmp_path):
    """`apply_release` runs in a thread, and an attempt starts once `index` reaches its parent."""
    chain = FakeChain(tmp_path, "step", "validation", job=PRIVATE_JOB)
    indexes_at_write, replace_value = [], StateFile.replace_value

    def record_write(file, value):
        replace_value(file, value)
        if file.path.name == release_store.RELEASE_FILE_NAME:
            indexes_at_write.append(follower.index)

    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, 1])
        with mock.patch.object(StateFile, "replace_value", record_write):
            chain.apply_records(follower, [2])
        assert (indexes_at_write, follower.index) == ([1], 2)
    assert read_stored_release(chain).record_hash == compute_record_hash(chain.entries[2].record)
