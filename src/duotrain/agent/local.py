"""`duotrain local-agents`: sets up a consortium on loopback, and runs every party's agent."""

import contextlib
import random
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import tomli_w

from duotrain.agent.policy import Policy, load_policy
from duotrain.agent.run_files import RUNS_DIRECTORY_NAME, RunFiles, read_json_file
from duotrain.agent.run_list import RUN_LIST_FILE_NAME, RunList
from duotrain.agent.runner import PYTHON_COMMAND
from duotrain.agent.slots import SLOT_PORT_STRIDE, get_slot_address
from duotrain.commit.record import SERVER_NAMES
from duotrain.config.consortium import Address, Consortium, Server, Silo, write_consortium
from duotrain.data.sources.files import find_silo_files, find_validation_file
from duotrain.errors import ConfigError
from duotrain.launcher.ports import LOOPBACK_HOST, reserve_port
from duotrain.launcher.run_directory import AGENTS_DIRECTORY_NAME, RunDirectory
from duotrain.launcher.supervisor import Node
from duotrain.net.identities.identity import generate_identity, has_identity, load_identity
from duotrain.storage.output_file import replace_file

DATASET_NAME = "local"
_PORT_RANGE = range(10_000, 28_000)
"""Every slot's ports stay below those that Linux assigns to outgoing connections."""
_MAX_PORT_ATTEMPTS = 100


@contextlib.contextmanager
def reserve_slot_addresses(count: int) -> Iterator[list[Address]]:
    """Yield `count` loopback addresses whose ports are free in each slot of the default policy."""
    for _ in range(_MAX_PORT_ATTEMPTS):
        first_port = random.SystemRandom().choice(_PORT_RANGE)
        ports = range(first_port, first_port + min(count, SLOT_PORT_STRIDE))
        addresses = [Address(LOOPBACK_HOST, port) for port in ports]
        with contextlib.ExitStack() as reservations:
            try:
                for slot in range(Policy().max_concurrent_runs):
                    for address in addresses:
                        reservations.enter_context(
                            reserve_port(get_slot_address(address, slot).port)
                        )
            except OSError:
                continue
            yield addresses
            return
    raise ConfigError(f"found no {count} free loopback ports; stop other consortia on this machine")


def create_local_agents(
    run: RunDirectory, data_directory: Path, addresses: list[Address]
) -> list[Node]:
    """Write the consortium file, the policies and any missing identity, and return the agents.

    `addresses` alternates between the servers: their agents, coordinators and then workers.
    """
    if (run.path / SERVER_NAMES[0]).exists():
        raise ConfigError(f"{run.path} belongs to `duotrain local`; pass another --run-dir")
    silo_files = find_silo_files(data_directory, is_new_run=True)
    names, certificates, nodes, policies = [*SERVER_NAMES, *silo_files], {}, [], {}
    for name in names:
        identity_directory = run.get_identity_directory(name)
        if not has_identity(identity_directory):
            generate_identity(name, identity_directory)
        certificates[name] = (load_identity(identity_directory).certificate,)
        policy: dict[str, Any] = {"approval": "automatic", "submitters": names}
        if name in silo_files:  # The operator of a local consortium holds every bank's file.
            dataset = {"data": str(silo_files[name].absolute())}
            if path := find_validation_file(data_directory.absolute(), name, is_new_run=True):
                dataset["validation"] = str(path)
            policy |= {"allow_gradient_sharing": True, "datasets": {DATASET_NAME: dataset}}
        directory = run.path / AGENTS_DIRECTORY_NAME / name
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        policy_path = directory / "policy.toml"
        if (updated_policy := _update_policy(policy_path, policy)) is not None:
            policies[policy_path] = updated_policy
        options = {
            "identity": identity_directory,
            "state-dir": directory,
            "policy": policy_path,
            "consortium": run.consortium_path,
        }
        arguments = (f"--{key}={value}" for key, value in options.items())
        nodes.append(Node(name, directory, [*PYTHON_COMMAND, "duotrain", "agent", *arguments]))
    for policy_path, policy in policies.items():
        replace_file(policy_path, tomli_w.dumps(policy).encode())
    for node in nodes:
        (node.state_directory / RUN_LIST_FILE_NAME).unlink(missing_ok=True)
        for files in map(RunFiles, node.state_directory.glob(f"{RUNS_DIRECTORY_NAME}/*")):
            if files.has_runner():  # It has outlived a killed agent, and has the earlier ports.
                files.request_stop()
    orchestrator, helper = (
        Server(name, own[1], tuple(own[2:]), certificates[name], agent=own[0])
        for name, own in zip(SERVER_NAMES, (addresses[::2], addresses[1::2]), strict=True)
    )
    silos = tuple(Silo(name, certificates[name]) for name in silo_files)
    write_consortium(run.consortium_path, Consortium(orchestrator, helper, silos))
    return nodes


def _update_policy(path: Path, default: dict[str, Any]) -> dict[str, Any] | None:
    """Return the policy to write, or None. An existing one gets only the files of `default`."""
    if not path.exists():
        return default
    if (files := default.get("datasets", {}).get(DATASET_NAME)) is None:
        return None
    dataset = load_policy(path).datasets.get(DATASET_NAME)
    if dataset and (dataset.data, dataset.validation) == (files["data"], files.get("validation")):
        return None
    run_list = read_json_file(path.parent / RUN_LIST_FILE_NAME, RunList)
    for run in run_list.runs if run_list else ():
        if run.is_open and run.dataset == DATASET_NAME and dataset and Path(dataset.data).exists():
            raise ConfigError(
                f"run {run.id[:12]} is {run.state} on {dataset.data}, and --data-dir has other "
                "files; pass the earlier --data-dir, and finish or cancel that run first"
            )
    policy = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    columns = {"columns": dataset.columns} if dataset and dataset.columns is not None else {}
    policy.setdefault("datasets", {})[DATASET_NAME] = files | columns
    return policy
