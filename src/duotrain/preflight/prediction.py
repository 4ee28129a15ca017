"""A model of the time of one step, from the step's cost and the parties' measurements.

Two dependency cycles run concurrently (docs/architecture.md):

- the silo cycle: release, rows, sums, range checks, commit;
- the update cycle: deferred server update, rows, server sum.

A step takes as long as the longer cycle, and at least as long as any one resource needs for all of
its work, which includes the material that is dealt a step ahead. Each party is assumed to have its
own machines. journal/speed-prediction.md compares the model with measured runs.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from duotrain.config.consortium import Consortium, Server
from duotrain.errors import ConfigError
from duotrain.preflight.delays import Delay, PartyDelays, combine_parallel, combine_pipelined
from duotrain.preflight.measurements import PartyMeasurement
from duotrain.preflight.step_cost import Cost, StepCost
from duotrain.ring.types import WORD_BYTES
from duotrain.training.model import SplitModel
from duotrain.training.passes import get_row_pass
from duotrain.training.topology import assign_routes

COMMIT_FSYNC_COUNT = 4
SECONDS_PER_ROUND = 0.0004
"""Event loop, TLS and scheduling time of one exchange between the servers."""

_CLIPPING_PROGRAM_NAMES = ("expand_gradient", "square_silo_gradient", "compute_clip_factor")
"""These run in sequence after the sums. "square_server_gradient" runs beside the second."""


class Prediction(NamedTuple):
    steps_per_minute: float
    limiting_party: str
    resource: str


class _SiloPhases(NamedTuple):
    """The delays at one silo. `load` is that of its busiest resource over a whole step."""

    route_chunk_count: int
    round_trip: Delay
    row_processing: Delay
    row_upload: Delay
    row_download: Delay
    server_sum_upload: Delay
    silo_sum_upload: Delay
    release: Delay
    load: Delay


class _ServerPhases(NamedTuple):
    """The delays at one server. `load` is that of its busiest resource over a whole step."""

    update: Delay
    row_processing: Delay
    row_download: Delay
    row_rounds: Delay
    sum_download: Delay
    clipping: Delay
    opening: Delay
    range_checks: Delay
    commit: Delay
    release: Delay
    load: Delay


class SpeedModel:
    """`cost` must be that of a model with the consortium's worker count."""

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
        self._routes = assign_routes(
            self._table_sizes, self._batch_size, len(consortium.helper.workers)
        )
        self._release_bytes = WORD_BYTES * model.silo.layout.size

    def predict_speed(self) -> Prediction:
        silos = map(self._estimate_silo_phases, range(len(self._table_sizes)))
        servers = [self._estimate_server_phases(server) for server in self._consortium.servers]
        delay = combine_parallel(
            *(self._estimate_step(silo, server) for silo in silos for server in servers)
        )
        return Prediction(60 / delay.seconds, *delay.get_largest_resource())

    def _estimate_step(self, silo: _SiloPhases, server: _ServerPhases) -> Delay:
        row_pass, has_row_tasks = get_row_pass(self._model, "step"), self._model.has_server_layers
        later_stages = [server.row_processing, server.row_download, silo.row_download]
        all_stages = [silo.row_processing, silo.row_upload, *later_stages]
        commit = combine_parallel(server.opening, server.range_checks) + server.commit
        silo_cycle = (
            silo.round_trip * (1 + has_row_tasks * row_pass.reveal_count)
            + combine_pipelined(all_stages, silo.route_chunk_count)
            + server.row_rounds
            + combine_parallel(silo.server_sum_upload + silo.silo_sum_upload, server.sum_download)
            + server.clipping
            # The masked sum is sent to the silos while the servers commit it.
            + combine_parallel(commit, silo.release, server.release)
        )
        update_cycle = (
            server.update
            + silo.round_trip * (has_row_tasks * (row_pass.input_count - 1))
            + combine_pipelined(later_stages, silo.route_chunk_count)
            + server.row_rounds
            + combine_parallel(silo.server_sum_upload, server.sum_download)
            + server.clipping
            + server.opening
        )
        return combine_parallel(silo_cycle, update_cycle, silo.load, server.load)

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

    def _estimate_silo_phases(self, silo_index: int) -> _SiloPhases:
        cost, chunk, sizes = self._cost, self._cost.chunk, self._table_sizes
        name, route_count = self._consortium.silos[silo_index].name, len(self._routes[silo_index])
        silo = PartyDelays(
            name,
            self._measurements.get(name),
            self._own,
            is_server=False,
            process_count=route_count,
        )
        chunk_count = self._batch_size * sizes[silo_index] / sum(sizes) / cost.chunk_row_count
        upload_bytes = chunk_count * chunk.upload_bytes
        download_bytes = chunk_count * chunk.download_bytes
        row_processing = silo.estimate_processing(
            chunk_count * chunk.silo_seconds, upload_bytes + download_bytes, route_count
        )
        # The silos take equal parts of the dealing for the parameter programs.
        dealt_costs = [(chunk, chunk_count), *((c, 1 / len(sizes)) for c in cost.programs.values())]
        early_seconds = sum(item.early_silo_seconds * count for item, count in dealt_costs)
        early_bytes = sum(item.early_upload_bytes * count for item, count in dealt_costs)
        sum_bytes = cost.server_sum_bytes + cost.silo_sum_bytes
        other_processing = silo.estimate_processing(
            early_seconds, early_bytes + sum_bytes + self._release_bytes, route_count
        )
        return _SiloPhases(
            route_chunk_count=math.ceil(chunk_count / route_count),
            round_trip=silo.estimate_latency(1),
            row_processing=row_processing,
            row_upload=silo.estimate_upload(upload_bytes),
            row_download=silo.estimate_download(download_bytes),
            server_sum_upload=silo.estimate_upload(cost.server_sum_bytes),
            silo_sum_upload=silo.estimate_upload(cost.silo_sum_bytes),
            release=silo.estimate_download(self._release_bytes),
            load=combine_parallel(
                row_processing + other_processing,
                silo.estimate_upload(upload_bytes + early_bytes + sum_bytes),
                silo.estimate_download(download_bytes + self._release_bytes),
            ),
        )

    def _estimate_server_phases(self, addresses: Server) -> _ServerPhases:
        model, cost, chunk = self._model, self._cost, self._cost.chunk
        server = PartyDelays(
            addresses.name,
            self._measurements.get(addresses.name),
            self._own,
            is_server=True,
            process_count=len(addresses.workers),
            host_count=len({address.host for address in addresses.workers}),
        )

        def estimate_rounds(round_count: int) -> Delay:
            overhead = server.estimate_processing(round_count * SECONDS_PER_ROUND, 0, 1)
            return server.estimate_latency(round_count / 2) + overhead

        def estimate_work(program: Cost) -> tuple[Delay, Delay]:
            return (
                server.estimate_processing(
                    program.server_seconds, program.peer_bytes, program.task_count
                ),
                server.estimate_download(program.peer_bytes / 2, program.task_count),
            )

        def estimate_program(name: str, extra_round_count: int = 0) -> Delay:
            if (program := cost.programs.get(name)) is None:
                return Delay()
            rounds = estimate_rounds(program.round_count + extra_round_count)
            return sum(estimate_work(program), rounds)

        # The next step's material arrives while this step's rows are processed. Each server
        # receives half of every upload and half of the bytes between the servers.
        chunk_count = self._batch_size / cost.chunk_row_count
        early_bytes = chunk_count * chunk.early_upload_bytes
        early_bytes += sum(program.early_upload_bytes for program in cost.programs.values())
        received_bytes = (chunk_count * (chunk.upload_bytes + chunk.peer_bytes) + early_bytes) / 2
        sent_bytes = chunk_count * (chunk.download_bytes + chunk.peer_bytes) / 2
        row_workers = {index for routes in self._routes for index in routes}
        row_processing = server.estimate_processing(
            chunk_count * chunk.server_seconds, received_bytes + sent_bytes, len(row_workers)
        )
        row_download = server.estimate_download(received_bytes, len(row_workers))
        silo_count = len(self._table_sizes)
        half_sum_bytes = (cost.server_sum_bytes + cost.silo_sum_bytes) / 2
        sum_download = server.estimate_download(
            min(silo_count, self._batch_size) * half_sum_bytes, silo_count
        )
        # The coordinator sends each worker its part of the gradient, and then all new weights.
        # A worker on the coordinator's machine needs no link for that.
        remote_count = sum(addresses.workers[i].host != addresses.address.host for i in row_workers)
        gradient_part_bytes = WORD_BYTES * model.server.layout.size / len(row_workers)
        relay = server.estimate_upload(remote_count * (gradient_part_bytes + cost.weight_bytes))
        release = server.estimate_upload(silo_count * self._release_bytes / 2)
        program_work = [estimate_work(program) for program in cost.programs.values()]
        return _ServerPhases(
            update=estimate_program("update", extra_round_count=1) + relay,
            row_processing=row_processing,
            row_download=row_download,
            row_rounds=estimate_rounds(chunk.round_count),
            sum_download=sum_download,
            clipping=sum(map(estimate_program, _CLIPPING_PROGRAM_NAMES), Delay()),
            opening=estimate_rounds(1) + server.estimate_download(half_sum_bytes),
            range_checks=estimate_program("measure_gradient_sum")
            + estimate_program("compare_guards", extra_round_count=1),
            commit=estimate_rounds(2) + server.estimate_fsyncs(COMMIT_FSYNC_COUNT),
            release=release,
            load=combine_parallel(
                sum((processing for processing, _ in program_work), row_processing),
                sum((download for _, download in program_work), row_download + sum_download),
            ),
        )
