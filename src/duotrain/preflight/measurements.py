"""What one party measures about itself, and the file in which it can pass that to another."""

from pathlib import Path
from typing import Literal

import msgspec

from duotrain.config.consortium import Consortium
from duotrain.errors import ConfigError
from duotrain.net.probe import LinkMeasurement
from duotrain.storage.atomic_file import PUBLIC_MODE
from duotrain.storage.output_file import replace_file


class PartyMeasurement(msgspec.Struct, kw_only=True):
    """Sizes and speeds only. The servers learn every silo's row count in any case.

    Version 1 also has figures of the processor and the disk, which are ignored.
    """

    version: Literal[1, 2] = 2
    party: str
    job_hash: str
    row_count: int | None
    links: dict[str, LinkMeasurement]
    """The link to the workers of each other server, by that server's name."""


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
    rates = []
    for link in measurement.links.values():
        rates += [link.upload_bytes_per_second, link.download_bytes_per_second]
    if not rates or min(rates) <= 0 or (measurement.row_count or 1) < 0:
        raise ConfigError(f"{path} has a missing or non-positive figure; {remedy}")
    return measurement
