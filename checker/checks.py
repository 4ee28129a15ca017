"""One function per promise. Each yields a message for every violation in a `History`."""

import bisect
import itertools
import json
import math
from collections import Counter
from dataclasses import dataclass

import numpy as np

from checker import consent_checks, product, recovery_checks
from checker.deployment import SERVERS

SERVER_LIMIT_BYTES = 2 * 10**9
TRANSIENT_ERROR_STATUS = 75
UNHEALTHY_SECONDS = 60
HEARTBEAT_TIMEOUT_SECONDS = 6
# slow-banks.md gives gaps of up to 3.8 step times, and a checkpoint can add one.
FAILOVER_STEP_COUNT = 5
# A silo that is ready may still be replaying the log, and cannot serve until it has.
CATCH_UP_SECONDS = 10
MAX_STREAMED_STEP_COUNT = 256
MIN_GROWTH_STEP_COUNT = 2_000
MAX_GROWTH_BYTES = 16 * 2**20
EVENT_FIELDS = {
    "start": {"process_id"},
    "state": {"state", "step", "detail"},
    "abort": {"reason", "step"},
    "dropped_attempt": {"attempt", "kind", "step", "count"},
    "caught_up": {"party", "replica", "seconds"},
    "waiting": {"parties", "party_count", "seconds", "detail"},
    "stall": {"party", "seconds"},
    "refusal": {"reason"},
    "warning": {"reason"},
    "recovery": {"action", "detail"},
    "membership": {"version", "excluded"},
    "certificate_reload": set(),
}


@dataclass(frozen=True)
class Limits:
    clock_skew_seconds: float = 0.1
    recovery_seconds: float = 2.0
    naming_seconds: float = 3.0


def check_completeness(history, limits):
    """Missing evidence is a failure, so that no other check passes on an empty record."""
    if len(history.log) != history.last_step:
        yield f"the log has {len(history.log)} of {history.last_step} steps"
    for name, node in history.deployment.nodes.items():
        if name in history.stale_standbys:
            continue
        kinds = {"silo": ["result", "evidence", "fingerprints"], "worker": ["scan"]}.get(
            node.role, ["final_log", "replay", "scan", "evidence"]
        )
        if node.role in SERVERS and history.find_state_events(name, ("training",), 0):
            kinds.append("fingerprints")  # A standby that was never active has drawn no seed.
        for kind in ["events", "files", *kinds]:
            if not history.get_node_entries(kind, name):
                yield f"{name} has no `{kind}` entry"
        if node.role == "silo" and all(entry["node"] != name for entry in history.models):
            yield f"{name} has no `model` entry"
        if not history.has_finished(name):
            yield f"{name} did not finish by itself"


def check_exit_statuses(history, limits):
    for entry in history.entries["exit"]:
        if entry["exit_status"] not in (0, -9, -15) and not recovery_checks.is_halt(history, entry):
            yield f"{entry['node']} exited with status {entry['exit_status']}: {entry['message']}"
    for entry in consent_checks.find_misconfigurations(history, "busy_port"):
        if entry["exit_status"] != TRANSIENT_ERROR_STATUS or not entry["message"].startswith(
            "error:"
        ):
            yield f"busy port: {entry['node']} gave {entry['exit_status']}: {entry['message']}"
    for entry in history.entries["files"]:
        yield from (f"{entry['node']} printed: {line}" for line in entry["internal_errors"])


def check_reported_steps(history, limits):
    final_rows = {row[0]: row[:4] for row in history.log}
    for entry in history.entries["log"]:
        for row in entry["rows"]:
            if final_rows.get(row[0]) != row[:4]:
                yield f"step {row[0]}, which {entry['node']} logged, was lost or changed"
    for time, node, step in history.reports:
        if step and history.commit_times.get(step, math.inf) > time + limits.clock_skew_seconds:
            yield f"{node} reported step {step} at {time}, which was not committed then"
    for entry in history.entries["health"] + history.entries["result"]:
        if entry.get("head"):
            index, record_hash, *_ = entry["head"]
            if index >= len(history.chain) or history.chain[index][1] != record_hash:
                yield f"record {index}, which {entry['node']} saw, was lost or changed"


def check_durability(history, limits):
    """A server that is down holds every reported step on disk, and serves only when current.

    A coordinator that another one can replace must hold the steps that it has reported itself.
    """
    for server in history.deployment.list_coordinators():
        starts = history.get_node_entries("start", server)
        replacements = [e["time"] for e in history.get_node_entries("state_replaced", server)]
        # A record begins anew on a replaced host, whose disk is empty.
        replacements += [
            entry["time"]
            for entry in history.entries["first_start"]
            if entry["host"] == history.deployment.nodes[server].host
        ]
        for start in starts:
            time = start["time"]
            reported_step = history.get_reported_step(time - limits.clock_skew_seconds)
            serving = history.find_state_events(server, ("training", "waiting"), time)
            if serving and serving[0]["step"] < reported_step:
                yield f"{server} served at step {serving[0]['step']}, after step {reported_step}"
            replaced_at = max((t for t in replacements if t <= time), default=-math.inf)
            caught_up = history.find_state_events(server, ("training", "waiting"), replaced_at)
            if server not in history.sole_coordinators:
                own_reports = (item for item in history.reports if item[1] == server)
                steps = (step for t, _, step in own_reports if replaced_at < t < time)
                caught_up += history.find_state_events(server, ("standby",), replaced_at)
                reported_step = max(steps, default=0)
            if (
                any(event["time"] < time for event in caught_up)
                and start["disk_step"] < reported_step
            ):
                yield (
                    f"{server} restarted at {time} with step {start['disk_step']} on disk, "
                    f"after step {reported_step} was reported"
                )
    for entry in history.entries["start"] + history.entries["final_log"]:
        if names := entry.get("missing_payloads"):
            yield f"{entry['node']} had records without their payloads at {entry['time']}: {names}"


def check_order(history, limits):
    for server, entry in history.final_logs.items():
        if [row[0] for row in entry["rows"]] != list(range(1, len(entry["rows"]) + 1)):
            yield f"the steps of {server} are not consecutive from 1"
        if not all(is_linked for *_, is_linked in entry["chain"]):
            yield f"the hash chain of {server} is broken"
        chain_hashes = {(step, record_hash) for step, record_hash, *_ in entry["chain"]}
        if any((row[0], row[2]) not in chain_hashes for row in entry["rows"]):
            yield f"the log of {server} has a hash that its database does not"


def check_records(history, limits):
    """The stored records match the log, and checkpoints, validations and the export are on time."""
    last_step, debts = len(history.log), history.debts
    intervals = {
        "checkpoint": history.deployment.get_checkpoint_interval(),
        "validation": history.deployment.job.get("validation", {}).get("interval"),
        "export": history.training.get("export_interval"),
    }
    for server, entry in history.final_logs.items():
        steps = [content[2:4] for content in entry["contents"] if content[0] == "step"]
        for (counts, stored_debts), row, debt in zip(steps, history.log, debts, strict=False):
            if counts != row[3] or stored_debts != (debt.tolist() if debt.any() else []):
                yield f"{server} stored counts {counts} and debts {stored_debts} for step {row[0]}"
        for kind, interval in intervals.items():
            actual = [content[1] for content in entry["contents"] if content[0] == kind]
            expected = list(range(interval, last_step, interval)) if interval else []
            if [step for step in actual if step != last_step] != expected:
                yield f"{server} has `{kind}` records at steps {actual}; expected {expected}"
        if [content[:2] for content in entry["contents"][-1:]] != [["export", last_step]]:
            yield f"the last record of {server} is not the export of step {last_step}"


def check_files(history, limits):
    is_final = history.last_step == history.training["steps"]
    expected_end = [*history.chain[-1][:2], is_final] if history.chain else None
    for node, entry in history.get_latest_entries("files").items():
        # Only the active orchestrator has to store an end after which the run can resume.
        is_optional = node in history.stale_standbys or not is_final
        if entry["run_end"] != expected_end and (entry["run_end"] or not is_optional):
            yield f"finished.v1 of {node} holds {entry['run_end']}; expected {expected_end}"
        if modes := set(entry["private_modes"]) - {0o600}:
            yield f"{node} has a snapshot or profile with mode {min(modes):o}; expected 600"
        if names := entry["undocumented_names"]:
            yield f"{node} has the undocumented files {names}"
    for event in history.events:
        documented = EVENT_FIELDS.get(event["event"])
        if documented is None or set(event) - documented - {"time", "event", "node"}:
            yield f"{event['node']} logged an undocumented `{event['event']}` with {sorted(event)}"
        if event["event"] == "warning":
            yield f"{event['node']} released an incomplete result: {event['reason']}"


def check_agreement(history, limits):
    contents = [([r[:4] for r in e["rows"]], e["chain"]) for e in history.final_logs.values()]
    if any(content != contents[0] for content in contents):
        yield "the servers' logs differ"
    for entry in history.stale_logs:
        rows = [row[:4] for row in entry["rows"]]
        if rows != [row[:4] for row in history.log[: len(rows)]]:
            yield f"the log of {entry['node']} is not a prefix of the final log"


def check_batches(history, limits):
    schedule = history.deployment.schedule
    for (step, _, _, counts, _), scheduled in zip(
        history.log, schedule["row_counts"], strict=False
    ):
        if sum(counts) != history.training["batch_size"]:
            yield f"step {step} has {sum(counts)} rows"
        if not history.is_deferring and counts != scheduled:
            yield f"step {step} has row counts {counts}; expected {scheduled}"
    if schedule["use_spread"] > 1:
        yield "the schedule repeats a row within an epoch"
    for server, replay in history.get_latest_entries("replay").items():
        if replay["row_counts"] != [row[3] for row in history.log]:
            yield f"`batches --replay` of {server} differs from the logged row counts"
        is_complete = replay["steps"] == history.training["steps"]
        if is_complete and replay["use_digest"] != schedule["use_digest"]:
            yield f"the batches of {server} lose or repeat rows"


def check_deferral(history, limits):
    if not history.is_deferring or not history.log:
        return
    schedule = np.array(history.deployment.schedule["row_counts"])
    counts = np.array([row[3] for row in history.log])[: len(schedule)]
    debts = history.debts
    window = history.training.get("max_deferred_steps", 200)
    # The mean of the schedule only estimates the average that the documented bound refers to.
    max_counts = 3 * schedule.mean(axis=0) * 1.02 + 1
    for index, (actual, scheduled) in enumerate(zip(counts, schedule, strict=False)):
        is_deferred = (actual == 0) & (scheduled > 1)
        contributor_count = np.count_nonzero(actual)
        if (debts[index] > schedule[max(0, index + 1 - window) : index + 1].sum(axis=0)).any():
            yield f"step {index + 1}: debts {debts[index]} exceed {window} steps of rows"
        if is_deferred.any() and contributor_count < history.training.get(
            "min_contributing_silos", 3
        ):
            yield f"step {index + 1} has only {contributor_count} contributing silos"
        if (actual - scheduled > max_counts).any():
            yield f"step {index + 1}: a count in {actual} is over 3 averages above {scheduled}"
        if ((actual > 0) & (actual < scheduled // 2)).any():
            yield f"step {index + 1}: a count in {actual} is under half of {scheduled}"
    if len(counts) == len(schedule) and debts[-1].any():
        yield f"debts {debts[-1]} remain after the last step"


def check_absences(history, limits):
    """Only the steps whose contributions were already sent can commit without a party."""
    skew = limits.clock_skew_seconds
    for party, start, end in history.find_absences():
        steps = [
            step
            for step, _, _, counts, _ in history.log
            if start + skew < history.commit_times[step] < end - skew
            and (party in SERVERS or counts[history.silos.index(party)])
        ]
        is_streamed = party in history.silos and not history.deployment.count_silo_parameters()
        if len(steps) > (MAX_STREAMED_STEP_COUNT if is_streamed else 1):
            yield f"steps {steps[:5]} committed while {party} was absent from {start} to {end}"
        for outage in history.find_outages(start, end) if party in history.silos else []:
            if outage.cause == "restart" and outage.node in history.sole_coordinators:
                commit_time = history.find_next_commit_time(outage.end)
                serving = history.find_state_events(
                    outage.node, ("training", "waiting"), outage.end
                )
                if serving and commit_time < serving[0]["time"]:
                    # The servers have confirmed a record that the orchestrator had already decided.
                    commit_time = history.find_next_commit_time(commit_time)
                is_awaited = not history.was_deferred_before(party, commit_time)
                if is_awaited and start + skew < outage.end and commit_time < end - skew:
                    yield f"{outage.node} restarted and committed at {commit_time} without {party}"


def check_digests(history, limits):
    for server, replay in history.get_latest_entries("replay").items():
        for silo, result in history.get_latest_entries("result").items():
            for key in ("steps", "model_digest", "file_digest", "validation"):
                if (actual := result.get(key)) != (expected := replay.get(key)):
                    yield f"{silo} has {key} {actual}; replaying {server} gives {expected}"


def check_randomness(history, limits):
    counts = Counter(item for entry in history.entries["fingerprints"] for item in entry["items"])
    yield from (f"fingerprint {item} repeats" for item, count in counts.items() if count > 1)
    counts = Counter(attempt for _, _, attempt, _ in history.chain)
    yield from (f"attempt {item} repeats" for item, count in counts.items() if count > 1)


def check_material(history, limits):
    if history.deployment.job.get("mode") == "plaintext":
        return
    entries, nodes = history.entries["material"], history.deployment.nodes
    recorded_silos = {nodes[entry["node"]].party for entry in entries if entry["items"]}
    yield from (f"{name} has no `material` entry" for name in {*history.silos} - recorded_silos)
    counts = Counter(item for entry in entries for item in entry["items"])
    yield from (f"material {item} was sent {n} times" for item, n in counts.items() if n > 1)


def check_audits(history, limits):
    for host, entry in history.get_latest_entries("audit").items():
        if entry["exit_status"]:
            yield f"`audit` on {host} failed: {entry['output'].strip()}"
    evidence = history.get_latest_entries("evidence")
    texts = [entry["text"] for entry in evidence.values()]
    counts = Counter(node["directory_id"] for text in texts for node in json.loads(text)["nodes"])
    if max(counts.values(), default=1) > 1:
        yield "two nodes gave the evidence of one directory"
    if (result := product.audit_evidence(texts)).returncode:
        yield f"`audit` of all evidence files failed: {(result.stderr + result.stdout)[:600]}"


def check_plaintext(history, limits):
    for entry in history.entries["scan"]:
        yield from (f"{entry['node']}: {finding}" for finding in entry["findings"])
    for entry in history.entries["metrics"]:
        if entry["unknown_names"]:
            yield f"{entry['node']} serves undocumented metrics {entry['unknown_names']}"


def check_resources(history, limits):
    for kind, key in (("metrics", "resident_bytes"), ("scan", "size_bytes")):
        for entry in history.entries[kind]:
            is_server = history.deployment.nodes[entry["node"]].party in SERVERS
            if is_server and entry[key] > SERVER_LIMIT_BYTES:
                yield f"{entry['node']} has {key} {entry[key]}"


def check_memory_growth(history, limits):
    """In a server process's last quarter, its memory returns to the peak of its first half."""
    for name, node in history.deployment.nodes.items():
        times = [entry["time"] for entry in history.get_node_entries("start", name)]
        metrics = history.get_node_entries("metrics", name) if node.party in SERVERS else []
        for start, end in itertools.pairwise([*times, math.inf]):
            samples = [e for e in metrics if start < e["time"] < end and e["committed_step"]]
            steps = np.array([entry["committed_step"] for entry in samples])
            if samples and np.ptp(steps) >= MIN_GROWTH_STEP_COUNT:
                sizes = np.array([entry["resident_bytes"] for entry in samples])
                progress = (steps - steps.min()) / np.ptp(steps)
                growth = sizes[progress > 0.75].min() - sizes[progress < 0.5].max()
                if growth > MAX_GROWTH_BYTES:
                    yield f"{name} grew by {growth} bytes after half of {np.ptp(steps)} steps"


def check_states(history, limits):
    for entry in history.entries["fault_status"]:
        if entry["state"] not in (entry["expected_state"], "finished", "stopped"):
            yield f"{entry['node']} is shown as {entry['state']}, not {entry['expected_state']}"
    for entry in history.entries["health"]:
        has_reason = entry["state"] == "failed" or entry["waiting_for"]
        if entry["http_status"] not in ((200, 503) if has_reason else (200,)):
            yield f"/health of {entry['node']} returned {json.dumps(entry)}"


def check_late_parties(history, limits):
    """The orchestrator names a party that blocks training in time, and never a working silo."""
    names = history.deployment.list_coordinators("orchestrator")
    health = [
        e for e in history.entries["health"] if e["node"] in names and e.get("state") != "standby"
    ]
    times = sorted(history.commit_times.values())
    for party, start, end in history.find_absences():
        stall_start = max([start, *(time for time in times if time < end)])
        is_blocking = end - stall_start > limits.naming_seconds and any(
            time > end for time in times
        )
        impaired = history.find_impaired_parties(start, end)
        if "orchestrator" in impaired or not is_blocking:
            continue
        answers = [entry for entry in health if entry["time"] < start][-1:]
        answers += [entry for entry in health if start <= entry["time"] <= end]
        naming_times = [
            entry["time"]
            for entry in answers
            if any(name.startswith(tuple(impaired)) for name in entry["waiting_for"])
        ]
        if (delay := min(naming_times, default=end) - stall_start) > limits.naming_seconds:
            yield f"{party} was absent from {start:.1f}, and was not named for {delay:.1f} s"
        if party in SERVERS:
            suspects = history.find_impaired_parties(start - CATCH_UP_SECONDS, end)
            settled = [entry for entry in answers if start + 1 < entry["time"] < end]
            named = {name for entry in settled for name in entry["waiting_for"]}
            if names := named & set(history.silos) - suspects:
                yield f"/health named {sorted(names)} while {party} was absent from {start:.1f}"
        is_long = end - stall_start > UNHEALTHY_SECONDS + limits.naming_seconds
        if is_long and all(entry["http_status"] == 200 for entry in answers):
            yield f"/health stayed 200 while {party} was absent from {start} to {end}"
    for event in history.events:
        is_training = times and times[0] < event["time"] - event.get("seconds", 0)
        if event["event"] == "waiting" and event["node"] == "orchestrator" and is_training:
            start = event["time"] - event["seconds"] - limits.recovery_seconds
            impaired = history.find_impaired_parties(start, event["time"])
            if names := set(event["parties"]) & set(history.silos) - impaired:
                yield (
                    f"the orchestrator named {sorted(names)} at {event['time']:.1f} after "
                    f"{event['seconds']} s; the impaired parties were {sorted(impaired)}"
                )


def find_healthy_deferrals(history, limits):
    """Yields (step, silo, impaired servers) where the deferral of a silo without a fault begins."""
    deferred_before = set()
    for row, scheduled in zip(history.log, history.deployment.schedule["row_counts"], strict=False):
        step, counts = row[0], zip(history.silos, row[3], scheduled, strict=True)
        deferred = {silo for silo, actual, expected in counts if actual == 0 and expected > 1}
        if new_silos := deferred - deferred_before:
            # A prefetched step is planned while its parent runs, so two commits earlier.
            start = history.commit_times.get(step - 2, -math.inf) - limits.recovery_seconds
            impaired = history.find_impaired_parties(start, history.commit_times[step])
            for silo in sorted(new_silos - impaired):
                yield step, silo, sorted(impaired & set(SERVERS))
        deferred_before = deferred


def check_healthy_deferrals(history, limits):
    """A silo that waits for a server is not late. One that is merely slow can be."""
    for step, silo, servers in find_healthy_deferrals(history, limits):
        if servers:
            yield f"step {step} deferred {silo}, which had no fault, after an outage of {servers}"


def is_deferral_certain(history, step, debts, absent_silos):
    """Returns whether the step after `step` is far from every documented bound of deferral."""
    averages = history.average_row_counts
    is_absent = np.isin(history.silos, absent_silos)
    debt_steps = (np.abs(debts) / averages).max() + 1
    validation_interval = history.deployment.job.get("validation", {}).get("interval")
    return (
        history.is_deferring
        and averages[is_absent].sum() < averages.sum() / 2
        and (~is_absent).sum() >= history.training.get("min_contributing_silos", 3)
        and 2 * debt_steps < history.training.get("max_deferred_steps", 200)
        and 4 * debt_steps < history.training["steps"] - step
        and not (validation_interval and step % validation_interval == 0)
        and consent_checks.is_within_privacy_bounds(history, step + 1, debts, averages, is_absent)
    )


def find_failover_gaps(history):
    """Yields (step, seconds, is_partial) for each commit gap in which a remedy has to apply.

    `is_partial` says that a silo may still have reached the orchestrator.
    """
    nodes, debts = history.deployment.nodes, history.debts
    for (step, start), (_, end) in itertools.pairwise(sorted(history.commit_times.items())):
        current = history.find_outages(start, end)
        if not current or step > len(debts):
            continue
        if any(nodes[outage.node].party in SERVERS for outage in current):
            continue
        recent = {outage.node for outage in history.find_outages(start - CATCH_UP_SECONDS, end)}
        available = {node.party for name, node in nodes.items() if name not in recent}
        absent = [silo for silo in history.silos if silo not in available]
        if not absent or is_deferral_certain(history, step, debts[step - 1], absent):
            notes = [outage for outage in current if outage.cause == "note"]
            isolated = {outage.node for outage in notes if any(outage.certain)}
            yield step, end - start, any(outage.node not in isolated for outage in notes)


def check_failover(history, limits):
    gaps = np.diff(sorted(history.commit_times.values()))
    median_seconds = np.median(gaps) if gaps.size else 0
    limit_seconds = max(limits.recovery_seconds, FAILOVER_STEP_COUNT * median_seconds)
    for step, seconds, is_partial in find_failover_gaps(history):
        if seconds > limit_seconds + is_partial * HEARTBEAT_TIMEOUT_SECONDS:
            yield (
                f"nothing committed for {seconds:.2f} s after step {step} at "
                f"{history.commit_times[step]:.1f}, although a replica or deferral was available"
            )


def measure_recoveries(history):
    """Returns (seconds, outage) from the end of the last outage before a commit to the commit."""
    times, latest_outages = sorted(history.commit_times.values()), {}
    for outage in sorted(history.outages, key=lambda outage: outage.end):
        index = bisect.bisect(times, outage.end)
        if 0 < index < len(times):
            latest_outages[index] = outage
    return [(times[index] - outage.end, outage) for index, outage in latest_outages.items()]


def check_recovery_time(history, limits):
    for seconds, outage in measure_recoveries(history):
        if outage.cause == "restart" and seconds > limits.recovery_seconds:
            yield f"{outage.node} was ready at {outage.end:.1f}, {seconds:.2f} s before a commit"


def measure_history(history, limits):
    """Returns the figures that show what the run exercised."""
    times, recoveries = sorted(history.commit_times.values()), measure_recoveries(history)
    restart_seconds = [seconds for seconds, outage in recoveries if outage.cause == "restart"]
    other_seconds = [seconds for seconds, outage in recoveries if outage.cause != "restart"]
    failovers = [gap for _, gap, is_partial in find_failover_gaps(history) if not is_partial]
    schedule = history.deployment.schedule["row_counts"]
    operations = {entry["time"]: entry for entry in history.entries["operation"]}
    return {
        "committed_steps": len(history.log),
        "steps_off_schedule": sum(a[3] != b for a, b in zip(history.log, schedule, strict=False)),
        "deferred_plans": sum(map(len, history.deferred_plans.values())),
        "healthy_deferrals": len(list(find_healthy_deferrals(history, limits))),
        "faults": dict(Counter(entry["action"] for entry in history.entries["fault"])),
        "operations": dict(Counter(entry["action"] for entry in operations.values())),
        "models": len(history.models),
        "restarts": len(history.entries["start"]) - len(history.deployment.nodes),
        "aborts": sum(event["event"] == "abort" for event in history.events),
        "recovery_actions": dict(Counter(e["action"] for e in history.events if "action" in e)),
        "step_reports": len(history.reports),
        "silo_heads": sum(bool(entry.get("head")) for entry in history.entries["health"]),
        "fingerprints": sum(len(entry["items"]) for entry in history.entries["fingerprints"]),
        "material_fingerprints": sum(len(entry["items"]) for entry in history.entries["material"]),
        "scanned_bytes": sum(entry["size_bytes"] for entry in history.entries["scan"]),
        "timed_restarts": len(restart_seconds),
        "worst_ready_to_commit_seconds": round(max(restart_seconds, default=0), 2),
        "worst_resume_to_commit_seconds": round(max(other_seconds, default=0), 2),
        "worst_failover_gap_seconds": round(max(failovers, default=0), 2),
        "worst_commit_gap_seconds": round(float(max(np.diff(times), default=0)), 2),
    }


TIMING_CHECKS = (check_late_parties, check_healthy_deferrals, check_failover, check_recovery_time)
CHECKS = (
    check_completeness,
    check_exit_statuses,
    check_reported_steps,
    check_durability,
    check_order,
    check_records,
    check_files,
    check_agreement,
    check_batches,
    check_deferral,
    check_absences,
    check_digests,
    check_randomness,
    check_material,
    check_audits,
    check_plaintext,
    consent_checks.check_consent,
    consent_checks.check_attempts,
    consent_checks.check_privacy_bounds,
    recovery_checks.check_rewinds,
    check_resources,
    check_memory_growth,
    check_states,
    *TIMING_CHECKS,
)


def find_violations(history, limits):
    """Returns each check's distinct messages."""
    return {check: list(dict.fromkeys(check(history, limits))) for check in CHECKS}
