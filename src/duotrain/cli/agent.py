"""The long-lived commands: `agent`, and `local-agents`, which starts one for every party."""

import asyncio
import logging
import signal
import threading
from pathlib import Path
from typing import Annotated

from typer import Option

from duotrain.agent.service import run_agent
from duotrain.agent.settings import AgentOptions
from duotrain.cli.parameters import (
    DEFAULT_CONSORTIUM,
    ConsortiumOption,
    DataDirectoryOption,
    IdentityOption,
    RunDirectoryOption,
)
from duotrain.config.consortium import MAX_REPLICA_COUNT
from duotrain.system.resources import disable_core_dumps

POLL_INTERVAL_SECONDS = 0.1


def start_agent(
    *,
    identity: IdentityOption,
    state_directory: Annotated[
        Path, Option("--state-dir", help="The directory for the audit log and every run's state.")
    ],
    policy: Annotated[Path, Option("--policy", help="This party's policy file.")],
    consortium: ConsortiumOption = DEFAULT_CONSORTIUM,
    node_names: Annotated[
        list[str] | None,
        Option(
            "--node",
            metavar="NAME",
            help="A server's node that this machine runs: coordinator, standby or worker-N. "
            "Repeatable. Default: all.",
        ),
    ] = None,
    replica: Annotated[
        int,
        Option("--replica", min=0, max=MAX_REPLICA_COUNT - 1, help="This bank's replica index."),
    ] = 0,
    listen_host: Annotated[
        str | None,
        Option(
            "--listen-host",
            metavar="HOST",
            help="Where a server's agent and nodes listen. Default: as in the consortium file.",
        ),
    ] = None,
) -> None:
    """Run a party's agent, which approves submitted runs by its policy and starts their nodes."""
    paths = (path.absolute() for path in (identity, state_directory, policy, consortium))
    identity, state_directory, policy, consortium = paths
    options = AgentOptions(
        identity, state_directory, policy, consortium, node_names or (), replica, listen_host
    )
    disable_core_dumps()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    async def run_until_signal() -> None:
        task = asyncio.create_task(run_agent(options))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    asyncio.run(run_until_signal())


def start_local_agents(
    data_directory: DataDirectoryOption,
    run_directory: RunDirectoryOption,
    worker_count: Annotated[int, Option("--workers", min=1, max=64, help="Per server.")] = 1,
) -> None:
    """Start an agent for every party on this machine, to try `submit`. Ctrl-C stops them."""
    from duotrain.agent.local import DATASET_NAME, create_local_agents, reserve_slot_addresses
    from duotrain.agent.run_list import RUN_LIST_FILE_NAME
    from duotrain.launcher.run_directory import AGENTS_DIRECTORY_NAME, RunDirectory
    from duotrain.launcher.supervisor import Supervisor

    run, stop_event = RunDirectory(run_directory.absolute()), threading.Event()
    run.check_ownership([run.path / AGENTS_DIRECTORY_NAME])
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stop_event.set())
    with (
        run.acquire_lock() as lock_descriptor,
        reserve_slot_addresses(2 * (2 + worker_count)) as addresses,
    ):
        nodes = create_local_agents(run, data_directory, addresses)
        supervisor, bank, is_ready = Supervisor(nodes, run.processes_path), nodes[2], False
        with supervisor.manage_processes(lock_descriptor):
            while not stop_event.wait(POLL_INTERVAL_SECONDS):
                supervisor.poll_nodes()
                paths = (node.state_directory / RUN_LIST_FILE_NAME for node in nodes)
                if not is_ready and (is_ready := all(map(Path.exists, paths))):
                    print(
                        f"{len(nodes)} agents are running. In another terminal, try:\n"
                        f"  duotrain submit JOB --dataset {DATASET_NAME} --consortium "
                        f"{run.consortium_path} --identity "
                        f"{run.get_identity_directory(bank.party_name)}\n"
                        f"  duotrain runs --state-dir {bank.state_directory}",
                        flush=True,
                    )
