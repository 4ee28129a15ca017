"""The node that a state directory belongs to. No other may adopt its logs and evidence."""

import contextlib
from pathlib import Path

import msgspec

from duotrain.errors import ConfigError, StorageError
from duotrain.monitoring.status_files import NodeStatus, read_node_status
from duotrain.storage.atomic_file import PUBLIC_MODE
from duotrain.storage.state_file import StateFile

OWNER_FILE_NAME = "owner.v1"


class StateOwner(msgspec.Struct, frozen=True):
    """These fields of `NodeStatus`, as of the node's last start."""

    party: str
    role: str
    replica_index: int
    consortium_path: str
    identity_path: str


def store_state_owner(state_directory: Path, status: NodeStatus) -> None:
    """status.json is not durable, and has no checksum. Call while the directory is locked."""
    file, owner = _get_file(state_directory), _convert_status(status)
    if file.read_cached_value() != owner:
        with contextlib.suppress(StorageError):  # A node can start on a full disk.
            file.remove_file()
            file.replace_value(owner)


def read_state_owner(state_directory: Path) -> StateOwner | None:
    """A directory of release 0.3.0 has only its status."""
    if owner := _get_file(state_directory).read_cached_value():
        return owner
    status = read_node_status(state_directory)
    return None if status is None else _convert_status(status)


def check_state_owner(state_directory: Path, party_name: str, *roles: str) -> None:
    """Raise ConfigError if a node of another party, or with none of `roles`, has trained there."""
    status, owner = read_node_status(state_directory), read_state_owner(state_directory)
    if status is None or owner is None or not status.committed_step:
        return
    # A worker stores nothing that depends on its server.
    if owner.role not in roles or (owner.party != party_name and owner.role != "worker"):
        raise ConfigError(
            f"{state_directory} is the state directory of {owner.party} (role {owner.role}), "
            f"not of {party_name} (role {' or '.join(roles)}); pass this node's own --state-dir, "
            "or an empty one, which the node restores from the other parties"
        )


def _convert_status(status: NodeStatus) -> StateOwner:
    return msgspec.convert(status, StateOwner, from_attributes=True)


def _get_file(state_directory: Path) -> StateFile[StateOwner]:
    return StateFile(state_directory / OWNER_FILE_NAME, StateOwner, PUBLIC_MODE)
