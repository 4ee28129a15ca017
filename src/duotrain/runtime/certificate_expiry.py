"""Warns of an expiring certificate, which would fail only at some later reconnection."""

import asyncio
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from duotrain.config.consortium import Consortium, decode_certificate
from duotrain.monitoring.monitor import Monitor
from duotrain.net.identities.pinned_certificates import select_credential
from duotrain.net.tls import read_expiry_time
from duotrain.runtime.certificate_reload import refresh_certificates
from duotrain.runtime.options import NodeOptions

EXPIRY_WARNING_PERIOD = timedelta(days=30)
WARNING_INTERVAL_SECONDS = 86_400.0


def describe_expiry(party_name: str, expiry_time: datetime, now: datetime) -> str:
    day_count = max(1, round((expiry_time - now) / timedelta(days=1)))
    verb = "expired" if expiry_time < now else f"expires in {day_count} day{'s' * (day_count > 1)},"
    return (
        f"the certificate of {party_name} {verb} on {expiry_time:%F} at {expiry_time:%R} UTC; "
        "its owner runs `duotrain keygen --rotate`; then update the consortium file"
    )


def iterate_expiry_warnings(
    consortium: Consortium, own_name: str, own_certificate: str, now: datetime
) -> Iterator[str]:
    """Cover the certificate that this process presents, and the newest of each party it meets."""
    is_silo = consortium.get_party(own_name)[1] == "silo"
    for party, role in consortium.iterate_parties():
        if party.name == own_name or not (is_silo and role == "silo"):
            pems = [own_certificate] if party.name == own_name else party.certificates
            expiry_time = max(read_expiry_time(decode_certificate(pem), party.name) for pem in pems)
            if expiry_time < now + EXPIRY_WARNING_PERIOD:
                yield describe_expiry(party.name, expiry_time, now)


def schedule_expiry_warnings(options: NodeOptions, monitor: Monitor) -> None:
    """Record the warnings now, and again every WARNING_INTERVAL_SECONDS."""
    consortium, name, now = options.consortium, options.identity.name, datetime.now(UTC)
    certificate = select_credential(options.identity, consortium).certificate
    for reason in iterate_expiry_warnings(consortium, name, certificate, now):
        monitor.record_event("warning", reason=reason)
    loop = asyncio.get_running_loop()
    loop.call_later(
        WARNING_INTERVAL_SECONDS,
        lambda: schedule_expiry_warnings(refresh_certificates(options), monitor),
    )
