"""The addresses of concurrent runs. Each slot has fixed ports, so firewall rules never change."""

from collections.abc import Sequence

from msgspec.structs import replace

from duotrain.agent.statements import Layout
from duotrain.config.consortium import Address, Consortium, Server
from duotrain.errors import ConfigError

SLOT_PORT_STRIDE = 1000
COORDINATOR, STANDBY, SILO = "coordinator", "standby", "silo"


def get_node_addresses(server: Server) -> dict[str, Address]:
    """Return the address of each of the server's nodes, by the name that `agent --node` takes."""
    return {label.replace(" ", "-"): each for label, each in server.get_node_addresses().items()}


def get_slot_address(address: Address, slot: int) -> Address:
    return Address(address.host, address.port + SLOT_PORT_STRIDE * slot)


def get_slot_server(server: Server, slot: int) -> Server:
    """Return `server` with the addresses of the run in `slot`."""
    workers = tuple(get_slot_address(worker, slot) for worker in server.workers)
    standby = server.standby and get_slot_address(server.standby, slot)
    address = get_slot_address(server.address, slot)
    return replace(server, address=address, workers=workers, standby=standby, agent=None)


def get_layout(consortium: Consortium) -> Layout:
    orchestrator, helper = consortium.servers
    return Layout(len(helper.workers), (bool(orchestrator.standby), bool(helper.standby)))


def list_node_groups(layout: Layout, server_index: int) -> tuple[tuple[str, ...], ...]:
    """Return the server's coordinators and its workers. A run needs one node of each group."""
    coordinators = (COORDINATOR, STANDBY) if layout.has_standbys[server_index] else (COORDINATOR,)
    return coordinators, tuple(f"worker-{index}" for index in range(layout.worker_count))


def select_layout(servers: Sequence[Server], layout: Layout) -> list[Server] | None:
    """Return `servers` with only the processes of `layout`, or None if they lack one."""
    selected = []
    for server, has_standby in zip(servers, layout.has_standbys, strict=True):
        if len(server.workers) < layout.worker_count or (has_standby and not server.standby):
            return None
        workers, standby = server.workers[: layout.worker_count], server.standby
        selected.append(replace(server, workers=workers, standby=standby if has_standby else None))
    return selected


def check_slot_addresses(consortium: Consortium, slot_count: int) -> None:
    """Raise ConfigError unless every process of every slot has a valid port of its own."""
    used_addresses = {server.agent for server in consortium.servers}
    used_addresses |= {server.public_address for server in consortium.servers}
    for slot in range(slot_count):
        for server in consortium.servers:
            for listed_address in get_node_addresses(server).values():
                address = get_slot_address(listed_address, slot)
                if address in used_addresses or address.port > 65535:
                    raise ConfigError(
                        f"concurrent run {slot + 1} would use {address} for {listed_address}, "
                        "which is taken or out of range; choose other ports in the consortium "
                        "file, or lower max_concurrent_runs in the policy"
                    )
                used_addresses.add(address)
