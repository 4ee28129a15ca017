"""Checks a run's recorded history and its final chain against promises P1, P2, P3 and P5."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from duotrain.commit.history import History
from duotrain.commit.record import EMPTY_CHAIN_HASH, SERVER_NAMES
from duotrain.config.job import Job
from support.fault_injection.control import Event

DURABILITY_CLAIMS = ("ChainCommit", "ChainAcknowledgement", "ChainSynchronized")


def find_violations(events: Sequence[Event], chain: History, job: Job) -> list[str]:
    """Return one line per violation. Each begins with the name of its promise."""
    return [
        *(f"P1: {line}" for line in _check_durability(events, chain)),
        *(f"P2: {line}" for line in _check_order(events, chain)),
        *(f"P3: {line}" for line in _check_early_releases(events, job)),
        *(f"P5: {line}" for line in _check_batches(events, chain, job)),
    ]


def _get_party_name(event: Event) -> str:
    """A worker belongs to its server, and the replica or copy "name.1" to the party "name"."""
    return event["node"].partition("/")[0].partition(".")[0]


def _check_durability(events: Sequence[Event], chain: History) -> Iterator[str]:
    """A server claims only what it has synced. Anything reported is on both, and stays."""
    empty_hash = EMPTY_CHAIN_HASH.hex()
    final_hashes = {empty_hash, *(entry.record_hash.hex() for entry in chain.entries)}
    step_hashes = {entry.record.step: entry.record_hash.hex() for entry in chain.get_steps()}
    held_hashes = defaultdict(lambda: {empty_hash})  # By process.
    synced_digests = defaultdict(set)  # By process.
    stored_hashes = defaultdict(lambda: {empty_hash})  # By server, at any earlier time.
    for event in events:
        node, process = event["node"], event["process_id"]
        match event:
            case {"event": "store_payload", "is_synced": True}:
                synced_digests[process].add(event["digest"])
            case {"event": "load" | "store", "is_synced": True}:
                records = event.get("records", [])
                hashes = event.get("hashes") or [record["hash"] for record in records]
                held_hashes[process].update(hashes)
                stored_hashes[_get_party_name(event)].update(hashes)
                # A copied chain lacks its pruned payloads, but never those of its last record.
                if records and not synced_digests[process].issuperset(records[-1]["digests"]):
                    yield f"{node} stored step {records[-1]['step']} before its payloads' fsync"
            case {"event": "send", "type": name} if name in DURABILITY_CLAIMS:
                if event["hash"] not in held_hashes[process]:
                    yield f"{node} sent {name} before the fsync of record {event['hash']}"
            case {"event": "send", "type": "RecordDelivery" | "Begin"} | {
                "event": "accept" | "report"
            }:
                is_initial = event.get("step") == 0
                record_hash = event.get("hash") or step_hashes.get(event["step"])
                if record_hash is None and is_initial:
                    continue
                if record_hash not in final_hashes:
                    yield f"the final chain lacks the record of {event}"
                for server in SERVER_NAMES:
                    if record_hash not in stored_hashes[server]:
                        yield f"{server} had not synced the record of {event}"


def _check_order(events: Sequence[Event], chain: History) -> Iterator[str]:
    """The chain has each step once, and each silo process applies exactly what it accepts."""
    steps = [entry.record.step for entry in chain.get_steps()]
    if steps != list(range(1, len(steps) + 1)):
        yield f"the chain has the steps {steps}"
    applied_steps = Counter()  # By process.
    requested_exports = {}  # By process, of its newest subscription. Only these may be early.
    for event in events:
        process = event["process_id"]
        match event:
            case {"event": "accept", "kind": "checkpoint" | "snapshot"}:
                applied_steps[process] = event["step"]
            case {"event": "send", "type": "Subscribe"}:
                requested_exports[process] = event["export_index"]
            case {"event": "accept", "kind": "export"} if event["step"] != applied_steps[process]:
                if event["index"] != requested_exports.get(process):
                    yield f"{event} follows step {applied_steps[process]}"
            case {"event": "apply", "step": step}:
                if step != applied_steps[process] + 1:
                    yield f"{event['node']} applied step {step} after {applied_steps[process]}"
                applied_steps[process] = step


def _check_early_releases(events: Sequence[Event], job: Job) -> Iterator[str]:
    """If a retry can have other rows, no seed of a sum leaves a server before its plan is final."""
    final_attempts = set()  # With the server. The simulation checks that they are durable.
    seeded_steps = defaultdict(set)  # By server.
    for event in events if job.training.straggler_policy != "wait" else ():
        server = _get_party_name(event)
        match event:
            case {"type": "FinalizePlan", "attempt": attempt}:
                final_attempts.add((server, attempt))
            case {"type": "ReleaseSeed", "attempt": attempt, "step": step}:
                seeded_steps[server].add(step)
                if (server, attempt) not in final_attempts:
                    yield f"{event['node']} sent the seed of step {step} before its plan was final"
            case {"event": "run_ahead", "step": step}:
                if not all(step in seeded_steps[name] for name in SERVER_NAMES):
                    yield f"{event['node']} used the sum of step {step} without both seeds"


def _check_batches(events: Sequence[Event], chain: History, job: Job) -> Iterator[str]:
    """Before a step is first stored, its silos have finished and its rows went to workers."""
    unchecked_records = {entry.record_hash.hex(): entry.record for entry in chain.get_steps()}
    computing_servers = SERVER_NAMES[: 1 if job.mode == "plaintext" else 2]
    finished_silos = defaultdict(set)  # By attempt.
    assigned_row_counts = defaultdict(Counter)  # By server and attempt.
    top_ups = {event["attempt"]: event for event in events if event["event"] == "top_up"}

    def add_kept_terms(attempt, base, kept_silos, **_):
        kept_names = {chain.roster[index].name for index in kept_silos}
        finished_silos[attempt] |= finished_silos[base] & kept_names
        for server in computing_servers:
            counts = assigned_row_counts[server, base]
            assigned_row_counts[server, attempt].update({i: counts[i] for i in kept_silos})

    def check_record(record) -> Iterator[str]:
        attempt = record.attempt.hex()
        if attempt in top_ups:
            add_kept_terms(**top_ups[attempt])
        row_counts = {index: count for index, count in enumerate(record.row_counts) if count}
        if sum(row_counts.values()) != job.training.batch_size:
            yield f"step {record.step} has the row counts {record.row_counts}"
        names = {chain.roster[index].name for index in row_counts}
        if missing_names := sorted(names - finished_silos[attempt]):
            yield f"step {record.step} was stored before {missing_names} finished it"
        for server in computing_servers if job.model.server else ():
            if (assigned := assigned_row_counts[server, attempt]) != row_counts:
                yield f"{server} computed step {record.step} on {dict(assigned)}, not {row_counts}"

    for event in events:
        match event:
            case {"event": "send", "type": "Done"}:
                finished_silos[event["attempt"]].add(_get_party_name(event))
            case {"event": "rows"}:
                counts = assigned_row_counts[_get_party_name(event), event["attempt"]]
                counts[event["silo_index"]] += event["row_count"]
            case {"event": "store"}:
                for stored in event["records"]:
                    if record := unchecked_records.pop(stored["hash"], None):
                        yield from check_record(record)
    for record in unchecked_records.values():
        yield f"no server stored step {record.step} in the recorded history"
