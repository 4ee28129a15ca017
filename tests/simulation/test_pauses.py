"""The straggler policy's gaps, throughput and aborts, in simulated time."""

from random import Random

import numpy as np
import pytest

from duotrain.training.placement.plan_history import MIN_TOP_UP_SILO_COUNT
from simulation.pauses import NAMES, VALIDATION_SECONDS, Outage, Pause, World

# Step seconds, round-trip seconds, and the limit on the commit gap.
ONE_HOST, REGIONAL = (0.08, 0.0002, 0.5), (0.3, 0.02, 1.0)
each_network = pytest.mark.parametrize("network", [ONE_HOST, REGIONAL], ids=["host", "regional"])
each_remedy = pytest.mark.parametrize("remedy", ["replica", "defer"])


def simulate_pauses(remedy, network, pauses, seconds=20):
    return World(remedy, *network[:2], round(seconds / network[0]), pauses).run()


def create_slowdown(period_seconds, seconds=25):
    """Return pauses that leave the largest bank a fifth of the time from second 2 on."""
    start_times = (2 + index * period_seconds for index in range(round(seconds / period_seconds)))
    return [Pause(NAMES[0], start_time, 0.8 * period_seconds) for start_time in start_times]


@each_network
@each_remedy
@pytest.mark.parametrize("is_child_only", [False, True])
def test_pause_at_any_time_in_a_step_keeps_the_gap_short(remedy, network, is_child_only):
    for index in range(20):
        pause = Pause(NAMES[index % 2], (8 + index / 20) * network[0], 2.0, is_child_only)
        outcome = simulate_pauses(remedy, network, [pause], seconds=12)
        assert outcome.longest_gap_seconds < network[2], pause
        assert outcome.abort_reasons == [f"late: {pause.party}"]
        assert outcome.final_debts == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gap is 2 to 4 step times")
@each_remedy
def test_gap_is_under_half_a_second_with_steps_of_300_ms(remedy):
    pauses = [Pause(NAMES[0], 3)]
    assert simulate_pauses(remedy, REGIONAL, pauses, seconds=12).longest_gap_seconds < 0.5


@each_network
@each_remedy
def test_periodic_pauses_keep_85_percent_of_the_throughput(remedy, network):
    random = Random(1)
    pauses = [Pause(random.choice(NAMES), 3 + 10 * index) for index in range(6)]
    baseline, outcome = (simulate_pauses(remedy, network, faults, 70) for faults in ([], pauses))
    assert baseline.commit_times[-1] / outcome.commit_times[-1] >= 0.85
    assert outcome.longest_gap_seconds < network[2]
    assert (outcome.plans == baseline.plans) == (remedy == "replica")
    assert list(map(sum, zip(*outcome.plans, strict=True))) == list(
        map(sum, zip(*baseline.plans, strict=True))
    )


@each_network
@each_remedy
@pytest.mark.parametrize("party", ["nobody", "worker", "orchestrator"])
def test_no_abort_and_no_blame_unless_a_silo_is_late(remedy, network, party):
    pauses = [Pause(party, 3 + 2.937 * index) for index in range(10)]
    outcome = simulate_pauses(remedy, network, pauses)
    assert outcome.abort_reasons == []
    assert outcome.awaited_seconds == {}


def simulate_outage(remedy, network, reconnection_seconds, pauses=(), **restart):
    """A worker of the two largest banks is down from second 3 to second 10."""
    world = World(remedy, *network[:2], round(20 / network[0]), list(pauses))
    delays = {NAMES[0]: reconnection_seconds, NAMES[1]: 0.01}
    world.outage = Outage(3, 10, delays, **restart)
    outcome = world.run()
    first_index = np.searchsorted(outcome.commit_times, 10)
    deferred_names = [
        name for name, count in zip(NAMES, outcome.plans[first_index], strict=True) if not count
    ]
    return outcome, deferred_names, outcome.commit_times[first_index] - 10


@each_network
@each_remedy
@pytest.mark.parametrize("reconnection_seconds", [0.05, 0.3, 1.1])
@pytest.mark.parametrize("restart_time", [None, 6])
def test_bank_that_awaits_a_worker_is_not_late(remedy, network, reconnection_seconds, restart_time):
    outcome, *_ = simulate_outage(remedy, network, reconnection_seconds, restart_time=restart_time)
    assert outcome.abort_reasons == []
    assert outcome.awaited_seconds == {}
    assert outcome.plans == simulate_pauses(remedy, network, []).plans


@each_network
@pytest.mark.parametrize(
    "fault", [{"pauses": [Pause(NAMES[0], 5, 8)]}, {"restart_time": 6, "table_time": 13}]
)
def test_bank_with_its_own_delay_in_an_outage_is_deferred_at_once(network, fault):
    outcome, deferred_names, recovery_seconds = simulate_outage("defer", network, 0.05, **fault)
    assert (deferred_names, outcome.abort_reasons) == ([NAMES[0]], [])
    assert recovery_seconds < 2 * network[0]


@each_network
def test_bank_that_does_not_reconnect_after_an_outage_is_deferred_within_2_seconds(network):
    outcome, deferred_names, recovery_seconds = simulate_outage("defer", network, 4)
    assert (deferred_names, outcome.abort_reasons) == ([NAMES[0]], [f"late: {NAMES[0]}"])
    assert recovery_seconds < 2


@each_remedy
def test_first_step_of_a_session_is_probed_before_its_step_time_is_known(remedy):
    outcome = simulate_pauses(remedy, REGIONAL, [Pause(NAMES[0], 0.05, 5)])
    assert outcome.abort_reasons == [f"late: {NAMES[0]}"]
    assert outcome.commit_times[0] < 0.5 + 1.2 + 2 * REGIONAL[0]


@each_remedy
def test_gap_is_under_three_steps_when_the_silos_finish_late(remedy):
    for index in range(20):
        world = World(remedy, 0.15, 0.0002, 30, [Pause(NAMES[0], (8 + index / 20) * 0.15, 0.7)])
        world.silo_work_fraction = 0.85
        assert world.run().longest_gap_seconds < 3 * 0.15, index


@each_remedy
@pytest.mark.parametrize(("pause_seconds", "is_late"), [(0.06, False), (0.2, True)])
def test_minimum_timeout_tolerates_a_scheduling_delay(remedy, pause_seconds, is_late):
    """The real-process tests raise the minimum timeout, so the default is tested here."""
    for index in range(10):
        pause = Pause(NAMES[0], 0.2 + 0.001 * index, pause_seconds)
        outcome = World(remedy, 0.01, 0.0002, 100, [pause]).run()
        assert outcome.abort_reasons == [f"late: {NAMES[0]}"] * is_late


def simulate_validation(pauses):
    """In the validation, a participant answers in 0.39 s, the longest delay measured in one."""
    world = World("replica", *ONE_HOST[:2], 60, pauses)
    world.validation_step, world.validation_answer_seconds = 20, 0.39
    return world.run()


def test_slow_answers_in_a_validation_cause_no_abort_and_no_blame():
    outcome = simulate_validation([])
    assert outcome.abort_reasons == []
    assert outcome.awaited_seconds == {}


def test_pause_in_a_validation_moves_it_to_the_replica():
    assert simulate_validation([Pause(NAMES[0], 3, 4)]).abort_reasons == [f"late: {NAMES[0]}"]


def test_slow_answers_in_a_validation_do_not_raise_the_timeout_of_later_steps():
    outcome = simulate_validation([Pause(NAMES[0], 2.5 + VALIDATION_SECONDS)])
    assert outcome.abort_reasons == [f"late: {NAMES[0]}"]
    assert np.diff(outcome.commit_times[20:]).max() < ONE_HOST[2]


@each_network
def test_wait_names_only_the_late_bank_and_resumes_with_it(network):
    outcome = simulate_pauses("wait", network, [Pause(NAMES[1], 3), Pause("worker", 9)])
    assert outcome.abort_reasons == []
    assert list(outcome.awaited_seconds) == [NAMES[1]]
    assert outcome.awaited_seconds[NAMES[1]] == pytest.approx(2, abs=0.1 + 1.5 * network[0])
    assert outcome.longest_gap_seconds < 2 + 1.1 * network[0]


@each_network
@each_remedy
@pytest.mark.parametrize("period_steps", [0.25, 1, 3])
def test_slow_bank_causes_few_aborts(remedy, network, period_steps):
    outcome = simulate_pauses(remedy, network, create_slowdown(period_steps * network[0]))
    assert len(outcome.abort_reasons) <= 3
    assert outcome.final_debts == []


@each_network
def test_slow_replica_is_replaced_after_a_few_steps(network):
    """A slow answer to a probe can exceed the timeout once, before the timeout adapts."""
    outcome = simulate_pauses("replica", network, create_slowdown(0.1 * network[0]))
    assert len(outcome.abort_reasons) <= 1
    assert outcome.commit_times[-1] < 20 + 30 * network[0]


def test_work_that_blocks_every_replica_still_completes():
    world = World("replica", *ONE_HOST[:2], 20, [])

    def block_serving_replica(step, plan):
        assert world.loop.time() < 20, "the retries do not end"
        if step == 10:
            plan.links[0].pauses.append(Pause(NAMES[0], world.loop.time(), 0.6))

    world.on_attempt = block_serving_replica
    assert len(world.run().abort_reasons) <= 4


def test_staggered_pauses_of_every_bank_do_not_compound_the_retry_delay():
    """Each retry is for other banks, so none waits for the doubled delay of an earlier one."""
    for seed in range(50, 60):
        random = Random(seed)
        start_time = random.uniform(4, 4.45)
        pauses = [Pause(f"bank-{i}", start_time + random.uniform(0, 0.33), 4) for i in range(14)]
        world = World("replica", 0.45, 0.02, 14, pauses, seed, silo_count=14)
        assert world.run().longest_gap_seconds < 2, seed


def test_defer_waits_when_too_few_silos_respond():
    outcome = simulate_pauses("defer", ONE_HOST, [Pause(name, 3) for name in NAMES[:4]])
    assert outcome.longest_gap_seconds > 2
    assert sorted(outcome.awaited_seconds) == NAMES[:4]


def test_defer_waits_once_the_debt_is_at_its_limit():
    outcome = simulate_pauses("defer", ONE_HOST, [Pause(NAMES[2], 3, 30)], seconds=60)
    assert 190 <= sum(counts[2] == 0 for counts in outcome.plans) <= 200
    assert list(outcome.awaited_seconds) == [NAMES[2]]
    assert outcome.final_debts == []


def simulate_partition(remedy, network, partitions, silent_server=None):
    world = World(remedy, *network[:2], round(30 / network[0]), [])
    for partition in partitions:
        world.add_partition(partition)
    world.silent_server = silent_server or world.silent_server
    return world.run()


@each_network
@each_remedy
@pytest.mark.parametrize("offset_seconds", [0, 0.3, 0.9])
def test_banks_of_one_partition_cause_one_early_retry(remedy, network, offset_seconds):
    partitions = [Pause(NAMES[1], 3, 10), Pause(NAMES[2], 3 + offset_seconds, 10)]
    outcome = simulate_partition(remedy, network, partitions)
    if remedy == "replica" and offset_seconds == 0.9:  # The first retry precedes the second stall.
        assert outcome.abort_reasons == [f"late: {NAMES[1]}", f"late: {NAMES[2]}"]
    else:
        assert outcome.abort_reasons == [f"late: {NAMES[1]}, {NAMES[2]}"]
    assert outcome.longest_gap_seconds < (2 if remedy == "replica" else 3.5) + offset_seconds


@each_network
@pytest.mark.parametrize(("remedy", "seconds"), [("replica", 1.2), ("defer", 2)])
def test_short_partition_causes_no_abort(remedy, seconds, network):
    assert simulate_partition(remedy, network, [Pause(NAMES[1], 3, seconds)]).abort_reasons == []


@each_network
def test_replica_takes_over_before_a_partition_of_2_seconds_ends(network):
    outcome = simulate_partition("replica", network, [Pause(NAMES[1], 3, 2)])
    assert outcome.abort_reasons == [f"late: {NAMES[1]}"]
    assert outcome.longest_gap_seconds < 2


@pytest.mark.xfail(
    reason="without a spare replica, the timeout of a stalled connection is at least 1.5 s",
    strict=True,
    raises=AssertionError,
)
@each_network
def test_deferral_after_a_silent_link_takes_under_2_seconds(network):
    outcome = simulate_partition("defer", network, [Pause(NAMES[1], 3, 10)])
    assert outcome.longest_gap_seconds < 2


@each_network
def test_short_partition_causes_no_abort_if_the_spare_has_stalled_too(network):
    """Two replicas on one overloaded uplink must not take turns."""
    world = World("replica", *network[:2], round(20 / network[0]), [])
    for start_time in 3, 10:
        world.add_partition(Pause(NAMES[1], start_time, 2))
    world.add_partition(Pause(NAMES[1], 3, 2), replica_index=1)
    assert world.run().abort_reasons == []


@each_network
@each_remedy
def test_stall_that_outlasts_a_servers_outage_makes_no_bank_late(remedy, network):
    partition, silent_server = Pause(NAMES[1], 3, 5.9), Pause("worker", 3.6, 1.4)
    outcome = simulate_partition(remedy, network, [partition], silent_server)
    assert (outcome.abort_reasons, outcome.awaited_seconds) == ([], {})


def simulate_isolated_orchestrator(remedy, network):
    """Its connections to two banks recover after the others, as TCP's backoff allows."""
    world = World(remedy, *network[:2], round(10 / network[0]), [])
    for replicas in world._links:
        for link in replicas:
            link.pauses = [Pause(link.name, 3, 1.5 if link.name == NAMES[1] else 1.0)]
    world._links[0][0].pauses = [Pause(NAMES[0], 3, 1.2)]
    world.silent_server = Pause("worker", 3.5, 0.5)
    return world.run()


@pytest.mark.parametrize(
    ("remedy", "network"), [("replica", ONE_HOST), ("replica", REGIONAL), ("defer", ONE_HOST)]
)
def test_end_of_the_orchestrators_partition_makes_no_bank_late(remedy, network):
    assert simulate_isolated_orchestrator(remedy, network).abort_reasons == []


def test_start_of_the_orchestrators_partition_defers_no_bank():
    assert simulate_isolated_orchestrator("defer", REGIONAL).abort_reasons == []


def list_aborts_of_partitions(network, silo_count):
    """The orchestrator is cut off for 1 s, at 20 times within a step."""
    abort_reasons = []
    for index in range(20):
        start_time = (4 + index / 20) * network[0]
        world = World("defer", *network[:2], 12, [], index, silo_count)
        world.policy.allows_top_ups = silo_count >= MIN_TOP_UP_SILO_COUNT
        for (link,) in world._links:
            link.pauses = [Pause(link.name, start_time, 1.0)]
        world.silent_server = Pause("worker", start_time + 0.5, 0.5)
        abort_reasons += world.run().abort_reasons
    return abort_reasons


@each_network
def test_orchestrators_partition_at_any_time_in_a_step_defers_no_bank(network):
    assert list_aborts_of_partitions(network, 6) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the last banks get a Ping")
def test_orchestrators_partition_defers_none_of_the_last_of_many_banks():
    assert list_aborts_of_partitions(REGIONAL, 72) == []


def simulate_pauses_during_outage(remedy, pauses, outage_start_time):
    """In a step of 0.7 s, no silo gets a Ping for longer than MIN_ISOLATION_SECONDS."""
    world = World(remedy, 0.7, 0.08, 50, pauses)
    world.silent_server = Pause("worker", outage_start_time, 5)
    return world.run()


@pytest.mark.parametrize("start_time", [3, 3.13, 3.31])
def test_deferred_bank_stays_late_during_a_servers_outage(start_time):
    pauses = [Pause(NAMES[2], start_time, 8)]
    outcome = simulate_pauses_during_outage("defer", pauses, start_time + 2)
    assert outcome.abort_reasons == [f"late: {NAMES[2]}"]


@pytest.mark.parametrize("start_time", [3.13, 3.31])
def test_servers_outage_does_not_delay_the_failover_to_spares_that_answer(start_time):
    pauses = [Pause(name, start_time, 6) for name in NAMES]
    outcome = simulate_pauses_during_outage("replica", pauses, start_time + 0.5)
    assert outcome.longest_gap_seconds < 2
