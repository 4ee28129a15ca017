"""Keeps a run from resuming with other code behind its `torch` factories."""

import contextlib
from pathlib import Path

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import get_setup_version
from duotrain.config.job import Job
from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError, CorruptFileError
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint, list_factories
from duotrain.storage.state_file import StateFile

MODULE_FINGERPRINT_FILE_NAME = "module-fingerprint"
_NARROW_RULES = RunRules.from_setup_version(6)


def check_module_record(state_directory: Path, job: Job, ledger: Ledger) -> None:
    """Compare the job's modules with those that the log was written with, or record them.

    A missing or corrupt file is replaced; the handshake still compares with the other server.
    """
    fingerprint = compute_module_fingerprint(job).encode()
    if not fingerprint:
        return
    file, recorded = StateFile(state_directory / MODULE_FINGERPRINT_FILE_NAME, bytes), None
    with contextlib.suppress(CorruptFileError):
        recorded = file.read_value() if ledger.record_count else None
    if recorded == fingerprint:
        return
    factories, causes = " or ".join(list_factories(job)), []
    setup = ledger.get_latest("setup")  # A run of setup version 1 stored no fingerprint.
    # Only an earlier release records the fingerprint without the input range.
    narrow_fingerprint = compute_module_fingerprint(job.replace_rules(_NARROW_RULES)).encode()
    earlier_fingerprint = narrow_fingerprint
    if setup and not RunRules(get_setup_version(setup)).has_complete_module_gradients:
        earlier_fingerprint = compute_module_fingerprint(job, is_format_2=True).encode()
    if recorded not in (None, earlier_fingerprint):
        causes.append(
            f"the code of {factories} computes other values than it did when the run in "
            f"{state_directory} started; restore that code and its PyTorch version, or start a "
            "new run"
        )
    if earlier_fingerprint != narrow_fingerprint:
        causes.append(
            f"release 0.1.0 began the run in {state_directory} and computed wrong gradients for "
            f"{factories}, as it did with activation checkpointing, parameter hooks, and "
            "parameters in a plain list or a slice of one; start a new run"
        )
    if causes:
        raise ConfigError(". If the code is unchanged, ".join(causes))
    file.replace_value(fingerprint)
