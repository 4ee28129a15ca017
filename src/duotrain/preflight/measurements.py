"""What one party measures about itself, and the file in which it can pass that to another."""

import time
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from duotrain.atomic_file import PUBLIC_MODE
from duotrain.config.consortium import Consortium
from duotrain.errors import ConfigError
from duotrain.net.probe import LinkMeasurement
from duotrain.output_file import replace_file
from duotrain.ring.kernels import matmul

_SAMPLE_SIZE = 256
_SAMPLE_COUNT = 10


class PartyMeasurement(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """Sizes and speeds only. The servers learn every silo's row count in any case."""

    version: Literal[1] = 1
    party: str
    job_hash: str
    row_count: int | None
    core_count: int
    products_per_second: float
    """Multiply-accumulate operations of the ring matrix product, on one core."""
    fsync_seconds: float
    links: dict[str, LinkMeasurement]
    """The link to the workers of each other server, by that server's name."""


def measure_product_rate() -> float:
    matrix = np.random.default_rng(0).integers(0, 2**63, (_SAMPLE_SIZE, _SAMPLE_SIZE))
    durations = []
    for _ in range(_SAMPLE_COUNT):
        start_time = time.perf_counter()
        matmul(matrix, matrix)
        durations.append(time.perf_counter() - start_time)
    return _SAMPLE_SIZE**3 / float(np.median(durations))


def write_measurement(path: Path, measurement: PartyMeasurement) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(measurement)) + b"\n", PUBLIC_MODE)


def read_measurement(path: Path, job_hash: bytes, consortium: Consortium) -> PartyMeasurement:
    remedy = "pass a file that `duotrain check --save` wrote for this job and consortium"
    try:
        measurement = msgspec.json.decode(path.read_bytes(), type=PartyMeasurement)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read the measurement {path} ({error}); {remedy}") from error
    consortium.get_party(measurement.party)
    if measurement.job_hash != job_hash.hex():
        raise ConfigError(f"{path} shows that {measurement.party} has another job file; {remedy}")
    rates = [measurement.core_count, measurement.products_per_second]
    for link in measurement.links.values():
        rates += [link.upload_bytes_per_second, link.download_bytes_per_second]
    if min(rates) <= 0 or not measurement.links or (measurement.row_count or 1) < 0:
        raise ConfigError(f"{path} has a missing or non-positive figure; {remedy}")
    return measurement
