"""The node that a state directory belongs to. No other may adopt its logs and evidence."""

import contextlib
from pathlib import Path

import msgspec

from duotrain.commit.persistence.database import DATABASE_FILE_NAME, read_chain
from duotrain.commit.silo_head import read_current_slot
from duotrain.errors import ConfigError, StorageError
from duotrain.monitoring.status_files import NodeStatus, read_node_status
from duotrain.storage.atomic_file import PUBLIC_MODE
from duotrain.storage.state_file import StateFile

OWNER_FILE_NAME = "owner.v1"


class StateOwner(msgspec.Struct, frozen=True):
    """These fields of `NodeStatus`, as of the node's last start.

    Attributes:
        synchronized_rewind_count: The run.rewind_count under which a coordinator last agreed with
            the other server on the chain. No record shows it if the rewind discarded nothing.
    """

    party: str
    role: str
    replica_index: int
    consortium_path: str
    identity_path: str
    synchronized_rewind_count: int = 0


def store_state_owner(
    state_directory: Path, status: NodeStatus, is_sole_coordinator: bool = False
) -> None:
    """status.json is not durable, and has no checksum. Call while the directory is locked.

    A coordinator that continues without a standby keeps its stored replica_index, by which the
    audit distinguishes it from the coordinator that it has replaced.
    """
    stored = _get_file(state_directory).read_cached_value()
    owner = _convert_status(status, stored.synchronized_rewind_count if stored else 0)
    if stored and is_sole_coordinator:
        owner = msgspec.structs.replace(owner, replica_index=stored.replica_index)
    _write_owner(state_directory, owner)


def store_synchronized_rewind_count(state_directory: Path, rewind_count: int) -> None:
    if owner := read_state_owner(state_directory):
        owner = msgspec.structs.replace(owner, synchronized_rewind_count=rewind_count)
        _write_owner(state_directory, owner)


def _write_owner(state_directory: Path, owner: StateOwner) -> None:
    file = _get_file(state_directory)
    if file.read_cached_value() != owner:
        with contextlib.suppress(StorageError):  # A node can start on a full disk.
            file.remove_file()
            file.replace_value(owner)


def read_state_owner(state_directory: Path) -> StateOwner | None:
    """A directory of release 0.3.0 has only its status."""
    if owner := _get_file(state_directory).read_cached_value():
        return owner
    status = read_node_status(state_directory)
    if status is None:
        return None
    return _convert_status(status, status.rewind_count if status.state == "finished" else 0)


def check_state_owner(state_directory: Path, party_name: str, *roles: str) -> None:
    """Raise ConfigError if a node of another party, or with none of `roles`, has trained there."""
    if (owner := read_state_owner(state_directory)) is None:
        return
    # A worker stores nothing that depends on its server.
    is_own = owner.role in roles and (owner.party == party_name or owner.role == "worker")
    if not is_own and _has_trained(state_directory):
        raise ConfigError(
            f"{state_directory} is the state directory of {owner.party} (role {owner.role}), "
            f"not of {party_name} (role {' or '.join(roles)}); pass this node's own --state-dir, "
            "or an empty one, which the node restores from the other parties"
        )


def _has_trained(state_directory: Path) -> bool:
    """A power loss or a rewind resets the status, so the silo head and the chain count too."""
    status = read_node_status(state_directory)
    if status is not None and status.committed_step:
        return True
    try:
        if (state_directory / DATABASE_FILE_NAME).is_file():
            return any(entry.header.step for entry in read_chain(state_directory).entries[-1:])
        slot = read_current_slot(state_directory)
    except StorageError:
        return True
    return slot is not None and slot.head.step > 0


def _convert_status(status: NodeStatus, synchronized_rewind_count: int) -> StateOwner:
    owner = msgspec.convert(status, StateOwner, from_attributes=True)
    return msgspec.structs.replace(owner, synchronized_rewind_count=synchronized_rewind_count)


def _get_file(state_directory: Path) -> StateFile[StateOwner]:
    return StateFile(state_directory / OWNER_FILE_NAME, StateOwner, PUBLIC_MODE)
