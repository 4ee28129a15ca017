"""An upper bound on the step rate, from a step's bytes and rounds and the measured links.

A step takes at least as long as any one link needs for its bytes, and as any one party's chain of
round trips. Computation and disks only add to that. See journal/speed-prediction.md.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from duotrain.config.consortium import Consortium
from duotrain.errors import ConfigError
from duotrain.preflight.measurements import PartyMeasurement
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.passes import get_row_pass
from duotrain.training.step_cost import count_term_bytes, measure_parameter_cost, measure_row_cost
from duotrain.training.sum_encoding import choose_sum_bit_count, get_released_encoding
from duotrain.training.topology import is_remote


class StepBound(NamedTuple):
    """The least duration of a step that one resource of one party allows."""

    seconds: float
    party: str
    resource: str


def compute_step_bound(
    model: SplitModel,
    consortium: Consortium,
    measurements: Mapping[str, PartyMeasurement],
    total_row_count: int | None,
) -> StepBound:
    """Return the tightest bound of the measured parties, in secure mode."""
    shares = _estimate_row_shares(consortium, measurements, total_row_count)
    return max(_iterate_bounds(model, consortium, measurements, shares))


def _iterate_bounds(
    model: SplitModel,
    consortium: Consortium,
    measurements: Mapping[str, PartyMeasurement],
    row_shares: Mapping[str, float],
) -> Iterator[StepBound]:
    row, parameter = measure_row_cost(model), measure_parameter_cost(model)
    batch_size, parameter_count = model.job.training.batch_size, model.server.layout.size
    narrow_bit_count = choose_sum_bit_count(model, "step", len(consortium.silos))
    encoding = get_released_encoding(model, narrow_bit_count if is_remote(consortium) else 0)
    sum_bytes = WORD_BYTES * encoding.count_packed_words(model.silo_sum_size)
    term_bytes = count_term_bytes(model) - WORD_BYTES * model.silo_sum_size + sum_bytes
    # A tiny silo takes part in only some of the steps.
    participations = {name: min(1, batch_size * share) for name, share in row_shares.items()}
    host_counts = {s.name: len({worker.host for worker in s.workers}) for s in consortium.servers}
    for name, measurement in measurements.items():
        links = measurement.links.values()
        upload_rate = max(link.upload_bytes_per_second for link in links)
        download_rate = max(link.download_bytes_per_second for link in links)
        round_trip_seconds = min(link.round_trip_seconds for link in links)
        if name in host_counts:  # A server receives half of all uploads and of all peer bytes.
            byte_count = (
                batch_size * (row.upload_bytes + row.peer_bytes)
                + parameter_count * (parameter.upload_bytes + parameter.peer_bytes)
                + sum(participations.values()) * term_bytes
            ) / 2
            yield StepBound(byte_count / host_counts[name] / download_rate, name, "link")
            # In a round, both servers send at once. Without server layers, only the sum has one.
            round_trip_count = max(1, row.round_count + parameter.round_count) / 2
        else:
            row_count = batch_size * row_shares[name]
            upload_bytes = row_count * row.upload_bytes + participations[name] * term_bytes
            download_bytes = row_count * row.download_bytes + sum_bytes
            yield StepBound(upload_bytes / upload_rate, name, "uplink")
            yield StepBound(download_bytes / download_rate, name, "downlink")
            if model.is_streamed:  # No step waits for a silo's round trip.
                continue
            reveal_count = get_row_pass(model, "step").reveal_count * model.has_server_layers
            round_trip_count = participations[name] * (reveal_count + bool(sum_bytes))
        yield StepBound(round_trip_count * round_trip_seconds, name, "latency")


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
