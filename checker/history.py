"""Indexes the merged records: what was reported, what committed, and which nodes were down."""

import bisect
import functools
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from checker.deployment import SERVERS

# A recorder that writes nothing for this long was itself paused or killed, with its host.
HOST_SILENCE_SECONDS = 2.5


@dataclass(frozen=True)
class Outage:
    """The node may be impaired from `start` to `end`, and certainly is during `certain`."""

    node: str
    cause: str
    start: float
    end: float
    certain: tuple = (0, 0)


def group_entries(entries, key):
    groups = defaultdict(list)
    for entry in entries:
        groups[entry[key]].append(entry)
    return groups


class History:
    """The queries use indexes, so nothing may change the entries after the constructor."""

    def __init__(self, deployment, entries):
        self.deployment = deployment
        self.training = deployment.job["training"]
        self.is_deferring = self.training.get("straggler_policy") == "defer"
        self.silos = list(deployment.table_sizes)
        groups = map(deployment.list_coordinators, SERVERS)
        self.sole_coordinators = {group[0] for group in groups if len(group) == 1}
        self.average_row_counts = np.mean(deployment.schedule["row_counts"], axis=0)
        self.entries = group_entries(entries, "kind")
        self._node_entries = {}  # By kind, and then by node.
        events = {
            (entry["node"], event["time"], event["event"]): event | {"node": entry["node"]}
            for entry in self.entries["events"]
            for event in entry["items"]
        }
        self.events = sorted(events.values(), key=lambda event: event["time"])
        release_steps = [entry["step"] for entry in self.find_operations("release_step")]
        self.last_step = [self.training["steps"], *release_steps][-1]
        self.stale_standbys = self.find_stale_standbys()
        self.stale_logs = [e for e in self.entries["final_log"] if e["node"] in self.stale_standbys]
        for kind in ("final_log", "replay"):
            self.remove_entries(kind, lambda entry: entry["node"] in self.stale_standbys)
        self.models = self.entries["model"]  # With those of abandoned chains.
        for rewind_count, rewind in enumerate(self.find_operations("rewind"), 1):
            self.remove_rewound_entries(rewind, rewind_count)
        self._node_entries.clear()
        self._node_events = group_entries(self.events, "node")
        self._heartbeats = {
            host: [entry["time"] for entry in group]
            for host, group in group_entries(self.entries["heartbeat"], "host").items()
        }
        self.final_logs = self.get_latest_entries("final_log")
        longest = max(self.final_logs.values(), key=lambda log: len(log["rows"]), default={})
        self.log, self.chain = longest.get("rows", []), longest.get("chain", [])
        self.commit_times = {}
        for entry in self.entries["log"] + self.entries["final_log"]:
            for step, *_, commit_time in entry["rows"]:
                self.commit_times[step] = min(commit_time, self.commit_times.get(step, math.inf))
        self._sorted_commit_times = sorted(self.commit_times.values())
        self._logged_commit_times = sorted(self.commit_times[row[0]] for row in self.log)
        self.reports = self.find_reports()
        self.outages = [*self.find_restarts(), *self.find_interruptions()]
        self._outage_intervals = np.reshape([(o.start, o.end) for o in self.outages], (-1, 2)).T

    def find_operations(self, action):
        """Every host's record has a copy of an operation."""
        entries = {e["time"]: e for e in self.entries["operation"] if e["action"] == action}
        return list(entries.values())

    def remove_entries(self, kind, predicate):
        self.entries[kind] = [entry for entry in self.entries[kind] if not predicate(entry)]

    def has_finished(self, name):
        exits = self.get_node_entries("exit", name)
        return bool(exits) and exits[-1]["is_finished"]

    def find_stale_standbys(self):
        """Returns the coordinators that missed the end, which their server's other one reached."""
        groups = map(self.deployment.list_coordinators, SERVERS)
        names = (name for group in groups if any(map(self.has_finished, group)) for name in group)
        return {name for name in names if not self.has_finished(name)}

    def remove_rewound_entries(self, rewind, rewind_count):
        """Removes what the nodes said about the abandoned steps before the approval."""
        step = rewind["step"]

        def is_earlier(entry):
            return entry["time"] < rewind["time"]

        def is_abandoned(head):
            return head and head[2] >= step and head[3] < rewind_count

        for kind in ("health", "status", "metrics"):
            self.remove_entries(kind, lambda e: is_earlier(e) and e["committed_step"] >= step)
        abandoned = {e["file_digest"] for e in self.models if is_earlier(e) and e["step"] > step}
        self.remove_entries("model", lambda entry: entry["file_digest"] in abandoned)
        self.remove_entries("deferred_plans", is_earlier)
        # A silo keeps its head until it gets a record of the new chain.
        self.entries["health"] = [
            entry | {"head": None} if is_abandoned(entry.get("head")) else entry
            for entry in self.entries["health"]
        ]
        self.entries["log"] = [
            entry | {"rows": rows}
            for entry in self.entries["log"]
            if (rows := [r for r in entry["rows"] if r[0] <= step or r[4] > rewind["time"]])
        ]
        self.events = [
            event | {"step": min(event["step"], step)}
            if event["event"] == "state" and is_earlier(event)
            else event
            for event in self.events
        ]

    def get_latest_entries(self, kind):
        return {entry.get("node", entry["host"]): entry for entry in self.entries[kind]}

    def get_node_entries(self, kind, node):
        if kind not in self._node_entries:
            self._node_entries[kind] = group_entries(self.entries[kind], "node")
        return self._node_entries[kind][node]

    def find_state_events(self, node, states, after):
        return [
            event
            for event in self._node_events[node]
            if event.get("state") in states and event["time"] >= after
        ]

    def find_reports(self):
        """Returns (time, node, step) for each time that a node said that a step is committed."""
        reports = [
            (entry["time"], entry["node"], entry["committed_step"])
            for kind in ("health", "status", "metrics")
            for entry in self.entries[kind]
        ]
        reports += [(e["time"], e["node"], e["rows"][-1][0]) for e in self.entries["log"]]
        reports += [(e["time"], e["node"], e["step"]) for e in self.events if e["event"] == "state"]
        return reports

    def get_reported_step(self, before):
        return max((step for time, _, step in self.reports if time < before), default=0)

    def find_next_commit_time(self, after):
        times = self._sorted_commit_times
        return times[index] if (index := bisect.bisect(times, after)) < len(times) else math.inf

    def find_restarts(self):
        """Yields each interval from a process's end to the time that its successor is ready.

        A process is ready once it has loaded its code and data and begins to connect.
        """
        ready_states = ("connecting", "recovering", "training", "waiting")
        for name, node in self.deployment.nodes.items():
            previous_start = -math.inf
            for start in (entry["time"] for entry in self.get_node_entries("start", name)):
                ready_events = self.find_state_events(name, ready_states, start)
                ready_time = ready_events[0]["time"] if ready_events else math.inf
                exits, faults = (
                    [
                        entry["time"]
                        for entry in self.get_node_entries(kind, name)
                        if previous_start < entry["time"] <= start
                    ]
                    for kind in ("exit", "fault")
                )
                if exits:
                    # The recorder can notice an exit up to one endpoint timeout late.
                    first_time = min([exits[-1] - 1.5, *faults[-1:]])
                    yield Outage(name, "restart", first_time, ready_time, (exits[-1], start))
                else:
                    heartbeats = [t for t in self.get_heartbeats(node.host) if t < start - 0.9]
                    is_restart = heartbeats and previous_start > -math.inf
                    first_time = heartbeats[-1] if is_restart else -math.inf
                    yield Outage(name, "restart", first_time, ready_time)
                previous_start = start

    def get_heartbeats(self, host):
        return self._heartbeats.get(host, [])

    def find_interruptions(self):
        for entry in self.entries["pause"]:
            interval = (entry["start"], entry["end"])
            yield Outage(entry["node"], "pause", *interval, interval)
        for name, node in self.deployment.nodes.items():
            for entry in self.entries["note"]:
                if node.host in entry["hosts"]:
                    interval = (entry["start"], entry["end"])
                    certain = interval if entry["is_isolated"] else (0, 0)
                    yield Outage(name, "note", *interval, certain)
            heartbeats = self.get_heartbeats(node.host)
            for first, second in itertools.pairwise(heartbeats):
                if second - first > HOST_SILENCE_SECONDS:
                    yield Outage(name, "silence", first, second)

    def find_absences(self):
        """Yields (party, start, end) for each interval in which a party certainly cannot work."""
        intervals_by_node = defaultdict(list)
        for outage in self.outages:
            intervals_by_node[outage.node].append(outage.certain)
        for party in (*SERVERS, *self.silos):
            intervals_by_role = {}  # A party needs any one node of each of its roles.
            for name, node in self.deployment.nodes.items():
                if node.party == party:
                    own = intervals_by_node[name]
                    others = intervals_by_role.get(node.role, [(-math.inf, math.inf)])
                    intervals = ((max(a, c), min(b, d)) for a, b in others for c, d in own)
                    intervals_by_role[node.role] = [(a, b) for a, b in intervals if a < b]
            yield from ((party, *item) for item in itertools.chain(*intervals_by_role.values()))

    def find_outages(self, start, end):
        starts, ends = self._outage_intervals
        return [self.outages[index] for index in np.flatnonzero((starts < end) & (ends > start))]

    def find_impaired_parties(self, start, end):
        nodes = self.deployment.nodes
        return {nodes[outage.node].party for outage in self.find_outages(start, end)}

    def was_deferred_before(self, silo, time):
        """Returns whether the last step that committed before `time` deferred the silo."""
        step_count = bisect.bisect_left(self._logged_commit_times, time)
        if not self.is_deferring or not step_count:
            return False
        index = self.silos.index(silo)
        *_, old_debt, debt = 0, *self.debts[:step_count, index][-2:]
        return not self.log[step_count - 1][3][index] and debt > min(0, old_debt)

    @functools.cached_property
    def debts(self):
        """The rows that each silo is behind the schedule, after each logged step."""
        pairs = zip(self.deployment.schedule["row_counts"], self.log, strict=False)
        return np.cumsum([np.subtract(scheduled, row[3]) for scheduled, row in pairs], axis=0)

    @functools.cached_property
    def deferred_plans(self):
        """The helper's deferred plans by (step, debts before the step)."""
        plans = defaultdict(set)
        for entry in self.entries["deferred_plans"]:
            for step, debts, counts in entry["items"]:
                plans[step, tuple(debts) if any(debts) else ()].add(tuple(counts))
        return dict(plans)
