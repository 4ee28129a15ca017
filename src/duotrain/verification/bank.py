"""A bank's process in a verification run. It trusts only its own files and the checked sums."""

import asyncio
import contextlib
import hashlib
from pathlib import Path
from typing import Any

import msgspec

from duotrain.commit.record import get_setup_version, is_in_roster
from duotrain.commit.silo_head import HeadSlot, read_current_slot
from duotrain.config.job_file import get_job_hash
from duotrain.errors import ConfigError, DataError, HaltError, RangeError
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    MODEL_FILE_NAME,
    RESULT_FILE_NAME,
    compute_model_digest,
    read_runnable_model,
    resolve_run_rules,
)
from duotrain.monitoring.monitor import Monitor
from duotrain.net.endpoint import Endpoint
from duotrain.net.errors import ConnectionClosed
from duotrain.net.identities.pinned_certificates import select_credential
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.protocol.release_policy import SHARING_OPTION
from duotrain.runtime.certificate_reload import refresh_certificates
from duotrain.runtime.links import open_endpoint
from duotrain.runtime.options import CACHE_DIRECTORY_NAME, NodeOptions
from duotrain.runtime.run_end import has_ended_at, wait_until_idle
from duotrain.silo.state_files.release_store import read_export_hash, read_verified_result
from duotrain.silo.state_files.table_digest import compute_table_digest
from duotrain.storage.state_directory import translate_os_errors
from duotrain.system.concurrency import discard_futures, run_first, run_in_daemon_thread
from duotrain.training.central.plain_rows import create_central_model
from duotrain.training.silo_rows.silo_data import SiloData
from duotrain.training.silo_state import SiloState
from duotrain.verification import messages
from duotrain.verification.chain import Chain, ChainDownload
from duotrain.verification.comparison import check_model_categories
from duotrain.verification.replay import Outputs, Replay
from duotrain.verification.result import (
    START_HINT,
    VERIFY_OPTION,
    VerificationResult,
    is_repetition_requested,
    read_result,
    write_result,
)
from duotrain.verification.sealed_states import SealedStates, WrongSeedError
from duotrain.verification.session import RunEndedError, Session
from duotrain.verification.snapshots import SnapshotStore
from duotrain.verification.tags import AlteredSumError

UNFINISHED_REASON = "the replay has not ended"


class VerifyingBank:
    """training_directory is the bank's state directory of the training run.

    After its own result, the bank still sends its terms to any bank that repeats the last steps.
    """

    def __init__(
        self,
        options: NodeOptions,
        training_directory: Path,
        data_paths: tuple[Path, Path | None],
        process_count: int | None,
        monitor: Monitor,
    ) -> None:
        if not options.allows_gradient_sharing:
            raise ConfigError(
                "a verification run gives the other banks every weight and summed gradient, from "
                f"which they can recover this bank's rare rows; pass {SHARING_OPTION} to accept it"
            )
        self._options = options
        self._training_directory = training_directory
        self._data_paths = data_paths
        self._process_count = process_count
        self._monitor = monitor
        self._slot = _read_head(options, training_directory)
        self._head = head = self._slot.head
        is_final = has_ended_at(training_directory, head.record_hash)
        has_stopped = is_final and head.step < options.job.training.steps
        self._outputs = _read_intact_outputs(options, training_directory, has_stopped)
        if (step := self._outputs.model.step) != head.step:
            raise ConfigError(
                f"the model in {training_directory} is of step {step}, and the run has reached "
                f"step {head.step}; finish the run without {VERIFY_OPTION} first"
            )
        self._snapshots = SnapshotStore(options.state_directory, options.job, head.record_hash)
        self._result = self._load_result()
        self._session: Session | None = None
        self._download: ChainDownload | None = None
        self._loop = asyncio.get_running_loop()

    async def run(self) -> None:
        """Raise HaltError unless the result is `passed`."""
        message_type = messages.VerificationMessage
        async with open_endpoint(self._options, self._monitor, None, message_type) as endpoint:
            try:
                await run_first(self._run_sessions(endpoint), self._wait_for_absent_servers())
            except RunEndedError as error:
                if self._result.state == "incomplete":
                    self._store_result(reason=str(error))
                elif error.is_complete:
                    self._snapshots.remove_snapshots()
            else:
                self._snapshots.remove_snapshots()
        if self._result.state != "passed":
            raise HaltError(
                f"the verification's result is {self._result.state}: {self._result.reason}"
            )

    def _load_result(self) -> VerificationResult:
        """The replay runs unless the stored result is `passed`, and no repetition is requested."""
        directory, warm_start = self._training_directory, self._options.job.model.warm_start
        self._result = result = VerificationResult(
            "incomplete",
            UNFINISHED_REASON,
            self._options.identity.name,
            tuple(silo.name for silo in self._options.consortium.silos),
            self._slot.job_hash.hex(),
            self._slot.run_id,
            self._head.index,
            self._head.record_hash.hex(),
            self._head.step,
            compute_model_digest(self._outputs.model.tensors),
            _compute_file_hash(directory / MODEL_FILE_NAME),
            continuation_file_hash=_compute_file_hash(directory / CONTINUATION_FILE_NAME),
            warm_start_file_hash=_compute_file_hash(Path(warm_start)) if warm_start else "",
        )
        stored = None if is_repetition_requested(directory) else read_result(directory)
        if stored is not None and stored.state == "passed" and stored.has_same_subject(result):
            return stored
        self._store_result()
        return result

    def _store_result(self, **fields: Any) -> None:
        self._result = result = msgspec.structs.replace(self._result, **fields)
        options = refresh_certificates(self._options)
        credential = select_credential(options.identity, options.consortium)
        write_result(self._training_directory, result, credential)

    async def _wait_for_absent_servers(self) -> None:
        """The servers exit once every bank has a result, possibly while this bank was down."""

        def is_needed() -> bool:
            if self._session is None:  # The download's state lasts until the replay is prepared.
                has_server = bool(self._download and self._download.is_connected)
            else:
                has_server = bool(self._session.connections)
            return has_server or self._result.state == "incomplete"

        await wait_until_idle(is_needed, self._options.linger_seconds)

    async def _run_sessions(self, endpoint: Endpoint) -> None:
        consortium, name = self._options.consortium, self._options.identity.name
        self._report_connecting()
        self._download = ChainDownload(endpoint, self._head)
        chain = await self._download.fetch_chain(consortium)
        self._monitor.set_state("preparing")
        replay = await run_in_daemon_thread(lambda: self._create_replay(chain))
        while True:
            session = Session(consortium, name, self._head.record_hash, self._report_connecting)
            self._session = session
            self._report_connecting()
            steps = self._snapshots.list_steps()
            has_result = self._result.state != "incomplete"
            task = asyncio.create_task(
                session.serve_connections(endpoint, steps, has_result, replay.sealed_states.seals)
            )
            try:
                with contextlib.suppress(ConnectionClosed):
                    await self._run_attempt(replay, session, await session.wait_for_start(steps))
            finally:
                discard_futures([task])

    def _report_connecting(self) -> None:
        connections = self._session.connections if self._session else {}
        names = [
            item.name for item in self._options.consortium.servers if item.name not in connections
        ]
        detail = START_HINT if names else "another party is missing, and a server's status names it"
        self._monitor.set_state("connecting", names, detail)

    async def _run_attempt(self, replay: Replay, session: Session, snapshot_step: int) -> None:
        self._monitor.set_state("training")
        has_deviation = False
        try:
            replayed = await run_in_daemon_thread(
                lambda: replay.run_attempt(session, snapshot_step)
            )
        except AlteredSumError as error:
            has_deviation = True
            reason = f"{error} after step {session.completed_step}, so a server has altered it"
            self._store_result(state="failed", reason=reason)
        except WrongSeedError as error:
            has_deviation = True
            self._store_result(state="failed", reason=str(error))
        except RangeError:
            reason = f"the replay exceeds a fixed-point limit after step {session.completed_step}"
            self._store_result(state="failed", reason=reason)
        else:
            expected = replayed.replace_forms(self._outputs.model)
            difference = self._outputs.describe_difference(expected) or await run_in_daemon_thread(
                lambda: replay.describe_continuation_difference(session, expected)
            )
            if not difference:
                self._check_cell_forms(replayed)
            self._store_comparison(replayed, difference)
        session.broadcast(messages.ResultStored(has_deviation))
        if has_deviation:
            raise RunEndedError(self._options.identity.name, self._result.reason)
        self._monitor.set_state("finishing")
        await session.wait_for_end()

    def _check_cell_forms(self, replayed: Outputs) -> None:
        """The forms follow the files' types, which the run does not pin. So this is no `failed`."""
        if difference := self._outputs.describe_difference(replayed):
            reason = (
                f"{difference}; verify with every bank's files in the column types of training, "
                "and if they have those, do not use the model, because a server has altered it"
            )
            self._snapshots.remove_snapshots()  # They have the forms of these files.
            self._store_result(reason=reason)
            raise DataError(reason)

    def _store_comparison(self, replayed: Outputs, difference: str | None) -> None:
        self._store_result(
            state="failed" if difference else "passed",
            reason=difference or "",
            replay_digest=compute_model_digest(replayed.model.tensors),
            validation=replayed.validation,
        )

    def _create_replay(self, chain: Chain) -> Replay:
        """Refuse other inputs than the run's. Their sums would show the other banks the change."""
        options, name = self._options, self._options.identity.name
        if tuple(entry.name for entry in chain.setup.roster) != self._result.silo_names:
            raise ConfigError(
                "the consortium file has other banks than the run; use the run's file"
            )
        job = resolve_run_rules(options.job, get_setup_version(chain.setup))
        data = SiloData(job, *self._data_paths, self._training_directory / CACHE_DIRECTORY_NAME)
        state = SiloState(model := create_central_model(job))
        if state.module_refusal:
            raise ConfigError(state.module_refusal)
        digests = data.scan_files().content_digest, state.warm_start_digest
        table_digest = compute_table_digest(options.identity.storage_key, *digests)
        if not is_in_roster(chain.setup, name, table_digest):
            raise DataError(
                f"the data of {name} differs from the data that the run began with; pass the "
                "run's data files, warm-start file and identity"
            )
        check_model_categories(self._outputs.model.job, job, self._data_paths[:1])
        return Replay(
            job,
            name,
            data,
            chain,
            self._snapshots,
            options.state_directory,
            self._process_count,
            self._report_step,
            SealedStates(model, state.origin, chain, self._training_directory),
        )

    def _report_step(self, step: int) -> None:
        self._loop.call_soon_threadsafe(self._monitor.record_commit, step)


def _compute_file_hash(path: Path) -> str:
    """Return the hexadecimal SHA-256, or "" if the file does not exist."""
    with translate_os_errors(path), contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
    return ""


def _read_intact_outputs(options: NodeOptions, directory: Path, has_stopped: bool) -> Outputs:
    """Refuse damaged files and changed module code, for which `failed` would blame the training."""
    model = read_runnable_model(directory / MODEL_FILE_NAME, list_factories(options.job))
    if not (result := read_verified_result(directory, read_export_hash(directory))):
        raise ConfigError(
            f"{directory / RESULT_FILE_NAME} is missing, or it or {MODEL_FILE_NAME} is not the "
            f"file that this bank received; run this silo and the servers without "
            f"{VERIFY_OPTION}, which writes them again"
        )
    return Outputs(model, result.get("validation", {}), has_stopped)


def _read_head(options: NodeOptions, training_directory: Path) -> HeadSlot:
    if options.job.training.trial:
        raise ConfigError("a trial run has no model to verify; verify another run")
    slot = read_current_slot(training_directory)
    if slot is None or not (training_directory / MODEL_FILE_NAME).exists():
        raise ConfigError(
            f"{training_directory} has no released model; pass this bank's --state-dir of the "
            f"training run, or finish that run without {VERIFY_OPTION} first"
        )
    if slot.job_hash != get_job_hash(options.job):
        raise ConfigError(
            f"{training_directory} belongs to a different job; pass the job file that started it"
        )
    return slot
