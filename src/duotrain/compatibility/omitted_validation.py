"""Runs that 0.2.0 ended without a bank. Its stored end does not say that it omitted a validation.

Both coordinators derive that from their chain and their configuration, so they need no exchange.
"""

from typing import Any

from duotrain.commit.ledger import Ledger
from duotrain.commit.record import get_setup_version
from duotrain.config.run_rules import RunRules
from duotrain.protocol.messages import RunEnded
from duotrain.runtime.options import NodeOptions
from duotrain.runtime.run_end import RunEndFile
from duotrain.storage.state_file import StateFile


def upgrade_run_end(
    file: RunEndFile, options: NodeOptions, ledger: Ledger, is_orchestrator: bool
) -> None:
    """Give such an end its current form: one that may reopen, stored only by the orchestrator."""
    run_end = file.run_end
    if run_end and _is_earlier_format(file) and _may_lack_validation(run_end, options, ledger):
        if is_orchestrator:
            file.store(RunEnded(run_end.record_hash, run_end.step, False, may_reopen=True))
        else:
            file.remove()


def _is_earlier_format(file: RunEndFile) -> bool:
    content = StateFile(file.path, tuple[bytes, dict[str, Any]]).read_cached_value()
    return content is not None and "may_reopen" not in content[1]


def _may_lack_validation(run_end: RunEnded, options: NodeOptions, ledger: Ledger) -> bool:
    """Validation files that no record has used are unknown, so `release_step` declares them."""
    if run_end.record_hash != ledger.head_hash:
        return False
    if validation := ledger.get_latest("validation"):
        return validation.step < run_end.step
    is_requested = options.consortium.run.release_step == run_end.step and _is_earlier_run(ledger)
    return is_requested or options.job.data.validation_fraction > 0


def _is_earlier_run(ledger: Ledger) -> bool:
    """The file does not show this, because later releases omit a false `may_reopen` too."""
    if (setup := ledger.get_latest("setup")) is None:
        return False
    return not RunRules.from_setup_version(get_setup_version(setup)).marks_omitted_validation
