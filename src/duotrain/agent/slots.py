"""The addresses of concurrent runs. Each slot has fixed ports, so firewall rules never change."""

from msgspec.structs import replace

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
