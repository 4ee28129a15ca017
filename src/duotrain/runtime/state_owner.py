"""Keeps a node from adopting another node's logs, metrics and evidence."""

from pathlib import Path

from duotrain.errors import ConfigError
from duotrain.monitoring.status_files import read_node_status


def check_state_owner(state_directory: Path, party_name: str, *roles: str) -> None:
    """Raise ConfigError if a node of another party, or with none of `roles`, has trained there."""
    status = read_node_status(state_directory)
    if status is None or not status.committed_step:
        return
    # A worker stores nothing that depends on its server.
    if status.role not in roles or (status.party != party_name and status.role != "worker"):
        raise ConfigError(
            f"{state_directory} is the state directory of {status.party} (role {status.role}), "
            f"not of {party_name} (role {' or '.join(roles)}); pass this node's own --state-dir, "
            "or an empty one, which the node restores from the other parties"
        )
