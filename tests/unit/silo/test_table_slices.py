"""A silo rebuilds its exact state from checkpoints or snapshots that each have one table slice."""

import shutil

import numpy as np
import pytest

from duotrain.model_file import read_result
from duotrain.silo.state_files import snapshots
from duotrain.training import table_slices
from duotrain.training.table_slices import Rotation, TableSlices
from support.follower_harness import JOB, FakeChain

SLICE_COUNT = 4
MERCHANT = {"buckets": 101, "embedding_dim": 3, "sparse": True}
SPARSE_JOB = JOB | {
    "data": JOB["data"] | {"categorical": {"merchant": MERCHANT}},
    "training": JOB["training"]
    | {"steps": 99, "optimizer": {"type": "adam"}, "checkpoint_interval": 2},
    "validation": {"interval": 3, "release_best": "loss"},
}
LOSSES = {3: 0.9, 9: 0.8, 15: 0.7}
"""By step. The other validations are not the best."""


@pytest.fixture(autouse=True)
def use_small_slices(monkeypatch):
    monkeypatch.setattr(table_slices, "MIN_SLICE_WORD_COUNT", 320)
    monkeypatch.setattr(table_slices, "SUM_WORDS_PER_SLICE_WORD", 10**9)
    monkeypatch.setattr(snapshots, "MIN_STATE_BYTES", 0)
    monkeypatch.setattr(snapshots.SnapshotStore, "is_due", lambda store: True)
    monkeypatch.setattr(
        snapshots.SnapshotStore, "start_write", snapshots.SnapshotStore._write_snapshot
    )
    monkeypatch.setattr(
        "duotrain.training.silo_state.compute_metrics",
        lambda job, summary: {"loss": LOSSES.get(summary[0], 1.0)},
    )


class SparseChain(FakeChain):
    def __init__(self, directory, step_count, omitted_checkpoint_step=None):
        super().__init__(directory, job=SPARSE_JOB)
        assert self.model.checkpoint_slices.slice_count == SLICE_COUNT
        self.states = {}
        for step in range(1, step_count + 1):
            self.append_records("step")
            self.states[step] = self.state.create_checkpoint()
            if step == omitted_checkpoint_step:
                self.append_records("export")
                continue
            self.append_records(*["checkpoint"] * (step % 2 == 0))
            self.append_records(*["validation"] * (step % 3 == 0))

    def _create_payload(self, kind, step):
        if kind == "checkpoint":
            return self.state.create_checkpoint(self.model.get_checkpoint_span(step))
        if kind != "step":
            payload = super()._create_payload(kind, step)
            if kind == "validation":
                self.state.apply_validation(payload, step)
            return payload
        payload = self.model.silo.create_fullest_sum(step)
        self.state.apply_step(payload, step)
        return payload

    def get_start_index(self):
        rotation = self.model.create_rotation()
        records = [entry.record for entry in self.entries if entry.record.kind == "checkpoint"]
        rotation.add_checkpoints((record.index, record.step) for record in records)
        return rotation.get_start_index()

    def replay_records(self, follower, start_index=None, stop_index=None):
        """Like `RecordDeliveryReader`, omit a checkpoint payload that the silo can verify."""
        start_index = follower.index + 1 if start_index is None else start_index
        for record, releases, masked in self.entries[start_index:stop_index]:
            is_known = record.index == follower.get_complete_index() + 1
            follower.apply_release(
                releases, None if is_known and record.kind == "checkpoint" else masked
            )

    def check_state(self, follower):
        follower.state.check_step(self.state.step)
        np.testing.assert_array_equal(
            follower.state.create_checkpoint(), self.state.create_checkpoint()
        )
        assert follower.state.summarize_weights()[1] == self.state.summarize_weights()[1]


@pytest.mark.parametrize("element_count", [0, 1, 106, 107, 303, 1000])
def test_slices_have_one_size_and_cover_the_tables(element_count):
    slices = TableSlices.divide(element_count, 3)
    spans = [range(element_count)[slices.get_span(i)] for i in range(slices.slice_count)]
    assert {len(span) for span in spans} == {slices.size}
    assert 3 * slices.size <= 320
    assert set().union(*spans) == set(range(element_count))


def test_rotation_starts_at_the_oldest_checkpoint_that_a_slice_needs():
    rotation, start_indexes = Rotation(TableSlices(9, 3), 10), []
    for step in 10, 20, 30, 40, 60, 70, 80:
        rotation.add_checkpoints([(step + 1, step)])
        start_indexes.append(rotation.get_start_index())
    assert start_indexes == [0, 0, 11, 21, 21, 21, 61]


@pytest.mark.parametrize("omitted_step", [None, 14])
def test_empty_silo_replays_one_rotation(tmp_path, omitted_step):
    """The best validation, and any export, are among the replayed records."""
    chain = SparseChain(tmp_path, 19, omitted_step)
    start_index = chain.get_start_index()
    assert chain.entries[start_index].record.step == (6 if omitted_step else 12)
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0, start_index])
        with pytest.raises(RuntimeError, match="lacks a slice"):
            follower.state.check_step(follower.state.step)
        assert not follower.can_prepare_step(follower.state.step + 1)
        chain.replay_records(follower)
        chain.check_state(follower)
    assert follower.state.best.step == 15
    if omitted_step:
        assert read_result(chain.state_directory)["steps"] == omitted_step


def test_second_skip_needs_every_slice_again(tmp_path):
    chain = SparseChain(tmp_path, 25)
    indexes = [entry.record.index for entry in chain.entries if entry.record.kind == "checkpoint"]
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0])
        chain.replay_records(follower, indexes[1], indexes[3] + 1)
        chain.replay_records(follower, indexes[8], indexes[11])
        assert follower.state.is_partial
        chain.replay_records(follower)
        chain.check_state(follower)


def test_silo_reports_only_a_rotation_that_it_has_verified(tmp_path):
    chain = SparseChain(tmp_path, 19)
    with chain.open_follower() as follower:
        chain.replay_records(follower)
        assert follower.get_report().verified_checkpoint_index == chain.get_start_index()
    shutil.rmtree(chain.state_directory)
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0])
        chain.replay_records(follower, chain.get_start_index())
        assert follower.get_report().verified_checkpoint_index == 0


@pytest.mark.parametrize("step_count", [2, 8, 18, 20, 26])
def test_restart_resumes_from_the_linked_snapshots(tmp_path, step_count):
    """A snapshot follows only a step whose successor is a step."""
    chain = SparseChain(tmp_path, step_count)
    for stop_index in len(chain.entries) // 2, None:
        with chain.open_follower() as follower:
            chain.replay_records(follower, stop_index=stop_index)
    with chain.open_follower() as follower:
        step = max(step for step in range(1, step_count, 2) if step % 3)
        assert follower.state.step == step
        np.testing.assert_array_equal(follower.state.create_checkpoint(), chain.states[step])
        chain.replay_records(follower)
        chain.check_state(follower)
    assert len(list(chain.state_directory.glob("snapshot-*"))) <= SLICE_COUNT + 1


def test_damaged_snapshot_costs_only_a_longer_replay(tmp_path):
    chain, steps = SparseChain(tmp_path, 26), []
    with chain.open_follower() as follower:
        chain.replay_records(follower)
    shutil.copytree(chain.state_directory, tmp_path / "intact")
    for slot_index in range(SLICE_COUNT + 1):
        shutil.copytree(tmp_path / "intact", chain.state_directory, dirs_exist_ok=True)
        path = chain.state_directory / snapshots.SLOT_FILE_NAME.format(slot_index)
        path.write_bytes(path.read_bytes()[:-1])
        with chain.open_follower() as follower:
            steps.append(follower.state.step)
            chain.replay_records(follower)
            chain.check_state(follower)
    assert sorted(steps) == [0, 0, 0, 23, 25]


@pytest.mark.parametrize(("step_count", "expected_step"), [(18, 0), (26, 25)])
def test_snapshots_after_a_skip_count_once_they_have_every_slice(
    tmp_path, step_count, expected_step
):
    chain = SparseChain(tmp_path, step_count)
    indexes = [entry.record.index for entry in chain.entries if entry.record.kind == "checkpoint"]
    with chain.open_follower() as follower:
        chain.apply_records(follower, [0])
        chain.replay_records(follower, indexes[2])
    with chain.open_follower() as follower:
        assert follower.state.step == expected_step
        chain.replay_records(follower)
        chain.check_state(follower)


def test_snapshot_size_does_not_depend_on_the_category_count(tmp_path):
    chain = SparseChain(tmp_path, 0)
    update = chain.state.apply_step(chain.model.silo.create_fullest_sum(1), 1)
    short_update = update._replace(indexes=update.indexes[:3], state=update.state[:, :3])
    with chain.open_follower() as follower:
        sizes = {follower._snapshots._encode_change(x).nbytes for x in (update, short_update)}
    assert len(sizes) == 1
