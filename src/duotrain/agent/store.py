"""The verified statements of one agent: their admission, their file and their index."""

import asyncio
import contextlib
import logging
import time
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from pathlib import Path

from duotrain.agent.audit_log import AuditLog
from duotrain.agent.runs import AMENDABLE_STATES, OPEN_STATES, RunIndex
from duotrain.agent.settings import Member
from duotrain.agent.statements import (
    Amendment,
    Approval,
    InvalidStatementError,
    SignedStatement,
    Statement,
    Submission,
    sign_statement,
    verify_statement,
)
from duotrain.net.identities.signatures import compute_fingerprint

MAX_PROPOSALS_PER_HOUR = 256
MAX_STATEMENTS_PER_PARTY = 100_000
_HOUR_SECONDS = 3600
_LOGGER = logging.getLogger(__name__)


class StatementStore:
    """A statement has an effect, here or at a peer, only once it is durable."""

    def __init__(self, state_directory: Path, party_name: str) -> None:
        self.log = AuditLog(state_directory)
        self.index = RunIndex(party_name)
        self.synchronized_servers: set[str] = set()
        """The servers whose agents have sent all of their statements since this agent started."""
        self._party_name = party_name
        self._keys_by_id: dict[str, bytes] = {}
        self._own_ids: list[str] = []
        self._counts_by_party = Counter[str]()
        self._proposal_times: defaultdict[str, deque[float]] = defaultdict(deque)
        self._logged_warnings: set[str] = set()
        self._change_event = asyncio.Event()
        for signed in self.log.load_statements():
            self._index_statement(signed, signed.decode_statement())

    def list_unsynchronized_servers(self, member: Member) -> list[str]:
        """Until this is empty, the disk may lack a statement of this party's own."""
        names = member.agent_addresses.keys() - self.synchronized_servers - {member.name}
        return sorted(names)

    def describe_synchronization(self, member: Member) -> str:
        """Return which servers' statements are still missing, or an empty string."""
        names = " or ".join(self.list_unsynchronized_servers(member))
        return names and f"this agent has not reached the agent of {names}"

    def find_refusal(self, member: Member, statement: Statement) -> str:
        """Return why a server's agent does not confirm `statement`, or an empty string."""
        if isinstance(statement, Submission):
            if difference := member.describe_party_difference(statement, is_exact=True):
                return f"{difference}; install the same parties in both consortium files"
            run_id = statement.verified_run_id
        elif isinstance(statement, Amendment):
            run_id = statement.run_id
        else:
            return "the statement is neither a submission nor an amendment"
        if run_id is None:
            return ""
        run = self.index.find_run(run_id)
        if run is None or statement.party not in run.submission.parties:
            return f"{statement.party!r} has no run {run_id}; see `duotrain runs --json`"
        if run.submission.verified_run_id:
            return f"run {run_id} is a verification; name the run that it verifies"
        states = (
            (*OPEN_STATES, "finished") if isinstance(statement, Submission) else AMENDABLE_STATES
        )
        if run.state not in states:
            return f"run {run_id} is {run.state}; name a run that is {' or '.join(states)}"
        for other in self.index.list_runs():
            if other.submission.verified_run_id == run_id and other.state in OPEN_STATES:
                return f"run {other.id} is verifying that run; wait for it, or cancel it"
        return ""

    def add_statements(
        self, statements: Sequence[tuple[SignedStatement, Statement]], sender_name: str = ""
    ) -> None:
        """Store all of the verified `statements`, or none if they exceed a party's limit.

        The rate limit applies to the own proposals of `sender_name`, and not to those that it
        relays, so it never delays an agent that has lost its disk.
        """
        new_items = {
            key: item for item in statements if (key := item[0].compute_key()) not in self.log
        }.values()
        if not new_items:
            return
        self._check_limits(
            [each for signed, each in new_items if signed.compute_id() not in self._keys_by_id],
            sender_name,
        )
        self.log.append_statements([signed for signed, _ in new_items])
        for signed, statement in new_items:
            self._index_statement(signed, statement)
        self.notify_change()

    def add_replicated_statements(
        self, member: Member, batch: Sequence[SignedStatement], sender_name: str = ""
    ) -> None:
        """Skip each statement that is invalid or past its party's limit, and store the others.

        The peer may know a certificate that this party's file lacks. A change of the file ends
        the connection, and the next one sends the statement again.
        """
        items, counts = [], self._counts_by_party.copy()
        for signed in batch:
            is_new = signed.compute_key() not in self.log
            if not (is_new and (each := self._verify_statement(member, signed))):
                continue
            counts[each.party] += signed.compute_id() not in self._keys_by_id
            if counts[each.party] <= MAX_STATEMENTS_PER_PARTY:
                items.append((signed, each))
            else:
                self._warn_once(_describe_party_limit(each.party))
        self.add_statements(items, sender_name)

    def publish_statements(self, member: Member, statements: Sequence[Statement]) -> None:
        """Sign and store statements of this party."""
        signed = (sign_statement(member.credential, each) for each in statements)
        self.add_statements([(each, each.decode_statement()) for each in signed])

    def renew_signatures(self, member: Member) -> None:
        """Sign this party's statements with its current key, for peers that have no other."""
        fingerprint = compute_fingerprint(member.credential.certificate)
        for statement_id in self._own_ids:
            stored = self.log.read_statement(self._keys_by_id[statement_id])
            if SignedStatement(stored.statement, fingerprint, b"").compute_key() not in self.log:
                signed = sign_statement(member.credential, stored.statement)
                self.add_statements([(signed, signed.decode_statement())])

    def read_job(self, run_id: str) -> str:
        statement = self.log.read_statement(self._keys_by_id[run_id]).decode_statement()
        return statement.job if isinstance(statement, Submission) else ""

    def notify_change(self) -> None:
        self._change_event.set()
        self._change_event = asyncio.Event()

    async def wait_for_change(self, timeout_seconds: float) -> None:
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._change_event.wait()
        except TimeoutError:
            return

    def _verify_statement(self, member: Member, signed: SignedStatement) -> Statement | None:
        """A retired key may be stolen, so with it this party proposes and approves nothing."""
        with contextlib.suppress(InvalidStatementError):
            return verify_statement(signed, member.certificates)
        try:
            statement = verify_statement(signed, {member.name: member.own_certificates})
        except InvalidStatementError:
            with contextlib.suppress(InvalidStatementError):
                if (name := signed.decode_statement().party) in member.certificates:
                    self._warn_once(
                        f"ignoring statements of {name!r} that no certificate in the consortium "
                        "file has signed; if it has a newer certificate, add that to the file"
                    )
            return None
        if isinstance(statement, Approval) and statement not in self.index.own_approvals:
            self.index.own_approvals.append(statement)  # Its disclosure still counts.
        return None if isinstance(statement, Submission | Amendment | Approval) else statement

    def _warn_once(self, message: str) -> None:
        if message not in self._logged_warnings:
            self._logged_warnings.add(message)
            _LOGGER.warning("%s", message)

    def _index_statement(self, signed: SignedStatement, statement: Statement) -> None:
        if (statement_id := signed.compute_id()) not in self._keys_by_id:
            self._keys_by_id[statement_id] = signed.compute_key()
            self._counts_by_party[statement.party] += 1
            self.index.add_statement(statement_id, statement)
            if statement.party == self._party_name:
                self._own_ids.append(statement_id)

    def _check_limits(self, statements: Sequence[Statement], sender_name: str) -> None:
        for name, count in Counter(each.party for each in statements).items():
            if self._counts_by_party[name] + count > MAX_STATEMENTS_PER_PARTY:
                raise InvalidStatementError(_describe_party_limit(name))
        now, times = time.monotonic(), self._proposal_times[sender_name]
        while times and times[0] < now - _HOUR_SECONDS:
            times.popleft()
        proposal_count = sum(
            isinstance(each, Submission | Amendment) and each.party == sender_name
            for each in statements
        )
        if len(times) + proposal_count > MAX_PROPOSALS_PER_HOUR:
            raise InvalidStatementError(
                f"{sender_name!r} would exceed the limit of {MAX_PROPOSALS_PER_HOUR} submissions "
                "per hour; submit fewer runs, or wait"
            )
        times.extend([now] * proposal_count)


def _describe_party_limit(party_name: str) -> str:
    return (
        f"{party_name!r} has reached the limit of {MAX_STATEMENTS_PER_PARTY:,} statements; "
        "set up the consortium's agents with new identities and state directories"
    )
