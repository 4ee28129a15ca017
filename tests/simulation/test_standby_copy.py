"""The copy between a server's two coordinators: its end, its repairs and its bounds."""

import asyncio
import traceback
from unittest import mock

import pytest
from msgspec.structs import replace

from duotrain.commit.record import encode_record, hash_encoded_record
from duotrain.commit.replication.copier import ChainWriter
from duotrain.coordinator.final_plan import FINAL_PLAN_FILE_NAME
from duotrain.coordinator.standby import log_sender
from duotrain.coordinator.standby.log_follower import LogFollower
from duotrain.coordinator.standby.log_sender import LogSender
from duotrain.coordinator.standby.replica_connector import UNREACHED_DETAIL
from duotrain.errors import DiskFullError
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME
from duotrain.runtime.run_state_file import RunStateFile
from simulation.deferral_schedules import hold_commits
from simulation.disk_image import CORRUPT_CONTENT, DiskImage
from simulation.scenario import SERVER_NAMES
from simulation.standby_runs import start_run
from simulation.stored_chain import DATABASE_PATH, get_payload_path
from simulation.test_standbys import STANDBY_NAMES, begin_training, each_server, get_other_name
from simulation.world import Node

each_damage = pytest.mark.parametrize("damage", ["setup payload", "old record", "recent record"])


def damage_disk(run, name, damage):
    """The node must be stopped."""
    records, image = run.world.checker.reported_records, run.nodes[name].image
    if damage == "setup payload":
        image.write_file(get_payload_path(records[0].payload_digests["released"]), CORRUPT_CONTENT)
        return
    encoded = encode_record(records[2 if damage == "old record" else -4])
    row, content = encoded + hash_encoded_record(encoded), image.read_file(DATABASE_PATH)
    assert row in content
    image.write_file(DATABASE_PATH, content.replace(row, row[:-4] + b"\xff" * 4), is_database=True)


def is_complete(run, name):
    return run.world.checker.is_complete(run.nodes[name].get_image())


def stop_training(run):
    """Return the function that resumes it. Each server's two chains are equal meanwhile."""
    begin_training(run)
    run.advance_by(25, timeout_seconds=30)
    resume_worker = run.lose_node("helper/worker-0", "pause")
    run.expect_stall(0.5)
    return resume_worker


@each_damage
@each_server
def test_intact_standby_repairs_its_coordinator_and_the_emptied_other_server(name, damage):
    with start_run(step_count=40, standby_names=(name,)) as run:
        resume_worker = stop_training(run)
        for node in run.world.coordinators:
            run.lose_node(node.name, "kill")
        damage_disk(run, name, damage)
        run.nodes[get_other_name(name)].image = DiskImage()
        for node in run.world.coordinators:
            run.restart_node(node.name)
        resume_worker()
        run.check_models()
        assert is_complete(run, get_other_name(name))


@each_damage
def test_standby_repairs_its_own_disk(damage):
    with start_run() as run:
        stop_training(run)
        run.lose_node("helper.1", "kill")
        damage_disk(run, "helper.1", damage)
        run.restart_node("helper.1")
        run.wait_until(lambda: is_complete(run, "helper.1"))
        assert not [line for line in run.world.trace if "set_aside_chain" in line]


def test_corrupt_payload_at_the_active_coordinator_is_repaired_for_a_new_standby():
    with start_run() as run:
        begin_training(run)
        run.advance_by(10)  # The setup's payload leaves the cache.
        digest = run.world.checker.reported_records[0].payload_digests["released"]
        run.nodes["helper"].process.disk.corrupt_file(get_payload_path(digest))
        run.replace_disk("helper.1", DiskImage())
        run.wait_for_standbys("helper.1")


def test_active_coordinator_waits_at_the_end_for_a_standby_that_is_catching_up():
    """The copy outlasts --linger."""
    send_snapshot = LogSender._send_snapshot

    async def send_slowly(sender, *arguments):
        await asyncio.sleep(25)
        return await send_snapshot(sender, *arguments)

    with start_run(step_count=12, standby_names=("helper",)) as run:
        run.lose_node("helper.1", "kill")
        run.advance_by(3)
        with mock.patch.object(LogSender, "_send_snapshot", send_slowly):
            run.restart_node("helper.1")
            run.wait_until(lambda: run.nodes["helper.1"].has_finished, 120)
        assert run.step == 12
        assert is_complete(run, "helper.1")


def test_commits_wait_only_for_records_after_those_that_the_standby_has_stored():
    """Training replaces the state payload during each round of the copy."""
    send_snapshot, add_batch, lags = LogSender._send_snapshot, ChainWriter.add_batch, []

    async def delay_round(writer, encoded, prune_index):
        if prune_index is not None and not lags:
            await asyncio.sleep(0.5)
        return await add_batch(writer, encoded, prune_index)

    async def record_lag(sender, *arguments):
        if sender._is_synchronous:
            lags.append(sender._ledger.record_count - run.count_records("helper.1"))
        return await send_snapshot(sender, *arguments)

    with start_run(standby_names=("helper",)) as run:
        run.lose_node("helper.1", "kill")
        run.advance_by(40, timeout_seconds=30)
        with (
            mock.patch.object(LogSender, "_send_snapshot", record_lag),
            mock.patch.object(ChainWriter, "add_batch", delay_round),
        ):
            run.restart_node("helper.1")
            run.wait_for_standbys("helper.1")
        assert max(lags) < 20


def test_standby_removes_the_payloads_of_aborted_attempts():
    def count_payloads(name):
        return sum(path.startswith("payloads/") for path in run.nodes[name].get_image().files)

    async def wait_forever(ledger, record):
        await asyncio.Event().wait()

    with start_run() as run:
        begin_training(run)
        for _ in range(6):
            with mock.patch("duotrain.commit.ledger.Ledger.add_tags", wait_forever):
                run.run_for(0.5)
                run.restart_node("bank-001.0")
        run.lose_node("bank-001.0", "kill")
        run.run_for(0.5)
        for name in SERVER_NAMES:
            assert count_payloads(f"{name}.1") <= count_payloads(name) + 3


def test_standby_fetches_the_payloads_that_a_full_send_queue_omits(monkeypatch):
    import_payload, imported_digests = ChainWriter.import_payload, []

    def record_import(writer, digest, payload):
        imported_digests.append(digest)
        return import_payload(writer, digest, payload)

    with start_run(step_count=20, standby_names=("helper",)) as run:
        run.wait_for_standbys("helper.1")
        monkeypatch.setattr(log_sender, "MAX_QUEUED_BYTES", -1)
        run.advance_by(1)
        with mock.patch.object(ChainWriter, "import_payload", record_import):
            run.advance_by(5)
        assert len(imported_digests) >= 3
        assert not [line for line in run.world.trace if "lose_replica" in line]
        assert is_complete(run, "helper.1")
        run.lose_node("helper")
        run.check_models()


def test_failed_check_at_the_lower_ranked_coordinator_ends_the_run():
    with start_run() as run:
        stop_training(run)
        errors = run.record_exits()
        for node in run.world.coordinators:
            run.lose_node(node.name, "kill")
        for name in STANDBY_NAMES:  # A corrupt file counts as a failure.
            run.nodes[name].image.write_file(FAILED_CHECK_FILE_NAME, CORRUPT_CONTENT)
        for name in run.nodes:
            run.restart_node(name)
        run.wait_until(lambda: errors.keys() >= set(SERVER_NAMES))
        assert all("clear-failure" in errors[name] for name in SERVER_NAMES)


def test_last_round_of_a_copy_keeps_the_payloads_that_a_checkpoint_replaces():
    """Each round ends at a new checkpoint, whose pruning precedes the next round's requests."""
    send_snapshot, results = LogSender._send_snapshot, []

    async def send_until_checkpoint(sender, link, snapshot):
        is_last_round, ledger = sender._is_synchronous, sender._ledger
        await asyncio.sleep(0.2)
        results.append(await send_snapshot(sender, link, snapshot))
        min_index = ledger.record_count
        while not is_last_round and (
            ledger.head.kind != "checkpoint" or ledger.head.index < min_index
        ):
            await asyncio.sleep(0.001)
        return results[-1]

    with start_run(standby_names=("helper",)) as run:
        run.advance_by(3)
        run.lose_node("helper.1", "kill")
        run.advance_by(3)
        with mock.patch.object(LogSender, "_send_snapshot", send_until_checkpoint):
            run.restart_node("helper.1")
            run.run_for(0.01)
            run.wait_until(
                lambda: not all(results) or run.get_status("helper.1").state == "standby"
            )
        assert len(results) > 1
        assert all(results)


def test_standby_with_slow_fsyncs_is_admitted():
    """Each call on a thread takes 0.9 s. A term or a vote that the event loop stored would too."""
    store_value, caller_names = RunStateFile.store_value, []

    def record_caller(file, value):
        caller_names.append([frame.name for frame in traceback.extract_stack()])
        store_value(file, value)

    with start_run() as run, mock.patch.object(RunStateFile, "store_value", record_caller):
        begin_training(run)
        run.restart_node("helper.1")
        run.nodes["helper.1"].process._draw_thread_delay = lambda: 0.9
        run.run_for(0.01)
        run.wait_until(lambda: run.get_status("helper.1").state == "standby", 40)
        assert caller_names
        assert all("_execute_call" in names for names in caller_names)


@each_server
def test_final_plan_that_only_the_lower_ranked_coordinator_has_counts(name):
    with start_run(straggler_policy="defer") as run:
        begin_training(run)
        with hold_commits():
            run.run_for(1)
            for node in run.nodes.values():
                run.lose_node(node.name, "kill")
        plan = run.nodes[f"{name}.1"].image.read_file(FINAL_PLAN_FILE_NAME)
        run.nodes[name].image.write_file(FINAL_PLAN_FILE_NAME, CORRUPT_CONTENT)
        for coordinator_name in name, f"{name}.1":
            run.restart_node(coordinator_name)
        run.wait_until(lambda: run.get_active_names() == [name])
        assert plan
        assert run.nodes[name].get_image().read_file(FINAL_PLAN_FILE_NAME) == plan


def test_second_copy_of_a_standby_is_refused_while_the_first_is_cut_off():
    with start_run() as run:
        begin_training(run)
        heal_links = run.lose_node("helper.1", "isolation")
        run.run_for(3)
        world, consortium = run.world, run.world.consortium
        helper = replace(consortium.helper, standby=consortium.helper.standby._replace(host="copy"))
        world.consortium = replace(consortium, helper=helper)
        errors = run.record_exits()
        run.nodes["copy"] = Node("copy", "helper", 1, replica_index=1)
        world.start_node(run.nodes["copy"])
        run.run_for(3)
        heal_links()
        run.run_for(5)
        assert "helper.1" not in errors
        assert run.get_status("helper.1").state == "standby"
        assert run.get_status("copy").state == "connecting"
        run.lose_node("helper")
        run.advance_by(3)


def test_second_copy_of_a_standby_is_refused():
    with start_run() as run:
        begin_training(run)
        copy = Node("helper.1 copy", "helper", 1, replica_index=1)
        world, consortium = run.world, run.world.consortium
        helper = replace(consortium.helper, standby=consortium.helper.standby._replace(host="copy"))
        world.consortium = replace(consortium, helper=helper)
        world.start_node(copy)
        run.run_for(5)
        assert not [line for line in run.world.trace if "lose_replica" in line]
        run.lose_node("helper")
        run.advance_by(3)


@each_server
@pytest.mark.parametrize("is_full_at_start", [True, False])
def test_coordinator_with_a_full_disk_leaves_its_standby_a_candidate(name, is_full_at_start):
    """Its chain is as long as the standby's, so it would lead their link."""
    with start_run(standby_names=(name,)) as run:
        stop_training(run)
        node_names = [key for key in run.nodes if key != get_other_name(name)]
        for node_name in node_names:
            run.lose_node(node_name, "kill")
        free_space = run.lose_node(name, "full disk")
        if not is_full_at_start:
            free_space()
        run.restart_node(name)
        run.run_for(0.5)
        run.lose_node(name, "full disk")
        run.restart_node(f"{name}.1")
        run.run_for(2)
        for node_name in [key for key in node_names if key not in (name, f"{name}.1")]:
            run.restart_node(node_name)
        run.advance_by(3)
        free_space()
        run.wait_for_standbys(name)


def test_active_coordinator_exits_although_its_standby_never_has_space_for_the_copy():
    async def fail_batch(*_):
        await asyncio.sleep(5)
        raise DiskFullError("The disk is full.")

    with start_run(step_count=12, standby_names=("helper",)) as run:
        run.lose_node("helper.1", "kill")
        run.advance_by(3)
        with mock.patch.object(LogFollower, "_store_batch", fail_batch):
            run.restart_node("helper.1")
            run.wait_until(lambda: run.nodes["helper"].has_finished, 120)


def test_final_copy_to_a_standby_survives_a_reset_of_its_link():
    send_snapshot = LogSender._send_snapshot

    async def send_slowly(sender, *arguments):
        await asyncio.sleep(25)
        return await send_snapshot(sender, *arguments)

    with start_run(step_count=12, standby_names=("helper",)) as run:
        run.lose_node("helper.1", "kill")
        run.advance_by(3)
        with mock.patch.object(LogSender, "_send_snapshot", send_slowly):
            run.restart_node("helper.1")
            run.run_for(15)
            run.cut_links(["helper"], ["helper.1"])()
            run.run_for(90, lambda: run.nodes["helper.1"].has_finished)
        assert run.nodes["helper.1"].has_finished
        assert is_complete(run, "helper.1")


def test_end_of_the_run_waits_for_a_standby_that_is_reconnecting():
    with start_run(step_count=12, standby_names=("helper",)) as run:
        run.advance_by(11)
        run.cut_link("helper", "helper.1", is_reset=True)
        run.wait_until(lambda: all(node.has_finished for node in run.world.silos))
        run.run_for(0.2)
        run.world.network.blocked_until.clear()
        run.wait_until(lambda: run.nodes["helper.1"].has_finished)
        assert is_complete(run, "helper.1")


def test_standby_of_a_coordinator_that_has_yet_to_copy_the_chain_is_not_reported_as_ready():
    with start_run() as run:
        begin_training(run)
        heal_links = run.cut_links(["helper", "helper.1"], ["orchestrator", "orchestrator.1"])
        run.observe_failover = lambda failover: None  # Both of the helper's disks are lost.
        for name in "helper", "helper.1":
            run.replace_disk(name, DiskImage())
        run.run_for(3)
        assert run.get_status("helper.1").state != "standby"
        heal_links()
        run.wait_until(lambda: run.get_status("helper.1").state == "standby")
        run.lose_node("helper")
        run.advance_by(3)


def test_second_copy_of_a_standby_confirms_no_loss_of_records_that_the_first_has():
    with start_run(standby_names=("helper",)) as run:
        run.advance_by(3)
        run.wait_for_standbys("helper.1")
        errors, run.observe_failover = run.record_exits(), lambda failover: None
        heal_links = run.lose_node("helper", "isolation")
        run.advance_by(5)
        world, consortium = run.world, run.world.consortium
        helper = replace(consortium.helper, standby=consortium.helper.standby._replace(host="copy"))
        world.consortium = replace(consortium, helper=helper)
        run.nodes["copy"] = Node("copy", "helper", 1, replica_index=1)
        world.start_node(run.nodes["copy"])
        run.run_for(3)
        world.consortium = consortium
        run.lose_node("helper.1", "kill")
        run.replace_disk("orchestrator", DiskImage())
        heal_links()
        run.run_for(15, lambda: errors)
        assert not errors
        assert run.get_status("copy").detail == UNREACHED_DETAIL
        run.restart_node("helper.1")
        run.advance_by(3)


def test_second_copies_of_both_standbys_do_not_roll_back_the_run_of_emptied_banks():
    with start_run() as run:
        begin_training(run)
        for name in SERVER_NAMES:
            run.lose_node(name, "kill")
        run.advance_by(5)
        world, consortium = run.world, run.world.consortium
        run.observe_failover = lambda failover: None
        for name in STANDBY_NAMES:
            run.lose_node(name, "kill")
        for node in world.silos:
            run.replace_disk(node.name, DiskImage())
        for name in SERVER_NAMES:
            run.restart_node(name)
        run.run_for(2)
        for index, (name, server) in enumerate(zip(SERVER_NAMES, consortium.servers, strict=True)):
            copy = Node(f"{name}-copy", name, index, replica_index=1)
            standby = server.standby._replace(host=copy.name)
            world.consortium = replace(consortium, **{name: replace(server, standby=standby)})
            world.start_node(copy)
            run.run_for(1)
        world.consortium = consortium
        run.run_for(10)
        assert [run.get_status(name).state for name in SERVER_NAMES] == ["connecting"] * 2
        for name in STANDBY_NAMES:
            run.restart_node(name)
        run.advance_by(3)
