"""Scripted runs with standby coordinators, lasting faults, and the invariants of terms.py."""

import contextlib
import itertools
import math
from unittest import mock

from duotrain.coordinator.standby.failover import Failover
from simulation import scripted
from simulation.process import get_current_process
from simulation.scenario import SERVER_NAMES

NODE_FAULTS = ("kill", "power loss", "pause", "isolation")


class StandbyRun(scripted.ScriptedRun):
    def __init__(self, world):
        super().__init__(world)
        self._failovers = {}
        self._confirmed_counts = [0, 0]
        self._vote_requests, self._lost_vote_requests = {}, {}
        """Per node, the last (term number, record count) since and before `replace_disk`."""

    def observe_failover(self, failover):
        """At most one coordinator of a server is alone, and it lacks no confirmed record.

        Votes remain valid after a disk loss, so in their term the request's record count applies.
        """
        process, checker = get_current_process(), self.world.checker
        if process is None or not process.is_alive:
            return
        node, was_alone = process.node, self._failovers.get(process.node, (None, None, False))[2]
        self._failovers[node] = process, failover, failover._terms.is_alone
        replicas = [f for n, f in self._list_failovers() if n.server_index == node.server_index]
        alone_count = sum(replica._terms.is_alone for replica in replicas)
        checker.require(alone_count < 2, f"both coordinators of {node.party_name} are alone")
        counts, ledger = self._confirmed_counts, failover._ledger
        if (role := failover._roles.role).candidate_record_count is not None:
            self._vote_requests[node] = role.term_number, role.candidate_record_count
        if failover._terms.is_alone and not was_alone:
            has_records = ledger.record_count + ledger.has_pending_record()
            term_number, requested_count = self._lost_vote_requests.get(node, (None, 0))
            if role.is_elected and role.term_number == term_number:
                has_records = max(has_records, requested_count)
            is_current = has_records >= counts[node.server_index]
            checker.require(is_current, f"{node.name} takes over without a confirmed record")
        for active, other in itertools.permutations(replicas, 2):
            terms, session = active._terms, active._ledger._session
            is_serving = terms.is_active and session is not None and session.machine.is_synchronized
            if is_serving and not terms.is_alone and other._terms.term == terms.term:
                is_current = other._ledger.record_count >= active._ledger.record_count
                checker.require(is_current, f"a candidate of {node.party_name} lacks a record")
        active_counts = [item._ledger.record_count for item in replicas if item._terms.is_active]
        counts[node.server_index] = max([counts[node.server_index], *active_counts])

    def forget_confirmations(self):
        """Call when both coordinators of a server lose records with their disks."""
        self._confirmed_counts = [0, 0]

    def get_active_names(self):
        return sorted(n.name for n, failover in self._list_failovers() if failover._terms.is_active)

    def get_asking_names(self):
        roles = {node.name: failover._roles.role for node, failover in self._list_failovers()}
        return {name for name, role in roles.items() if role.candidate_record_count is not None}

    def count_records(self, name):
        return dict(self._list_failovers())[self.nodes[name]]._ledger.record_count

    def record_exits(self):
        """Return a map that gets the error of each node that exits, which then stays stopped."""
        errors = {}

        def record_exit(node, error):
            errors[node.name] = str(error)
            self.stop_node(node.name)

        self.world._handle_exit = record_exit
        return errors

    def has_replica_link(self, name):
        return dict(self._list_failovers())[self.nodes[name]]._link is not None

    def lose_node(self, name, fault="power loss"):
        """Return the function that ends the fault."""
        node = self.nodes[name]
        if fault == "isolation":
            return self.cut_links([name], [other for other in self.nodes if other != name])
        if fault == "pause":
            node.process.pause(1e9)
            return node.process.resume
        if fault == "full disk":
            node.full_until = math.inf
            return lambda: setattr(node, "full_until", 0.0)
        node.has_finished = True  # The supervisor then does not restart it.
        self.world.crash_node(node, is_power_loss=fault == "power loss")
        return lambda: self.restart_node(name)

    def cut_links(self, names, other_names):
        """Return the function that heals them. What was in flight is lost with its connection."""
        network, nodes = self.world.network, self.nodes
        links = [(nodes[first], nodes[second]) for first in names for second in other_names]
        links += [link[::-1] for link in links]
        network.blocked_until |= dict.fromkeys(links, 1e9)

        def heal_links():
            for connection in list(network.open_connections):
                if (connection.process.node, connection.peer.process.node) in links:
                    connection.abort(is_silent=True)
            for link in links:
                network.blocked_until.pop(link, None)

        return heal_links

    def replace_disk(self, name, image):
        self.lose_node(name, "kill")
        node = self.nodes[name]
        node.image = image.copy()
        if node in self._vote_requests:
            self._lost_vote_requests[node] = self._vote_requests.pop(node)
        self.restart_node(name)

    def is_redundant(self, name):
        """Return whether the server's other coordinator runs and has every confirmed record."""
        node, terms = self.nodes[name], {n: item._terms for n, item in self._list_failovers()}
        others = [terms[n] for n in terms if n is not node and n.party_name == node.party_name]
        if node not in terms or not others:
            return False
        own, other = terms[node], others[0]
        return other.is_alone or (own.is_active and not own.is_alone and own.term == other.term)

    def wait_for_standbys(self, *names):
        step = self.step
        self.run_for(0.01)
        for name in names:
            self.wait_until(lambda name=name: self._is_standby(name, step))

    def measure_gap(self, step_count=3):
        """Return the longest time without a commit, up to `step_count` further steps."""
        gaps = []
        for _ in range(step_count):
            start_time = self.world.scheduler.now
            self.advance_by(1)
            gaps.append(self.world.scheduler.now - start_time)
        return max(gaps)

    def expect_stall(self, seconds):
        self.run_for(0.5)
        step = self.step
        assert not self.run_for(seconds, lambda: self.step > step), "a step commits"

    def check_models(self):
        """Unlike `check_end`, this leaves the coordinators as they are, of which some are lost."""
        world = self.world
        names = {node.party_name for node in world.silos}
        self.wait_until(lambda: {n.party_name for n in world.silos if n.has_finished} == names, 90)
        silos = [node for node in world.silos if node.has_finished]
        directories = world.data_directory, world.directory / "reference"
        world.checker.check_keys()
        world.checker.check_results(silos, *directories, world.scenario.last_step)
        world.outputs.check_validations(silos)
        self._raise_violations()

    def _is_standby(self, name, step):
        monitor = self.nodes[name].monitor
        return self.get_status(name).state == "standby" and monitor.committed_step >= step

    def _list_failovers(self):
        return [(node, entry[1]) for node, entry in self._failovers.items() if entry[0].is_alive]


@contextlib.contextmanager
def start_run(**scenario_fields):
    apply_terms, fields = Failover._apply_terms, {"standby_names": SERVER_NAMES} | scenario_fields

    def observe_terms(failover):
        apply_terms(failover)
        run.observe_failover(failover)

    with (
        mock.patch.object(Failover, "_apply_terms", observe_terms),
        scripted.start_run(**fields) as scripted_run,
    ):
        run = StandbyRun(scripted_run.world)
        yield run
