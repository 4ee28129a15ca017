"""A bound on the step rate and an estimate of it, from a step's cost and the measured links.

A step takes at least as long as any one link needs for its bytes, and as any one party's round
trips. The estimate also adds up the transfers and round trips that a silo does one after another.
See journal/speed-prediction.md.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from duotrain.config.consortium import Consortium
from duotrain.errors import ConfigError
from duotrain.net.probe import LinkMeasurement
from duotrain.preflight.measurements import PartyMeasurement
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.passes import get_row_pass
from duotrain.training.step_cost import count_term_bytes, measure_parameter_cost, measure_row_cost

OVERHEAD_FACTOR = 1.25
"""A measured step on separate machines, relative to its links' time: computation and jitter."""


class StepBound(NamedTuple):
    """The least duration of a step that one resource of one party allows."""

    seconds: float
    party: str
    resource: str


class StepPredictor:
    """Predicts a step of secure mode from the parties that have a measurement."""

    def __init__(
        self,
        model: SplitModel,
        consortium: Consortium,
        measurements: Mapping[str, PartyMeasurement],
        total_row_count: int | None,
    ) -> None:
        self._model = model
        self._row, self._parameter = measure_row_cost(model), measure_parameter_cost(model)
        shares = _estimate_row_shares(consortium, measurements, total_row_count)
        batch_size = model.job.training.batch_size
        self._row_counts = {name: batch_size * share for name, share in shares.items()}
        self._sum_bytes = WORD_BYTES * model.silo_sum_size
        self._term_bytes = count_term_bytes(model)
        self._host_counts = {
            server.name: len({worker.host for worker in server.workers})
            for server in consortium.servers
        }
        links = {name: _combine_links(item) for name, item in measurements.items()}
        self._server_links = {name: links[name] for name in links if name in self._host_counts}
        self._silo_links = {name: links[name] for name in links if name in shares}

    def compute_bound(self) -> StepBound:
        """Return the tightest limit that no schedule can exceed."""
        return max([*self._iterate_server_bounds(), *self._iterate_silo_bounds()])

    def estimate_step(self) -> StepBound:
        """Return the expected duration, provided that no processor or disk is saturated."""
        chains = [] if self._model.is_streamed else map(self._compute_chain, self._silo_links)
        longest = max([self.compute_bound(), *chains])
        return longest._replace(seconds=OVERHEAD_FACTOR * longest.seconds)

    def _iterate_server_bounds(self) -> Iterator[StepBound]:
        """A server receives half of all uploads and of all peer bytes."""
        row, parameter = self._row, self._parameter
        byte_count = (
            self._model.job.training.batch_size * (row.upload_bytes + row.peer_bytes)
            + self._model.server.layout.size * (parameter.upload_bytes + parameter.peer_bytes)
            + sum(map(self._get_participation, self._row_counts)) * self._term_bytes
        ) / 2
        # In a round, both servers send at once. Without server layers, only the sum has one.
        round_trip_count = max(1, row.round_count + parameter.round_count) / 2
        for name, link in self._server_links.items():
            rate = self._host_counts[name] * link.download_bytes_per_second
            yield StepBound(byte_count / rate, name, "link")
            yield StepBound(round_trip_count * link.round_trip_seconds, name, "latency")

    def _iterate_silo_bounds(self) -> Iterator[StepBound]:
        for name, link in self._silo_links.items():
            row_count, participation = self._row_counts[name], self._get_participation(name)
            upload_bytes = row_count * self._row.upload_bytes + participation * self._term_bytes
            download_bytes = row_count * self._row.download_bytes + self._sum_bytes
            yield StepBound(upload_bytes / link.upload_bytes_per_second, name, "uplink")
            yield StepBound(download_bytes / link.download_bytes_per_second, name, "downlink")
            if not self._model.is_streamed:  # Otherwise, no step waits for a silo's round trip.
                round_trip_count = participation * (self._count_reveals() + bool(self._sum_bytes))
                yield StepBound(round_trip_count * link.round_trip_seconds, name, "latency")

    def _compute_chain(self, name: str) -> StepBound:
        """The silo's rows go up and come back. Its term and the sum then overlap the update."""
        link, row_count = self._silo_links[name], self._row_counts[name]
        round_trips = (item.round_trip_seconds for item in self._server_links.values())
        round_seconds = min(round_trips, default=0.0) / 2
        rate = min(link.upload_bytes_per_second, link.download_bytes_per_second)
        row_seconds = (
            self._count_reveals() * link.round_trip_seconds
            + self._row.round_count * round_seconds
            + row_count * self._row.download_bytes / rate
        )
        sum_seconds = bool(self._sum_bytes) * link.round_trip_seconds + self._sum_bytes / rate
        seconds = row_seconds + max(sum_seconds, self._parameter.round_count * round_seconds)
        return StepBound(self._get_participation(name) * seconds, name, "link and latency")

    def _count_reveals(self) -> int:
        return get_row_pass(self._model, "step").reveal_count * self._model.has_server_layers

    def _get_participation(self, name: str) -> float:
        """A tiny silo takes part in only some of the steps."""
        return min(1.0, self._row_counts[name])


def _combine_links(measurement: PartyMeasurement) -> LinkMeasurement:
    """Return the party's best figures over its links."""
    links = measurement.links.values()
    return LinkMeasurement(
        min(link.round_trip_seconds for link in links),
        max(link.upload_bytes_per_second for link in links),
        max(link.download_bytes_per_second for link in links),
    )


def _estimate_row_shares(
    consortium: Consortium,
    measurements: Mapping[str, PartyMeasurement],
    total_row_count: int | None,
) -> dict[str, float]:
    """Silos without a measurement share the remaining rows, or have the mean size."""
    names = [silo.name for silo in consortium.silos]
    known = {name: item.row_count for name, item in measurements.items() if item.row_count}
    known_total = sum(known.values())
    if total_row_count is None:
        default_size = known_total // max(1, len(known))
    elif total_row_count >= known_total:
        default_size = (total_row_count - known_total) // max(1, len(names) - len(known))
    else:
        raise ConfigError(
            f"--total-rows is {total_row_count}, but the measured silos have {known_total} "
            "rows; pass the total over all silos"
        )
    sizes = {name: known.get(name, max(1, default_size)) for name in names}
    total_size = sum(sizes.values())
    return {name: size / total_size for name, size in sizes.items()}
