"""Hosts as network namespaces, whose router can drop packets silently. It needs root and iproute2.

Unlike link_emulator.py, the kernel forwards the packets, without a delay or a rate limit.
"""

import contextlib
import os
import signal
import subprocess

import psutil

ROUTER_ADDRESS = "10.201.0.254"


def list_hosts(count):
    return [f"10.201.0.{index + 1}" for index in range(count)]


def _get_namespace(host):
    return f"duo{os.getpid()}-{host}"


def get_command_prefix(host):
    return "ip", "netns", "exec", _get_namespace(host)


def _run_ip_commands(host, *lines):
    command = "ip", "-netns", _get_namespace(host), "-batch", "-"
    subprocess.run(command, input="\n".join(lines), text=True, check=True)


@contextlib.contextmanager
def connect_hosts(hosts):
    """Create the namespaces. Afterwards, kill their processes and remove them."""
    with contextlib.ExitStack() as cleanup:
        for host in ROUTER_ADDRESS, *hosts:
            subprocess.run(["ip", "netns", "add", _get_namespace(host)], check=True)
            cleanup.callback(subprocess.run, ["ip", "netns", "delete", _get_namespace(host)])
            cleanup.callback(signal_host, host, signal.SIGKILL)
            _run_ip_commands(host, "link set lo up")
        script = "echo 1 > /proc/sys/net/ipv4/ip_forward"
        subprocess.run([*get_command_prefix(ROUTER_ADDRESS), "sh", "-c", script], check=True)
        for index, host in enumerate(hosts):
            _run_ip_commands(
                ROUTER_ADDRESS,
                f"link add name veth{index} type veth peer name eth0 netns {_get_namespace(host)}",
                f"address add {ROUTER_ADDRESS} peer {host} dev veth{index}",
                f"link set veth{index} up",
            )
            _run_ip_commands(
                host,
                f"address add {host} peer {ROUTER_ADDRESS} dev eth0",
                "link set eth0 up",
                f"route add default via {ROUTER_ADDRESS}",
            )
        yield


@contextlib.contextmanager
def drop_packets(selectors):
    """Drop the packets that match any of the `ip rule` selectors, such as "from HOST"."""
    _run_ip_commands(ROUTER_ADDRESS, *(f"rule add {each} blackhole" for each in selectors))
    try:
        yield
    finally:
        _run_ip_commands(ROUTER_ADDRESS, *(f"rule delete {each} blackhole" for each in selectors))


def signal_host(host, signal_number):
    """Signal every process in the namespace of `host`, including those that start meanwhile."""
    signalled_ids, command = set(), ("ip", "netns", "pids", _get_namespace(host))
    while process_ids := set(map(int, subprocess.check_output(command).split())) - signalled_ids:
        for process_id in process_ids:
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(process_id).send_signal(signal_number)
        signalled_ids |= process_ids
