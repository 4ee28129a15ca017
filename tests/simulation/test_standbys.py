"""Takeovers by standby coordinators. The checker finds any fork, lost step and reused seed."""

from unittest import mock

import msgspec
import pytest

from duotrain.commit.record import compute_record_hash
from duotrain.protocol.messages import FailedCheck, SiloHello
from duotrain.protocol.standby_messages import CoordinatorRole, ReplicaHello
from duotrain.runtime.failed_checks import FAILED_CHECK_FILE_NAME
from duotrain.storage.state_file import remove_checksum
from duotrain.training.placement.plan_history import PlanHistory
from simulation.disk_image import DiskImage
from simulation.faults import FaultInjector
from simulation.mutants import FORGET_UNMASKED_PLAN
from simulation.process import get_current_process
from simulation.scenario import SERVER_NAMES
from simulation.scripted import ViolationError
from simulation.seams import EARLY_SUM_EVENT
from simulation.standby_runs import NODE_FAULTS, start_run
from simulation.stored_chain import read_chain
from support.mutation import Edit, apply_edits

MAX_GAP_SECONDS = 3.0
STANDBY_NAMES = tuple(f"{name}.1" for name in SERVER_NAMES)
each_server = pytest.mark.parametrize("name", SERVER_NAMES)


def get_other_name(name):
    return SERVER_NAMES[1 - SERVER_NAMES.index(name)]


def begin_training(run):
    run.advance_by(3)
    run.wait_for_standbys(*(name for name in STANDBY_NAMES if name in run.nodes))


def test_every_node_exits_with_the_whole_chain_and_the_banks_metrics():
    with start_run(step_count=12, checkpoint_interval=3, validation_interval=4) as run:
        run.advance_by(12)
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 3)
        run.check_end()
        for name in SERVER_NAMES:
            active, standby = (run.nodes[key].image for key in (name, f"{name}.1"))
            paths = [path for path in active.files if path.startswith("encrypted-metrics/")]
            assert len(paths) == 3
            assert [*map(active.read_file, paths)] == [*map(standby.read_file, paths)]


@each_server
@pytest.mark.parametrize("fault", [*NODE_FAULTS, "full disk"])
def test_standby_takes_over_twice_and_the_old_coordinator_follows(name, fault):
    with start_run(standby_names=(name,)) as run:
        begin_training(run)
        for lost_name, next_name in (name, f"{name}.1"), (f"{name}.1", name):
            end_fault = run.lose_node(lost_name, fault)
            assert run.measure_gap() < MAX_GAP_SECONDS
            end_fault()
            run.wait_for_standbys(lost_name)
            assert run.get_active_names() == [next_name]


@pytest.mark.parametrize("fault", NODE_FAULTS)
@pytest.mark.parametrize(
    "names", [SERVER_NAMES, STANDBY_NAMES, ("orchestrator", "helper.1")], ids="+".join
)
def test_run_ends_after_one_coordinator_of_each_server_is_lost_at_once(names, fault):
    with start_run(step_count=12, checkpoint_interval=4, straggler_policy="defer") as run:
        begin_training(run)
        for name in names:
            run.lose_node(name, fault)
        assert run.measure_gap() < MAX_GAP_SECONDS
        run.check_models()


@each_server
def test_no_step_commits_between_the_loss_of_a_link_and_of_both_active_coordinators(name):
    with start_run(step_count=20) as run:
        begin_training(run)
        run.cut_links([name], [f"{name}.1"])
        run.run_for(0.4)
        for lost_name in SERVER_NAMES:
            run.lose_node(lost_name)
        run.check_models()


@each_server
@pytest.mark.parametrize("moment", ["export", "first exit"])
def test_takeover_at_the_end_repeats_no_export(name, moment):
    with start_run(step_count=6) as run:
        records, nodes = run.world.checker.reported_records, run.nodes.values()
        run.advance_by(6)
        silos = run.world.silos
        run.wait_until(lambda: records[-1].kind == moment or any(n.has_finished for n in silos))
        run.lose_node(name)
        run.check_models()
        run.wait_until(lambda: all(node.has_finished for node in nodes), 90)
        assert [record.kind for record in records].count("export") == 1


def test_only_one_half_of_a_partition_commits():
    """Each half has a coordinator of each server and a replica of each bank."""
    with start_run(replica_counts=(2, 2, 2)) as run:
        begin_training(run)
        first = ["orchestrator", "helper", "bank-000.0", "bank-001.1", "bank-002.1"]
        second = [*STANDBY_NAMES, "bank-000.1", "bank-001.0", "bank-002.0"]
        heal_links = run.cut_links(first, second)
        assert run.measure_gap() < MAX_GAP_SECONDS
        assert set(STANDBY_NAMES) <= set(run.get_active_names())
        heal_links()
        run.wait_for_standbys(*SERVER_NAMES)
        assert run.get_active_names() == sorted(STANDBY_NAMES)


def test_active_coordinator_stays_if_only_the_link_to_its_standby_fails():
    with start_run() as run:
        begin_training(run)
        run.cut_links(["helper"], ["helper.1"])
        assert run.measure_gap() < MAX_GAP_SECONDS
        run.run_for(1)
        assert run.get_active_names() == sorted(SERVER_NAMES)


def test_nodes_leave_a_replaced_coordinator_that_they_still_reach():
    with start_run() as run:
        begin_training(run)
        run.cut_links(["helper"], ["helper.1", *(node.name for node in run.world.silos)])
        assert run.measure_gap() < MAX_GAP_SECONDS


def test_lagging_standby_does_not_take_over_whatever_the_other_server_sends():
    with start_run() as run:
        begin_training(run)
        run.lose_node("helper.1")
        run.advance_by(3)
        run.lose_node("helper")
        run.restart_node("helper.1")
        orchestrator, standby = run.nodes["orchestrator"].process, run.nodes["helper.1"]

        def send_forged_messages():
            for connection in list(orchestrator.connections):
                if connection.peer.process.node is standby:
                    connection.send(CoordinatorRole(1, 99, is_elected=True))
                    connection.send(ReplicaHello())

        run.run_for(1)
        orchestrator.call_soon(send_forged_messages)
        run.expect_stall(8)
        assert run.get_active_names() == ["orchestrator"]
        run.replace_disk("helper", DiskImage())  # The orchestrator has the other records.
        run.forget_confirmations()
        run.advance_by(3)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_restored_disks_form_no_stale_pair(disk):
    """The old disks are of the current term, so only the banks' heads show that they are stale."""
    with start_run() as run:
        begin_training(run)
        images = [run.nodes[name].get_image() for name in SERVER_NAMES]
        run.advance_by(3)
        end_faults = [run.lose_node(name, "pause") for name in STANDBY_NAMES]
        for name, image in zip(SERVER_NAMES, images, strict=True):
            run.replace_disk(name, image if disk == "old" else DiskImage())
        run.expect_stall(8)
        assert run.get_active_names() == []
        for end_fault in end_faults:
            end_fault()
        assert run.measure_gap() < MAX_GAP_SECONDS


@each_server
def test_elected_coordinator_recovers_from_an_empty_disk_without_its_replica(name):
    with start_run(checkpoint_interval=4) as run:
        begin_training(run)
        run.lose_node(name)
        run.advance_by(30, timeout_seconds=30)  # The copy then begins with an excerpt.
        run.forget_confirmations()
        run.replace_disk(f"{name}.1", DiskImage())
        assert run.measure_gap() < MAX_GAP_SECONDS
        run.replace_disk(name, DiskImage())
        run.wait_for_standbys(name)
        run.lose_node(f"{name}.1")
        assert run.measure_gap() < MAX_GAP_SECONDS


def test_bank_remembers_its_vote_after_a_restart():
    """The orchestrator has no standby, so a restarted bank could vote without awaiting its role."""
    with start_run(standby_names=("helper",)) as run:
        begin_training(run)
        run.lose_node("helper/worker-0", "pause")  # No head then tells the two candidates apart.
        run.expect_stall(1)
        silo_names = [node.name for node in run.world.silos]
        heal_links = run.cut_links(["helper.1"], silo_names)
        run.cut_links(["helper"], ["helper.1"])
        run.run_for(2)
        run.cut_links(["helper"], silo_names)
        for name in silo_names:
            run.replace_disk(name, run.nodes[name].get_image())
        heal_links()
        run.run_for(2)
        assert run.get_active_names() == ["helper"]


def lose_votes_after_election(disk, is_result_known):
    with start_run() as run:
        begin_training(run)
        images = {node.name: node.get_image() for node in run.world.silos}
        run.advance_by(1)
        run.cut_links(["helper"], ["helper.1"])
        heal_links = run.cut_links(["helper.1"], [] if is_result_known else images)
        run.advance_by(5)
        run.run_for(0.5)
        heal_active_links = run.cut_links(["helper"], images)
        for name, image in images.items():
            run.replace_disk(name, image if disk == "old" else DiskImage())
        heal_links()
        run.restart_node("helper.1")
        run.run_for(3)
        assert run.get_active_names() == sorted(SERVER_NAMES)
        heal_active_links()
        run.advance_by(3)


@pytest.mark.parametrize(("disk", "is_result_known"), [("old", True), ("empty", False)])
def test_banks_that_lose_their_votes_elect_no_second_coordinator(disk, is_result_known):
    lose_votes_after_election(disk, is_result_known)


def test_restored_banks_elect_no_coordinator_that_missed_the_election():
    lose_votes_after_election("old", is_result_known=False)


def test_longer_chain_wins_when_a_restored_replica_0_meets_its_standby():
    """No election precedes the meeting, so neither is alone or active, and only the chains rank."""
    with start_run() as run:
        begin_training(run)
        image = run.nodes["helper"].get_image()
        run.advance_by(3)
        heal_links = run.cut_links(["helper", "helper.1"], [node.name for node in run.world.silos])
        run.replace_disk("helper", image)
        run.wait_for_standbys("helper")
        assert run.get_active_names() == ["helper.1", "orchestrator"]
        heal_links()
        run.advance_by(3)


def test_banks_vote_once_their_disks_have_space_again():
    with start_run() as run:
        begin_training(run)
        end_faults = [run.lose_node(node.name, "full disk") for node in run.world.silos]
        run.lose_node("helper")
        run.expect_stall(3)
        for end_fault in end_faults:
            end_fault()
        assert run.measure_gap() < MAX_GAP_SECONDS


def test_coordinator_that_confirms_records_while_the_two_compare_their_chains_stays_active():
    """Its first message has the length of its chain before it copies the other server's."""
    with start_run() as run:
        begin_training(run)
        run.lose_node("helper")
        run.lose_node("orchestrator.1")  # The orchestrator is then alone, and needs no probe.
        run.advance_by(3)
        end_fault = run.lose_node("orchestrator", "pause")
        run.forget_confirmations()
        run.replace_disk("helper.1", DiskImage())
        run.wait_until(lambda: run.get_active_names() == ["helper.1", "orchestrator"])
        run.restart_node("helper")
        run.wait_until(lambda: run.has_replica_link("helper.1"))
        link = run.nodes["helper"], run.nodes["helper.1"]
        run.world.network.blocked_until[link] = run.world.scheduler.now + 0.6
        end_fault()
        run.wait_for_standbys("helper")
        assert run.get_active_names() == ["helper.1", "orchestrator"]


def test_split_banks_elect_one_coordinator():
    with start_run() as run:
        begin_training(run)
        run.cut_links(["helper"], ["helper.1", "bank-001.0", "bank-002.0"])
        run.cut_links(["helper.1"], ["bank-000.0"])
        run.run_for(3)
        assert "helper.1" in run.get_active_names()


def test_standby_that_has_not_caught_up_asks_for_no_votes():
    """The banks' replicas 1 train, so the voters cannot tell that it lacks records."""
    with start_run(standby_names=("helper",), replica_counts=(2, 2, 2)) as run:
        begin_training(run)
        voter_names = [node.name for node in run.world.silos if not node.replica_index]
        run.cut_links(["orchestrator"], voter_names)
        run.advance_by(3, timeout_seconds=30)
        run.lose_node("helper.1")
        run.advance_by(3)
        run.cut_links(["helper"], voter_names)
        run.restart_node("helper.1")
        run.run_for(0.01)
        run.wait_until(lambda: run.get_status("helper.1").state == "recovering")
        run.lose_node("helper")
        run.expect_stall(8)
        assert run.get_active_names() == []


def test_rewind_does_not_halt_the_standbys_that_have_the_lost_records():
    with start_run(step_count=24) as run:
        world = run.world
        begin_training(run)
        end_fault = run.lose_node("helper/worker-0", "pause")
        run.expect_stall(1)
        images = [run.nodes[name].get_image() for name in SERVER_NAMES]
        survivor_hashes = world.checker.reported_hashes.copy()
        end_fault()
        run.advance_by(8)
        for name in run.nodes:
            run.lose_node(name)
        world.checker.rewind_to(set(survivor_hashes))
        run.forget_confirmations()
        table = msgspec.structs.replace(
            world.approved_table, rewind_count=1, rewind_hash=survivor_hashes[-1].hex()
        )
        world.run_tables = dict.fromkeys(world.run_tables, table)
        for name, image in zip(SERVER_NAMES, images, strict=True):
            run.nodes[name].image = image
        for name in run.nodes.keys() - STANDBY_NAMES:
            run.nodes[name].has_finished = False
        for node in world.get_nodes():
            world.start_node(node)
        run.advance_by(2)
        world.checker.ignored_nodes = [run.nodes[name] for name in STANDBY_NAMES]
        for name in STANDBY_NAMES:
            run.restart_node(name)
        run.wait_for_standbys(*STANDBY_NAMES)
        world.checker.ignored_nodes = []
        for name in SERVER_NAMES:
            run.lose_node(name)
        run.check_models()
        hashes = [*map(compute_record_hash, world.checker.reported_records)]
        assert read_chain(run.nodes["helper.1"].get_image(), is_durable=True).hashes == hashes


def test_server_continues_once_its_own_consortium_file_has_no_standby():
    """This is the remedy if the survivor lags, or if most banks cannot vote."""
    with start_run() as run:
        begin_training(run)
        world, survivor = run.world, run.nodes["helper.1"]
        run.lose_node("helper.1")
        run.advance_by(3)
        run.lose_node("helper")
        original = world.consortium
        helper = msgspec.structs.replace(
            original.helper, address=original.helper.standby, standby=None
        )
        world.consortium = msgspec.structs.replace(original, helper=helper)
        survivor.replica_index = 0
        run.restart_node("helper.1")
        run.advance_by(3)


def test_coordinator_without_a_majority_says_so_and_confirms_nothing():
    with start_run(replica_counts=(2, 2, 2)) as run:
        begin_training(run)
        end_fault = run.lose_node("bank-000.0", "kill")
        for name in "bank-001.0", "helper.1":
            run.lose_node(name, "kill")
        run.expect_stall(8)
        assert "awaits the banks' votes" in run.get_status("helper").detail
        end_fault()
        run.advance_by(3)


def test_takeover_keeps_the_deferred_plans_of_the_open_step():
    """The standby never gets them. It has to take them from the banks' hellos."""
    admit_plan, calls = PlanHistory.admit_plan, []

    def record_call(plans, layout, step, debts, counts, reports=None):
        if get_current_process().node.party_name == "helper":
            calls.append((step, list(counts), reports))
        return admit_plan(plans, layout, step, debts, counts, reports)

    with (
        start_run(straggler_policy="defer") as run,
        mock.patch.object(PlanHistory, "admit_plan", record_call),
    ):
        begin_training(run)
        run.lose_node("bank-002.0", "kill")
        run.advance_by(3)
        run.cut_links(["orchestrator"], ["helper"])
        run.cut_links(["helper"], ["helper.1", *(node.name for node in run.world.silos)])
        earlier_plans, calls[:] = calls.copy(), []
        run.wait_until(lambda: calls)
        step, _, reports = calls[0]
        plans = [counts for other_step, counts, _ in earlier_plans if other_step == step]
        reported = [e.counts for report in reports for e in report.plans if e.step == step]
        assert plans
        assert plans[-1] in reported


@pytest.mark.parametrize("is_admitted_later", [False, True])
def test_takeovers_at_both_servers_keep_the_final_plan(is_admitted_later):
    """A silo has unmasked the open step's sum, and then a participant is late."""
    with start_run(straggler_policy="defer", step_count=60) as run:
        begin_training(run)
        world, end_faults = run.world, []
        if is_admitted_later:
            end_faults = [run.lose_node(name, "kill") for name in STANDBY_NAMES]
            run.advance_by(3)
        for silo in world.silos:  # The helper then lacks the result of the range checks.
            world.network.blocked_until[silo, run.nodes["helper"]] = world.scheduler.now + 2
        run.run_for(0.4)
        for end_fault in end_faults:
            end_fault()
        run.wait_for_standbys(*STANDBY_NAMES)
        early_sums = [line for line in world.trace if EARLY_SUM_EVENT in line]
        assert early_sums[-1].endswith(f" {run.step + 1}")
        for name in SERVER_NAMES:
            run.lose_node(name, "kill")
            run.cut_link(f"{name}/worker-0", "bank-000.0", is_reset=True)
        run.run_for(12)
        world.network.blocked_until.clear()
        run.check_models()


def test_failed_range_check_ends_the_standbys_and_stays_in_their_directories():
    with start_run() as run:
        begin_training(run)
        errors, silo = run.record_exits(), run.world.silos[0].process

        def report_failure():
            for connection in list(silo.connections):
                if isinstance(connection.peer.hello, SiloHello):
                    connection.send(
                        FailedCheck(
                            len(run.world.checker.reported_records) + 5, "a weight is too large"
                        )
                    )

        silo.call_soon(report_failure)
        run.wait_until(lambda: errors.keys() == run.nodes.keys())
        for node in run.world.coordinators:
            assert "clear-failure" in errors[node.name]
            assert node.image.read_durable_file(FAILED_CHECK_FILE_NAME), node.name


def test_standby_stores_every_bank_that_reported_a_failed_range_check():
    """After a clearing and a takeover, only these names make it wait for the banks' clearing."""
    with start_run() as run:
        begin_training(run)
        errors = run.record_exits()
        failure = FailedCheck(len(run.world.checker.reported_records) + 5, "a weight is too large")

        def report_failure(silo):
            for connection in list(silo.connections):
                if isinstance(connection.peer.hello, SiloHello):
                    connection.send(failure)

        for node in run.world.silos[:2]:
            node.process.call_soon(lambda silo=node.process: report_failure(silo))
        run.wait_until(lambda: errors.keys() == run.nodes.keys())
        for node in run.world.coordinators:
            content = node.image.read_durable_file(FAILED_CHECK_FILE_NAME)
            *_, reports = msgspec.msgpack.decode(remove_checksum(content))
            assert {report[2] for report in reports} >= {"bank-000", "bank-001"}, node.name


def run_random_faults(seed):
    """Interrupt any node at random points, and empty the disk of a redundant coordinator."""
    policy, fault_names = ["wait", "defer"][seed % 2], ["interrupt_at_point"] * 3
    fault_names += ["interrupt_commit", "interrupt_now", "partition_one_way", "fill_disk"]
    fields = {"step_count": 14, "checkpoint_interval": 3, "validation_interval": 5}
    with start_run(straggler_policy=policy, **fields) as run:
        world, random = run.world, run.world.random
        random.seed(seed)
        injector = FaultInjector(world, fault_names)
        while run.step < 11:
            for _ in range(random.randint(1, 3)):
                injector.inject_fault()
                run.run_for(random.expovariate(5))
            if run.step < 11 and run.is_redundant(name := random.choice(world.coordinators).name):
                run.replace_disk(name, DiskImage())
            run.advance_by(run.step < 14, timeout_seconds=60)
        injector.stop_faults()
        run.check_models()


@pytest.mark.parametrize("seed", range(12))
def test_random_faults_lose_no_step(seed):
    run_random_faults(seed)


_TERMS, _VOTER = "coordinator.standby.terms:TermMachine", "silo.vote_rules:VoteMachine"
_FOLLOWER = "coordinator.standby.log_follower:LogFollower"
FENCING_MUTANTS = {
    "confirm before the standby has the record": (
        [
            Edit(
                "coordinator.standby.log_sender:LogSender.replicate_entry",
                "await self.",
                "_ = lambda: self.",
            )
        ],
        lambda: test_no_step_commits_between_the_loss_of_a_link_and_of_both_active_coordinators(
            "helper"
        ),
        "lacks a record",
    ),
    "a minority elects": (
        [Edit(f"{_TERMS}._is_majority", "> self._silo_count", "> 0")],
        test_split_banks_elect_one_coordinator,
        "are alone",
    ),
    "a bank votes twice in a term": (
        [Edit(f"{_VOTER}.choose_vote", "vote.replica_index is not None", "False")],
        test_bank_remembers_its_vote_after_a_restart,
        "are alone",
    ),
    "a vote is not stored": (
        [Edit("silo.election:Voter.update_vote", "file.store_value,", "setattr, file, 'value',")],
        test_bank_remembers_its_vote_after_a_restart,
        "are alone",
    ),
    "every replica of a bank votes": (
        [Edit("silo.election:create_finders", " and not replica_index", "")],
        test_only_one_half_of_a_partition_commits,
        "are alone",
    ),
    "a bank ignores its head": (
        [Edit(f"{_VOTER}._has_every_record", "record_count < seen.record_count", "False")],
        lambda: test_restored_disks_form_no_stale_pair("old"),
        "without a confirmed record",
    ),
    "a restored bank ignores the other server's chain": (
        [
            Edit(f"{_VOTER}.observe_roles", "(role.record_count or 0) - ", "0 * "),
            Edit(f"{_VOTER}._has_every_record", "(is_similar or seen.has_advanced)", "True"),
        ],
        test_restored_banks_elect_no_coordinator_that_missed_the_election,
        "are alone",
    ),
    "a standby is a candidate before its admission": (
        [
            Edit(
                "coordinator.standby.failover:Failover._begin_link",
                "    set_standby_marker(",
                "    await self._join_term(True); set_standby_marker(",
            )
        ],
        test_standby_that_has_not_caught_up_asks_for_no_votes,
        "without a confirmed record",
    ),
    "the shorter chain becomes active": (
        [
            Edit("coordinator.standby.terms:outranks_replica", "state.chain.record_count, ", ""),
            Edit(
                "coordinator.standby.terms:choose_link_action",
                "    if not is_prefix",
                "    is_prefix = True\n    if not is_prefix",
            ),
        ],
        test_longer_chain_wins_when_a_restored_replica_0_meets_its_standby,
        "without a confirmed record",
    ),
    "a standby discards a final plan": (
        [
            FORGET_UNMASKED_PLAN,
            Edit(f"{_FOLLOWER}.store_plan", "await self._final_plan.store_plan(plan)", "True"),
        ],
        lambda: test_takeovers_at_both_servers_keep_the_final_plan(False),
        "two different sums",
    ),
    "the active coordinator stays alone after an admission": (
        [Edit(f"{_TERMS}.admit_standby", "self.is_alone = False", "pass")],
        test_nodes_leave_a_replaced_coordinator_that_they_still_reach,
        "are alone",
    ),
}


@pytest.mark.parametrize("name", FENCING_MUTANTS)
def test_each_part_of_the_fencing_is_necessary(name):
    edits, run_test, expected_violation = FENCING_MUTANTS[name]
    with apply_edits(edits), pytest.raises(ViolationError, match=expected_violation):
        run_test()


@pytest.mark.parametrize("name", [*SERVER_NAMES, *STANDBY_NAMES])
def test_coordinator_that_restarts_alone_after_the_end_reports_the_last_step(name):
    with start_run(step_count=6) as run:
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 30)
        run.restart_node(name)
        run.run_for(1)
        assert run.get_status(name).committed_step == 6


@each_server
def test_coordinator_without_a_standby_reports_the_last_step_while_finishing(name):
    with start_run(step_count=6, standby_names=()) as run:
        run.wait_until(lambda: all(node.has_finished for node in run.nodes.values()), 30)
        run.restart_node(name)
        run.wait_until(lambda: run.get_status(name).state == "finishing")
        assert run.get_status(name).committed_step == 6
