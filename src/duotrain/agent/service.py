"""`duotrain agent`: runs the parts of an agent, and replaces them when a settings file changes."""

import asyncio
import contextlib
import logging
import time
import tomllib
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import NoReturn

import msgspec

from duotrain.agent.approver import Approver
from duotrain.agent.control import DecisionRequest, serve_decisions
from duotrain.agent.executor import Executor
from duotrain.agent.replication import Replicator
from duotrain.agent.run_files import acquire_lock, get_run_files
from duotrain.agent.run_list import (
    AGENT_LOCK_FILE_NAME,
    ARRIVAL_TIMEOUT_SECONDS,
    RUN_LIST_FILE_NAME,
    RunList,
    describe_run,
    list_released_steps,
    read_released_result,
)
from duotrain.agent.runs import Run, get_slot_holders, plan_assignments
from duotrain.agent.settings import AgentOptions, Settings
from duotrain.agent.slots import SILO, get_layout
from duotrain.agent.spare_nodes import select_listed_node
from duotrain.agent.store import StatementStore
from duotrain.agent.submitter import confirm_statements
from duotrain.errors import ConfigError, DuotrainError, StorageError
from duotrain.monitoring.status_files import write_atomically
from duotrain.runtime.certificate_expiry import WARNING_INTERVAL_SECONDS, iterate_expiry_warnings
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, PRIVATE_MODE, create_directory
from duotrain.storage.file_locks import check_lock_support
from duotrain.system.internal_errors import get_first_error

POLL_INTERVAL_SECONDS = 0.2
LOCK_TIMEOUT_SECONDS = 2.0
RELOAD_TIMEOUT_SECONDS = 2.0
STOP_TIMEOUT_SECONDS = 15.0
MIN_PREFIX_LENGTH = 6
UNCONFIRMED_STOP_REASON = (
    "no server's agent has confirmed it, so a replica or standby on another machine of this party "
    "may continue the run and release its model"
)
_LOGGER = logging.getLogger(__name__)


class Agent:
    """The parts that depend on one version of the settings."""

    def __init__(self, settings: Settings, store: StatementStore) -> None:
        self._settings, self._store = settings, store
        self._approver = Approver(settings, store)
        self.executor = Executor(settings, store, self._approver)
        self._replicator = Replicator(settings, store, self._write_run_list)
        self._listed_version: object = None

    async def run_parts(self) -> None:
        settings = self._settings
        self._store.renew_signatures(settings)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._advance_runs())
            tasks.create_task(self._log_expiry_warnings())
            tasks.create_task(self._replicator.run_connections())
            tasks.create_task(self._approver.apply_policy())
            tasks.create_task(serve_decisions(settings.options.state_directory, self._decide))

    async def _log_expiry_warnings(self) -> NoReturn:
        settings = self._settings
        arguments = settings.consortium, settings.name, settings.credential.certificate
        while True:
            for warning in iterate_expiry_warnings(*arguments, datetime.now(UTC)):
                _LOGGER.warning("%s", warning)
            await asyncio.sleep(WARNING_INTERVAL_SECONDS)

    async def _advance_runs(self) -> NoReturn:
        settings, store = self._settings, self._store
        is_scheduler = settings.role == "orchestrator" and settings.is_primary
        while True:
            if is_scheduler and not store.list_unsynchronized_servers(settings):
                runs = [
                    run
                    for run in store.index.list_runs()
                    if run.needs_nodes
                    and (run.assignment or not settings.describe_run_difference(run))
                ]
                assignments = plan_assignments(
                    runs, settings.name, store.index.max_sequence, get_layout(settings.consortium)
                )
                store.publish_statements(settings, assignments)
            self.executor.reconcile_runners()
            self._write_run_list()
            await store.wait_for_change(POLL_INTERVAL_SECONDS)

    async def _decide(self, request: DecisionRequest) -> None:
        if (
            not self._settings.is_current()
        ):  # A reload closes the connection, and the client retries.
            await asyncio.sleep(RELOAD_TIMEOUT_SECONDS)
        ids = [await self._resolve_id(prefix) for prefix in request.ids]
        deadline = time.monotonic() + ARRIVAL_TIMEOUT_SECONDS * (request.decision == "approve")
        while self._store.describe_synchronization(self._settings) and time.monotonic() < deadline:
            await self._store.wait_for_change(POLL_INTERVAL_SECONDS)
        await self._approver.record_decision(request.decision, ids, request.reason)
        self._write_run_list()
        if request.decision != "approve":
            await self._confirm_stops(filter(None, map(self._store.index.find_run, ids)))

    async def _confirm_stops(self, runs: Iterable[Run]) -> None:
        """Raise ConfigError unless a server's agent knows of each stop, and no release preceded it.

        Until then, this party's other machines continue a run that it had approved.
        """
        settings, index = self._settings, self._store.index
        runs = [run for run in runs if settings.name in run.proposal.approvals]
        if stops := {run.id: run.stops[0] for run in runs if self._needs_confirmation(run)}:
            self._store.unconfirmed_run_ids.update(stops)
            if not await confirm_statements(settings, list(stops.values())):
                raise ConfigError(
                    "this machine has stored the decision and stops its nodes, but "
                    f"{UNCONFIRMED_STOP_REASON}; run this command on each such machine, or repeat "
                    "it once a server's agent is back"
                )
            self._store.unconfirmed_run_ids.difference_update(stops)
            self._write_run_list()
        await self._wait_for_silos(runs)
        for run in filter(None, (index.find_run(each.id) for each in runs)):
            if release := run.describe_release():
                raise ConfigError(f"run {run.id} is {run.state}, but {release}")

    async def _wait_for_silos(self, runs: list[Run]) -> None:
        """Wait for the end of stopped silos, after which the executor reports a model of theirs.

        With `export_interval`, a model is expected before the end.
        """
        store, deadline = self._store, time.monotonic() + STOP_TIMEOUT_SECONDS
        for run in runs:
            if self._settings.role == "silo" and run.stops and run.id in self.executor.running_ids:
                if "export_interval" in tomllib.loads(store.read_job(run.id)).get("training", {}):
                    continue
                while run.id in self.executor.running_ids and time.monotonic() < deadline:
                    await store.wait_for_change(POLL_INTERVAL_SECONDS)

    def _needs_confirmation(self, run: Run) -> bool:
        """Return whether this party has stopped `run`, unless this is a server's main agent."""
        settings = self._settings
        is_server_agent = settings.name in settings.agent_addresses and settings.is_primary
        is_own_stop = bool(run.stops) and run.stops[0].party == settings.name
        return is_own_stop and settings.name in run.proposal.approvals and not is_server_agent

    async def _resolve_id(self, prefix: str) -> str:
        if len(prefix) < MIN_PREFIX_LENGTH:
            raise ConfigError(f"give at least {MIN_PREFIX_LENGTH} digits of the ID {prefix!r}")
        deadline = time.monotonic() + ARRIVAL_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            ids = [
                proposal.id
                for run in self._store.index.list_runs()
                for proposal in (run.proposal, *run.amendments)
                if proposal.id.startswith(prefix.lower())
            ]
            if len(ids) > 1:
                raise ConfigError(f"{len(ids)} IDs begin with {prefix!r}; give the whole ID")
            if ids:
                return ids[0]
            await self._store.wait_for_change(POLL_INTERVAL_SECONDS)
        raise ConfigError(f"this agent has no run {prefix!r}; see `duotrain runs`")

    def _write_run_list(self) -> None:
        settings, store, running_ids = self._settings, self._store, self.executor.running_ids
        notes = self._approver.notes | self.executor.notes
        server_names = sorted(self._replicator.disconnected_servers)
        unconfirmed_ids = set(store.unconfirmed_run_ids)
        version = len(store.log.keys), notes, set(running_ids), server_names, unconfirmed_ids
        if version == self._listed_version:
            return
        runs, directory = store.index.list_runs(), settings.options.state_directory
        holder_ids = {run.id for run in get_slot_holders(runs).values()}
        infos = [
            describe_run(
                run, directory, select_listed_node(run, settings.name, settings.node_names)
            )
            for run in runs
        ]
        released_steps = {}
        for run, info in zip(runs, infos, strict=True):
            files, is_running = get_run_files(directory, run.id), run.id in running_ids
            if run.state == "finished":
                steps = released_steps[run.id] = list_released_steps(run, files, settings.name)
                if run.has_fetch:  # Only a bank that lacks the model waits for it.
                    is_due = run.is_fetching and not files.read_result(run.revision)
                    is_running = settings.role == "silo" and (is_running or is_due)
                    is_running = is_running and not read_released_result(files.path / SILO, steps)
                if is_running:
                    info.state = "training"  # The nodes of this machine still write their results.
            if info.state == "training" and run.needs_nodes and run.id not in holder_ids:
                info.state = "queued"
            if info.state == "queued":
                info.reason = settings.describe_run_difference(run)
            elif info.is_open:
                info.reason = notes.get(info.id) or (run.reason if run.state == "training" else "")
            elif run.is_fetching and not info.reason:
                short_id = run.current_proposal.id[:12]
                fetch = f"the servers serve the model again; `duotrain reject {short_id}` ends that"
                info.reason = notes.get(info.id) or fetch
            elif run.has_fetch and not info.reason:
                info.reason = run.describe_fetch_failure(settings.name)
            # A restarted agent does not know which stops were confirmed.
            is_unconfirmed = run.id in unconfirmed_ids or not store.synchronized_servers
            if is_unconfirmed and run.state != "finished" and self._needs_confirmation(run):
                info.reason += f"; {UNCONFIRMED_STOP_REASON}"
        with contextlib.suppress(OSError):  # On a full disk, the next call writes again.
            content = msgspec.json.encode(RunList(server_names, infos, released_steps))
            write_atomically(directory / RUN_LIST_FILE_NAME, content, PRIVATE_MODE)
            self._listed_version = version


async def run_agent(options: AgentOptions) -> None:
    """Run until cancelled, which also stops the nodes. After an error, they keep running."""
    settings = Settings(options)
    create_directory(options.state_directory, PRIVATE_DIRECTORY_MODE)
    await _lock_state_directory(options)
    store = StatementStore(options.state_directory, settings.name)
    _LOGGER.info("the agent of %s runs %s", settings.name, ", ".join(settings.node_names))
    while True:
        agent = Agent(settings, store)
        try:
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(agent.run_parts())
                settings = await _wait_for_settings(settings)
                task.cancel()
        except ExceptionGroup as group:
            error = get_first_error(group)
            raise error from error.__cause__  # The cause shows whether the failure is transient.
        except asyncio.CancelledError:
            agent.executor.request_stop()
            deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
            while agent.executor.has_runners() and time.monotonic() < deadline:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            raise


async def _lock_state_directory(options: AgentOptions) -> None:
    """Hold the lock until the process exits. `duotrain runs` also takes it, briefly."""
    check_lock_support(options.state_directory)
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while acquire_lock(options.state_directory / AGENT_LOCK_FILE_NAME) is None:
        if time.monotonic() > deadline:
            raise StorageError(
                f"another agent is running in {options.state_directory}; "
                "stop it, or pass another --state-dir"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _wait_for_settings(settings: Settings) -> Settings:
    """Return the settings once their files have changed and are valid.

    A change must last for one interval, because an editor may truncate a file before it writes.
    """
    read_versions = previous_versions = settings.file_versions
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        versions = settings.options.get_file_versions()
        if versions != read_versions and versions == previous_versions:
            read_versions = versions
            try:
                new_settings = Settings(settings.options)
                if new_settings.name != settings.name:
                    raise ConfigError("the identity has another name; restart the agent")
            except DuotrainError as error:
                _LOGGER.warning("keeping the previous settings: %s", error)
            else:
                _LOGGER.info("reloaded the policy, the consortium file and the identity")
                return new_settings
        previous_versions = versions
