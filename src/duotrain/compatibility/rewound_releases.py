"""Runs of 0.2.0 whose servers stored a rewind, or a release that it had removed from the chain.

Only `run.rewind_count` now tells a server that an absent bank may have such a model.
"""

from pathlib import Path

from duotrain.commit.ledger import Ledger
from duotrain.coordinator.silos.silo_registry import SiloRegistry
from duotrain.monitoring.monitor import Monitor
from duotrain.protocol.failures import RunHalted
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import wait_until_idle
from duotrain.system.concurrency import Notifier, run_first

REWIND_FILE_NAMES = ("rewound-releases.v1", "rewind.v1", "rewind-approvals.v1")


async def check_rewound_releases(
    options: NodeOptions, ledger: Ledger, silos: SiloRegistry, changes: Notifier, monitor: Monitor
) -> None:
    """Raise RunHalted until the table records the rewind.

    The advised rewind would also accept a new loss. So this first waits for each silo's head, which
    reports any such loss itself, and names the silos that stay absent.
    """
    paths = (options.state_directory / name for name in REWIND_FILE_NAMES)
    if ledger.run.rewind_count or not any(map(Path.exists, paths)):
        return

    def list_absent_names() -> list[str]:
        return [name for index, name in enumerate(silos.names) if index not in silos.roster.hellos]

    def has_no_silo() -> bool:
        monitor.set_state("waiting", list_absent_names())
        return not silos.roster.hellos

    await run_first(
        changes.wait_until(lambda: silos.roster.is_complete),
        wait_until_idle(has_no_silo, options.absence_timeout_seconds),
    )
    reason = (
        "duotrain 0.2.0 approved a rewind of this private run, and the consortium file has no "
        f"run.rewind_count; run `duotrain rewind --to {ledger.head_hash.hex()} --count 1` on every "
        "copy of that file, or once with the --run-dir of a local run"
    )
    if names := list_absent_names():
        step = ledger.head.step if ledger.head else 0
        reason += (
            f". That also accepts the loss of any step after {step} that {', '.join(names[:5])} "
            "saw committed, so start every bank first if the servers were restored from backups"
        )
    raise RunHalted(reason)
