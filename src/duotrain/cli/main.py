"""The entry point: the table of commands, and the conversion of errors to one line."""

import contextlib
import importlib
import io
import os
import signal
import sys
from collections.abc import Iterable, Sequence
from typing import Annotated, NoReturn

import typer

from duotrain.cli.standard_streams import discard_unwritable_errors, open_missing_streams
from duotrain.errors import DuotrainError
from duotrain.ring.allocator import limit_heap_growth
from duotrain.storage.state_directory import translate_path_errors
from duotrain.system.exit_status import (
    ERROR_PREFIX,
    EXIT_FINAL_FAILURE,
    EXIT_INTERNAL_ERROR,
    EXIT_TRANSIENT_FAILURE,
    is_transient_error,
)
from duotrain.system.internal_errors import (
    describe_internal_error,
    describe_resource_error,
    get_first_error,
)
from duotrain.system.queued_streams import install_queued_streams

_ONE_MACHINE = "On one machine"
_CONSORTIUM_SETUP = "Setting up a consortium"
_AGENTS = "Agents"
_NODES = "Nodes"
_INSPECTION = "Inspecting a run"
_MODELS = "Using a model"

COMMANDS = {
    "demo": ("demo", "run_demo", _ONE_MACHINE),
    "synth": ("demo", "generate_data", _ONE_MACHINE),
    "local": ("training", "train_locally", _ONE_MACHINE),
    "reference": ("training", "train_centrally", _ONE_MACHINE),
    "batches": ("training", "print_batches", _ONE_MACHINE),
    "verify": ("training", "verify_run", _ONE_MACHINE),
    "keygen": ("consortium", "generate_keys", _CONSORTIUM_SETUP),
    "consortium": ("consortium", "assemble_consortium", _CONSORTIUM_SETUP),
    "proxy-config": ("consortium", "print_proxy_config", _CONSORTIUM_SETUP),
    "hash": ("consortium", "print_job_hash", _CONSORTIUM_SETUP),
    "check": ("check", "check_party", _CONSORTIUM_SETUP),
    "agent": ("agent", "start_agent", _AGENTS),
    "local-agents": ("agent", "start_local_agents", _AGENTS),
    "submit": ("submissions", "submit_runs", _AGENTS),
    "runs": ("submissions", "print_runs", _AGENTS),
    "approve": ("submissions", "approve_runs", _AGENTS),
    "reject": ("submissions", "reject_runs", _AGENTS),
    "cancel": ("submissions", "cancel_runs", _AGENTS),
    "orchestrator": ("nodes", "start_orchestrator", _NODES),
    "helper": ("nodes", "start_helper", _NODES),
    "worker": ("nodes", "start_worker", _NODES),
    "silo": ("nodes", "start_silo", _NODES),
    "clear-failure": ("records", "clear_failure", _NODES),
    "rewind": ("rewind", "approve_rewind", _NODES),
    "status": ("status", "print_status", _INSPECTION),
    "log": ("records", "print_log", _INSPECTION),
    "evidence": ("records", "write_evidence", _INSPECTION),
    "audit": ("records", "audit_logs", _INSPECTION),
    "report": ("records", "write_report", _INSPECTION),
    "export": ("models", "export_model", _MODELS),
    "predict": ("models", "predict_scores", _MODELS),
}
"""Each command's module in this package, its function and its section of the help text."""


def main() -> NoReturn:
    """Run the command in `sys.argv` and exit with its status."""
    # OpenBLAS reads this when NumPy loads. Its thread pool would spin on every core, and the
    # commands that compute have their own threads or processes (journal/node-startup.md).
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    open_missing_streams()
    if isinstance(sys.stdout, io.TextIOWrapper):  # The locale may lack a character of a name.
        sys.stdout.reconfigure(errors="backslashreplace")
    if sys.argv[1:2] in (["orchestrator"], ["helper"]):
        limit_heap_growth()
    if sys.argv[1:] and _is_node(sys.argv[1]) and not {"-h", "--help"} & set(sys.argv):
        install_queued_streams()
    elif sys.argv[1:2] in (["local"], ["demo"]):  # Their standard output is a result, not a log.
        install_queued_streams(["stderr"])
    exit_status = run_command(sys.argv[1:])
    discard_unwritable_errors()
    sys.exit(exit_status)


def run_command(arguments: Sequence[str]) -> int:
    """Run one command and return its exit status.

    Only that command's module is imported, which keeps node processes small.
    """
    name = arguments[0] if arguments else None
    try:
        with translate_path_errors():
            application = _create_application([name] if name in COMMANDS else COMMANDS)
            exit_status = application(
                list(arguments) or ["--help"], prog_name="duotrain", standalone_mode=False
            )
    except KeyboardInterrupt:  # Typer handles it only once the command's module has loaded.
        return 128 + signal.SIGINT
    except DuotrainError as error:
        return _print_error(str(error), _get_exit_status(name, error))
    except typer.TyperException as error:
        message = getattr(error, "format_message", error.__str__)().rstrip(".")
        help_command = f"duotrain {name}" if name in COMMANDS else "duotrain"
        return _print_error(f"{message}; see `{help_command} --help`")
    except Exception as error:
        if is_transient_error(cause := get_first_error(error)):
            return _print_error(describe_resource_error(cause), _get_exit_status(name, cause))
        return _print_error(describe_internal_error(error), EXIT_INTERNAL_ERROR)
    return exit_status or 0


def _is_node(command_name: str | None) -> bool:
    is_agent = command_name == "agent"
    return is_agent or (command_name in COMMANDS and COMMANDS[command_name][0] == "nodes")


def _get_exit_status(command_name: str | None, error: BaseException) -> int:
    """Only nodes run under a supervisor, so only they distinguish a transient failure."""
    is_node = _is_node(command_name)
    return EXIT_TRANSIENT_FAILURE if is_node and is_transient_error(error) else EXIT_FINAL_FAILURE


def _print_error(message: str, exit_status: int = EXIT_FINAL_FAILURE) -> int:
    with contextlib.suppress(OSError):  # Standard error may be a file on a full disk.
        print(ERROR_PREFIX + " ".join(message.splitlines()), file=sys.stderr)
    return exit_status


def _create_application(names: Iterable[str]) -> typer.Typer:
    application = typer.Typer(
        add_completion=False,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    application.callback()(_accept_global_options)
    for name in names:
        module_name, function_name, section = COMMANDS[name]
        function = getattr(importlib.import_module(f"duotrain.cli.{module_name}"), function_name)
        application.command(name, rich_help_panel=section)(function)
    return application


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"duotrain {version('duotrain')}")
        raise typer.Exit


def _accept_global_options(
    version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version."),
    ] = False,
) -> None:
    """Two-server secure training that is bit-identical to central training."""
