"""The node commands. Each imports only its own role, because 1,000 silos may share a machine."""

import asyncio
import dataclasses
import functools
import gc
import math
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import uvloop
from typer import Exit, Option

from duotrain.cli.parameters import (
    DEFAULT_CONSORTIUM,
    DEFAULT_JOB,
    ConsortiumOption,
    GradientSharingOption,
    IdentityOption,
    IntermediateValidationOption,
    JobOption,
    PlaintextOption,
    StateDirectoryOption,
    StepsOption,
    ValidationOption,
)
from duotrain.config.consortium import Address, Role, load_consortium, parse_address
from duotrain.config.job import MseSpec
from duotrain.config.job_file import load_job
from duotrain.errors import ConfigError, DuotrainError
from duotrain.monitoring.monitor import Monitor
from duotrain.net.identities.identity import load_identity
from duotrain.protocol.release_policy import check_plaintext, check_steps_option
from duotrain.ring.allocator import tune_allocator
from duotrain.runtime.certificate_expiry import schedule_expiry_warnings
from duotrain.runtime.disk_space import retry_while_disk_is_full
from duotrain.runtime.memory import check_process_memory
from duotrain.runtime.open_files import check_file_limit, count_silo_connections
from duotrain.runtime.options import (
    DEFAULT_ABSENCE_TIMEOUT_SECONDS,
    DEFAULT_LINGER_SECONDS,
    DEFAULT_REJOIN_TIMEOUT_SECONDS,
    NodeOptions,
)
from duotrain.runtime.state_owner import check_state_owner, store_state_owner
from duotrain.runtime.warm_up import compile_circuits
from duotrain.storage.state_directory import translate_removal
from duotrain.storage.state_file import sync_state_files
from duotrain.system.concurrency import run_in_daemon_thread
from duotrain.system.internal_errors import get_first_error, install_error_handlers
from duotrain.system.resources import disable_core_dumps
from duotrain.training.schedule import get_stop_step

SERVER_ROLES: tuple[Role, Role] = ("orchestrator", "helper")
SERVER_STATUS_INTERVAL_SECONDS = 0.1
MIN_STATUS_INTERVAL_SECONDS = 0.5
SILO_STATUS_WRITES_PER_SECOND = 200
"""The limit for all silos together, because they may share one disk with the step logs."""

BindOption = Annotated[
    str | None,
    Option(
        "--bind",
        metavar="HOST:PORT",
        help="The address to listen on. Default: the address in the consortium file.",
    ),
]
MetricsOption = Annotated[
    str | None,
    Option(
        "--metrics",
        metavar="[HOST:]PORT",
        help="Serve /metrics and /health. A port alone listens on 127.0.0.1.",
    ),
]
LingerOption = Annotated[
    float,
    Option(
        "--linger",
        min=0,
        metavar="SECONDS",
        help="After the run has ended, how long to wait for a late node.",
    ),
]
RejoinTimeoutOption = Annotated[
    float,
    Option(
        "--rejoin-timeout",
        min=0,
        metavar="SECONDS",
        help="After the run has ended, how long to wait for a node that is known to be down.",
    ),
]
CoordinatorReplicaOption = Annotated[
    int,
    Option("--replica", min=0, max=1, help="1 runs the standby, in a state directory of its own."),
]
VerifyOption = Annotated[
    bool,
    Option("--verify", help="Take part in the verification of the run in --state-dir."),
]


def start_orchestrator(
    *,
    job: JobOption = DEFAULT_JOB,
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    identity: IdentityOption,
    state_directory: StateDirectoryOption,
    replica: CoordinatorReplicaOption = 0,
    steps: StepsOption = None,
    absence_timeout: Annotated[
        float,
        Option(
            "--absence-timeout",
            min=0,
            metavar="SECONDS",
            help="If --steps is the committed step, release without the banks that stay absent.",
        ),
    ] = DEFAULT_ABSENCE_TIMEOUT_SECONDS,
    linger: LingerOption = DEFAULT_LINGER_SECONDS,
    rejoin_timeout: RejoinTimeoutOption = DEFAULT_REJOIN_TIMEOUT_SECONDS,
    bind: BindOption = None,
    metrics: MetricsOption = None,
    verifies: VerifyOption = False,
) -> None:
    """Run the coordinator of the orchestrator, the server that sequences steps."""
    options = _load_options(
        job, consortium, identity, state_directory, bind, metrics, steps, linger
    )
    options = dataclasses.replace(
        options, absence_timeout_seconds=absence_timeout, rejoin_timeout_seconds=rejoin_timeout
    )
    _start_coordinator(options, 0, replica, verifies)


def start_helper(
    *,
    job: JobOption = DEFAULT_JOB,
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    identity: IdentityOption,
    state_directory: StateDirectoryOption,
    replica: CoordinatorReplicaOption = 0,
    steps: Annotated[
        int | None,
        Option("--steps", min=0, help="Approve an early end, with a release, at this step."),
    ] = None,
    linger: LingerOption = DEFAULT_LINGER_SECONDS,
    rejoin_timeout: RejoinTimeoutOption = DEFAULT_REJOIN_TIMEOUT_SECONDS,
    bind: BindOption = None,
    metrics: MetricsOption = None,
    verifies: VerifyOption = False,
) -> None:
    """Run the coordinator of the helper, the second server."""
    options = _load_options(
        job, consortium, identity, state_directory, bind, metrics, steps, linger
    )
    options = dataclasses.replace(options, rejoin_timeout_seconds=rejoin_timeout)
    _start_coordinator(options, 1, replica, verifies)


def _start_coordinator(
    options: NodeOptions, server_index: int, replica_index: int, verifies: bool
) -> None:
    from duotrain.coordinator.process import run_coordinator

    role = _check_role(options, SERVER_ROLES[server_index])
    if verifies and replica_index:
        raise ConfigError(
            "a verification has no standby; omit --replica, and run it at the server's `address`"
        )
    if verifies:
        _run_verification(options, role)
        return
    if replica_index and options.consortium.servers[server_index].standby is None:
        raise ConfigError(
            f"--replica is 1, but the consortium file has no standby for the {role}; "
            f"add one with `duotrain consortium --{role}-standby HOST:PORT`"
        )
    options = dataclasses.replace(options, replica_index=replica_index)
    _run_node(options, role, lambda monitor: run_coordinator(options, server_index, monitor))


def start_worker(
    *,
    job: JobOption = DEFAULT_JOB,
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    identity: IdentityOption,
    state_directory: StateDirectoryOption,
    index: Annotated[
        int, Option("--index", min=0, help="This worker's index in its server's list of workers.")
    ] = 0,
    bind: BindOption = None,
    metrics: MetricsOption = None,
) -> None:
    """Run one worker of the server that the identity belongs to."""
    from duotrain.worker.process import run_worker

    options = _load_options(job, consortium, identity, state_directory, bind, metrics)
    server_index = SERVER_ROLES.index(_check_role(options, *SERVER_ROLES))
    worker_count = len(options.consortium.orchestrator.workers)

    async def run_checked_worker(monitor: Monitor) -> None:
        if index >= worker_count:
            raise ConfigError(
                f"--index is {index}, but {consortium} lists {worker_count} worker(s) per server; "
                f"use an index from 0 to {worker_count - 1}"
            )
        await run_worker(options, server_index, index, monitor)

    _run_node(options, "worker", run_checked_worker)


def start_silo(
    *,
    job: JobOption = DEFAULT_JOB,
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    identity: IdentityOption,
    state_directory: StateDirectoryOption,
    data: Annotated[Path, Option("--data", help="This silo's Parquet or CSV file or s3:// URL.")],
    validation: ValidationOption = None,
    allows_gradient_sharing: GradientSharingOption = False,
    allows_intermediate_validation: IntermediateValidationOption = False,
    allows_plaintext: PlaintextOption = False,
    replica: Annotated[
        int, Option("--replica", min=0, help="This node's index among the silo's replicas.")
    ] = 0,
    processes: Annotated[
        int | None,
        Option("--processes", min=1, help="Processes to compute with. Default: by the workload."),
    ] = None,
    max_upload_mbit: Annotated[
        int | None,
        Option(
            "--max-upload-mbit",
            min=1,
            max=10**6,
            help="The most Mbit/s to upload. Default: the measured rate of the link.",
        ),
    ] = None,
    linger: LingerOption = DEFAULT_LINGER_SECONDS,
    metrics: MetricsOption = None,
    verifies: VerifyOption = False,
) -> None:
    """Run a data owner's node. It only makes outbound connections."""
    from duotrain.commit.silo_head import SiloDisk
    from duotrain.data.preparation.object_store import is_s3_path
    from duotrain.silo.process import run_silo

    options = _load_options(job, consortium, identity, state_directory, None, metrics, None, linger)
    options = dataclasses.replace(
        options,
        allows_gradient_sharing=allows_gradient_sharing,
        allows_intermediate_validation=allows_intermediate_validation,
        max_upload_mbit=max_upload_mbit or math.inf,
    )
    _check_role(options, "silo")
    if verifies:
        _run_verification(options, "silo", (data, validation), processes)
        return

    async def run_checked_silo(monitor: Monitor) -> None:
        check_plaintext(options.job, allows_plaintext)
        is_mse = isinstance(options.job.model.loss, MseSpec)
        if is_mse or is_s3_path(data) or (validation and is_s3_path(validation)):
            # The silo may end before it runs, and `audit` fails a directory without a head file.
            SiloDisk(options.state_directory, is_locked=True).close()
            monitor.set_state("preparing")
        paths = data, validation
        data_path, validation_path = await _fetch_tables(options, options.state_directory, paths)
        refusal = None
        if is_mse:
            from duotrain.reference.target_trial import find_target_refusal

            refusal = await run_in_daemon_thread(
                lambda: find_target_refusal(options.job, data_path, options.state_directory)
            )
        await run_silo(options, data_path, validation_path, replica, processes, monitor, refusal)

    _run_node(options, "silo", run_checked_silo)


async def _fetch_tables(
    options: NodeOptions, state_directory: Path, paths: tuple[Path, Path | None]
) -> tuple[Path, Path | None]:
    from duotrain.silo.run_tables import fetch_run_tables

    arguments = options.job, options.consortium.run, options.identity.storage_key, state_directory
    return await run_in_daemon_thread(lambda: fetch_run_tables(*arguments, paths))


def _run_verification(
    options: NodeOptions,
    role: Role,
    data_paths: tuple[Path, Path | None] | None = None,
    process_count: int | None = None,
) -> None:
    """The node reads the training run's state directory, and writes to a subdirectory of it."""
    from duotrain.verification.bank import VerifyingBank
    from duotrain.verification.result import get_verification_directory
    from duotrain.verification.server import run_verifying_server

    directory = options.state_directory
    check_state_owner(directory, options.identity.name, role)
    options = dataclasses.replace(options, state_directory=get_verification_directory(directory))

    async def run_node(monitor: Monitor) -> None:
        if data_paths is None:
            return await run_verifying_server(options, SERVER_ROLES.index(role), directory, monitor)
        paths = await _fetch_tables(options, directory, data_paths)
        return await VerifyingBank(options, directory, paths, process_count, monitor).run()

    signal_number = _run_node(options, role, run_node)
    if signal_number and role == "silo":  # A bank's status 0 means `passed`.
        raise Exit(128 + signal_number)


def _load_options(
    job_path: Path,
    consortium_path: Path,
    identity_directory: Path,
    state_directory: Path,
    bind: str | None,
    metrics: str | None,
    stop_step: int | None = None,
    linger_seconds: float = DEFAULT_LINGER_SECONDS,
) -> NodeOptions:
    disable_core_dumps()
    job, consortium = load_job(job_path), load_consortium(consortium_path)
    return NodeOptions(
        job=job,
        consortium=consortium,
        identity=load_identity(identity_directory),
        state_directory=state_directory,
        bind=None if bind is None else parse_address(bind),
        stop_step=consortium.run.release_step if stop_step is None else stop_step,
        metrics_address=None if metrics is None else _parse_metrics_address(metrics),
        linger_seconds=linger_seconds,
        consortium_path=consortium_path,
    )


def _parse_metrics_address(text: str) -> Address:
    return parse_address(f"127.0.0.1:{text}" if text.isdecimal() else text)


def _check_role(options: NodeOptions, *expected_roles: Role) -> Role:
    _, role = options.consortium.get_party(options.identity.name)
    if role not in expected_roles:
        raise ConfigError(
            f"the identity {options.identity.name!r} has the role {role} in the consortium file, "
            f"not {' or '.join(expected_roles)}; run `duotrain {role}` or pass another --identity"
        )
    return role


def _run_node(options: NodeOptions, role: str, run: Callable[[Monitor], Awaitable[None]]) -> int:
    """Run a node to its end. Return the number of the SIGTERM or SIGINT that stopped it, or 0."""
    check_state_owner(options.state_directory, options.identity.name, role)
    tune_allocator()
    status_interval_seconds = max(
        MIN_STATUS_INTERVAL_SECONDS, len(options.consortium.silos) / SILO_STATUS_WRITES_PER_SECOND
    )
    stop_step = options.job.training.steps
    if role == "orchestrator" and options.stop_step is not None:
        stop_step = min(stop_step, options.stop_step)
    monitor = Monitor(
        options.identity.name,
        role,
        options.state_directory,
        stop_step,
        options.metrics_address,
        SERVER_STATUS_INTERVAL_SECONDS if role in SERVER_ROLES else status_interval_seconds,
        options.consortium_path,
        options.identity.directory,
        options.consortium.run.rewind_count,
        options.replica_index,
    )

    is_sole_coordinator = role != "worker" and any(
        server.name == options.identity.name and server.standby is None
        for server in options.consortium.servers
    )

    async def run_with_monitor() -> None:
        async with monitor, translate_removal(options.state_directory):
            sync_files = functools.partial(sync_state_files, options.state_directory)
            await retry_while_disk_is_full(monitor, sync_files, run_in_daemon_thread)
            status = monitor.get_status()
            await run_in_daemon_thread(
                lambda: store_state_owner(options.state_directory, status, is_sole_coordinator)
            )
            try:
                check_steps_option(options.job, options.consortium.run, options.stop_step)
                get_stop_step(options.job, options.stop_step)  # The status shows a refusal.
                model = options.create_model()
                check_process_memory(model, role, len(options.consortium.silos))
                if role in ("worker", "silo"):
                    compile_circuits(model)
                if role != "silo":
                    consortium = options.consortium
                    connection_count = count_silo_connections(consortium, len(consortium.silos))
                    check_file_limit(connection_count, len(consortium.helper.workers))
                schedule_expiry_warnings(options, monitor)
                await run(monitor)
            except ExceptionGroup as group:
                raise get_first_error(group.subgroup(DuotrainError) or group) from None

    async def run_until_signal() -> int:
        loop = asyncio.get_running_loop()
        install_error_handlers(loop)
        task = asyncio.create_task(run_with_monitor())
        signal_numbers = []

        def stop_node(signal_number: int) -> None:
            signal_numbers.append(signal_number)
            task.cancel()

        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, stop_node, signal_number)
        await asyncio.wait([task])
        if task.cancelled():
            return signal_numbers[0] if signal_numbers else signal.SIGTERM
        task.result()
        return 0

    # Imported modules are permanent. Without this, each full collection scans them during a step.
    gc.freeze()
    return uvloop.run(run_until_signal())
