"""Writes a run's input files, and builds the node commands that this machine runs for it."""

from pathlib import Path

from duotrain.agent.assessment import Assessment
from duotrain.agent.run_files import Launch, NodeCommand, RunFiles, get_run_files
from duotrain.agent.runs import Run
from duotrain.agent.settings import Settings
from duotrain.agent.slots import (
    COORDINATOR,
    SILO,
    STANDBY,
    get_node_addresses,
    get_slot_address,
    get_slot_server,
)
from duotrain.config.consortium import Address, Consortium, Server, write_consortium
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory, open_replacement
from duotrain.system.resources import read_memory_limits
from duotrain.verification.result import VERIFY_OPTION, get_verification_directory, remove_result

CACHE_DIRECTORY_NAME = "cache"
AMENDED_LINGER_SECONDS = 60
"""The coordinators of an amended run may only have to serve a silo that starts after them."""


def write_run_consortium(settings: Settings, run: Run, job_run: Run, slot: int) -> None:
    """Write the run's parties with this agent's current certificates and addresses."""
    consortium = settings.consortium
    orchestrator, helper = (get_slot_server(server, slot) for server in consortium.servers)
    silos = tuple(silo for silo in consortium.silos if silo.name in run.submission.silos)
    path = get_run_files(settings.options.state_directory, run.id).consortium_path
    write_consortium(path, Consortium(orchestrator, helper, silos, job_run.table))


def write_run_inputs(settings: Settings, run: Run, job: str, assessment: Assessment) -> None:
    """Write the job file last, because it marks a run that has begun on this machine."""
    files = get_run_files(settings.options.state_directory, run.id)
    if (verified_id := run.submission.verified_run_id) is None:
        _add_silo_inputs(settings, files, assessment)
    elif not files.job_path.exists():  # An earlier verification's result would stand.
        remove_result(get_run_files(settings.options.state_directory, verified_id).path / SILO)
    with open_replacement(files.job_path) as file:
        file.write(job.encode())


def _add_silo_inputs(settings: Settings, files: RunFiles, assessment: Assessment) -> None:
    """The job file is the submitted text. Its warm-start file therefore has the digest as name."""
    if assessment.warm_start and not (path := files.path / assessment.warm_start[0]).exists():
        with open_replacement(path) as file:
            file.write(Path(assessment.warm_start[1]).read_bytes())
    if assessment.cache_name:
        relative_path = Path(CACHE_DIRECTORY_NAME, assessment.cache_name)
        create_directory(settings.options.state_directory / relative_path, PRIVATE_DIRECTORY_MODE)
        create_directory(files.path / SILO, PRIVATE_DIRECTORY_MODE)
        if not (link := files.path / SILO / CACHE_DIRECTORY_NAME).exists():
            link.unlink(missing_ok=True)
            link.symlink_to("../../.." / relative_path)


def create_launch(settings: Settings, run: Run, job_run: Run, slot: int) -> Launch:
    max_memory_bytes = None
    if settings.policy.max_memory_gb is not None:
        max_memory_bytes = int(settings.policy.max_memory_gb * 1e9)
    elif limits := read_memory_limits():
        max_memory_bytes = limits.total_bytes // settings.policy.max_concurrent_runs
    names = list_node_names(settings, run)
    nodes = tuple(_create_node(settings, run, job_run, slot, name) for name in names)
    return Launch(run.revision, slot, max_memory_bytes, nodes)


def list_node_names(settings: Settings, run: Run) -> list[str]:
    """A verification run has one node per party."""
    if run.submission.verified_run_id:
        return settings.node_names[:1] if settings.is_primary else []
    return settings.node_names


def _create_node(settings: Settings, run: Run, job_run: Run, slot: int, name: str) -> NodeCommand:
    options, policy = settings.options, settings.policy
    job_files = get_run_files(options.state_directory, job_run.id)
    directory = job_files.path / name
    values: dict[str, object] = {
        "job": job_files.job_path,
        "consortium": get_run_files(options.state_directory, run.id).consortium_path,
        "identity": options.identity_directory,
        "state-dir": directory,
    }
    arguments: list[str]
    if name == SILO:
        dataset = policy.datasets[job_run.submission.dataset or ""]
        arguments = [SILO, *policy.list_consents()]
        values |= {"data": dataset.data, "validation": dataset.validation}
        values |= {"replica": options.replica, "max-upload-mbit": policy.max_upload_mbit}
    elif name in (COORDINATOR, STANDBY):
        arguments = [settings.role]
        values["replica"] = 1 if name == STANDBY else None
        values["linger"] = AMENDED_LINGER_SECONDS if run.revision else None
    else:
        arguments = ["worker"]
        values["index"] = name.removeprefix("worker-")
    if options.listen_host and isinstance(settings.party, Server):
        port = get_slot_address(get_node_addresses(settings.party)[name], slot).port
        values["bind"] = Address(options.listen_host, port)
    if run.id != job_run.id:
        arguments.append(VERIFY_OPTION)
        directory = get_verification_directory(directory)
    for key, value in values.items():
        arguments += [f"--{key}", str(value)] * (value is not None)
    return NodeCommand(name, str(directory), tuple(arguments))
