"""A node's entry point: CONTROL_DIRECTORY RUN_DIRECTORY PLANTED_BUG, then `duotrain` arguments."""

import ctypes
import faulthandler
import os
import signal
import sys
from pathlib import Path

from support.fault_injection.control import Control

PR_SET_PDEATHSIG = 1


def run_node(control_directory: str, run_directory: str, bug_name: str, *arguments: str) -> int:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)  # No node outlives its test.
    faulthandler.enable()  # A native crash would leave no output.
    control = Control(Path(control_directory))
    state_directory = Path(arguments[arguments.index("--state-dir") + 1])
    node_name = str(state_directory.relative_to(run_directory))
    os.environ["FAULT_STATE_DIRECTORY"] = str(state_directory.resolve())
    os.environ["FAULT_FULL_FLAG"] = str(control.get_full_flag_path(node_name))
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # The imports below load NumPy.

    from duotrain.cli.main import run_command
    from support.fault_injection.hooks import Hooks

    if control.straggler_flag_path.exists():
        from support.fault_injection.stragglers import install_straggler_hooks

        party_name = Path(arguments[arguments.index("--identity") + 1]).name
        install_straggler_hooks(control.directory, arguments[0], party_name)
    if control.minimums_path.exists():
        from duotrain.training import release_bound

        names = "MIN_STEP_COUNT", "MIN_ROW_COUNT", "MIN_CLASS_ROW_COUNT", "_ROWS_PER_INPUT"
        for name, text in zip(names, control.minimums_path.read_text().split(), strict=True):
            setattr(release_bound, name, int(text))
        release_bound.MAX_ROW_UPDATE = float("inf")  # It also depends on the batch size.
    if control.steps_option_path.exists():
        from duotrain.config.run_rules import RunRules

        RunRules.requires_release_step = False
    Hooks(control, node_name).install(role=arguments[0])
    if bug_name:
        from support.fault_injection.planted_bugs import PLANTED_BUGS

        PLANTED_BUGS[bug_name]()
    return run_command(arguments)


if __name__ == "__main__":
    sys.exit(run_node(*sys.argv[1:]))
