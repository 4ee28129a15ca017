"""Fault schedules for sparse tables whose checkpoints and snapshots have several slices."""

import contextlib
import dataclasses
from random import Random
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from duotrain.commit.ledger import Ledger
from duotrain.config.job import CategoricalSpec
from duotrain.coordinator.silos import checkpoint_pruner
from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.errors import DiskFullError
from duotrain.training import sparse_tables, table_slices
from duotrain.training.model import SplitModel
from duotrain.training.silo_state import SiloState
from simulation import schedule, standby_runs, test_continued_runs, test_standbys
from simulation.checker import Checker
from simulation.disk_image import DiskImage
from simulation.process import get_current_process
from simulation.scenario import Scenario
from simulation.scripted import start_run

COLUMNS = {
    "channel": CategoricalSpec(buckets=5, embedding_dim=1, sparse=True),
    "merchant": CategoricalSpec(buckets=23, embedding_dim=2, sparse=True),
}
SEEDS = 2, 3
create_dense_job, observe_sum = Scenario.create_job, Checker.observe_sum


def create_sparse_job(scenario):
    model = "linear" if scenario.model == "server-only" else scenario.model
    job = create_dense_job(dataclasses.replace(scenario, model=model))
    training = replace(job.training, straggler_policy="wait")
    if scenario.optimizer == "sgd":
        training = replace(training, optimizer=replace(training.optimizer, momentum=0.0))
    return replace(job, data=replace(job.data, categorical=COLUMNS), training=training)


def observe_decoded_sum(checker, process, released, step, *_):
    """A sketch's words are random, so the checker compares what they decode to."""
    if not hasattr(checker, "model"):
        checker.model = SplitModel(checker._job)
    model = checker.model
    parts = released[: model.silo.dense_size], released[model.silo_sum_size :]
    gradient = np.array(model.silo.decode_sparse_gradient(released, step))
    gradient = gradient[:, np.argsort(gradient[0])].ravel()
    observe_sum(checker, process, np.concatenate([*parts, gradient]), step)


@contextlib.contextmanager
def use_slices(slice_count):
    """The padding spins on the real processor clock, so it would only lengthen the test."""

    def divide_tables(element_count, *_):
        return table_slices.TableSlices(element_count, slice_count)

    with (
        mock.patch.object(table_slices.TableSlices, "divide", divide_tables),
        mock.patch.object(sparse_tables, "pad_duration", contextlib.nullcontext),
        mock.patch.object(Checker, "observe_sum", observe_decoded_sum),
        mock.patch.object(Scenario, "create_job", create_sparse_job),
        mock.patch.object(test_continued_runs, "create_base_job", create_sparse_job),
    ):
        yield


def run_sliced_schedule(directory, seed, feature, **fields):
    """Return the schedule's event counts."""
    random = Random(seed)
    fields = {
        "straggler_policy": "wait",
        "model": random.choice(["linear", "fused", "silo-only"]),
        "optimizer": random.choice(["sgd", "sgd", "adam"]),
        "checkpoint_interval": random.choice([1, 2, 2, 3]),
    } | fields
    with use_slices(random.randint(2, 4)):
        if feature != "plain":
            return test_continued_runs.run_checked_schedule(directory, seed, feature, **fields)
        outcome = schedule.run_schedule(seed, is_wide=True, **fields)
    assert not outcome.violations, (seed, outcome.violations[:2])
    return outcome.counters


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("feature", ["plain", *test_continued_runs.FEATURES])
def test_schedules_give_the_model_of_the_reference(tmp_path, feature, seed):
    fault_names = ["damage_silo_disk", "damage_server_disk", "interrupt_at_point"]
    fault_names += ["damage_silo_disk", "restore_both_servers", "delay_silo_replay", "fill_disk"]
    run_sliced_schedule(tmp_path, seed, feature, fault_names=fault_names)


def test_standbys_take_over_during_a_rotation():
    with use_slices(3):
        test_standbys.run_random_faults(0)


@pytest.mark.parametrize("validation_interval", [None, 6], ids=["step", "validation"])
def test_attempt_beside_a_checkpoint_waits_for_the_last_slice(validation_interval):
    """Such an attempt may otherwise start once the step before the checkpoint is applied."""
    fields = {"step_count": 8, "checkpoint_interval": 2, "validation_interval": validation_interval}
    with use_slices(3), start_run(**fields) as run:
        records, name = run.world.checker.reported_records, "bank-000.0"
        run.advance_by(6)
        run.stop_node(name)
        run.run_for(3)
        assert (records[-1].kind, records[-1].step) == ("checkpoint", 6)
        run.nodes[name].image = DiskImage()
        run.restart_node(name)
        run.check_end()


def test_replay_gets_each_slice_without_a_request():
    """A request would stop the stream of records for a round trip and the slice's transfer."""
    with (
        use_slices(3),
        start_run(step_count=12, checkpoint_interval=2) as run,
        mock.patch.object(
            SiloLink, "request_half", autospec=True, side_effect=SiloLink.request_half
        ) as request_half,
    ):
        run.advance_by(7)
        run.stop_node("bank-000.0")
        run.run_for(3)
        run.nodes["bank-000.0"].image = DiskImage()
        run.restart_node("bank-000.0")
        run.advance_by(1)
        records = run.world.checker.reported_records
    assert "checkpoint" not in [records[call.args[1]].kind for call in request_half.call_args_list]


def test_export_takes_the_disk_space_of_the_snapshots():
    write_export, snapshot_counts = SiloState.write_export, []

    def write_without_snapshots(state, directory, *arguments):
        snapshot_counts.append(len(list(directory.glob("snapshot-*"))))
        if snapshot_counts[-1]:
            raise DiskFullError("injected failure")
        return write_export(state, directory, *arguments)

    with (
        use_slices(3),
        mock.patch.object(SiloState, "write_export", write_without_snapshots),
        start_run(step_count=12) as run,
    ):
        run.check_end()
    assert max(snapshot_counts) > 1


def empty_replica(run, name):
    run.stop_node(name)
    run.nodes[name].image = DiskImage()
    run.restart_node(name)


def test_slow_replay_of_a_spare_keeps_its_loaded_slices():
    """The spare falls three intervals further behind, which is less than a rotation."""
    with (
        use_slices(4),
        start_run(checkpoint_interval=6, replica_counts=(2, 1, 1)) as run,
        mock.patch.object(
            SiloState, "load_checkpoint", autospec=True, side_effect=SiloState.load_checkpoint
        ) as load_checkpoint,
    ):
        run.advance_by(28)
        empty_replica(run, name := "bank-000.1")
        run.wait_until(lambda: load_checkpoint.called)
        run.nodes[name].process.pause(60)
        run.advance_by(18)
        run.nodes[name].process.resume()
        run.wait_until(lambda: load_checkpoint.call_count >= 4, 30)
    steps = [call.args[2] for call in load_checkpoint.call_args_list]
    assert steps == list(range(steps[0], steps[-1] + 1, 6))


@pytest.mark.parametrize("action", ["resume", "stop", "exceed_limit"])
def test_lagging_spare_delays_the_pruning_only_for_a_bounded_time(action):
    """A rotation has 4 checkpoints, and a spare may retain one more rotation."""
    with (
        use_slices(4),
        mock.patch.object(checkpoint_pruner, "MAX_REPLAY_RETENTION_BYTES", 0),
        mock.patch.object(Ledger, "prune", autospec=True, side_effect=Ledger.prune) as prune,
        start_run(checkpoint_interval=2, replica_counts=(2, 1, 1)) as run,
    ):
        run.advance_by(12)
        ledgers = {call.args[0] for call in prune.call_args_list}
        assert len(ledgers) == 2

        def count_checkpoints():
            return [len(ledger.list_checkpoints()) for ledger in ledgers]

        (spare := run.nodes["bank-000.1"]).process.pause(60)
        run.wait_until(lambda: min(count_checkpoints()) >= 7)
        if action == "resume":
            spare.process.resume()
        elif action == "stop":
            run.stop_node(spare.name)
        run.wait_until(lambda: max(count_checkpoints()) not in range(5, 11), 2)
        assert max(count_checkpoints()) == 4


def test_lagging_spare_does_not_delay_the_pruning_on_a_nearly_full_disk():
    with (
        use_slices(4),
        mock.patch("shutil.disk_usage", return_value=mock.Mock(total=2**40, free=0)),
        mock.patch.object(Ledger, "prune", autospec=True, side_effect=Ledger.prune) as prune,
        start_run(checkpoint_interval=2, replica_counts=(2, 1, 1)) as run,
    ):
        run.advance_by(12)
        ledgers = {call.args[0] for call in prune.call_args_list}
        run.nodes["bank-000.1"].process.pause(60)
        run.advance_by(10)
        assert [len(ledger.list_checkpoints()) <= 5 for ledger in ledgers] == [True, True]


@pytest.mark.parametrize("is_standby_lost", [False, True])
def test_lagging_spare_does_not_delay_the_pruning_while_a_standbys_disk_is_nearly_full(
    is_standby_lost,
):
    def read_disk_usage(_):
        is_full = get_current_process().node.name == "helper.1"
        return mock.Mock(total=2**40, free=0 if is_full else 2**40)

    with (
        use_slices(4),
        mock.patch("shutil.disk_usage", read_disk_usage),
        mock.patch.object(Ledger, "prune", autospec=True, side_effect=Ledger.prune) as prune,
        standby_runs.start_run(
            checkpoint_interval=2, replica_counts=(2, 1, 1), standby_names=("helper",)
        ) as run,
    ):
        run.advance_by(12)
        (ledger,) = {call.args[0] for call in prune.call_args_list if call.args[0].mirror}
        if is_standby_lost:
            run.lose_node("helper.1")
        run.nodes["bank-000.1"].process.pause(60)
        run.advance_by(10)
        assert (len(ledger.list_checkpoints()) > 5) == is_standby_lost


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it replays a whole rotation")
def test_emptied_bank_replays_at_most_two_intervals_before_the_next_commit():
    with use_slices(4), start_run(checkpoint_interval=2) as run:
        run.advance_by(11)
        step = run.step
        with mock.patch.object(
            SiloState, "load_checkpoint", autospec=True, side_effect=SiloState.load_checkpoint
        ) as load_checkpoint:
            empty_replica(run, "bank-000.0")
            run.advance_by(3)
    assert step - load_checkpoint.call_args_list[0].args[2] <= 4
