"""`duotrain agent`: runs the parts of an agent, and replaces them when a settings file changes."""

import asyncio
import contextlib
import logging
import time
from typing import NoReturn

import msgspec

from duotrain.agent.approver import Approver
from duotrain.agent.control import DecisionRequest, serve_decisions
from duotrain.agent.executor import Executor
from duotrain.agent.replication import Replicator
from duotrain.agent.run_files import acquire_lock
from duotrain.agent.run_list import (
    AGENT_LOCK_FILE_NAME,
    ARRIVAL_TIMEOUT_SECONDS,
    RUN_LIST_FILE_NAME,
    RunList,
    describe_run,
)
from duotrain.agent.runs import get_slot_holders, plan_assignments
from duotrain.agent.settings import AgentOptions, Settings
from duotrain.agent.store import StatementStore
from duotrain.errors import ConfigError, DuotrainError, StorageError
from duotrain.monitoring.status_files import write_atomically
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, PRIVATE_MODE, create_directory
from duotrain.storage.file_locks import check_lock_support
from duotrain.system.internal_errors import get_first_error

POLL_INTERVAL_SECONDS = 0.2
LOCK_TIMEOUT_SECONDS = 2.0
RELOAD_TIMEOUT_SECONDS = 2.0
STOP_TIMEOUT_SECONDS = 15.0
MIN_PREFIX_LENGTH = 6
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
            tasks.create_task(self._replicator.run_connections())
            tasks.create_task(self._approver.apply_policy())
            tasks.create_task(serve_decisions(settings.options.state_directory, self._decide))

    async def _advance_runs(self) -> NoReturn:
        settings, store = self._settings, self._store
        is_scheduler = settings.role == "orchestrator" and settings.is_primary
        while True:
            if is_scheduler and not store.list_unsynchronized_servers(settings):
                runs = [
                    run
                    for run in store.index.list_runs()
                    if run.state == "training"
                    or (
                        run.state == "queued"
                        and not settings.describe_party_difference(run.submission, is_exact=False)
                    )
                ]
                assignments = plan_assignments(runs, settings.name, store.index.max_sequence)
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
        version = len(store.log.keys), notes, set(running_ids), server_names
        if version == self._listed_version:
            return
        runs, directory = store.index.list_runs(), settings.options.state_directory
        holder_ids = {run.id for run in get_slot_holders(runs).values()}
        infos = [describe_run(run, directory, settings.node_names[0]) for run in runs]
        for run, info in zip(runs, infos, strict=True):
            if info.state == "training" and info.id not in holder_ids:
                info.state = "queued"
            elif info.state == "finished" and info.id in running_ids:
                info.state = "training"  # The nodes of this machine still write their results.
            if info.state == "queued":
                info.reason = settings.describe_party_difference(run.submission, is_exact=False)
            elif info.is_open:
                info.reason = notes.get(info.id, "")
        with contextlib.suppress(OSError):  # On a full disk, the next call writes again.
            content = msgspec.json.encode(RunList(server_names, infos))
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
