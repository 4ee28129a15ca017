"""Explores every schedule of a bounded model that runs the production TermMachine and VoteMachine.

A chain is a tuple of record IDs. Coordinator 2 * s + r is replica r of server s. Any role or vote
may be delayed for ever, so the schedules include every partition and one-way link. A coordinator
notices a lost link at any later time, as a paused one does. A step needs every bank,
but with has_bank_replicas none of the processes that vote.
"""

import copy
import functools
import itertools
from collections import defaultdict
from typing import NamedTuple

from duotrain.coordinator.standby import terms
from duotrain.protocol.standby_messages import ChainPosition, Vote
from duotrain.silo.vote_rules import SeenChain, VoteMachine

FOREIGN_DISK = terms.StoredTerm(7), (90, 91, 92, 93)
DISKS = {"empty": (terms.StoredTerm(), ()), "foreign": FOREIGN_DISK}


class Rules(NamedTuple):
    term_machine: type = terms.TermMachine
    vote_machine: type = VoteMachine
    choose_link_action: object = terms.choose_link_action
    probes_standby: bool = True


class Bounds(NamedTuple):
    """The counts limit the events of one schedule."""

    bank_count: int = 1
    standby_count: int = 2
    """With 1, only the orchestrator has a standby."""
    is_new_run: bool = False
    """Otherwise each server is linked, and one record has committed. The backups are of then."""
    has_taken_over: bool = False
    """After the backups, the banks have elected each standby, and a record has committed."""
    commit_count: int = 1
    """The commit after these is checked too."""
    link_loss_count: int = 2
    link_count: int = 0
    restart_count: int = 0
    coordinator_disk_count: int = 0
    coordinator_disks: tuple = ("old", "empty")
    bank_disk_count: int = 0
    """One such event replaces the disks of any set of banks."""
    bank_disks: tuple = ("old", "empty")
    backup_count: int = 0
    """One such event replaces the backups of all nodes."""
    ballot_count: int = 0
    """A candidate begins its next ballot at any time, also without split votes."""
    is_broadcast: bool = False
    """Each vote, and the loss of their link, reaches both coordinators at once."""
    has_bank_replicas: bool = False
    """A further replica of each bank, with any head, can train in place of the voter."""
    has_absent_voter: bool = False
    """The last bank's voter is down. Its other replica trains."""
    blocked_links: frozenset = frozenset()
    """(sender, receiver) pairs, in which a bank is "bank"."""
    properties: tuple = ("fork", "discard", "false loss")


class Coordinator(NamedTuple):
    machine: int
    chain: tuple = ()
    has_plan: bool = False
    """It has the open step's final plan, whose sum the banks may have unmasked."""
    initial_record_count: int | None = None
    """That of a sole coordinator's process."""


class Bank(NamedTuple):
    machine: int
    votes: tuple = (Vote(), Vote())
    chain: tuple = ()


class State(NamedTuple):
    coordinators: tuple
    banks: tuple
    are_connected: tuple
    reported_chain: tuple
    budget: tuple
    backups: tuple = ()
    """The coordinators' disks and the banks' disks."""
    winners: frozenset = frozenset()
    """Each election's (coordinator, term number), if "two winners" is a checked property."""


BUDGET_NAMES = [name for name in Bounds._fields if name.endswith("_count")][2:]


class ViolationError(AssertionError):
    pass


def is_prefix(first, second):
    return second[: len(first)] == first


def replace_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


@functools.cache
def create_position(chain):
    return ChainPosition(0, len(chain), bytes(chain[-1:]), bytes(chain[:1]))


@functools.cache
def create_seen_chain(chain):
    return SeenChain(len(chain), bytes(chain[:1]))


class Model:
    """A machine is an index into `_machines`. Each distinct call runs once, on a copy."""

    def __init__(self, bounds, rules=Rules()):  # noqa: B008
        self.bounds, self._rules = bounds, rules
        self._machines, self._indexes = [], {}
        self.call = functools.cache(self._call_method)
        self._hear_roles = functools.cache(self._hear_roles)
        self._count_vote = functools.cache(self._count_vote)
        self._get_role = functools.cache(self._get_role)
        self._names = [0, 1, 2, 3][: 2 + bounds.standby_count]
        self._servers = range(bounds.standby_count)
        self._voter_indexes = range(bounds.bank_count - bounds.has_absent_voter)
        self._initial = self._create_initial_state()

    def check_safety(self):
        """Return the number of states. Raise ViolationError with the shortest failing schedule."""
        return len(self._explore_states(lambda state, successor: None))

    def check_liveness(self):
        """Raise ViolationError unless a step can still commit in every reachable state.

        With has_absent_voter, a state that has no ballot left is exempt.
        """
        predecessors = defaultdict(list)
        parents = self._explore_states(lambda state, later: predecessors[later].append(state))
        pending = [state for state in parents if any(map(self._can_commit, *self._pair(state)))]
        live_states = set(pending)
        while pending:
            for state in set(predecessors[pending.pop()]) - live_states:
                live_states.add(state)
                pending.append(state)
        for state in parents.keys() - live_states:
            if self._spend_budget(state, "ballot_count") or not self.bounds.has_absent_voter:
                raise ViolationError(f"stall after {self._list_events(parents, state)}")
        return len(parents)

    def _explore_states(self, observe_transition):
        parents, queue = {self._initial: None}, [self._initial]
        for state in queue:
            try:
                for event, successor in self._list_successors(state):
                    if successor is state:
                        continue
                    observe_transition(state, successor)
                    if successor not in parents:
                        parents[successor] = state, event
                        queue.append(successor)
            except ViolationError as error:
                raise ViolationError(f"{error} after {self._list_events(parents, state)}") from None
        return parents

    def _list_events(self, parents, state):
        events = []
        while parents[state] is not None:
            state, event = parents[state]
            events.append(event)
        return events[::-1]

    def _require(self, condition, name):
        if not condition and name in self.bounds.properties:
            raise ViolationError(name)

    # Machines

    def _intern_machine(self, machine):
        values = vars(machine).values()
        key = type(machine), *(frozenset(x.items()) if isinstance(x, dict) else x for x in values)
        if key not in self._indexes:
            self._indexes[key] = len(self._machines)
            self._machines.append(machine)
        return self._indexes[key]

    def _call_method(self, index, name, *arguments):
        """Return the machine after the call, and the result."""
        machine = copy.deepcopy(self._machines[index])
        result = getattr(machine, name)(*arguments)
        return self._intern_machine(machine), result

    def _start_coordinator(self, name, term, chain, has_plan=False):
        machine = self._rules.term_machine(name % 2, self.bounds.bank_count, term)
        if name // 2 not in self._servers:  # A sole coordinator needs no election.
            machine.enter_term(term, is_linked=True)
            return Coordinator(self._intern_machine(machine), chain, has_plan, len(chain))
        return Coordinator(self._intern_machine(machine), chain, has_plan)

    def _start_bank(self, *disk):
        return Bank(self._intern_machine(self._rules.vote_machine()), *disk)

    def _get_machine(self, state, name):
        return self._machines[state.coordinators[name].machine]

    def _get_role(self, coordinator):
        position = create_position(coordinator.chain)
        if (count := coordinator.initial_record_count) is not None:
            return terms.create_sole_role(count, position.record_count, position.setup_hash)
        return self.call(coordinator.machine, "create_role", position, True)[1]

    def _update(self, state, name, *call, **fields):
        coordinator = state.coordinators[name]
        if call:
            fields["machine"] = self.call(coordinator.machine, *call)[0]
        coordinators = replace_item(state.coordinators, name, coordinator._replace(**fields))
        return state._replace(coordinators=coordinators)

    def _spend_budget(self, state, name):
        """Return a list of the state after the event, which is empty if none is left."""
        count = state.budget[index := BUDGET_NAMES.index(name)]
        return (
            [state._replace(budget=replace_item(state.budget, index, count - 1))] if count else []
        )

    def _is_open(self, *ends):
        blocked_links = self.bounds.blocked_links
        return not blocked_links or blocked_links.isdisjoint(itertools.permutations(ends))

    def _create_initial_state(self):
        bounds = self.bounds
        state = State(
            tuple(self._start_coordinator(name, *DISKS["empty"]) for name in self._names),
            (self._start_bank(),) * bounds.bank_count,
            (False, False),
            (),
            tuple(getattr(bounds, name) for name in BUDGET_NAMES),
        )
        if bounds.is_new_run:
            return self._back_up_disks(state)
        for server in self._servers:
            state = self._admit_standby(self._link_replicas(state, server)[-1], 2 * server)
            state = self._update(state, 2 * server + 1, "join_term")
        state = self._commit_record(state, 0, 2)
        for index, server in itertools.product(range(bounds.bank_count), self._servers):
            state = self._send_roles(state, index, (2 * server, 2 * server + 1))
            for name in 2 * server, 2 * server + 1:
                state = self._send_vote(state, index, name)
        for index in () if 1 in self._servers else range(bounds.bank_count):
            state = self._send_roles(state, index, (2,))
        state = self._back_up_disks(state)
        return self._elect_standbys(state) if bounds.has_taken_over else state

    def _elect_standbys(self, state):
        """The replaced coordinators have yet to notice."""
        for name in (2 * server + 1 for server in self._servers):
            state = self._lose_link(self._disconnect_replicas(state, name // 2), name)
            for index in range(self.bounds.bank_count):
                state = self._send_vote(self._send_roles(state, index, (name,)), index, name)
        return self._commit_record(state, 1, self._names[-1])

    def _back_up_disks(self, state):
        disks = tuple((self._machines[x.machine].term, x.chain) for x in state.coordinators)
        return state._replace(backups=(disks, tuple(bank[1:] for bank in state.banks)))

    # Events

    def _list_successors(self, state):
        yield from self._list_messages(state)
        for server in self._servers:
            yield from self._list_link_events(state, server)
        for pair in zip(*self._pair(state)[1:], strict=True):
            yield from self._list_session_events(state, *pair)
        yield from self._list_restarts(state)

    def _list_messages(self, state):
        blocked_links = self.bounds.blocked_links
        for index in () if 1 in self._servers else range(len(state.banks)):
            yield ("roles", (2,), index), self._send_roles(state, index, (2,))
        for index, server in itertools.product(self._voter_indexes, self._servers):
            pair = 2 * server, 2 * server + 1
            senders = tuple(name for name in pair if (name, "bank") not in blocked_links)
            for names in {senders, *zip(senders)} - {()}:
                yield ("roles", names, index), self._send_roles(state, index, names)
            receivers = [name for name in pair if ("bank", name) not in blocked_links]
            for names in [receivers] if self.bounds.is_broadcast else zip(receivers):
                successor = state
                for name in names:
                    successor = self._send_vote(successor, index, name)
                yield ("vote", index, *names), successor

    def _send_roles(self, state, index, names):
        roles = tuple(self._get_role(state.coordinators[name]) for name in names)
        bank = self._hear_roles(state.banks[index], names[0] // 2, roles)
        return self._set_bank(state, index, bank)

    def _set_bank(self, state, index, bank):
        if bank == state.banks[index]:
            return state
        return State(state.coordinators, replace_item(state.banks, index, bank), *state[2:])

    def _hear_roles(self, bank, server, roles):
        seen = create_seen_chain(bank.chain)
        machine, _ = self.call(bank.machine, "observe_roles", server, roles, seen)
        _, vote = self.call(machine, "choose_vote", server, bank.votes[server], roles, seen)
        return Bank(machine, replace_item(bank.votes, server, vote), bank.chain)

    def _send_vote(self, state, index, name):
        coordinator = self._count_vote(state.coordinators[name], name, state.banks[index], index)
        if coordinator == state.coordinators[name]:
            return state
        state = state._replace(coordinators=replace_item(state.coordinators, name, coordinator))
        are_alone = [self._get_machine(state, other).is_alone for other in (name, name ^ 1)]
        self._require(not all(are_alone), "two are alone")
        machine = self._get_machine(state, name)
        if machine.is_elected and "two winners" in self.bounds.properties:
            self._require((name ^ 1, machine.term.number) not in state.winners, "two winners")
            return state._replace(winners=state.winners | {(name, machine.term.number)})
        return state

    def _count_vote(self, coordinator, name, bank, index):
        role, seen = self._get_role(coordinator), create_seen_chain(bank.chain)
        if not self.call(bank.machine, "is_own_run", role, seen)[1]:
            return coordinator
        machine, _ = self.call(coordinator.machine, "record_vote", index, bank.votes[name // 2])
        return coordinator._replace(machine=self._count_votes(machine))

    def _count_votes(self, machine):
        if (term := self.call(machine, "count_votes")[1]) is not None:
            return self._enter_term(machine, term, is_linked=False)
        return machine

    def _enter_term(self, machine, term, is_linked):
        machine = machine if term.is_candidate else self.call(machine, "deactivate")[0]
        return self.call(machine, "enter_term", term, is_linked)[0]

    def _disconnect_replicas(self, state, server):
        return state._replace(are_connected=replace_item(state.are_connected, server, False))

    def _is_symmetric(self, state):
        """The rules treat both servers alike, so the first fault can be the orchestrator's."""
        return state.budget[1:] == self._initial.budget[1:] and not self.bounds.is_new_run

    def _lose_link(self, state, name):
        """Without blocked links, each bank's answer arrives at once. That only adds schedules."""
        state, votes = self._update(state, name, "lose_link"), self._get_machine(state, name).votes
        for index, vote in () if self.bounds.blocked_links else votes.items():
            state = self._update(state, name, "record_vote", index, vote)
        return self._update(
            state, name, machine=self._count_votes(state.coordinators[name].machine)
        )

    def _list_link_events(self, state, server):
        pair = 2 * server, 2 * server + 1
        machines = [self._get_machine(state, name) for name in pair]
        is_connected, is_open = state.are_connected[server], self._is_open(*pair)
        for name, machine, other in zip(pair, machines, machines[::-1], strict=True):
            if not machine.is_linked:
                yield from self._list_ballots(state, name)
                continue
            is_fault = is_connected and is_open
            if is_fault and server and self._is_symmetric(state):
                continue
            for later in self._spend_budget(state, "link_loss_count") if is_fault else [state]:
                later = self._disconnect_replicas(later, server)
                later = self._lose_link(later, name ^ 1) if self.bounds.is_broadcast else later
                yield ("lose link", name), self._lose_link(later, name)
            if is_connected and machine.is_alone:
                yield ("admit standby", name), self._admit_standby(state, name)
            if is_connected and other.is_active and not other.is_alone:
                yield ("join term", name), self._update(state, name, "join_term")
        if is_open and not any(machine.is_linked for machine in machines):
            for later in self._spend_budget(state, "link_count"):
                for successor in self._link_replicas(later, server):
                    yield ("link", server), successor

    def _list_ballots(self, state, name):
        machine = state.coordinators[name].machine
        for later in self._spend_budget(state, "ballot_count"):
            if (term := self.call(machine, "create_next_ballot")[1]) is not None:
                machine = self._enter_term(machine, term, is_linked=False)
                yield ("ballot", name), self._update(later, name, machine=machine)

    def _link_replicas(self, state, server):
        """Return the states after the follower's part of the handshake, and after all of it."""
        pair = state.coordinators[2 * server : 2 * server + 2]
        states = [self.call(x.machine, "create_state", create_position(x.chain))[1] for x in pair]
        leader = int(terms.outranks_replica(states[1], states[0], 1))
        own, other, name = states[1 - leader], states[leader], 2 * server + 1 - leader
        has_prefix = is_prefix(pair[1 - leader].chain, pair[leader].chain)
        action = self._rules.choose_link_action(own, other, 1 - leader, has_prefix)
        if action in ("refuse", "exit"):
            return []
        self._require(has_prefix, "discard")
        has_lost_plan = pair[0].chain == pair[1].chain and pair[1 - leader].has_plan
        self._require(pair[leader].has_plan or not has_lost_plan, "lost plan")
        term = terms.create_link_term(own, other, is_leader=False)
        machine = self._enter_term(pair[1 - leader].machine, term, is_linked=True)
        state = self._update(state, name, machine=machine)
        term = terms.create_link_term(other, own, is_leader=True)
        machine = self._enter_term(pair[leader].machine, term, is_linked=True)
        are_connected = replace_item(state.are_connected, server, True)
        linked = self._update(state, name ^ 1, machine=machine)._replace(
            are_connected=are_connected
        )
        return [self._lose_link(state, name), linked]

    def _admit_standby(self, state, name):
        _, chain, has_plan, _ = state.coordinators[name]
        state = self._update(state, name ^ 1, chain=chain, has_plan=has_plan)
        return self._update(state, name, "admit_standby")

    def _pair(self, state):
        """Return the columns (state, orchestrator, helper) of the pairs that can serve banks."""
        names = [name for name in self._names if self._get_machine(state, name).accepts_clients]
        pairs = [(a, b) for a in names for b in names if a < 2 <= b and self._is_open(a, b, "bank")]
        return [state] * len(pairs), [a for a, _ in pairs], [b for _, b in pairs]

    def _can_confirm(self, state, name):
        return self._get_machine(state, name).is_alone or (
            state.are_connected[name // 2] and self._is_open(name, name ^ 1)
        )

    def _merge_chains(self, state, *pair):
        """Return the session's chain, or None at a fork or if a server cannot continue it."""
        shorter, longer = sorted(pair, key=lambda name: len(state.coordinators[name].chain))
        first, second = state.coordinators[shorter].chain, state.coordinators[longer].chain
        is_equal = first == second or (
            is_prefix(first, second) and self._can_confirm(state, shorter)
        )
        machines = (state.coordinators[name].machine for name in pair)
        is_admitted = all(self.call(x, "admit_chain", len(second))[1] for x in machines)
        return second if is_equal and is_admitted else None

    def _can_commit(self, state, *pair):
        chain = self._merge_chains(state, *pair)
        return (
            chain is not None
            and all(self._can_confirm(state, name) for name in pair)
            and (
                self.bounds.has_bank_replicas or all(is_prefix(x.chain, chain) for x in state.banks)
            )
        )

    def _store_state(self, state, pair, **fields):
        for name in pair:
            for holder in [name] if self._get_machine(state, name).is_alone else [name, name ^ 1]:
                state = self._update(state, holder, **fields)
        return state

    def _connect_bank(self, state, index, pair):
        for name in pair if index in self._voter_indexes else ():
            if name // 2 in self._servers:
                state = self._send_roles(state, index, (name,))
        return state

    def _deliver_chain(self, state, index, chain):
        bank = state.banks[index]._replace(chain=chain)
        if chain and hasattr(self._machines[bank.machine], "record_delivery"):
            bank = bank._replace(machine=self.call(bank.machine, "record_delivery")[0])
        return self._set_bank(state, index, bank)

    def _commit_record(self, state, *pair):
        parent = self._merge_chains(state, *pair)
        chain = (*parent, 1 + state.budget[0] if state.reported_chain else 0)
        state = self._store_state(state, pair, chain=chain, has_plan=False)
        is_replica = self.bounds.has_bank_replicas and state.reported_chain
        for index in () if is_replica else range(len(state.banks)):
            state = self._deliver_chain(self._connect_bank(state, index, pair), index, chain)
        return state._replace(reported_chain=chain)

    def _list_session_events(self, state, *pair):
        if (chain := self._merge_chains(state, *pair)) is None:
            return
        if self._can_commit(state, *pair):
            self._require(is_prefix(state.reported_chain, chain), "fork")
            for later in self._spend_budget(state, "commit_count"):
                yield ("commit", pair), self._commit_record(later, *pair)
            if "lost plan" in self.bounds.properties:
                yield ("final plan", pair), self._store_state(state, pair, has_plan=True)
        for index, bank in enumerate(state.banks):
            later = self._connect_bank(state, index, pair)
            if is_prefix(bank.chain, chain):
                yield ("replay", pair, index), self._deliver_chain(later, index, chain)
            else:
                yield ("contradiction", pair, index), self._report_loss(later, pair, bank.chain)

    def _report_loss(self, state, pair, seen_chain):
        for name in pair:
            if name // 2 in self._servers:
                machine, is_admitted = self.call(
                    state.coordinators[name].machine, "admit_loss_report"
                )
                is_answered = state.are_connected[name // 2] or not self._rules.probes_standby
                if not (is_admitted and is_answered):
                    return self._update(state, name, machine=machine)
        is_held = any(is_prefix(seen_chain, other.chain) for other in state.coordinators)
        self._require(not is_held, "false loss")
        return state

    def _list_restarts(self, state):
        def restart_coordinator(later, name, *disk):
            coordinator = self._start_coordinator(name, *disk)
            later = later._replace(coordinators=replace_item(later.coordinators, name, coordinator))
            return self._disconnect_replicas(later, name // 2)

        coordinator_backups, bank_backups = state.backups
        for later in self._spend_budget(state, "backup_count"):
            yield ("backup",), self._back_up_disks(later)
        for later in self._spend_budget(state, "restart_count"):
            for name in range(2 * len(self._servers)):
                disk = self._get_machine(state, name).term, *state.coordinators[name][1:3]
                yield ("restart", name), restart_coordinator(later, name, *disk)
        for later in self._spend_budget(state, "coordinator_disk_count"):
            for name, kind in itertools.product(self._names, self.bounds.coordinator_disks):
                disk = DISKS.get(kind, coordinator_backups[name])
                yield (kind, name), restart_coordinator(later, name, *disk)
        for later in self._spend_budget(state, "bank_disk_count"):
            choices = [
                [
                    bank,
                    *(self._start_bank(*old * (kind == "old")) for kind in self.bounds.bank_disks),
                ]
                for bank, old in zip(state.banks, bank_backups, strict=True)
            ]
            for banks in itertools.islice(itertools.product(*choices), 1, None):
                yield ("bank disks", [bank[1:] for bank in banks]), later._replace(banks=banks)
