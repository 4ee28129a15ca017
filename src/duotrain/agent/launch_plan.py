"""Writes a run's input files, and builds the node commands that this machine runs for it."""

import contextlib
import hashlib
import time
from pathlib import Path

from msgspec.structs import replace

from duotrain.agent.assessment import Assessment
from duotrain.agent.run_files import Launch, NodeCommand, RunFiles, get_run_files, write_json_file
from duotrain.agent.runs import Run
from duotrain.agent.settings import Settings
from duotrain.agent.slots import (
    COORDINATOR,
    SILO,
    STANDBY,
    get_layout,
    get_node_addresses,
    get_slot_server,
    list_node_groups,
    select_layout,
)
from duotrain.config.consortium import (
    Address,
    Consortium,
    Server,
    Silo,
    load_consortium,
    write_consortium,
)
from duotrain.errors import ConfigError, DuotrainError
from duotrain.net.identities.identity import DEFAULT_VALIDITY
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory, open_replacement
from duotrain.system.resources import read_memory_limits
from duotrain.verification.result import (
    VERIFY_OPTION,
    get_verification_directory,
    request_repetition,
)

CACHE_DIRECTORY_NAME = "cache"
AMENDED_LINGER_SECONDS = 60
"""The coordinators of an amended run may only have to serve a silo that starts after them."""
FETCH_LINGER_SECONDS = 3600
"""A fetch ends earlier, once every bank has reported. A silo first has to read its table."""


class ChangedModelError(DuotrainError):
    """The file of a run's starting model has changed since its assessment."""


def write_run_consortium(settings: Settings, run: Run, job_run: Run, slot: int) -> Consortium:
    """Write and return the run's parties, with this agent's current certificates and addresses.

    Within a revision, the run keeps the workers and standbys of its assignment, and any bank that
    has left the agent's file. Every other party has its current certificates, so a dropped one is
    refused. Raise ConfigError if neither the agent's file nor the run's has one of its processes.
    """
    files = get_run_files(settings.options.state_directory, run.id)
    previous = read_started_consortium(files, run)
    layout = (run.assignment and run.assignment.layout) or get_layout(
        previous or settings.consortium
    )
    silos = {
        silo.name: silo for each in (previous, settings.consortium) if each for silo in each.silos
    }
    silos |= {name: _create_departed_silo(name) for name in run.current_proposal.departed_silos}
    current_servers = [get_slot_server(server, slot) for server in settings.consortium.servers]
    names = [server.name for server in current_servers]
    is_current = names == [run.submission.orchestrator, run.submission.helper]
    servers = select_layout(current_servers, layout) if is_current else None
    if servers is None and previous:
        certificates = settings.certificates
        previous_servers = [
            replace(each, certificates=tuple(certificates.get(each.name, each.certificates)))
            for each in previous.servers
        ]
        servers = select_layout(previous_servers, layout)
    if servers is None:
        raise ConfigError(
            f"the run has {layout.worker_count} worker(s) per server and "
            f"{sum(layout.has_standbys)} standby(s), and {settings.options.consortium_path} lacks "
            "one of them; install the orchestrator's file, or amend the run"
        )
    run_silos = tuple(silo for name, silo in silos.items() if name in run.submission.silos)
    consortium = Consortium(servers[0], servers[1], run_silos, job_run.table)
    write_consortium(files.consortium_path, consortium)
    return consortium


def _create_departed_silo(name: str) -> Silo:
    """The run keeps the bank's name. Nobody has the key of this certificate, so none connects."""
    from duotrain.net.identities.certificates import create_key_and_certificate

    return Silo(name, (create_key_and_certificate(name, DEFAULT_VALIDITY)[1],))


def read_started_consortium(files: RunFiles, run: Run) -> Consortium | None:
    """Return the run's file, if this machine has started nodes for the run's revision."""
    launch = files.read_launch()
    if (launch.revision if launch else files.read_revision()) == run.revision:
        with contextlib.suppress(ConfigError):
            return load_consortium(files.consortium_path)
    return None


def write_run_inputs(settings: Settings, run: Run, job: str, assessment: Assessment) -> None:
    """Write the job file last, because it marks a run that has begun on this machine."""
    state_directory, verified_id = settings.options.state_directory, run.submission.verified_run_id
    files = get_run_files(state_directory, run.id)
    _add_silo_inputs(settings, get_run_files(state_directory, verified_id or run.id), assessment)
    if verified_id and not files.job_path.exists():  # An earlier verification's result would stand.
        request_repetition(get_run_files(state_directory, verified_id).path / SILO)
    write_json_file(files.revision_path, run.revision)
    with open_replacement(files.job_path) as file:
        file.write(job.encode())


def _add_silo_inputs(settings: Settings, files: RunFiles, assessment: Assessment) -> None:
    """The job file is the submitted text. Its warm-start file therefore has the digest as name."""
    if warm_start := assessment.warm_start:
        path, content = Path(warm_start.path), b""
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
        if hashlib.sha256(content).hexdigest() != warm_start.file_hash:
            raise ChangedModelError(f"{path} no longer has the model {warm_start.digest}")
        if path != files.path / warm_start.digest:
            with open_replacement(files.path / warm_start.digest) as file:
                file.write(content)
    if assessment.cache_name:
        relative_path = Path(CACHE_DIRECTORY_NAME, assessment.cache_name)
        create_directory(settings.options.state_directory / relative_path, PRIVATE_DIRECTORY_MODE)
        create_directory(files.path / SILO, PRIVATE_DIRECTORY_MODE)
        if not (link := files.path / SILO / CACHE_DIRECTORY_NAME).exists():
            link.unlink(missing_ok=True)
            link.symlink_to("../../.." / relative_path)


def create_launch(
    settings: Settings, run: Run, job_run: Run, slot: int, consortium: Consortium
) -> Launch:
    """`consortium` is the run's own, from `write_run_consortium`."""
    max_memory_bytes = None
    if settings.policy.max_memory_gb is not None:
        max_memory_bytes = int(settings.policy.max_memory_gb * 1e9)
    elif limits := read_memory_limits():
        max_memory_bytes = limits.total_bytes // settings.policy.max_concurrent_runs
    party, requested_names = consortium.get_party(settings.name)[0], settings.options.node_names
    addresses = get_node_addresses(party) if isinstance(party, Server) else {}
    names = [name for name in addresses or [SILO] if name in requested_names or not requested_names]
    verified_directory = ""
    if run.id != job_run.id:  # A verification run has one node per party.
        job_files = get_run_files(settings.options.state_directory, job_run.id)
        names, verified_directory = names[:1], "" if addresses else str(job_files.path / SILO)
    nodes = tuple(_create_node(settings, run, job_run, name, addresses.get(name)) for name in names)
    if not nodes:
        raise ConfigError("the run began without this machine's nodes; an amendment adds them")
    server_index = int(party is consortium.helper)
    groups = list_node_groups(get_layout(consortium), server_index) if addresses else ()
    return Launch(
        run.revision, slot, max_memory_bytes, nodes, verified_directory, time.time(), groups
    )


def list_consents(settings: Settings, run: Run) -> list[str]:
    """Return the consents that the policy still gives, of those that this party has signed."""
    approved = run.current_proposal.approvals[settings.name].consents
    return [consent for consent in settings.policy.list_consents() if consent in approved]


def _create_node(
    settings: Settings, run: Run, job_run: Run, name: str, address: Address | None
) -> NodeCommand:
    options, policy = settings.options, settings.policy
    files, job_files = (get_run_files(options.state_directory, each.id) for each in (run, job_run))
    directory = job_files.path / name
    values: dict[str, object] = {
        # A silo's job file must be beside the starting model. A server may have lost the run's.
        "job": (job_files if name == SILO else files).job_path,
        "consortium": files.consortium_path,
        "identity": options.identity_directory,
        "state-dir": directory,
    }
    arguments: list[str]
    if name == SILO:
        dataset = policy.datasets[job_run.submission.dataset or ""]
        arguments = [SILO, *list_consents(settings, run)]
        values |= {"data": dataset.data, "validation": dataset.validation}
        values |= {"replica": options.replica, "max-upload-mbit": policy.max_upload_mbit}
        values["linger"] = FETCH_LINGER_SECONDS if run.is_fetching else None
    elif name in (COORDINATOR, STANDBY):
        arguments = [settings.role]
        values["replica"] = 1 if name == STANDBY else None
        if run.revision:
            values["linger"] = FETCH_LINGER_SECONDS if run.is_fetching else AMENDED_LINGER_SECONDS
    else:
        arguments = ["worker"]
        values["index"] = name.removeprefix("worker-")
    if options.listen_host and address:
        values["bind"] = Address(options.listen_host, address.port)
    if run.id != job_run.id:
        arguments.append(VERIFY_OPTION)
        directory = get_verification_directory(directory)
    for key, value in values.items():
        arguments += [f"--{key}", str(value)] * (value is not None)
    return NodeCommand(name, str(directory), tuple(arguments))
