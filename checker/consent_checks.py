"""The checks of P6 and P7, and of the privacy bounds of deferral."""

import itertools
import math
from collections import defaultdict

import numpy as np

from checker.product import CONSENT_OPTION

CLIP_FACTOR_BYTES = 8
MAX_DEFERRED_PLAN_COUNT = 2
MIN_MIXING_RATIO = 1 / 8
SERVING_STATES = {"training", "waiting", "finishing", "finished"}


def find_misconfigurations(history, action):
    return [entry for entry in history.entries["misconfiguration"] if entry["action"] == action]


def get_states(entry):
    return {event["state"] for event in entry["events"] if event["event"] == "state"}


def has_refusal(entry):
    return any(event["event"] == "refusal" for event in entry["events"])


def lacks_consent(entry):
    return entry["exit_status"] == 2 and CONSENT_OPTION in entry["message"]


def check_consent(history, limits):
    """P6: no silo has an early model, and a gradient is released only with every consent."""
    interval, digests = history.training.get("export_interval"), defaultdict(set)
    for entry in history.models:
        digests[step := entry["step"]].add(entry["file_digest"])
        if step != history.last_step and not (interval and step % interval == 0):
            yield f"{entry['node']} had the model of step {step}"
    may_differ = history.is_deferring and history.deployment.has_consent()
    if not (may_differ and history.find_operations("rewind")):
        for step in (step for step in digests if len(digests[step]) > 1):
            yield f"the silos had {len(digests[step])} different models of step {step}"
    for entry in history.entries["model"]:
        step = entry["step"]
        if history.commit_times.get(step, math.inf) > entry["time"] + limits.clock_skew_seconds:
            yield f"{entry['node']} had a model before step {step} was committed"
    if not history.deployment.count_silo_parameters():
        for server, entry in history.final_logs.items():
            if (size := entry["max_released_step_bytes"]) > CLIP_FACTOR_BYTES:
                yield f"{server} released {size} bytes in a step of a job without silo weights"
    for entry in find_misconfigurations(history, "no_consent"):
        if not lacks_consent(entry) or get_states(entry) & {"connecting", *SERVING_STATES}:
            yield f"{entry['node']} did not refuse the job without {CONSENT_OPTION}"
    for entry in find_misconfigurations(history, "early_end"):
        is_refused = has_refusal(entry) or lacks_consent(entry)
        if not is_refused or get_states(entry) & {"finishing", "finished"}:
            yield f"the orchestrator's own --steps at {entry['time']} was not refused"


def check_attempts(history, limits):
    """P7: each record has the agreed job and its own attempt, and another job is refused."""
    for server, entry in history.final_logs.items():
        if entry["job_hashes"] != [history.deployment.job_hash]:
            yield f"{server} has records of the jobs {entry['job_hashes']}"
        if indexes := entry["misplaced_attempts"]:
            yield f"records {indexes[:5]} of {server} have the attempt of another position"
    for entry in find_misconfigurations(history, "other_job"):
        if not has_refusal(entry) or "training" in get_states(entry):
            yield f"the orchestrator with another job at {entry['time']} was not refused"


def has_privacy_bounds(history):
    return history.training.get("min_contributing_silos", 3) > 2


def compute_mixing_ratio(counts, other_counts):
    """Returns the differing rows outside the two largest differences, over the largest."""
    differences = np.sort(np.abs(np.subtract(counts, other_counts)))
    return differences[:-2].sum() / differences[-1] if differences[-1] else math.inf


def check_privacy_bounds(history, limits):
    """The bounds of slow-banks.md, for the committed plans and those in the helper's file."""
    schedule = history.deployment.schedule["row_counts"]
    plans = defaultdict(set, {key: set(item) for key, item in history.deferred_plans.items()})
    debts = [np.zeros(len(history.silos), int), *history.debts]
    for row, scheduled, debt in zip(history.log, schedule, debts, strict=False):
        if any(a == 0 and b > 1 for a, b in zip(row[3], scheduled, strict=True)):
            plans[row[0], tuple(debt.tolist()) if debt.any() else ()].add(tuple(row[3]))
    for (step, debt), step_plans in plans.items():
        if len(step_plans) > MAX_DEFERRED_PLAN_COUNT:
            yield f"step {step} has {len(step_plans)} deferred plans"
        if not has_privacy_bounds(history):
            continue
        # With debts, the plan without late silos is not visible. It repays at most those debts.
        usual_counts = np.add(schedule[step - 1], np.maximum(debt or 0, 0))
        for counts in step_plans:
            if (2 * np.array(counts) > history.training["batch_size"] + usual_counts).any():
                yield f"step {step}: one silo dominates the plan {counts}"
        known_plans = [*step_plans, *([] if debt else [schedule[step - 1]])]
        for first, second in itertools.combinations(known_plans, 2):
            if compute_mixing_ratio(first, second) < MIN_MIXING_RATIO:
                yield f"step {step}: the plans {first} and {second} differ mostly in two silos"


def is_within_privacy_bounds(history, step, debts, averages, is_absent):
    """Returns whether a proportional plan for `step` without the absent silos has a margin."""
    counts = averages * ~is_absent * averages.sum() / averages[~is_absent].sum()
    plans = history.deferred_plans.get((step, tuple(debts.tolist()) if debts.any() else ()), ())
    if any(not np.array(plan)[is_absent].any() for plan in plans):
        return True
    if len(plans) >= MAX_DEFERRED_PLAN_COUNT:
        return False
    return not has_privacy_bounds(history) or (
        (2 * counts < 0.95 * (averages.sum() + averages)).all()
        and all(
            compute_mixing_ratio(counts, plan) > 1.5 * MIN_MIXING_RATIO
            for plan in (averages, *plans)
        )
    )
