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
    AUTHOR_PURPOSE,
    ENDORSEMENT_PURPOSE,
    Amendment,
    Approval,
    Cancellation,
    InvalidStatementError,
    Outcome,
    Rejection,
    SignedStatement,
    Statement,
    Submission,
    compute_signature_key,
    sign_statement,
    verify_statement,
)
from duotrain.net.identities.signatures import compute_fingerprint

MAX_PROPOSALS_PER_HOUR = 256
MAX_STATEMENTS_PER_PARTY = 100_000
MAX_BYTES_PER_PARTY = 2**30
_HOUR_SECONDS = 3600
_LOGGER = logging.getLogger(__name__)


class StatementStore:
    """A statement has an effect, here or at a peer, only once it is durable."""

    def __init__(self, state_directory: Path, party_name: str) -> None:
        self.log = AuditLog(state_directory)
        self.index = RunIndex(party_name)
        self.synchronized_servers: set[str] = set()
        """The servers whose agents have sent all of their statements since this agent started."""
        self.unconfirmed_run_ids: set[str] = set()
        """The runs that this agent has stopped, until a server's agent confirms or synchronizes."""
        self._party_name = party_name
        self._keys_by_id: dict[str, bytes] = {}
        self._ids_by_party = defaultdict[str, list[str]](list)
        self._counts_by_party, self._sizes_by_party = Counter[str](), Counter[str]()
        self._endorsements = defaultdict[str, dict[str, tuple[str, bytes]]](dict)
        """By server and statement ID, a fingerprint and signature that await the other server's."""
        self._started_at = time.time()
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
            is_exact = not statement.verified_run_id
            if difference := member.describe_party_difference(statement, is_exact):
                return f"{difference}; install the same parties in both consortium files"
            run_id = statement.verified_run_id
        elif isinstance(statement, Amendment):
            run_id = statement.run_id
        elif isinstance(statement, Cancellation | Rejection):
            return ""
        else:
            return "the statement is neither a proposal nor a decision that stops a run"
        if run_id is None:
            return ""
        run = self.index.find_run(run_id)
        if run is None or statement.party not in run.submission.parties:
            return f"{statement.party!r} has no run {run_id}; see `duotrain runs --json`"
        if run.submission.verified_run_id:
            return f"run {run_id} is a verification; name the run that it verifies"
        if isinstance(statement, Submission) and statement.parties != run.submission.parties:
            return f"run {run_id} has other banks than the verification"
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
        self,
        statements: Sequence[tuple[SignedStatement, Statement]],
        sender_name: str = "",
        counted_since: float = 0.0,
    ) -> None:
        """Store all of the verified `statements`, or none if they exceed a party's limit.

        The rate limit applies to the proposals that `sender_name` signed at the Unix time
        `counted_since` or later, and not to those that it relays.
        """
        new_items = {
            key: item for item in statements if (key := item[0].compute_key()) not in self.log
        }.values()
        if not new_items:
            return
        items_by_id = {item[0].compute_id(): item for item in new_items}
        unknown_items = [item for key, item in items_by_id.items() if key not in self._keys_by_id]
        self._check_party_limits(unknown_items)
        self._count_proposals(
            sender_name, [each for _, each in unknown_items if each.time >= counted_since]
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
        items: list[tuple[SignedStatement, Statement]] = []
        counts, sizes_bytes = self._counts_by_party.copy(), self._sizes_by_party.copy()
        for signed in batch:
            if signed.compute_key() in self.log:
                continue
            if copies := self._collect_endorsements(member, signed):
                each = signed.decode_statement()
            elif verified := self._verify_statement(member, signed):
                copies, each = [signed], verified
            else:
                continue
            if signed.compute_id() not in self._keys_by_id:
                counts[each.party] += 1
                sizes_bytes[each.party] += len(signed.statement)
            if excess := _describe_excess(each.party, counts[each.party], sizes_bytes[each.party]):
                self._warn_once(excess)
            else:
                items += [(copy, each) for copy in copies]
        # An agent that has lost its disk gets a member's earlier proposals from that member too.
        is_recovering = time.time() < self._started_at + _HOUR_SECONDS
        self.add_statements(items, sender_name, self._started_at * is_recovering)

    def publish_statements(self, member: Member, statements: Sequence[Statement]) -> None:
        """Sign and store statements of this party."""
        signed = (sign_statement(member.credential, each) for each in statements)
        self.add_statements([(each, each.decode_statement()) for each in signed])

    def renew_signatures(self, member: Member) -> None:
        """Sign this party's statements with its current key, for peers that have no other.

        A server also endorses those of the parties that have left its consortium file.
        """
        fingerprint = compute_fingerprint(member.credential.certificate)
        for party_name, statement_ids in list(self._ids_by_party.items()):
            has_left = member.role != "silo" and party_name not in member.certificates
            purpose = ENDORSEMENT_PURPOSE if has_left else AUTHOR_PURPOSE
            copies = []
            for statement_id in statement_ids if has_left or party_name == member.name else ():
                if compute_signature_key(statement_id, fingerprint) not in self.log:
                    stored = self.log.read_statement(self._keys_by_id[statement_id])
                    copies.append(sign_statement(member.credential, stored.statement, purpose))
            self.add_statements([(each, each.decode_statement()) for each in copies])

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

    def _collect_endorsements(
        self, member: Member, signed: SignedStatement
    ) -> list[SignedStatement]:
        """Return the endorsements to store, if `signed` is one and completes its verification.

        Those of both servers replace the author's signature, so neither alone can forge it. One
        suffices for a departed party's stop or failure, because that server could end the run too.
        """
        servers = {name: member.certificates[name] for name in member.agent_addresses}
        names = (
            name for name in servers if signed.has_signature(servers[name], ENDORSEMENT_PURPOSE)
        )
        if (name := next(names, None)) is None:
            return []
        if (statement_id := signed.compute_id()) in self._keys_by_id:
            return [signed]
        try:
            statement = signed.decode_statement()
        except InvalidStatementError:
            return []
        if statement.party in member.certificates:
            return []
        is_failure = isinstance(statement, Outcome) and statement.state == "failed"
        if is_failure or isinstance(statement, Cancellation | Rejection):
            return [signed]
        (other_name,) = servers.keys() - {name}
        if fields := self._endorsements[other_name].pop(statement_id, None):
            other = SignedStatement(signed.statement, *fields)
            if other.has_signature(servers[other_name], ENDORSEMENT_PURPOSE):
                return [other, signed]
        if len(self._endorsements[name]) < MAX_STATEMENTS_PER_PARTY:
            self._endorsements[name][statement_id] = signed.certificate, signed.signature
        return []

    def _warn_once(self, message: str) -> None:
        if message not in self._logged_warnings:
            self._logged_warnings.add(message)
            _LOGGER.warning("%s", message)

    def _index_statement(self, signed: SignedStatement, statement: Statement) -> None:
        if (statement_id := signed.compute_id()) not in self._keys_by_id:
            self._keys_by_id[statement_id] = signed.compute_key()
            self._counts_by_party[statement.party] += 1
            self._sizes_by_party[statement.party] += len(signed.statement)
            self._ids_by_party[statement.party].append(statement_id)
            self.index.add_statement(statement_id, statement)

    def _check_party_limits(self, items: Sequence[tuple[SignedStatement, Statement]]) -> None:
        counts, sizes_bytes = self._counts_by_party.copy(), self._sizes_by_party.copy()
        for signed, each in items:
            counts[each.party] += 1
            sizes_bytes[each.party] += len(signed.statement)
            if excess := _describe_excess(each.party, counts[each.party], sizes_bytes[each.party]):
                raise InvalidStatementError(excess)

    def _count_proposals(self, sender_name: str, statements: Sequence[Statement]) -> None:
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


def _describe_excess(party_name: str, statement_count: int, size_bytes: int) -> str:
    if statement_count <= MAX_STATEMENTS_PER_PARTY and size_bytes <= MAX_BYTES_PER_PARTY:
        return ""
    return (
        f"{party_name!r} has reached the limit of {MAX_STATEMENTS_PER_PARTY:,} statements or "
        f"{MAX_BYTES_PER_PARTY:,} bytes; set up the consortium's agents with new identities and "
        "state directories"
    )
