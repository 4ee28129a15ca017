"""Runs of 0.2.0 whose servers stored a rewind, or a release that it had removed from the chain.

Only `run.rewind_count` now tells a server that an absent bank may have such a model.
"""

from pathlib import Path

from duotrain.config.run_table import RunTable
from duotrain.errors import HaltError

REWIND_FILE_NAMES = ("rewound-releases.v1", "rewind.v1", "rewind-approvals.v1")


def check_rewound_releases(state_directory: Path, run: RunTable, head_hash: bytes) -> None:
    """Raise HaltError until the table records the rewind."""
    if not run.rewind_count and any(
        (state_directory / name).exists() for name in REWIND_FILE_NAMES
    ):
        raise HaltError(
            "duotrain 0.2.0 approved a rewind of this private run, and the consortium file has no "
            f"run.rewind_count; run `duotrain rewind --to {head_hash.hex()} --count 1` on every "
            "copy of that file, or once with the --run-dir of a local run"
        )
