"""The checks of one party. None of them changes the run, and the nodes may be running."""

import asyncio
import math
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import astuple, dataclass
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from typing import Literal

import msgspec
import uvloop

from duotrain.commit.errors import InvalidChainError
from duotrain.commit.history import read_history_ends
from duotrain.commit.persistence.database import DATABASE_FILE_NAME
from duotrain.commit.persistence.payload_files import PAYLOAD_DIRECTORY_NAME
from duotrain.commit.record import EMPTY_CHAIN_HASH, SERVER_NAMES, check_storage_key
from duotrain.commit.silo_head import read_current_slot
from duotrain.config.consortium import Address, Server, load_consortium
from duotrain.config.job import Job
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.config.run_rules import SETUP_VERSION
from duotrain.data.preparation.cache import get_record_width
from duotrain.errors import ConfigError, DataError, DuotrainError, StorageError, quote_claim
from duotrain.inspection.formatting import format_duration
from duotrain.model_file import resolve_run_rules
from duotrain.net.endpoint import Endpoint
from duotrain.net.errors import NetworkError, PeerRefused, ProxyRefused
from duotrain.net.frames import MAX_PAYLOAD_BYTES
from duotrain.net.identities.certificates import inspect_certificate
from duotrain.net.identities.identity import load_identity
from duotrain.net.identities.pinned_certificates import select_credential
from duotrain.net.probe import LinkMeasurement
from duotrain.net.proxies.routing import Router
from duotrain.net.tls import TlsContext
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
from duotrain.preflight.measurements import (
    PartyMeasurement,
    read_measurement,
    write_measurement,
)
from duotrain.preflight.throughput_estimate import StepPredictor
from duotrain.protocol.data_messages import Message
from duotrain.protocol.messages import ENCRYPTED_METRICS_BYTES
from duotrain.protocol.release_policy import (
    check_job_size,
    check_plaintext,
    check_steps_option,
    find_minimums_refusal,
)
from duotrain.reference.target_trial import find_target_refusal
from duotrain.ring.types import WORD_BYTES
from duotrain.runtime.certificate_expiry import EXPIRY_WARNING_PERIOD, describe_expiry
from duotrain.runtime.failed_checks import read_failed_check
from duotrain.runtime.memory import check_process_memory
from duotrain.runtime.open_files import check_file_limit, count_silo_connections
from duotrain.runtime.options import CACHE_DIRECTORY_NAME
from duotrain.runtime.state_owner import check_state_owner
from duotrain.silo.run_tables import fetch_run_tables, has_run_begun
from duotrain.silo.state_files.table_digest import (
    TableDigestFile,
    compute_table_digest,
    read_stored_setup_version,
)
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory
from duotrain.storage.file_locks import check_lock_support
from duotrain.storage.state_directory import translate_os_errors
from duotrain.system.exit_status import is_transient_error
from duotrain.training.continued_runs.warm_start import check_output_directories
from duotrain.training.model import SplitModel
from duotrain.training.release_bound import MIN_ROW_COUNT, count_release_minimum
from duotrain.training.schedule import count_validations
from duotrain.training.silo_rows.silo_data import DataSummary, SiloData
from duotrain.training.silo_rows.silo_profile import (
    has_other_row_counts,
    iterate_profile_lines,
    restore_baseline,
)
from duotrain.training.silo_state import SiloState

FILE_BLOCK_BYTES = 4096
VALIDATION_LINE_BYTES = 5000
"""A line of validation.jsonl with a curve of 200 points."""
DISK_RESERVE_BYTES = 100 * 10**6
FSYNC_SAMPLE_COUNT = 5
RETRY_INTERVAL_SECONDS = 0.25
REJOIN_REMEDY = (
    "Only a new run is refused: to rejoin one that an earlier release began, keep the job and the "
    "data, and start the silo after a coordinator. Without --offline, `check` then sees that run"
)


class CheckResult(msgspec.Struct):
    name: str
    outcome: Literal["ok", "warning", "failed", "skipped"]
    message: str


@dataclass(frozen=True)
class PreflightOptions:
    """The arguments of `duotrain check`."""

    job_path: Path
    consortium_path: Path
    identity_directory: Path
    state_directory: Path
    data_path: Path | None = None
    validation_path: Path | None = None
    total_row_count: int | None = None
    is_offline: bool = False
    wait_seconds: float = 0.0
    save_path: Path | None = None
    measurement_paths: Sequence[Path] = ()
    allows_gradient_sharing: bool = False
    allows_plaintext: bool = False
    allows_intermediate_validation: bool = False


class Preflight:
    """Each check returns or yields its results, and leaves what it has learned for later ones."""

    def __init__(self, options: PreflightOptions) -> None:
        self._options = options
        self._row_count: int | None = None
        self._prepared_bytes = 0
        self._setup_hash = b""
        self._links: dict[str, LinkMeasurement] = {}

    def run_checks(self) -> Iterator[CheckResult]:
        """Yield results as they become known. A stage runs only if the earlier ones passed."""
        stages: list[dict[str, Callable[[], str | Iterator[CheckResult]]]] = [
            {"job": self._check_job, "consortium": self._check_consortium},
            {"identity": self._check_identity},
            {"sharing": self._check_consents},
            {
                "certificates": self._check_certificates,
                "data": self._check_data,
                "memory": self._check_memory,
                "open files": self._check_open_files,
                "disk": self._check_disk,
                "range check": self._check_stored_failure,
                "link": self._check_links,
            },
            {"speed": self._check_speed},
        ]
        has_failed = False
        for stage in stages:
            is_blocked = has_failed
            for name, check in stage.items():
                if is_blocked:
                    yield CheckResult(name, "skipped", "an earlier check failed")
                    continue
                for result in _run_check(name, check):
                    has_failed |= result.outcome == "failed"
                    yield result

    def _check_job(self) -> str:
        self._job = job = load_job(self._options.job_path)
        self._model = SplitModel(job)
        self._job_hash = get_job_hash(job)
        self._module_fingerprint = compute_module_fingerprint(job)
        sizes = [self._model.get_sum_sizes(kind) for kind in ("setup", "step", "checkpoint")]
        self._largest_bytes = WORD_BYTES * max(n for size in sizes for n in size.values())
        if self._largest_bytes > MAX_PAYLOAD_BYTES:
            raise ConfigError(
                f"the model needs a message of {self._largest_bytes / 1e6:,.0f} MB and the limit "
                f"is {MAX_PAYLOAD_BYTES / 1e6:,.0f} MB; use fewer parameters"
            )
        return (
            f"{job.name}, {job.mode} mode, {job.training.steps:,} steps, largest stored message "
            f"{self._largest_bytes / 1e6:.1f} MB; hash {self._job_hash.hex()}"
        )

    def _check_consortium(self) -> str:
        self._consortium = consortium = load_consortium(self._options.consortium_path)
        return (
            f"{len(consortium.silos)} silo(s); servers {consortium.orchestrator.name} and "
            f"{consortium.helper.name} with {len(consortium.helper.workers)} worker(s) each"
        )

    def _check_identity(self) -> str:
        self._identity = identity = load_identity(self._options.identity_directory)
        _, self._role = self._consortium.get_party(identity.name)
        self._credential = select_credential(identity, self._consortium)
        TlsContext(self._credential.key_path, self._credential.password, False)  # Loads the key.
        fingerprint = inspect_certificate(self._credential.certificate).fingerprint
        return f"{identity.name}, role {self._role}, certificate {fingerprint}"

    def _check_consents(self) -> Iterator[CheckResult]:
        """Only a query of the coordinators, which shows them nothing, precedes this check."""
        options, run = self._options, self._consortium.run
        check_steps_option(self._job, run, stop_step=None)
        if self._role != "silo":
            yield CheckResult("sharing", "ok", "only banks decide on gradient sharing")
            return
        check_plaintext(self._job, options.allows_plaintext)
        consents = options.allows_gradient_sharing, options.allows_intermediate_validation
        if not (refusal := find_minimums_refusal(self._model, *consents)):
            yield CheckResult("sharing", "ok", self._check_sharing())
        elif (
            has_run_begun(read_current_slot(options.state_directory), run)
            or self._has_begun_at_servers
        ):
            message = f"the silo can fetch a released model, but refuses to train: {refusal}"
            yield CheckResult("sharing", "warning", message)
        else:
            raise ConfigError(f"{refusal}. {REJOIN_REMEDY}")

    def _check_sharing(self) -> str:
        job, run = self._job, self._consortium.run
        if self._options.allows_gradient_sharing:
            return "this bank allows other banks to receive gradients, logits and early models"
        step = job.training.steps if run.release_step is None else run.release_step
        message = "other banks receive no gradient, and no model before the run ends"
        if job.validation.interval:
            message += f", but metrics every {job.validation.interval} step(s)"
        if (row_count := self._options.total_row_count) is not None:
            row_count = round(row_count * (1 - job.data.validation_fraction))
        elif step:
            message += (
                f"; the banks need {MIN_ROW_COUNT:,} training rows in all, "
                "which --total-rows checks"
            )
        check_job_size(job, step, row_count)
        if row_count and step:
            minimum = math.ceil(count_release_minimum(job, step, row_count))
            message += f"; the setup needs {minimum:,} rows of each class without any one bank's"
        return message

    def _check_certificates(self) -> Iterator[CheckResult]:
        """A run needs every party, so any party's expired certificate is a failure."""
        now = datetime.now(UTC)
        expiry_times = {}
        for party, _ in self._consortium.iterate_parties():
            is_own = party.name == self._identity.name
            pems = [self._credential.certificate] if is_own else party.certificates
            certificate = max(map(inspect_certificate, pems), key=lambda item: item.not_after)
            expiry_times[party.name] = certificate.not_after
            subject = f"the certificate of {party.name}"
            if certificate.not_before > now:
                message = f"{subject} is valid from {certificate.not_before:%F}; check the clocks"
                yield CheckResult("certificates", "failed", message)
            elif certificate.not_after < now + EXPIRY_WARNING_PERIOD:
                message = describe_expiry(party.name, certificate.not_after, now)
                has_expired = certificate.not_after < now
                yield CheckResult("certificates", "failed" if has_expired else "warning", message)
        if (first_expiry := min(expiry_times.values())) >= now + EXPIRY_WARNING_PERIOD:
            yield CheckResult("certificates", "ok", f"none expires before {first_expiry:%F}")

    def _check_data(self) -> Iterator[CheckResult]:
        options = self._options
        if self._role != "silo":
            if options.data_path is not None:
                raise ConfigError(f"the {self._role} holds no data; omit --data")
            yield CheckResult("data", "ok", "a server holds no data")
            return
        if options.data_path is None:
            raise ConfigError("a silo needs its data file; pass --data")
        check_output_directories(self._job, [options.state_directory])
        state = SiloState(self._model)  # Reads the warm-start file, if any.
        slot, run = read_current_slot(options.state_directory), self._consortium.run
        if slot:
            self._check_stored_job(slot.job_hash)
            self._check_stored_run(slot.run_id, slot.head.rewind_count)
            self._setup_hash = slot.setup_hash
        has_begun, directory = has_run_begun(slot, run), options.state_directory
        cache_directory = directory / CACHE_DIRECTORY_NAME
        paths = options.data_path, options.validation_path
        storage_key = self._identity.storage_key
        paths = fetch_run_tables(self._job, run, storage_key, directory, paths, is_read_only=True)
        summary, results = self._scan_files((*paths, cache_directory), has_begun)
        yield from results
        refusal = find_target_refusal(self._job, paths[0], options.state_directory)
        if refusal and not self._has_begun_at_servers:
            raise ConfigError(f"{refusal}. {REJOIN_REMEDY}")
        self._row_count = summary.row_count
        row_bytes = 4 * get_record_width(self._job)
        self._prepared_bytes = row_bytes * (summary.row_count + summary.validation_row_count)
        message = (
            f"{summary.row_count:,} rows and {summary.validation_row_count:,} rows in a "
            "validation file; every declared cell is valid"
        )
        yield CheckResult("data", "ok", message)
        refusal = state.model_refusal
        if refusal and not (has_begun or self._has_begun_at_servers):  # Only the setup is refused.
            yield CheckResult("data", "failed", f"{refusal}. {REJOIN_REMEDY}")
        profile = restore_baseline(summary.profile, options.state_directory)
        for line in iterate_profile_lines(profile, has_cell_values=True):
            yield CheckResult("profile", "ok", line)
        for warning in profile.warnings:
            yield CheckResult("profile", "warning", warning)

    def _scan_files(
        self, paths: tuple[Path, Path | None, Path], has_begun: bool
    ) -> tuple[DataSummary, list[CheckResult]]:
        """Try each setup version that the run may have. Also return a warning or failure."""
        options, errors, summaries = self._options, list[DataError](), list[DataSummary]()
        run_version = read_stored_setup_version(options.state_directory)
        for version in range(SETUP_VERSION, 0, -1) if has_begun else [SETUP_VERSION, 1]:
            try:
                job = resolve_run_rules(self._job, version)
                summaries.append(summary := SiloData(job, *paths).scan_files())
            except DataError as error:
                if is_transient_error(error):
                    raise
                errors.append(error)
                continue
            if errors and not (has_begun or self._has_begun_at_servers):
                raise DataError(f"{errors[0]}. {REJOIN_REMEDY}")
            is_possible = run_version in (0, version)
            if not has_begun or (is_possible and not self._has_other_inputs(job, summary)):
                if not errors:
                    return summary, []
                message = f"only a run that an earlier release began accepts this data: {errors[0]}"
                return summary, [CheckResult("data", "warning", message)]
        if not summaries:
            raise errors[0]
        message = (
            f"the run in {options.state_directory} cannot resume, because its inputs differ from "
            "those that it began with; pass its --data, --validation, --identity and warm-start "
            "file, or use a new --state-dir for a new run. If they are unchanged, an earlier "
            "release misread the files or read staged part files, and only that program can "
            "release the last model, with --steps N"
        )
        return summaries[0], [CheckResult("data", "failed", message)]

    def _has_other_inputs(self, job: Job, summary: DataSummary) -> bool:
        """Before its first export, 6bd944d stored the row counts but no table digest."""
        digests = summary.content_digest, SiloState(SplitModel(job)).warm_start_digest
        table_digest = compute_table_digest(self._identity.storage_key, *digests)
        digest_file = TableDigestFile(self._options.state_directory, table_digest)
        if digest_file.has_digest():
            return digest_file.has_other_digest()
        return has_other_row_counts(job, summary.profile, self._options.state_directory)

    def _check_memory(self) -> Iterator[CheckResult]:
        """Memory that is only in use gives a warning, because the nodes may be running."""
        model = SplitModel(self._job, len(self._consortium.helper.workers))
        for role in ["silo"] if self._role == "silo" else [self._role, "worker"]:
            try:
                text = check_process_memory(model, role, len(self._consortium.silos))
                yield CheckResult("memory", "ok", text)
            except ConfigError as error:
                yield CheckResult(
                    "memory", "warning" if error.is_transient else "failed", str(error)
                )

    def _check_open_files(self) -> Iterator[CheckResult]:
        if self._role != "silo":
            consortium = self._consortium
            connection_count = count_silo_connections(consortium, len(consortium.silos))
            counts = connection_count, len(consortium.helper.workers)
            yield CheckResult("open files", "ok", check_file_limit(*counts))

    def _check_stored_job(self, job_hash: bytes) -> None:
        if job_hash != get_job_hash(self._job):
            raise ConfigError(
                f"{self._options.state_directory} belongs to job {job_hash.hex()[:16]}; "
                "pass that job's file, or a new --state-dir for a new run"
            )

    def _check_stored_chain(self) -> None:
        """A server copies a missing or corrupt chain, and refuses any other unusable one."""
        directory = self._options.state_directory
        try:
            with translate_os_errors(directory):
                has_chain = (directory / DATABASE_FILE_NAME).is_file()
            entries = read_history_ends(directory).entries if has_chain else []
        except StorageError as error:
            if isinstance(error.__cause__, InvalidChainError):
                return
            raise
        for entry in entries:
            self._setup_hash = entries[0].record_hash
            self._check_stored_job(entry.record.job_hash)
            self._check_stored_run(entries[0].record.run_id, entry.record.rewind_count)
            if self._role != "silo":
                server_index = SERVER_NAMES.index(self._role)
                check_storage_key(self._identity.storage_key, entry.record, server_index, directory)

    def _check_stored_run(self, run_id: str | None, rewind_count: int) -> None:
        subject = str(self._options.state_directory)
        self._consortium.run.check_stored_run(run_id, rewind_count, subject)

    def _check_disk(self) -> str:
        directory = self._options.state_directory
        roles = ["silo"] if self._role == "silo" else [self._role, "worker"]
        check_state_owner(directory, self._identity.name, *roles)
        self._check_stored_chain()
        try:
            create_directory(directory, PRIVATE_DIRECTORY_MODE)
            fsync_seconds = _measure_fsync_seconds(directory)
            check_lock_support(directory)
            free_bytes = shutil.disk_usage(directory).free
        except OSError as error:
            raise StorageError(
                f"cannot write to {directory}: {error.strerror}; "
                "pass a writable directory with free space as --state-dir"
            ) from error
        patterns = f"{CACHE_DIRECTORY_NAME}/*/*.rows", f"{PAYLOAD_DIRECTORY_NAME}/*"
        used_bytes = 0
        for path in (path for pattern in patterns for path in directory.glob(pattern)):
            with suppress(FileNotFoundError):  # A running server removes payloads.
                used_bytes += path.stat().st_size
        needed_bytes = DISK_RESERVE_BYTES + max(0, self._estimate_disk_bytes() - used_bytes)
        sizes = f"{free_bytes / 1e9:,.1f} GB free, about {needed_bytes / 1e9:,.1f} GB needed"
        if free_bytes < needed_bytes:
            raise StorageError(f"{directory} has {sizes}; free space or use another --state-dir")
        return f"{sizes}; fsync takes {1e3 * fsync_seconds:.1f} ms"

    def _estimate_disk_bytes(self) -> int:
        """A silo stores its prepared rows, an export's files and its snapshots. A server stores a
        rotation of checkpoints and the chain. Both keep every validation.
        """
        training, validation_count = self._job.training, count_validations(self._job)
        model, slices = self._model, self._model.checkpoint_slices
        if self._role == "silo":
            export_size = (1 + model.checkpoint_row_count) * model.silo.layout.size
            export_size += (1 + model.export_row_count) * model.server.layout.size
            snapshot_size = (slices.slice_count + 1) * model.count_checkpoint_words(slices)
            log_bytes = 100 * training.steps + VALIDATION_LINE_BYTES * validation_count
            return self._prepared_bytes + WORD_BYTES * (export_size + snapshot_size) + log_bytes
        interval = self._job.get_checkpoint_interval()
        retained_steps = min(training.steps, (slices.slice_count + 1) * interval)
        step_size = (
            self._model.silo_sum_size + self._model.count_checkpoint_words(slices) // interval
        )
        payload_bytes = WORD_BYTES * (step_size * retained_steps + 2 * slices.element_count)
        if training.export_interval is not None:
            export_size = self._model.count_released_words("export")
            export_size += self._model.export_row_count * self._model.server.layout.size
            payload_bytes += WORD_BYTES * export_size * (retained_steps // training.export_interval)
        silo_count = len(self._consortium.silos)
        validation_bytes = WORD_BYTES * self._model.count_released_words("validation")
        validation_bytes += ENCRYPTED_METRICS_BYTES * silo_count + 2 * FILE_BLOCK_BYTES
        payload_bytes += validation_count * validation_bytes
        chain_bytes = (training.steps + validation_count) * (500 + 4 * silo_count)
        return payload_bytes + 6 * self._largest_bytes + chain_bytes

    def _check_stored_failure(self) -> Iterator[CheckResult]:
        directory = self._options.state_directory
        run_id = self._consortium.run.get_run_id(self._job_hash, self._setup_hash)
        if stored := read_failed_check(directory, self._identity.name, run_id):
            failure, reporter_name = stored
            message = (
                f"{directory} has a failed range check, so this node will not train "
                f"({quote_claim(reporter_name, failure.reason)}); use a new --state-dir for a new "
                "run, or have every party run `duotrain clear-failure` to repeat the step"
            )
            yield CheckResult("range check", "failed", message)

    def _check_links(self) -> Iterator[CheckResult]:
        if self._options.is_offline:
            yield CheckResult("link", "skipped", "--offline")
            return
        deadline = time.monotonic() + self._options.wait_seconds
        router = Router(self._consortium, self._role == "silo")
        for server in self._consortium.servers:
            worker_links = []
            links_by_host: dict[str, LinkMeasurement] = {}
            for process_name, address in server.get_node_addresses().items():
                label = f"{server.name} {process_name}"
                host_link = links_by_host.get(address.host)
                try:
                    link = uvloop.run(self._probe_link(server, address, host_link, deadline))
                except NetworkError as error:
                    yield CheckResult("link", "failed", f"{label}: {error}")
                    continue
                links_by_host[address.host] = link
                worker_links += [link] if address in server.workers else []
                figures = f"round trip {1e3 * link.round_trip_seconds:.1f} ms"
                if host_link is None:
                    figures += f", up {link.upload_bytes_per_second * 8e-6:,.0f} Mbit/s"
                    figures += f", down {link.download_bytes_per_second * 8e-6:,.0f} Mbit/s"
                path = router.find_path(address)
                yield CheckResult("link", "ok", f"{label} at {path}: {figures}")
            if worker_links and server.name != self._identity.name:
                columns = zip(*map(astuple, worker_links), strict=True)
                self._links[server.name] = LinkMeasurement(*map(statistics.median, columns))

    async def _probe_link(
        self, server: Server, address: Address, host_link: LinkMeasurement | None, deadline: float
    ) -> LinkMeasurement:
        """Retry an unreachable address until the monotonic time `deadline`."""
        endpoint = self._create_endpoint()
        try:
            while True:
                try:
                    return await endpoint.probe(address, server.name, host_link)
                except NetworkError as error:
                    if isinstance(error, PeerRefused | ProxyRefused) or time.monotonic() > deadline:
                        raise
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        finally:
            await endpoint.close()

    @cached_property
    def _has_begun_at_servers(self) -> bool:
        """Whether a coordinator has the run's setup, which an empty state directory cannot show.

        After a rewind to the empty chain, a coordinator may still have the abandoned setup.
        """
        run = self._consortium.run
        is_restarted = run.rewind_count > 0 and run.get_rewind_hash() == EMPTY_CHAIN_HASH
        return not (self._options.is_offline or is_restarted) and uvloop.run(self._query_servers())

    async def _query_servers(self) -> bool:
        """Retry for `wait_seconds` while no coordinator has answered or refused."""
        endpoint, deadline = self._create_endpoint(), time.monotonic() + self._options.wait_seconds
        has_answer = False
        try:
            while True:
                for server in self._consortium.servers:
                    for address in filter(None, [server.address, server.standby]):
                        try:
                            if await endpoint.query_run_start(address, server.name):
                                return True
                            has_answer = True
                        except NetworkError as error:
                            has_answer |= isinstance(error, PeerRefused | ProxyRefused)
                if has_answer or time.monotonic() > deadline:
                    return False
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        finally:
            await endpoint.close()

    def _create_endpoint(self) -> Endpoint:
        return Endpoint(
            self._identity,
            self._consortium,
            self._job_hash,
            Message,
            lambda reason: None,
            self._module_fingerprint,
        )

    def _check_speed(self) -> Iterator[CheckResult]:
        options = self._options
        if options.is_offline:
            yield CheckResult("speed", "skipped", "--offline")
            return
        own_measurement = PartyMeasurement(
            party=self._identity.name,
            job_hash=self._job_hash.hex(),
            row_count=self._row_count,
            links=self._links,
        )
        if options.save_path is not None:
            write_measurement(options.save_path, own_measurement)
        measurements = [
            read_measurement(path, self._job_hash, self._consortium)
            for path in options.measurement_paths
        ]
        by_party = {item.party: item for item in (*measurements, own_measurement)}
        model = SplitModel(self._job, len(self._consortium.helper.workers))
        predictor = StepPredictor(model, self._consortium, by_party, options.total_row_count)
        estimate, bound = predictor.estimate_step(), predictor.compute_bound()
        message = (
            f"about {60 / estimate.seconds:,.0f} steps per minute "
            f"({format_duration(self._job.training.steps * estimate.seconds)} in all) and at most "
            f"{60 / bound.seconds:,.0f}, limited by the {estimate.resource} of {estimate.party}; "
            "this assumes that no processor is saturated"
        )
        if unknown_count := 2 + len(self._consortium.silos) - len(by_party):
            message += f", and {unknown_count} other parties may be slower (see --with)"
        yield CheckResult("speed", "ok", message)


def _run_check(
    name: str, check: Callable[[], str | Iterator[CheckResult]]
) -> Iterator[CheckResult]:
    try:
        outcome = check()
        yield from [CheckResult(name, "ok", outcome)] if isinstance(outcome, str) else outcome
    except DuotrainError as error:
        yield CheckResult(name, "failed", str(error))


def _measure_fsync_seconds(directory: Path) -> float:
    durations = []
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(FSYNC_SAMPLE_COUNT):
            file.write(bytes(4096))
            start_time = time.perf_counter()
            os.fsync(file.fileno())
            durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)
