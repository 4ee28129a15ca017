"""Finds the setup version of a silo's run, which only the servers store.

A silo assumes the version of a new run, and is constructed again if its run has another.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from duotrain.config.run_rules import SETUP_VERSION
from duotrain.errors import DataError, HaltError


class VersionChange(NamedTuple):
    """The silo must try `setup_version`, because of `data_error` or else a server's message."""

    setup_version: int
    data_error: DataError | None = None


def select_previous_version(setup_version: int, data_error: DataError) -> VersionChange:
    """Inputs that `setup_version` refuses may be those of a run that an earlier release began."""
    return VersionChange(setup_version - 1 or SETUP_VERSION, data_error)


async def run_with_setup_version(
    run_node: Callable[[int, bool], Awaitable[VersionChange | None]],
) -> None:
    """Call `run_node(setup_version, is_fallback)` until it returns no VersionChange.

    `is_fallback` is true for a version that follows a DataError. No version is tried twice.
    """
    setup_version, is_fallback = SETUP_VERSION, False
    data_errors: dict[int, DataError | None] = {}
    while change := await run_node(setup_version, is_fallback):
        data_errors[setup_version] = change.data_error
        setup_version, is_fallback = change.setup_version, change.data_error is not None
        if setup_version in data_errors:
            disagreement = HaltError(
                f"the servers disagree on whether the run has setup version {setup_version}; "
                "check that their state directories belong to one run"
            )
            causes = data_errors[setup_version], *data_errors.values()
            raise next(filter(None, causes), disagreement) from None
