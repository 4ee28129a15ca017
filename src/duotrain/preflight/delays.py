"""Converts bytes, rounds and processor time to the delays that they cause at one party."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from duotrain.preflight.measurements import PartyMeasurement

TLS_BYTES_PER_SECOND = 1e9


class Resource(NamedTuple):
    party: str
    name: str


@dataclass(frozen=True)
class Delay:
    """A duration, divided among the resources that cause it. `+` is sequential composition."""

    seconds_by_resource: dict[Resource, float] = field(default_factory=dict)

    @property
    def seconds(self) -> float:
        return sum(self.seconds_by_resource.values())

    def __add__(self, other: "Delay") -> "Delay":
        total = dict(self.seconds_by_resource)
        for resource, seconds in other.seconds_by_resource.items():
            total[resource] = total.get(resource, 0.0) + seconds
        return Delay(total)

    def __mul__(self, factor: float) -> "Delay":
        return Delay({key: factor * seconds for key, seconds in self.seconds_by_resource.items()})

    def get_largest_resource(self) -> Resource:
        return max(self.seconds_by_resource, key=self.seconds_by_resource.__getitem__)


def combine_parallel(*delays: Delay) -> Delay:
    return max(delays, key=lambda delay: delay.seconds)


def combine_pipelined(stages: Iterable[Delay], item_count: int) -> Delay:
    """The slowest stage processes all `item_count` equal items, and each other stage adds one."""
    *other_stages, slowest_stage = sorted(stages, key=lambda delay: delay.seconds)
    return slowest_stage + sum(other_stages, Delay()) * (1 / item_count)


class PartyDelays:
    """A party without a measurement has the processor and disk of `own`, and an unlimited link.

    Each of a party's machines is assumed to have the measured cores and the measured link.
    """

    def __init__(
        self,
        name: str,
        measurement: PartyMeasurement | None,
        own: PartyMeasurement,
        *,
        is_server: bool,
        process_count: int,
        host_count: int = 1,
    ) -> None:
        self._name = name
        self._machine = measurement or own
        self._links = list(measurement.links.values()) if measurement else []
        self._link_names = ("link", "link") if is_server else ("uplink", "downlink")
        self._relative_speed = self._machine.products_per_second / own.products_per_second
        self._process_count = min(process_count, host_count * self._machine.core_count)
        self._host_count = host_count

    def estimate_processing(self, seconds: float, byte_count: float, task_count: int) -> Delay:
        """`seconds` is for one core of `own`. `byte_count` passes through TLS."""
        seconds += byte_count / TLS_BYTES_PER_SECOND
        process_count = min(self._process_count, task_count)
        return self._create_delay("processor", seconds / self._relative_speed / process_count)

    def estimate_upload(self, byte_count: float, task_count: int = 1) -> Delay:
        rates = [link.upload_bytes_per_second for link in self._links]
        return self._estimate_transfer(self._link_names[0], byte_count, rates, task_count)

    def estimate_download(self, byte_count: float, task_count: int = 1) -> Delay:
        rates = [link.download_bytes_per_second for link in self._links]
        return self._estimate_transfer(self._link_names[1], byte_count, rates, task_count)

    def estimate_latency(self, round_trip_count: float) -> Delay:
        seconds = max((link.round_trip_seconds for link in self._links), default=0.0)
        return self._create_delay("latency", round_trip_count * seconds)

    def estimate_fsyncs(self, fsync_count: int) -> Delay:
        return self._create_delay("disk", fsync_count * self._machine.fsync_seconds)

    def _estimate_transfer(
        self, resource_name: str, byte_count: float, rates: list[float], task_count: int
    ) -> Delay:
        """Each task runs on one machine, so `task_count` limits how many links carry the bytes."""
        if not rates:
            return Delay()
        link_count = min(self._host_count, task_count)
        return self._create_delay(resource_name, byte_count / min(rates) / link_count)

    def _create_delay(self, resource_name: str, seconds: float) -> Delay:
        return Delay({Resource(self._name, resource_name): seconds})
