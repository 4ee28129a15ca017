"""Emulates the links between organizations on one Linux machine. It needs root and iproute2.

Each party has a network namespace with one TUN device. A thread carries each packet through the
sender's uplink, both parties' delays and the receiver's downlink, so the kernel needs no netem.
"""

import contextlib
import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from source_tree import parse_retransmission_count

# From linux/if_tun.h.
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
MAX_PACKET_BYTES = 65535
NETWORK_PREFIX = bytes([10, 200])
MAX_WAIT_SECONDS = 0.05


@dataclass
class LinkSettings:
    """One party's access link. A round trip takes twice the sum of two parties' delay_ms."""

    delay_ms: float
    up_mbit: float = float("inf")
    down_mbit: float = float("inf")
    queue_ms: float = 50.0
    """A packet is dropped if it would wait longer than this for its direction of the link."""
    loss_percent: float = 0.0
    """Random loss in each direction."""
    stall_percent: float = 0.0
    """The share of the time in which the party's packets are held, as by a busy hypervisor."""
    stall_ms: float = 10.0
    """The mean of the stalls' exponentially distributed durations."""


@dataclass
class LinkQueue:
    idle_time: float = 0.0
    drop_count: int = 0
    stall_span: tuple[float, float] = (0.0, 0.0)
    trace: list | None = None
    """If it is a list, it gets the arrival, start and end time and the size of each packet."""

    def add_packet(self, arrival_time, size_bytes, rate_mbit, settings, generator):
        """Return the time at which the packet has left the queue, or None if it is dropped."""
        is_full = self.idle_time - arrival_time > settings.queue_ms / 1e3
        if is_full or generator.random() < settings.loss_percent / 100:
            self.drop_count += 1
            return None
        start_time = max(self.idle_time, arrival_time)
        self.idle_time = start_time + 8 * size_bytes / (1e6 * rate_mbit)
        if self.trace is not None:
            self.trace.append((arrival_time, start_time, self.idle_time, size_bytes))
        return self.idle_time

    def skip_stall(self, now, settings, generator):
        """Return the first time from `now` on that is not in a stall."""
        share, mean_seconds = settings.stall_percent / 100, settings.stall_ms / 1e3
        while share and self.stall_span[1] < now:
            start_time = max(self.stall_span[1], now - 1)
            start_time += generator.expovariate(share / (1 - share) / mean_seconds)
            self.stall_span = start_time, start_time + generator.expovariate(1 / mean_seconds)
        return self.stall_span[1] if self.stall_span[0] <= now < self.stall_span[1] else now


@dataclass
class Party:
    """`settings` may be replaced while packets flow."""

    index: int
    settings: LinkSettings
    descriptor: int = -1
    uplink: LinkQueue = field(default_factory=LinkQueue)
    downlink: LinkQueue = field(default_factory=LinkQueue)

    @property
    def namespace(self):
        """This is also the device's name, which may have 15 characters."""
        return f"duo{os.getpid()}-{self.index}"

    @property
    def command_prefix(self):
        return "ip", "netns", "exec", self.namespace

    def get_host(self, machine_index=0):
        return ".".join(map(str, (*NETWORK_PREFIX, self.index, 1 + machine_index)))

    def read_retransmission_count(self):
        command = *self.command_prefix, "cat", "/proc/net/snmp"
        return parse_retransmission_count(subprocess.check_output(command, text=True))


class EmulatedNetwork:
    """A party's machines share its link, and reach each other over loopback."""

    def __init__(self, settings_by_name):
        self.parties = {
            name: Party(index, settings)
            for index, (name, settings) in enumerate(settings_by_name.items())
        }
        self.lateness_samples = []
        """The seconds by which each delivery missed its time. Large ones distort the result."""
        self._events = []
        self._sequence_numbers = itertools.count()
        self._random = random.Random(0)
        self._is_stopping = False

    @contextlib.contextmanager
    def connect_parties(self, mtu, congestion_control, machine_count):
        """Create the namespaces, forward packets within the context, and remove them after it."""
        with contextlib.ExitStack() as cleanup:
            for party in self.parties.values():
                _create_namespace(party, cleanup, mtu, congestion_control, machine_count)
            forwarding = cleanup.enter_context(ThreadPoolExecutor(1)).submit(self._forward_packets)
            try:
                yield
            finally:
                self._is_stopping = True
                forwarding.result()

    def _forward_packets(self):
        with contextlib.suppress(PermissionError):  # On Linux, this affects only this thread.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        senders = {party.descriptor: party for party in self.parties.values()}
        receivers = {NETWORK_PREFIX + bytes([party.index]): party for party in senders.values()}
        while not self._is_stopping:
            timeout = self._events[0][0] - time.monotonic() if self._events else MAX_WAIT_SECONDS
            for descriptor in select.select(senders, [], [], max(0, timeout))[0]:
                packet = os.read(descriptor, MAX_PACKET_BYTES)
                # Bytes 16 to 19 of an IPv4 header are the destination address.
                if packet[0] >> 4 == 4 and (receiver := receivers.get(packet[16:19])):
                    self._enter_uplink(senders[descriptor], receiver, packet)
            while self._events and self._events[0][0] <= time.monotonic():
                due_time, _, handle_packet, *arguments = heapq.heappop(self._events)
                handle_packet(due_time, *arguments)

    def _enter_uplink(self, sender, receiver, packet):
        link = sender.settings
        arguments = len(packet), link.up_mbit, link, self._random
        if end_time := sender.uplink.add_packet(time.monotonic(), *arguments):
            end_time = sender.uplink.skip_stall(end_time, link, self._random)
            arrival_time = end_time + (link.delay_ms + receiver.settings.delay_ms) / 1e3
            self._schedule_event(arrival_time, self._enter_downlink, receiver, packet)

    def _enter_downlink(self, arrival_time, receiver, packet):
        arguments = len(packet), receiver.settings.down_mbit, receiver.settings, self._random
        if end_time := receiver.downlink.add_packet(arrival_time, *arguments):
            end_time = receiver.downlink.skip_stall(end_time, receiver.settings, self._random)
            self._schedule_event(end_time, self._deliver_packet, receiver, packet)

    def _deliver_packet(self, due_time, receiver, packet):
        self.lateness_samples.append(time.monotonic() - due_time)
        os.write(receiver.descriptor, packet)

    def _schedule_event(self, due_time, *call):
        heapq.heappush(self._events, (due_time, next(self._sequence_numbers), *call))


def _create_namespace(party, cleanup, mtu, congestion_control, machine_count):
    name = party.namespace
    subprocess.run(["ip", "netns", "add", name], check=True)
    cleanup.callback(subprocess.run, ["ip", "netns", "delete", name])
    party.descriptor = os.open("/dev/net/tun", os.O_RDWR)
    cleanup.callback(os.close, party.descriptor)
    fcntl.ioctl(
        party.descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI)
    )
    subprocess.run(["ip", "link", "set", name, "netns", name], check=True)
    commands = [
        "link set lo up",
        f"link set {name} mtu {mtu} txqueuelen 10000 up",
        *(f"address add {party.get_host(index)}/32 dev {name}" for index in range(machine_count)),
        f"route add default dev {name} congctl {congestion_control}",
    ]
    subprocess.run(
        ["ip", "-n", name, "-batch", "-"], input="\n".join(commands), text=True, check=True
    )
    # Nodes choose their timeouts by whether a socket starts with BBR. A namespace's default must
    # be in net.ipv4.tcp_allowed_congestion_control, which always has reno.
    default = "bbr" if congestion_control == "bbr" else "reno"
    setting = f"net.ipv4.tcp_congestion_control={default}"
    subprocess.run([*party.command_prefix, "sysctl", "-qw", setting], check=True)
