"""`duotrain rewind`: approves, in the consortium file, a loss of committed steps."""

from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, Option

from duotrain.cli.ownership import preserve_ownership
from duotrain.cli.parameters import DEFAULT_CONSORTIUM
from duotrain.cli.records import select_directories
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence.database import DATABASE_FILE_NAME, read_chain
from duotrain.commit.record import EMPTY_CHAIN_HASH
from duotrain.commit.standby_marker import is_standby_directory
from duotrain.config.consortium import load_consortium, write_consortium
from duotrain.config.run_table import check_record_hash
from duotrain.errors import ConfigError
from duotrain.launcher.run_directory import RunDirectory
from duotrain.runtime.state_owner import read_state_owner
from duotrain.storage.state_directory import LOCK_FILE_NAME


def approve_rewind(
    state_directories: Annotated[
        list[Path] | None,
        Argument(
            metavar="[STATE_DIR]...",
            help="The party's nodes. A server's chain must have the record.",
        ),
    ] = None,
    *,
    record_hash: Annotated[
        str, Option("--to", metavar="RECORD_HASH", help="The record that the halt message names.")
    ],
    rewind_count: Annotated[
        int | None,
        Option("--count", min=1, help="The number that the halt message names. Default: the next."),
    ] = None,
    release_step: Annotated[
        int | None,
        Option("--release-step", min=0, help="The step that ends the run, from the halt message."),
    ] = None,
    lost_release_step: Annotated[
        int | None,
        Option("--lost-release", min=0, help="The step of a lost release, or 0 if there is none."),
    ] = None,
    consortium_path: Annotated[
        Path | None,
        Option("--consortium", help="Default: that of each STATE_DIR's node, or consortium.toml."),
    ] = None,
    run_directory: Annotated[
        Path | None, Option("--run-dir", help="Approve for every party of this local run.")
    ] = None,
) -> None:
    """Approve continuing from an older record after both servers lost committed steps.

    The approval is part of the consortium file, and deletes nothing.
    """
    check_record_hash(record_hash := record_hash.lower())
    if state_directories or run_directory:
        for directory in select_directories(state_directories, run_directory, is_for_audit=False):
            _check_chain(directory, bytes.fromhex(record_hash), rewind_count is not None)
    if run_directory is not None:
        paths = [RunDirectory(run_directory).consortium_path]
    else:
        paths = [consortium_path] if consortium_path else _find_consortium_paths(state_directories)
    changes = []
    for path in paths:
        if not path.exists():
            remedy = "pass the --consortium of this party's nodes"
            raise ConfigError(
                f"{path} does not exist, and a rewind is approved in the consortium file; "
                + ("run `duotrain local` again to write it" if run_directory else remedy)
            )
        consortium = load_consortium(path)
        table, count = consortium.run, rewind_count
        if count is None:
            # A party may repeat the command for each of its nodes, and must get the others' table.
            is_repeated = run_directory is None and table.rewind_hash == record_hash
            count = table.rewind_count + (not is_repeated)
        elif count < table.rewind_count:
            raise ConfigError(
                f"--count is {count}, but {path} already approves rewind {table.rewind_count}; "
                "copy the command from the newest halt message, or another party's [run] table"
            )
        table = table.add_rewind(count, record_hash, lost_release_step)
        if release_step is not None:
            table = msgspec.structs.replace(table, release_step=release_step)
        changes.append((path, consortium, table))
    for path, consortium, table in changes:
        if table == consortium.run:
            print(
                f"{path} already approves rewind {table.rewind_count} to this record. "
                "After a further loss, pass the --count of its halt message."
            )
            continue
        write_consortium(path, msgspec.structs.replace(consortium, run=table))
        print(
            f"Approved rewind {table.rewind_count} to record {record_hash[:16]} in {path}. "
            "Restart every node that reads this file."
        )


def _find_consortium_paths(state_directories: list[Path] | None) -> list[Path]:
    """Return the files that these nodes read at their last start, or else the default file."""
    paths = {
        (directory / owner.consortium_path).resolve()
        for directory in state_directories or ()
        if (owner := read_state_owner(directory)) and owner.consortium_path
    }
    return sorted(paths) or [DEFAULT_CONSORTIUM]


def _check_chain(state_directory: Path, record_hash: bytes, has_count: bool) -> None:
    """A halt names EMPTY_CHAIN_HASH also if a new setup has committed since the loss."""
    if not (state_directory / LOCK_FILE_NAME).is_file():
        raise ConfigError(f"{state_directory} is not a node's state directory; check the path.")
    if not (state_directory / DATABASE_FILE_NAME).exists():
        return
    if is_standby_directory(state_directory):
        return  # Its chain may lag. The servers compare the hash with theirs when they connect.
    try:
        with preserve_ownership(state_directory):
            known_hashes = {entry.record_hash for entry in read_chain(state_directory).entries}
    except InvalidChainError:
        return  # The servers compare the hash with their chain when they connect.
    if has_count or not known_hashes:
        known_hashes.add(EMPTY_CHAIN_HASH)
    if record_hash not in known_hashes:
        raise ConfigError(
            f"The chain in {state_directory} has no record {record_hash.hex()}; "
            "copy --to and --count from the halt message."
        )
