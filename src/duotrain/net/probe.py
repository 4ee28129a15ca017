"""Measures a link to a listener, for the preflight check."""

import time
from dataclasses import dataclass, replace

import numpy as np

from duotrain.net.connection import Connection
from duotrain.net.control import Probe, receive_control
from duotrain.net.errors import ProtocolError

PROBE_TIMEOUT_SECONDS = 60.0
_PING_COUNT = 5
# Growing sizes take TCP out of slow start, and keep the probe of a slow link short.
_TRANSFER_SIZES = (2**16, 2**18, 2**20, 2**22, 2**23, 2**23)
_SUFFICIENT_TRANSFER_SECONDS = 0.5
MAX_REQUEST_COUNT = _PING_COUNT + 2 * len(_TRANSFER_SIZES)
MAX_TRANSFER_BYTES = max(_TRANSFER_SIZES)


@dataclass(frozen=True)
class LinkMeasurement:
    """The best round trip, and the best rate in each direction through one TLS connection."""

    round_trip_seconds: float
    upload_bytes_per_second: float
    download_bytes_per_second: float


async def measure_link(
    connection: Connection, host_link: LinkMeasurement | None
) -> LinkMeasurement:
    """Time pings, then uploads, then downloads against `answer_probes`.

    host_link is an earlier measurement of the same host, whose rates replace the transfers.
    """
    round_trip = min([await _time_exchange(connection, 0, 0) for _ in range(_PING_COUNT)])
    if host_link is not None:
        return replace(host_link, round_trip_seconds=round_trip)
    upload_rate = await _measure_rate(connection, round_trip, is_upload=True)
    download_rate = await _measure_rate(connection, round_trip, is_upload=False)
    return LinkMeasurement(round_trip, upload_rate, download_rate)


async def answer_probes(connection: Connection) -> None:
    """Answer requests until the peer closes the connection or exceeds the volume of one probe."""
    for request_index in range(MAX_REQUEST_COUNT + 1):
        request, payload = await receive_control(connection, Probe)
        transfer_bytes = max(request.reply_bytes, payload.nbytes)
        if request_index == MAX_REQUEST_COUNT or transfer_bytes > MAX_TRANSFER_BYTES:
            raise ProtocolError(
                f"a probe is limited to {MAX_REQUEST_COUNT} requests of {MAX_TRANSFER_BYTES} bytes"
            )
        connection.send(Probe(), np.zeros(request.reply_bytes // 8, np.int64))
        await connection.drain()


async def _measure_rate(connection: Connection, round_trip: float, is_upload: bool) -> float:
    rates = []
    for size in _TRANSFER_SIZES:
        sizes = (size, 0) if is_upload else (0, size)
        seconds = await _time_exchange(connection, *sizes)
        # The lower bound keeps jitter from inflating the rate of a transfer below one round trip.
        rates.append(size / max(seconds - round_trip, seconds / 2))
        if seconds - round_trip > _SUFFICIENT_TRANSFER_SECONDS:
            break
    # Earlier transfers may fit in the burst allowance of a rate limiter.
    return max(rates[-2:])


async def _time_exchange(connection: Connection, upload_bytes: int, download_bytes: int) -> float:
    payload = np.zeros(upload_bytes // 8, np.int64)
    start_time = time.perf_counter()
    connection.send(Probe(download_bytes), payload)
    await receive_control(connection, Probe)
    return time.perf_counter() - start_time
