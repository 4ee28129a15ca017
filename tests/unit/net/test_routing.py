"""Paths through a server's routing proxy and a party's HTTP proxy."""

import asyncio
import base64
import contextlib
import socket
import subprocess
from urllib.parse import quote

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.consortium import Address, Server, parse_address
from duotrain.errors import ConfigError
from duotrain.launcher.ports import reserve_addresses
from duotrain.net import endpoint as endpoint_module
from duotrain.net import sockets
from duotrain.net.errors import NetworkError, ProxyError, ProxyRefused
from duotrain.net.identities.identity import generate_identity
from duotrain.net.proxies import http_proxy
from duotrain.net.proxies.haproxy import generate_haproxy_config
from duotrain.net.proxies.http_proxy import HttpProxy, load_http_proxy
from duotrain.net.proxies.routing import Router, get_tls_name
from duotrain.net.sockets import AddressFailures
from support.proxy_harness import (
    PROXY_PASSWORD,
    PROXY_USER_NAME,
    find_program,
    run_haproxy,
    run_squid,
)
from unit.net.harness import (
    ALL_ROLES,
    ANY_PORT,
    Hello,
    Network,
    create_consortium,
    run_on_network,
    wait_until,
)

USER_INFO = f"{PROXY_USER_NAME}:{quote(PROXY_PASSWORD, safe='')}@"


def load_proxy(url, exclusions=""):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("HTTPS_PROXY", url)
        monkeypatch.setenv("NO_PROXY", exclusions)
        return load_http_proxy()


@given(st.text(st.characters(codec="utf-8", exclude_characters=":")), st.text())
def test_credentials_are_percent_decoded_and_hidden(user_name, password):
    proxy = load_proxy(f"http://{quote(user_name, safe='')}:{quote(password, safe='')}@proxy:3128/")
    assert base64.b64decode(proxy.credentials).decode() == f"{user_name}:{password}"
    assert proxy.address == Address("proxy", 3128)
    assert "credentials" not in repr(proxy)


def test_environment_conventions(monkeypatch):
    assert load_proxy("") is None
    assert load_proxy("proxy:8080") == HttpProxy(Address("proxy", 8080), "", ())
    assert load_proxy("HTTP://[::1]").address == Address("::1", 80)
    monkeypatch.setenv("https_proxy", "lowercase:1")
    assert load_proxy("uppercase:1").address.host == "lowercase"


@pytest.mark.parametrize(
    "url",
    ["socks5://u:secret@p:1", "https://u:secret@p", "http://u:secret", "http://u:1/secret@p", ":1"],
)
def test_invalid_url_is_refused_without_its_password(url):
    with pytest.raises(ConfigError, match="HTTPS_PROXY is not of the form") as error:
        load_proxy(url)
    assert "secret" not in str(error.value)


@pytest.mark.parametrize(
    ("exclusions", "destination", "expected"),
    [
        ("", "north.example:443", False),
        ("*", "north.example:443", True),
        ("other, NORTH.example", "north.example:443", True),
        (".example", "north.example:443", True),
        ("*.example", "north.example:443", True),
        ("orth.example", "north.example:443", False),
        ("north.example:443", "north.example:443", True),
        ("north.example:444", "north.example:443", False),
        ("192.0.2.0/24", "192.0.2.7:443", True),
        ("192.0.2.0/30", "192.0.2.7:443", False),
        ("192.0.2.0/24,2001:db8::/32", "[2001:db8::1]:443", True),
        ("", "localhost:443", True),
        ("", "127.0.0.1:443", True),
    ],
)
def test_no_proxy_entries(exclusions, destination, expected):
    assert load_proxy("proxy:1", exclusions).is_bypassed(parse_address(destination)) is expected


@pytest.mark.parametrize(
    ("host", "expected_domain"),
    [
        ("North.Example.", "north.example"),
        ("bücher.example", "xn--bcher-kva.example"),
        ("192.0.2.1", "duotrain.invalid"),
        ("2001:db8::1", "duotrain.invalid"),
    ],
)
def test_tls_name_is_a_subdomain_of_the_public_host(host, expected_domain):
    assert get_tls_name(Address(host, 443), Address("a", 1)).partition(".")[2] == expected_domain


def test_haproxy_accepts_the_default_configuration(tmp_path):
    workers = Address("::1", 2), Address("localhost", 3)
    server = Server(
        "north", Address("127.0.0.1", 1), workers, (), public_address=Address("localhost", 443)
    )
    config = generate_haproxy_config([server, server], [], "root")
    assert config.count("bind 0.0.0.0:443") == config.count("user root") == 1
    (tmp_path / "haproxy.cfg").write_text(config)
    subprocess.run([find_program("haproxy"), "-c", "-f", tmp_path / "haproxy.cfg"], check=True)
    with pytest.raises(ConfigError, match="no public_address"):
        generate_haproxy_config([msgspec.structs.replace(server, public_address=None)], [], "")
    with pytest.raises(ConfigError, match="invalid user name"):
        generate_haproxy_config([server], [], "a\nb")


@run_on_network
async def test_one_public_address_routes_silos_to_every_process_of_two_runs(network):
    public_address, *addresses = network.cleanup.enter_context(reserve_addresses(5))
    original = create_consortium(network.identities)
    certificates = original.orchestrator.certificates
    servers = [
        Server("orchestrator", coordinator, (worker,), certificates, public_address=public_address)
        for coordinator, worker in (addresses[:2], addresses[2:])
    ]
    config = generate_haproxy_config(servers, [public_address], "")
    for server in servers:
        consortium = msgspec.structs.replace(original, orchestrator=server)
        bank, helper = (
            network.create_endpoint(n, consortium=consortium) for n in ("bank", "helper")
        )
        for worker_index, address in (None, server.address), (0, server.workers[0]):
            with pytest.raises(NetworkError, match="that the server's routing proxy is running"):
                await bank.probe(address, "orchestrator")
            listener = network.create_endpoint("orchestrator", consortium=consortium)
            listener._worker_index, accepted = worker_index, asyncio.Queue()
            with run_haproxy(config, public_address, network.directory):
                with pytest.raises(NetworkError, match=f"not forward the connection to {address}"):
                    await bank.probe(address, "orchestrator")
                await listener.listen(address, ALL_ROLES, accepted.put)
                await bank.connect(address, "orchestrator", Hello(address.port))
                assert (await accepted.get()).hello == Hello(address.port)
            await helper.connect(address, "orchestrator", Hello())  # HAProxy has stopped.


def test_router_follows_each_process_to_its_new_address(tmp_path, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.invalid:1")
    initial = create_consortium(Network(tmp_path).identities)
    first, second, public = initial.helper.address, *initial.helper.workers, Address("p.invalid", 1)
    moved = msgspec.structs.replace(
        initial.helper, address=second, workers=(first,), public_address=public
    )
    for is_silo, proxies in (False, (None, None)), (True, (public, load_http_proxy())):
        router = Router(initial, is_silo)
        router.update_addresses(msgspec.structs.replace(initial, helper=moved))
        assert router.find_path(first) == (second, *proxies)
        assert router.find_path(second) == (first, *proxies)
        router.update_addresses(initial)
        assert router.find_path(first) == (first, None, proxies[1])


@run_on_network
async def test_each_answer_of_squid_has_its_own_message(network, monkeypatch):
    address = await network.listen()
    proxy_address, closed, forbidden = network.cleanup.enter_context(reserve_addresses(3))

    async def get_error(user_info, destination):
        monkeypatch.setenv("HTTPS_PROXY", f"http://{user_info}{proxy_address}")
        with pytest.raises(NetworkError) as error:
            await network.create_endpoint("bank").probe(destination, "orchestrator")
        return error

    error = await get_error(USER_INFO, address)
    assert error.type is ProxyError
    assert error.match("HTTPS_PROXY is unreachable")
    with run_squid(proxy_address, [address.port, closed.port]):
        for user_info, destination, expected_type, expected_message in [
            ("", address, ProxyRefused, "status 407; set HTTPS_PROXY=http://USER:PASSWORD@"),
            ("bank:secret@", address, ProxyRefused, "status 407; correct the user name"),
            (USER_INFO, forbidden, ProxyRefused, "status 403; ask its operator"),
            (USER_INFO, closed, NetworkError, "status 503; check that the server is running"),
        ]:
            error = await get_error(user_info, destination)
            assert error.type is expected_type
            assert error.match(expected_message)
            assert "secret" not in str(error.value)
        await network.connect(address)
        other = generate_identity("orchestrator", network.directory / "other")
        consortium = create_consortium(network.identities | {"orchestrator": other})
        bank = network.create_endpoint("bank", consortium=consortium)
        with pytest.raises(ProxyRefused, match=r"certificate is unknown.*proxy inspects TLS"):
            await bank.probe(address, "orchestrator")
    await network.connect(address, "helper")  # A server uses no proxy.
    monkeypatch.setenv("NO_PROXY", "127.0.0.0/8")
    await network.connect(address)


async def start_scripted_proxy(network, response):
    """Answer each request with `response` in two writes. Return the address and the requests."""
    requests = []

    async def answer_request(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            if response is None:
                await reader.read()
            else:
                writer.write(response[:3])
                await asyncio.sleep(0)
                writer.write(response[3:])

    server = await asyncio.start_server(answer_request, *ANY_PORT)
    network.cleanup.callback(server.close)
    return Address(*server.sockets[0].getsockname()), requests


@pytest.mark.parametrize(
    ("response", "expected"),
    [
        (b"HTTP/1.1 407 x\r\nProxy-Authenticate: NTLM\r\n\r\n", "requires NTLM authentication"),
        (b"HTTP/1.0 302 \x1b[2J\nLocation: /login\n\n", "with status 302; ask"),
        (b"SSH-2.0-OpenSSH\r\n", "check that this address is an HTTP proxy"),
        (b"HTTP/1.1 200 OK\r\n" + b"A: b\r\n" * 3000, "at most 16384 bytes"),
        (b"HTTP/1.1 200", "closed the connection"),
        (None, "no answer within"),
    ],
    ids=["scheme", "redirect", "not-http", "too-long", "truncated", "silent"],
)
@run_on_network
async def test_unusual_response_is_named(network, monkeypatch, response, expected):
    monkeypatch.setattr(http_proxy, "RESPONSE_TIMEOUT_SECONDS", 60 if response else 0.1)
    address, _ = await start_scripted_proxy(network, response)
    with pytest.raises(NetworkError, match=expected):
        await HttpProxy(address, "", ()).open_tunnel(Address("localhost", 1), AddressFailures())


@run_on_network
async def test_request_names_the_destination_and_skips_interim_responses(network):
    response = b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nVia: a\r\n\r\n"
    address, requests = await start_scripted_proxy(network, response)
    proxy = HttpProxy(address, "YTpi", ())
    (await proxy.open_tunnel(Address("::1", 443), AddressFailures())).close()
    assert requests[0].startswith(b"CONNECT [::1]:443 HTTP/1.1\r\nHost: [::1]:443\r\n")
    assert b"\r\nProxy-Authorization: Basic YTpi\r\n" in requests[0]


@run_on_network
async def test_node_reports_a_refusal_once_and_retries_slowly(network, monkeypatch):
    address, _ = await start_scripted_proxy(network, b"HTTP/1.1 403 No\r\n\r\n")
    monkeypatch.setenv("HTTPS_PROXY", str(address))
    delays = []

    async def record_delay(max_seconds):
        delays.append(max_seconds)
        if len(delays) == 3:
            await asyncio.Future()

    monkeypatch.setattr(endpoint_module, "_sleep_with_jitter", record_delay)
    task = asyncio.create_task(network.connect(await network.listen()))
    await wait_until(lambda: len(delays) == 3)
    task.cancel()
    assert delays == [endpoint_module.PROXY_REFUSAL_BACKOFF_SECONDS] * 3
    (reason,) = network.refusals["bank"]
    assert "refused CONNECT" in reason


async def resolve_to_broken_proxy_first(network, monkeypatch, address):
    """Give every host name two IP addresses, of which the first closes each connection."""
    server = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.2", 0)
    network.cleanup.callback(server.close)

    async def resolve_address(_):
        return [(socket.AF_INET, server.sockets[0].getsockname()), (socket.AF_INET, tuple(address))]

    monkeypatch.setattr(sockets, "_resolve_address", resolve_address)


@run_on_network
async def test_second_ip_address_is_used_after_a_failed_handshake(network, monkeypatch):
    address = await network.listen()
    await resolve_to_broken_proxy_first(network, monkeypatch, address)
    endpoint, public_address = network.create_endpoint("bank"), Address("two.invalid", address.port)
    with pytest.raises(NetworkError):
        await endpoint._open_connection(public_address, "orchestrator", is_probe=True)
    for _ in range(2):
        await endpoint._open_connection(public_address, "orchestrator", is_probe=True)


@run_on_network
async def test_second_http_proxy_is_used_after_a_failed_tunnel(network, monkeypatch):
    address, _ = await start_scripted_proxy(network, b"HTTP/1.1 200 OK\r\n\r\n")
    await resolve_to_broken_proxy_first(network, monkeypatch, address)
    proxy, failures = HttpProxy(address, "", ()), AddressFailures()
    with pytest.raises(NetworkError, match="cannot connect"):
        await proxy.open_tunnel(Address("localhost", 1), failures)
    (await proxy.open_tunnel(Address("localhost", 1), failures)).close()
