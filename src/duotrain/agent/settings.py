"""An agent's options, and the content of its identity, consortium file and policy file."""

import contextlib
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

from duotrain.agent.policy import Policy, load_policy
from duotrain.agent.runs import Run
from duotrain.agent.slots import COORDINATOR, SILO, check_slot_addresses, get_node_addresses
from duotrain.agent.statements import Submission
from duotrain.config.consortium import Address, Consortium, Server, load_consortium
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import load_identity
from duotrain.net.identities.pinned_certificates import PinnedCertificates, select_credential


@dataclass(frozen=True)
class AgentOptions:
    """The arguments of `duotrain agent`, with absolute paths."""

    identity_directory: Path
    state_directory: Path
    policy_path: Path
    consortium_path: Path
    node_names: Sequence[str] = ()
    """The nodes of a server that this machine runs. Empty means all."""
    replica: int = 0
    listen_host: str | None = None

    def get_file_versions(self) -> list[tuple[int, int, int]]:
        """Return a value that changes with any file that `Settings` reads."""
        versions = []
        key_paths = sorted(self.identity_directory.glob("key-*.pem"))
        for path in self.policy_path, self.consortium_path, *key_paths:
            with contextlib.suppress(OSError):
                status = path.stat()
                versions.append((status.st_ino, status.st_size, status.st_ctime_ns))
        return versions


class Member:
    """A party's credential and its view of the consortium."""

    def __init__(self, identity_directory: Path, consortium_path: Path) -> None:
        identity = load_identity(identity_directory)
        self.name = identity.name
        self.consortium: Consortium = load_consortium(consortium_path)
        self.credential = select_credential(identity, self.consortium)
        self.party, self.role = self.consortium.get_party(self.name)
        self.certificates: dict[str, Sequence[str]] = {
            party.name: party.certificates for party, _ in self.consortium.iterate_parties()
        }
        self.own_certificates = [each.certificate for each in identity.credentials]
        """Includes those that the consortium file no longer lists."""
        self.agent_addresses: dict[str, Address] = {
            server.name: server.agent for server in self.consortium.servers if server.agent
        }
        if len(self.agent_addresses) < 2:
            raise ConfigError(
                f"{consortium_path} lacks the address of a server's agent; write it with "
                "`duotrain consortium --orchestrator-agent HOST:PORT --helper-agent HOST:PORT`"
            )
        self.pinned_certificates = PinnedCertificates(identity, self.consortium)

    def list_departed_silos(self, submission: Submission) -> tuple[str, ...]:
        """Return the run's banks that the consortium file does not list."""
        return tuple(sorted(set(submission.silos) - {silo.name for silo in self.consortium.silos}))

    def describe_party_difference(
        self, submission: Submission, is_exact: bool, departed_silos: Collection[str] = ()
    ) -> str:
        """Return why the consortium file does not have the run's parties, or an empty string.

        Unless `is_exact`, the file may have further banks, which joined after the approval.
        It may lack `departed_silos`.
        """
        names = [server.name for server in self.consortium.servers]
        if names != [submission.orchestrator, submission.helper]:
            return "the run names other servers than the consortium file"
        silo_names = {silo.name for silo in self.consortium.silos}
        if len(set(submission.parties)) < len(submission.parties):
            return "the run names a party twice"
        for name in sorted(set(submission.silos).difference(silo_names, departed_silos)):
            return f"the run includes {name!r}, which is no bank of the consortium file"
        for name in sorted(silo_names - set(submission.silos)) if is_exact else ():
            return f"the run omits the bank {name!r} of the consortium file"
        return ""


class Settings(Member):
    """Valid until one of its files changes."""

    def __init__(self, options: AgentOptions) -> None:
        self.file_versions = options.get_file_versions()
        super().__init__(options.identity_directory, options.consortium_path)
        self.options = options
        self.policy: Policy = load_policy(options.policy_path)
        self.node_names = self._select_nodes()
        self.is_primary = self.node_names[0] in (COORDINATOR, SILO) and not options.replica
        """Only one agent of a party decides by its policy and listens."""
        if isinstance(self.party, Server):
            check_slot_addresses(self.consortium, self.policy.max_concurrent_runs)

    def describe_run_difference(self, run: Run) -> str:
        """Return why the consortium file does not let this party start `run`, or ""."""
        departed_silos = run.current_proposal.departed_silos
        if self.name in departed_silos:
            return "the other parties have amended the run without this bank"
        return self.describe_party_difference(run.submission, False, departed_silos)

    def is_current(self) -> bool:
        return self.file_versions == self.options.get_file_versions()

    def _select_nodes(self) -> list[str]:
        """Return the nodes of this machine, a coordinator first."""
        requested_names = self.options.node_names
        if not isinstance(self.party, Server):
            if requested_names:
                raise ConfigError(f"{self.name!r} is a bank, and --node is for servers; omit it")
            return [SILO]
        if self.options.replica:
            raise ConfigError(f"{self.name!r} is a server, and --replica is for banks; use --node")
        names = list(get_node_addresses(self.party))
        for name in sorted(set(requested_names) - set(names)):
            raise ConfigError(f"--node is {name!r}; use one of {', '.join(names)}")
        return [name for name in names if name in requested_names or not requested_names]
