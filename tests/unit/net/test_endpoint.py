import asyncio
import socket
import ssl
from datetime import timedelta

import msgspec
import pytest

from duotrain.config.consortium import Address, Silo
from duotrain.errors import ConfigError
from duotrain.net import endpoint as endpoint_module
from duotrain.net.control import Greeting, Probe
from duotrain.net.errors import NetworkError, PeerRefused
from duotrain.net.identities import certificates
from duotrain.net.identities.identity import generate_identity, rotate_certificate
from duotrain.net.probe import MAX_REQUEST_COUNT, MAX_TRANSFER_BYTES
from unit.net.harness import (
    ALL_ROLES,
    ANY_PORT,
    Hello,
    Tensor,
    create_consortium,
    run_on_network,
    wait_until,
)


async def collect_refusals(network, address, client="bank", server="orchestrator", **options):
    """Let `client` retry three times. Return its one report and that of the listener `server`."""
    endpoint = network.create_endpoint(client, **options)
    task = asyncio.create_task(endpoint.connect(address, "orchestrator", Hello()))
    await wait_until(lambda: len(endpoint.heartbeats.streams) >= 3 and network.refusals[server])
    task.cancel()
    assert network.accepted.empty()
    (client_report,), (server_report,) = network.refusals[client], network.refusals[server]
    assert "\n" not in client_report + server_report
    return client_report, server_report


@pytest.fixture(autouse=True)
def keep_released_streams(monkeypatch):
    """Without ticks, an endpoint's `heartbeats.streams` has one entry for each attempt."""
    monkeypatch.setattr("duotrain.net.liveness.TICK_SECONDS", 3600)


@pytest.mark.parametrize("owner", ["bank", "orchestrator"])
@pytest.mark.parametrize("problem", ["is unknown", "has expired", "is not valid yet"])
@run_on_network
async def test_invalid_certificate_is_named_on_both_sides(network, monkeypatch, owner, problem):
    original = create_consortium(network.identities)
    if problem == "is not valid yet":
        monkeypatch.setattr(certificates, "_CLOCK_SKEW_MARGIN", timedelta(hours=-1))
    validity = timedelta(hours=-1 if problem == "has expired" else 2)
    network.identities[owner] = generate_identity(owner, network.directory / "new", validity)
    verifier_options = {"consortium": original} if problem == "is unknown" else {}
    if owner == "bank":
        address = await network.listen(**verifier_options)
        owner_report, verifier_report = await collect_refusals(network, address)
        await network.connect(address, "helper")
    else:
        address = await network.listen()
        verifier_report, owner_report = await collect_refusals(network, address, **verifier_options)
    assert f"its certificate {problem}" in verifier_report
    assert f"this party's certificate {problem}" in owner_report


@run_on_network
async def test_wrong_role_is_refused(network):
    address = await network.listen(roles=["helper"])
    for report in await collect_refusals(network, address):
        assert "wrong role: 'bank' has the role silo" in report
    await network.connect(address, "helper")


@run_on_network
async def test_wrong_server_is_refused(network):
    address = await network.listen("helper")
    for report in await collect_refusals(network, address, server="helper"):
        assert "has the certificate of 'helper', not of 'orchestrator'" in report


@run_on_network
async def test_different_job_hash_is_refused(network):
    address = await network.listen()
    for report in await collect_refusals(network, address, job_hash=b"\x22" * 32):
        assert f"the job hashes differ ({'1' * 16} and {'2' * 16})" in report
    await network.connect(address)


@run_on_network
async def test_client_checks_the_job_hash_itself(network):
    address = await network.listen(job_hash=b"\x22" * 32)
    network.endpoints["orchestrator"]._check_job_hash = lambda greeting: None
    client_report, _ = await collect_refusals(network, address)
    assert client_report.startswith("refused 'orchestrator'")
    assert "the job hashes differ" in client_report


@run_on_network
async def test_application_message_before_the_greeting_is_refused(network, monkeypatch):
    address = await network.listen()
    monkeypatch.setattr(endpoint_module, "Greeting", lambda *arguments: Tensor())
    for report in await collect_refusals(network, address):
        assert "malformed frame" in report


@run_on_network
async def test_worker_connects_to_its_own_coordinator(network):
    client, server = await network.connect(await network.listen(), "orchestrator")
    assert client.peer_name == server.peer_name == "orchestrator"


@run_on_network
async def test_rotation_uses_the_newest_pinned_certificate(network):
    old = create_consortium(network.identities)
    network.identities["bank"] = rotate_certificate(network.directory / "bank")
    new = create_consortium(network.identities)
    pinned = old.silos[0].certificates + new.silos[0].certificates
    both = msgspec.structs.replace(old, silos=(Silo("bank", pinned),))
    for server_file, bank_file in ((old, old), (both, old), (both, both), (new, both)):
        address = await network.listen(consortium=server_file)
        endpoint = network.create_endpoint("bank", consortium=bank_file)
        await endpoint.connect(address, "orchestrator", Hello())
        assert (await network.accepted.get()).peer_name == "bank"


@run_on_network
async def test_unusable_configuration_is_refused_at_once(network):
    original = create_consortium(network.identities)
    corrupt = Silo("bank", ("-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----",))
    with pytest.raises(ConfigError, match=r"certificate of 'bank' .* is corrupt"):
        await network.listen(consortium=msgspec.structs.replace(original, silos=(corrupt,)))
    network.identities["bank"] = generate_identity("bank", network.directory / "new")
    with pytest.raises(ConfigError, match="lists no certificate of the identity"):
        network.create_endpoint("bank", consortium=original)
    address = await network.listen()
    with pytest.raises(NetworkError, match=r"cannot listen on .*address already in use"):
        await network.create_endpoint("helper").listen(address, ALL_ROLES, network.accepted.put)


@run_on_network
async def test_connect_waits_for_a_restarted_listener(network):
    address = await network.listen()
    client, _ = await network.connect(address)
    await network.endpoints["orchestrator"].close()
    await client.wait_closed()
    task = asyncio.create_task(network.connect(address))
    await asyncio.sleep(0.1)
    await network.create_endpoint("orchestrator").listen(address, ALL_ROLES, network.accepted.put)
    await task
    assert not any(network.refusals.values())


@run_on_network
async def test_many_clients_connect_at_once(network):
    address = await network.listen()
    endpoint = network.create_endpoint("bank")
    await asyncio.gather(*(endpoint.connect(address, "orchestrator", Hello(i)) for i in range(200)))
    indexes = {(await network.accepted.get()).hello.index for _ in range(200)}
    assert indexes == set(range(200))


@run_on_network
async def test_closing_the_listener_ends_running_callbacks(network):
    endpoint = network.create_endpoint("orchestrator")

    async def receive_forever(connection):
        await network.accepted.put(connection)
        await connection.receive()

    listener = await endpoint.listen(ANY_PORT, ALL_ROLES, receive_forever)
    client, _ = await network.connect(listener.address)
    listener.close()
    await client.wait_closed()


@run_on_network
async def test_listener_drops_silent_and_non_tls_clients(network, monkeypatch):
    address = await network.listen()
    with monkeypatch.context() as patch:
        patch.setattr(endpoint_module, "HANDSHAKE_TIMEOUT_SECONDS", 0.05)
        reader, writer = await asyncio.open_connection(*address)
        assert await reader.read() == b""
        writer.close()
    reader, writer = await asyncio.open_connection(*address)
    writer.write(b"GET / HTTP/1.1\r\n\r\n")
    await reader.read()
    writer.close()
    assert "TLS failed (http request)" in network.refusals["orchestrator"][0]
    await network.connect(address)


@pytest.mark.parametrize(
    ("max_version", "has_certificate", "expected"),
    [
        (ssl.TLSVersion.TLSv1_2, True, "unsupported protocol"),
        (ssl.TLSVersion.TLSv1_3, False, "peer did not return a certificate"),
    ],
)
@run_on_network
async def test_listener_requires_tls_13_and_a_certificate(
    network, max_version, has_certificate, expected
):
    address = await network.listen()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.maximum_version = max_version
    context.load_verify_locations(cadata=network.identities["orchestrator"].certificate)
    if has_certificate:
        context.load_cert_chain(network.identities["bank"].credentials[0].key_path)

    def read_first_byte():
        with socket.create_connection(address) as sock, context.wrap_socket(sock) as tls_socket:
            tls_socket.recv(1)

    with pytest.raises(ssl.SSLError):
        await asyncio.to_thread(read_first_byte)
    assert expected in network.refusals["orchestrator"][0]


@run_on_network
async def test_probe_measures_a_link_without_reaching_the_application(network):
    address = await network.listen(roles=["helper"])
    measurement = await network.create_endpoint("bank").probe(address, "orchestrator")
    assert measurement.round_trip_seconds > 0
    assert measurement.upload_bytes_per_second > 0
    assert measurement.download_bytes_per_second > 0
    assert network.accepted.empty()
    assert not any(network.refusals.values())


@run_on_network
async def test_probe_errors_name_the_cause(network):
    endpoint = network.create_endpoint("bank", job_hash=b"other")
    with pytest.raises(NetworkError, match="the job hashes differ"):
        await endpoint.probe(await network.listen(), "orchestrator")
    with socket.socket() as bound_socket:
        bound_socket.bind(ANY_PORT)
        with pytest.raises(NetworkError, match=r"cannot connect to .*connection refused"):
            await endpoint.probe(Address(*bound_socket.getsockname()), "orchestrator")


@pytest.mark.parametrize(
    ("requests", "expected"),
    [
        ([Probe(MAX_TRANSFER_BYTES + 8)], "a probe is limited"),
        ([Probe()] * (MAX_REQUEST_COUNT + 1), "a probe is limited"),
        ([Greeting(b"")], "expected a Probe"),
    ],
)
@run_on_network
async def test_probe_volume_is_bounded(network, requests, expected):
    address = await network.listen()
    endpoint = network.create_endpoint("bank")
    connection = await endpoint._open_connection(address, "orchestrator", is_probe=True)
    for request in requests:
        connection.send(request)
    await connection.wait_closed()
    assert isinstance(connection.close_error, PeerRefused)
    assert expected in connection.close_error.reason
