"""Every schedule of election_model.py, under today's rules, those of 0c1e8b0, and mutants."""

import pytest
from msgspec.structs import replace

from duotrain.coordinator.standby.terms import TermMachine, outranks_replica
from duotrain.silo.vote_rules import VoteMachine
from simulation.election_model import Bounds, Model, Rules, ViolationError
from support.mutation import Edit, apply_edits

ONE_SERVER = Bounds(standby_count=1, link_loss_count=1)
ALL_PROPERTIES = (*Bounds().properties, "two are alone", "lost plan")
AFTER_TAKEOVER = Bounds(
    has_taken_over=True,
    commit_count=0,
    link_loss_count=0,
    link_count=1,
    coordinator_disk_count=1,
    bank_disk_count=1,
    bank_disks=("old",),
    properties=("fork",),
)
BALLOTS = ONE_SERVER._replace(
    commit_count=0, ballot_count=2, properties=(*ALL_PROPERTIES, "two winners")
)
BOUNDS = {
    "partitions": Bounds(commit_count=2, properties=ALL_PROPERTIES),
    "three banks": ONE_SERVER._replace(bank_count=3, properties=ALL_PROPERTIES),
    "bank replicas": Bounds(has_bank_replicas=True),
    "restored banks after a takeover": AFTER_TAKEOVER._replace(coordinator_disk_count=0),
    "restarts": ONE_SERVER._replace(link_count=2, restart_count=1, properties=ALL_PROPERTIES),
    "restored banks": Bounds(bank_disk_count=2, bank_disks=("old",)),
    "restored banks with stored votes": Bounds(
        bank_disk_count=1, bank_disks=("old",), backup_count=1
    ),
    "emptied banks": Bounds(bank_disk_count=1, bank_disks=("empty",)),
    "emptied banks in a new run": Bounds(is_new_run=True, bank_disk_count=1),
    "emptied banks and a link in a new run": Bounds(
        is_new_run=True, link_loss_count=0, link_count=1, bank_disk_count=1, bank_disks=("empty",)
    ),
    "lost votes with a known result": ONE_SERVER._replace(
        bank_disk_count=1, is_broadcast=True, properties=ALL_PROPERTIES
    ),
    "any coordinator disk": ONE_SERVER._replace(
        link_count=1, coordinator_disk_count=1, coordinator_disks=("old", "empty", "foreign")
    ),
    "a coordinator disk of either server": Bounds(
        commit_count=0, link_loss_count=1, link_count=1, coordinator_disk_count=1
    ),
    "an emptied coordinator and lost votes": AFTER_TAKEOVER._replace(coordinator_disks=("empty",)),
    "a restored coordinator and lost votes": AFTER_TAKEOVER._replace(coordinator_disks=("old",)),
    "a sole coordinator's disk and lost votes": AFTER_TAKEOVER._replace(
        standby_count=1, link_count=0, bank_disks=("old", "empty")
    ),
    "ballots with three banks": BALLOTS._replace(bank_count=3, ballot_count=1),
    "ballots and restarts": BALLOTS._replace(restart_count=1, link_count=1),
    "ballots and a coordinator disk": BALLOTS._replace(
        coordinator_disk_count=1, backup_count=1, properties=ALL_PROPERTIES
    ),
    "ballots and a coordinator disk after a takeover": AFTER_TAKEOVER._replace(
        ballot_count=1, link_count=0, bank_disk_count=0, has_bank_replicas=True
    ),
    "ballots and lost votes with a known result": BALLOTS._replace(
        commit_count=1, bank_disk_count=1, is_broadcast=True, properties=ALL_PROPERTIES
    ),
    "ballots and restored banks": Bounds(ballot_count=1, bank_disk_count=1, bank_disks=("old",)),
    "two emptied coordinators": Bounds(
        commit_count=0, coordinator_disk_count=2, coordinator_disks=("empty",)
    ),
}


@pytest.mark.parametrize("name", BOUNDS)
def test_no_schedule_loses_a_record_or_reports_a_false_loss(name):
    assert Model(BOUNDS[name]).check_safety() > 400


def test_no_schedule_loses_a_record_if_the_active_coordinator_hands_over_in_each_link():
    edit = Edit(
        "coordinator.standby.terms:TermMachine.create_state",
        "self._was_linked, is_handing_over",
        "self._was_linked, self.is_active",
    )
    with apply_edits([edit]):
        assert Model(BOUNDS["restarts"]).check_safety() > 400


def list_single_faults(name):
    """Return the blocked links of each fault of a coordinator, or of its link to the other."""
    others = [other for other in (0, 1, 2, 3, "bank") if other != name]
    inbound, outbound = {(x, name) for x in others}, {(name, x) for x in others}
    link = name, name ^ 1
    return {
        "inbound": inbound,
        "outbound": outbound,
        "isolation": inbound | outbound,
        "one-way replica link": {link},
        "replica link": {link, link[::-1]},
    }


def check_takeover(name, fault, rules=Rules()):  # noqa: B008
    blocked_links = frozenset(list_single_faults(name)[fault])
    bounds = Bounds(bank_count=3, commit_count=0, link_loss_count=0, blocked_links=blocked_links)
    Model(bounds, rules).check_liveness()


@pytest.mark.parametrize("fault", list_single_faults(0))
@pytest.mark.parametrize("name", [0, 1, 2, 3])
def test_training_continues_after_every_single_fault(name, fault):
    check_takeover(name, fault)


def check_ballots(has_absent_voter):
    bounds = BALLOTS._replace(bank_count=3, ballot_count=1 + has_absent_voter)
    return Model(bounds._replace(has_absent_voter=has_absent_voter)).check_liveness()


@pytest.mark.parametrize("has_absent_voter", [False, True])
def test_ballots_resolve_every_split_vote_and_add_no_stall(has_absent_voter):
    assert check_ballots(has_absent_voter) > 400


class ReleasedTermMachine(TermMachine):
    """As of 0c1e8b0: it serves and judges while it is active, and asks for votes at once."""

    @property
    def accepts_clients(self):
        return self.is_active

    def create_role(self, chain, may_ask_for_votes):
        """A record count without a link stands for the field is_alone."""
        role = super().create_role(chain, may_ask_for_votes)
        is_alone = self.is_alone
        return (
            replace(role, record_count=chain.record_count, link_term_number=0) if is_alone else role
        )

    def lose_link(self):
        self.is_linked = False

    def admit_loss_report(self):
        return True


class ReleasedVoteMachine(VoteMachine):
    """As of 0c1e8b0: any record counts as catching up, and so does a chain without steps."""

    def __init__(self):
        super().__init__()
        self._has_sole_coordinator = False
        self._has_accepted_record, self._record_counts = False, (None, None)

    def record_delivery(self):
        self._has_accepted_record = True

    def is_own_run(self, role, seen):
        return True

    def observe_roles(self, server_index, roles, seen):
        self._has_sole_coordinator |= any(role.term_number is None for role in roles)
        counts = [role.record_count for role in roles if role.record_count is not None]
        is_valid = len(counts) == 2 or any(
            r.record_count is not None and not r.link_term_number for r in roles
        )
        record_counts = list(self._record_counts)
        record_counts[server_index] = max(counts, default=None) if is_valid else None
        self._record_counts = tuple(record_counts)

    def _has_every_record(self, server_index, role, seen):
        count, other_count = role.candidate_record_count, self._record_counts[1 - server_index]
        if count is None or not seen.record_count:
            return count is not None and count <= 1
        is_confirmed = self._has_accepted_record or self._has_sole_coordinator
        is_confirmed |= other_count is not None and other_count <= count + 1
        return seen.record_count <= count and is_confirmed


def choose_released_action(own, other, replica_index, is_prefix):
    if outranks_replica(own, other, replica_index):
        return "lead"
    return "follow" if is_prefix else "discard"


RELEASED_RULES = Rules(ReleasedTermMachine, ReleasedVoteMachine, choose_released_action, False)


@pytest.mark.parametrize(
    ("name", "violation"),
    [
        ("restored banks", "fork"),
        ("emptied banks", "fork"),
        ("emptied banks in a new run", "fork"),
        ("any coordinator disk", "discard"),
        ("partitions", "false loss"),
        ("two emptied coordinators", "false loss"),
    ],
)
def test_model_finds_the_losses_of_0c1e8b0(name, violation):
    with pytest.raises(ViolationError, match=violation):
        Model(BOUNDS[name]._replace(properties=(violation,)), RELEASED_RULES).check_safety()


def test_model_finds_the_missed_takeover_of_0c1e8b0():
    with pytest.raises(ViolationError, match="stall"):
        check_takeover(0, "inbound", RELEASED_RULES)


_TERMS, _VOTES = "coordinator.standby.terms", "silo.vote_rules:VoteMachine"
MUTANTS = {
    "the loser stays a candidate": (
        Edit(f"{_TERMS}:TermMachine._update_candidacy", "if has_lost:", "if False:"),
        "lost votes with a known result",
        "two are alone",
    ),
    "the rank ignores was_elected": (
        Edit(f"{_TERMS}:outranks_replica", "state.was_elected, ", ""),
        "restarts",
        "lost plan",
    ),
    "the rank ignores is_candidate": (
        Edit(f"{_TERMS}:outranks_replica", "state.is_candidate, ", ""),
        "restarts",
        "lost plan",
    ),
    "one coordinator's report of a link counts": (
        Edit(f"{_VOTES}.observe_roles", "len(linked_roles) == 2 and ", ""),
        "restored banks",
        "fork",
    ),
    "a pair that has lost a disk counts for the other server": (
        Edit(f"{_VOTES}.observe_roles", "|= role.is_current", "= True"),
        "an emptied coordinator and lost votes",
        "fork",
    ),
    "a restarted pair counts for the other server": (
        Edit(f"{_TERMS}:create_link_term", "own.was_linked and other.was_linked and ", ""),
        "a restored coordinator and lost votes",
        "fork",
    ),
    "a restarted sole coordinator counts": (
        Edit(f"{_TERMS}:create_sole_role", "is_current=is_current", "is_current=True"),
        "a sole coordinator's disk and lost votes",
        "fork",
    ),
    "a candidate may lack the other server's last record": (
        Edit(f"{_VOTES}._has_every_record", "record_count >= pair_record_count and ", ""),
        "a sole coordinator's disk and lost votes",
        "fork",
    ),
    "an elected coordinator ignores the votes' required_record_count": (
        Edit(f"{_TERMS}:TermMachine.admit_chain", "self.term.required_record_count", "0"),
        "a sole coordinator's disk and lost votes",
        "fork",
    ),
    "a vote of an earlier ballot counts": (
        Edit(f"{_TERMS}:TermMachine._select_votes", ">= min_ballot_number", ">= 0"),
        "ballots with three banks",
        "two are alone",
    ),
    "a restarted winner begins a ballot": (
        Edit(
            f"{_TERMS}:TermMachine.create_next_ballot",
            "not term.was_elected and self.end_hash is None:\n        return term._replace(",
            "True:\n        return term._replace(was_elected=False, ",
        ),
        "ballots and restarts",
        "two winners",
    ),
    # These three would end a wait of test_election_limits.py.
    "a restarted bank needs only its head": (
        Edit(f"{_VOTES}._has_every_record", "    is_start =", "    return True\n    is_start ="),
        "restored banks after a takeover",
        "fork",
    ),
    "a bank votes again once its candidate is unreachable": (
        Edit(
            f"{_VOTES}.choose_vote",
            "vote.replica_index is not None",
            "vote.replica_index in heard_ballots",
        ),
        "bank replicas",
        "fork",
    ),
    "a bank votes again if the other server can order the commits": (
        Edit(
            f"{_VOTES}.choose_vote",
            "vote.replica_index is not None",
            "vote.replica_index in (heard_ballots if self._has_current_pair else (0, 1))",
        ),
        "restarts",
        "lost plan",
    ),
    "an empty standby starts a run": (
        Edit(f"{_VOTES}._has_every_record", " and role.replica_index == 0", ""),
        "emptied banks in a new run",
        "fork",
    ),
}


@pytest.mark.parametrize("name", MUTANTS)
def test_model_finds_each_mutant(name):
    edit, bounds_name, violation = MUTANTS[name]
    with apply_edits([edit]), pytest.raises(ViolationError, match=violation):
        Model(BOUNDS[bounds_name]._replace(properties=(violation,))).check_safety()


@pytest.mark.parametrize(
    ("function_name", "condition", "has_absent_voter"),
    [
        ("create_next_ballot", "self.needs_votes and", True),
        ("_update_candidacy", "term.lost_ballot_number is not None and", False),
    ],
)
def test_model_finds_the_stall_without_each_rule_of_the_ballots(
    function_name, condition, has_absent_voter
):
    edit = Edit(f"{_TERMS}:TermMachine.{function_name}", condition, "False and")
    with apply_edits([edit]), pytest.raises(ViolationError, match="stall"):
        check_ballots(has_absent_voter)
