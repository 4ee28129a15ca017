"""Runs of 0.2.0 whose servers stored a release that a rewind had removed from the chain.

Only `run.rewind_count` now tells a server that an absent bank may have such a model.
"""

from pathlib import Path

from duotrain.config.run_table import RunTable
from duotrain.errors import HaltError

REWOUND_RELEASES_FILE_NAME = "rewound-releases.v1"


def check_rewound_releases(state_directory: Path, run: RunTable, head_hash: bytes) -> None:
    """Raise HaltError until the table records the rewind."""
    if not run.rewind_count and (state_directory / REWOUND_RELEASES_FILE_NAME).exists():
        raise HaltError(
            "duotrain 0.2.0 rewound this run past a released model, and the consortium file has no "
            f"run.rewind_count; run `duotrain rewind --to {head_hash.hex()} --count 1` on every "
            "copy of that file, or once with the --run-dir of a local run, which discards no step"
        )
