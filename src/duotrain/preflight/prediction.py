"""A model of the time of one step, from the step's cost and the parties' measurements.

A step takes as long as the slowest silo's part plus the servers' part, and at least as long as any
silo's uplink needs for everything that it sends. Each party is assumed to have its own machines.
journal/speed-prediction.md compares the model with measured runs.
"""

from collections.abc import Mapping
from typing import NamedTuple

from duotrain.config.consortium import Consortium, Server
from duotrain.errors import ConfigError
from duotrain.preflight.measurements import PartyMeasurement
from duotrain.preflight.step_cost import StepCost
from duotrain.training.model import SplitModel
from duotrain.training.topology import assign_routes

WORD_BYTES = 8
SILO_ROUND_TRIPS = 3
"""Activations to logits, loss gradient to cut gradient, and silo gradient to released sum."""
COMMIT_ROUND_TRIPS = 2
COMMIT_FSYNC_COUNT = 2
SECONDS_PER_ROUND = 0.0004
"""Event loop, TLS and scheduling time of one exchange between the servers."""
TLS_BYTES_PER_SECOND = 1e9

_Delays = dict[tuple[str, str], float]
"""Seconds per step, by party and resource."""


class Prediction(NamedTuple):
    steps_per_minute: float
    limiting_party: str
    resource: str


class SpeedModel:
    """A party without a measurement gets the processor of `own`, and an unlimited link."""

    def __init__(
        self,
        model: SplitModel,
        cost: StepCost,
        consortium: Consortium,
        own: PartyMeasurement,
        others: Mapping[str, PartyMeasurement],
        total_row_count: int | None,
    ) -> None:
        self._model = model
        self._cost = cost
        self._consortium = consortium
        self._own = own
        self._measurements = {**others, own.party: own}
        self._table_sizes = self._estimate_table_sizes(total_row_count)
        self._batch_size = model.job.training.batch_size
        self._chunk_count = self._batch_size / cost.chunk_row_count
        self._sum_bytes = WORD_BYTES * sum(model.get_sum_sizes("step").values())
        self._release_bytes = WORD_BYTES * model.silo.layout.size

    def predict_speed(self) -> Prediction:
        consortium, sizes = self._consortium, self._table_sizes
        routes = assign_routes(sizes, self._batch_size, len(consortium.helper.workers))
        silo_parts, uplinks = zip(
            *(
                self._compute_silo_delays(silo.name, size / sum(sizes), len(silo_routes))
                for silo, size, silo_routes in zip(consortium.silos, sizes, routes, strict=True)
            ),
            strict=True,
        )
        server_parts = [self._compute_server_delays(server) for server in consortium.servers]
        critical_path = max(silo_parts, key=_sum_delays) | max(server_parts, key=_sum_delays)
        delays = max(critical_path, *uplinks, key=_sum_delays)
        return Prediction(60 / _sum_delays(delays), *max(delays, key=delays.__getitem__))

    def _estimate_table_sizes(self, total_row_count: int | None) -> list[int]:
        """Silos without a measurement share the remaining rows, or have the mean size."""
        names = [silo.name for silo in self._consortium.silos]
        sizes = {
            name: item.row_count for name, item in self._measurements.items() if item.row_count
        }
        known_total, unknown_count = sum(sizes.values()), len(names) - len(sizes)
        if total_row_count is None:
            default_size = known_total // max(1, len(sizes))
        elif total_row_count >= known_total:
            default_size = (total_row_count - known_total) // max(1, unknown_count)
        else:
            raise ConfigError(
                f"--total-rows is {total_row_count}, but the measured silos have {known_total} "
                "rows; pass the total over all silos"
            )
        return [sizes.get(name, max(1, default_size)) for name in names]

    def _scale_seconds(self, name: str, seconds: float, process_count: int) -> float:
        """Convert single-core time on this machine to wall time on the party's machines."""
        measurement = self._measurements.get(name, self._own)
        return (
            seconds
            * self._own.products_per_second
            / measurement.products_per_second
            / process_count
        )

    def _compute_silo_delays(
        self, name: str, share: float, route_count: int
    ) -> tuple[_Delays, _Delays]:
        """Return the silo's part of the critical path, and the load of its uplink."""
        chunk, chunk_count = self._cost.chunk, share * self._chunk_count
        upload_bytes = chunk_count * chunk.upload_bytes + self._sum_bytes
        download_bytes = chunk_count * chunk.download_bytes + self._release_bytes
        early_bytes = chunk_count * chunk.early_upload_bytes
        early_bytes += self._cost.parameters.early_upload_bytes / len(self._table_sizes)
        seconds = chunk_count * chunk.silo_seconds
        seconds += (upload_bytes + download_bytes + early_bytes) / TLS_BYTES_PER_SECOND
        core_count = self._measurements.get(name, self._own).core_count
        delays = {
            (name, "processor"): self._scale_seconds(name, seconds, min(core_count, route_count))
        }
        if name not in self._measurements:
            return delays, {}
        links = self._measurements[name].links.values()
        upload_rate = min(link.upload_bytes_per_second for link in links)
        download_rate = min(link.download_bytes_per_second for link in links)
        delays[name, "uplink"] = upload_bytes / upload_rate
        delays[name, "downlink"] = download_bytes / download_rate
        delays[name, "latency"] = SILO_ROUND_TRIPS * max(link.round_trip_seconds for link in links)
        return delays, {(name, "uplink"): (upload_bytes + early_bytes) / upload_rate}

    def _compute_server_delays(self, server: Server) -> _Delays:
        chunk, parameters, name = self._cost.chunk, self._cost.parameters, server.name
        peer_bytes = self._chunk_count * chunk.peer_bytes + parameters.peer_bytes
        silo_bytes = self._chunk_count * (chunk.upload_bytes + chunk.early_upload_bytes)
        silo_bytes += min(len(self._table_sizes), self._batch_size) * self._sum_bytes
        received_bytes = (peer_bytes + silo_bytes + parameters.early_upload_bytes) / 2
        host_count = len({address.host for address in server.workers})
        measurement = self._measurements.get(name, self._own)
        seconds = self._chunk_count * chunk.server_seconds + parameters.server_seconds
        seconds += 2 * received_bytes / TLS_BYTES_PER_SECOND
        process_count = min(len(server.workers), host_count * measurement.core_count)
        round_count = chunk.round_count + parameters.round_count
        delays = {
            (name, "processor"): self._scale_seconds(name, seconds, process_count)
            + round_count * SECONDS_PER_ROUND,
            (name, "disk"): 2 * COMMIT_FSYNC_COUNT * measurement.fsync_seconds,
        }
        if name in self._measurements:
            (link, *_) = measurement.links.values()
            delays[name, "link"] = received_bytes / (host_count * link.download_bytes_per_second)
            round_trips = round_count / 2 + COMMIT_ROUND_TRIPS
            delays[name, "latency"] = round_trips * link.round_trip_seconds
        return delays


def _sum_delays(delays: _Delays) -> float:
    return sum(delays.values())
