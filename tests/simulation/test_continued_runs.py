"""Fault schedules for continued runs and `release_best`, which also check the continuation file."""

import contextlib
from random import Random
from unittest import mock

import numpy as np
import pytest
from blake3 import blake3
from msgspec import convert, to_builtins
from msgspec.structs import replace

from duotrain.commit.record import compute_seed_hash
from duotrain.coordinator.orchestration import proposals
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    TrainingState,
    read_model,
    read_training_state,
    save_model,
)
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT
from duotrain.reference.fixed_point import run_reference
from duotrain.training.continued_runs import continuation
from duotrain.training.continued_runs.sealed_state import NO_SEAL, Seal, seal_slots
from duotrain.training.model import SplitModel
from simulation import schedule, standby_runs
from simulation.scenario import SERVER_NAMES, SILO_NAMES, Scenario, get_data_directory
from simulation.scripted import start_run

STEP_OFFSET = 3
SEEDS = 5, 6, 8
FEATURES = ["continued", "best"]
STORAGE_KEYS = {name: blake3(f"{name} False".encode()).digest() for name in SERVER_NAMES}
create_base_job = Scenario.create_job


def add_masks(job, state, seal):
    """Return the server rows of `state` plus the masks of `seal`."""
    rows = state.vectors["server"][:].copy()
    if rows.size:
        rows = rows.reshape(-1, SplitModel(job).server.layout.size)
        for storage_key in list(STORAGE_KEYS.values())[: len(seal.seed_hashes)]:
            seal_slots(rows[WEIGHT_ROW_COUNT:], seal.derive_seed(storage_key))
    return rows.ravel()


def create_continued_job(directory, scenario):
    """The jobs differ in gradient_scale if the first attempts can convert its state."""
    job, path = create_base_job(scenario), directory / CONTINUATION_FILE_NAME
    earlier_job = job
    scaled_job = replace(job, precision=replace(job.precision, gradient_scale=8))
    optimizer, scaled_optimizer = (SplitModel(x).server.optimizer for x in (job, scaled_job))
    if not (optimizer.scales.is_wide or scaled_optimizer.scales.is_wide):
        arguments = scaled_job, scaled_optimizer.scales
        if optimizer.find_rescaling_refusal(*arguments) or optimizer.count_missing_bits(*arguments):
            job = scaled_job  # The state converts only to a coarser unit.
        else:
            earlier_job = scaled_job
    earlier_job = replace(earlier_job, training=replace(job.training, steps=STEP_OFFSET))
    run_reference(earlier_job, get_data_directory(scenario.table_sizes), directory)
    state, attempt_id = read_training_state(path), bytes(40)
    storage_keys = list(STORAGE_KEYS.values())[: 1 + (job.mode == "secure")]
    seed_hashes = [compute_seed_hash(key, attempt_id) for key in storage_keys]
    seal = continuation.create_seal(SplitModel(job), attempt_id, seed_hashes, SILO_NAMES)
    vectors = state.vectors | {"server": add_masks(job, state, seal)}
    save_model(
        path, read_model(path), TrainingState(state.header | {"seal": to_builtins(seal)}, vectors)
    )
    return replace(
        job,
        model=replace(job.model, warm_start=str(path)),
        training=replace(job.training, step_offset=STEP_OFFSET),
    )


def create_best_job(scenario):
    """At this rate, the validation loss both falls and rises."""
    job = create_base_job(scenario)
    optimizer = replace(job.training.optimizer, lr=0.2)
    return replace(
        job,
        training=replace(job.training, optimizer=optimizer),
        validation=replace(job.validation, release_best="loss"),
    )


def check_continuation_files(world, path):
    """Each silo's file must be the reference's under a seal, or absent like it."""
    expected_path = world.directory / "reference" / CONTINUATION_FILE_NAME
    contents = {node.get_image().read_file(CONTINUATION_FILE_NAME) for node in world.silos}
    assert len(contents) == 1
    if not expected_path.exists():
        world.record_event("earlier step released")
        assert contents == {b""}
        return
    path.write_bytes(contents.pop())
    state, expected = read_training_state(path), read_training_state(expected_path)
    expected_rows = add_masks(world.job, expected, convert(state.header["seal"], Seal))
    assert np.array_equal(state.vectors["server"][:], expected_rows)
    assert np.array_equal(state.vectors["silo"][:], expected.vectors["silo"][:])


@contextlib.contextmanager
def enable_feature(directory, feature):
    def create_job(scenario):
        if feature == "best":
            return create_best_job(scenario)
        return create_continued_job(directory, scenario)

    with (
        mock.patch.object(Scenario, "create_job", create_job),
        mock.patch.object(continuation, "read_storage_keys", return_value=STORAGE_KEYS),
    ):
        yield


def run_checked_schedule(directory, seed, feature, **fields):
    """Return the schedule's event counts."""
    random, check_run_end = Random(seed), schedule.check_run_end

    def check_all_files(world):
        check_run_end(world)
        assert not world.checker.violations, (seed, world.checker.violations)
        check_continuation_files(world, directory / "copy.safetensors")

    if feature == "best":
        fields |= {"validation_interval": random.choice([1, 2, 3]), "has_early_stopping": False}
        fields |= {"step_count": 10, "stop_step": random.choice([None, random.randrange(10)])}
    with (
        enable_feature(directory, feature),
        mock.patch.object(schedule, "check_run_end", check_all_files),
    ):
        return schedule.run_schedule(seed, is_wide=True, **fields).counters


@pytest.mark.parametrize("feature", FEATURES)
@pytest.mark.parametrize("fields", [{}, {"model": "private"}], ids=["drawn", "private"])
def test_schedules_give_the_model_and_state_of_the_reference(tmp_path, feature, fields):
    counters = [run_checked_schedule(tmp_path, seed, feature, **fields) for seed in SEEDS]
    assert any(item["earlier step released"] for item in counters) == (feature == "best")


def lose_node_after_record(directory, feature, name, record_count, delay_seconds=0.01, **fields):
    """The node stays down, so a standby or another worker continues."""
    fields = {"model": "private", "step_count": 6, "validation_interval": 2} | fields
    with (
        enable_feature(directory, feature),
        standby_runs.start_run(worker_count=2, has_small_limits=True, **fields) as run,
    ):
        run.wait_until(lambda: len(run.world.checker.reported_records) >= record_count)
        run.run_for(delay_seconds)
        run.lose_node(name)
        run.check_models()
        check_continuation_files(run.world, directory / "copy.safetensors")


@pytest.mark.parametrize("name", ["helper", "orchestrator/worker-1"])
@pytest.mark.parametrize(("feature", "record_count"), [("continued", 1), ("best", 4), ("best", 10)])
def test_lost_node_during_a_conversion_selection_or_export(tmp_path, feature, record_count, name):
    lose_node_after_record(tmp_path, feature, name, record_count)


@pytest.mark.parametrize(
    "changes",
    [{"seal": NO_SEAL}, {"shift": 40}, {"spans": ((1, 9),)}],
    ids=lambda changes: next(iter(changes)),
)
def test_silos_refuse_a_state_origin_that_the_orchestrator_alters(tmp_path, monkeypatch, changes):
    monkeypatch.setattr(
        proposals, "get_attempt_origin", lambda origin, step: replace(origin, **changes)
    )
    with enable_feature(tmp_path, "continued"), start_run(model="private") as run:
        run.world.scheduler.run_until(lambda: "state_origin" in "".join(run.world.trace), 10)
        assert "not that of this silo's warm-start file" in "".join(run.world.trace)
        assert not run.world.checker.reported_records


@pytest.mark.parametrize("is_truncated", [False, True])
def test_finished_silo_rebuilds_a_damaged_continuation_file(is_truncated):
    with start_run(step_count=3) as run:
        run.check_end()
        silo = run.nodes["bank-001.0"]
        content = silo.image.read_file(CONTINUATION_FILE_NAME)
        damaged = content[:-1] + (b"" if is_truncated else bytes([content[-1] ^ 1]))
        silo.image.write_file(CONTINUATION_FILE_NAME, damaged)
        for name in (*SERVER_NAMES, silo.name):
            run.restart_node(name)
        run.wait_until(lambda: silo.has_finished)
        assert silo.image.read_file(CONTINUATION_FILE_NAME) == content
