"""Compares the inputs of a central replay with those that a local run began with."""

from collections.abc import Mapping
from pathlib import Path

from duotrain.commit.history import read_history_ends
from duotrain.commit.record import is_in_roster
from duotrain.launcher.run_directory import RunDirectory
from duotrain.net.identities.identity import has_identity, load_identity
from duotrain.silo.state_files.table_digest import compute_table_digest


def find_changed_silos(
    run: RunDirectory, log_directory: Path, digests_by_name: Mapping[str, tuple[bytes, bytes]]
) -> list[str]:
    """Return the silos whose content and warm-start digests are not those of the setup record.

    The record's digests are keyed, so a silo without an identity in `run` cannot be compared.
    """
    entries, names = read_history_ends(log_directory).entries, []
    for name, digests in digests_by_name.items():
        if entries and has_identity(directory := run.get_identity_directory(name)):
            table_digest = compute_table_digest(load_identity(directory).storage_key, *digests)
            if not is_in_roster(entries[0].record, name, table_digest):
                names.append(name)
    return names
