"""Reloads a running node's certificates, TLS keys and the addresses that it connects to.

Its listening socket and its placement keep the initial addresses, and its run table stays.
"""

import asyncio
import contextlib
import dataclasses
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from duotrain.config.consortium import Consortium, Role, Server, Silo, load_consortium
from duotrain.errors import ConfigError
from duotrain.net.endpoint import Endpoint
from duotrain.net.identities.identity import reload_credentials
from duotrain.net.identities.pinned_certificates import PinnedCertificates
from duotrain.runtime.options import NodeOptions

POLL_INTERVAL_SECONDS = 1.0
_RELOAD_ERRORS = (ConfigError, OSError, MemoryError)
_Party = TypeVar("_Party", Server, Silo)


def merge_certificates(running: Consortium, loaded: Consortium) -> Consortium:
    """Return `running` with the certificates of `loaded`, which must be a file of the same run."""
    if _list_parties(loaded) != _list_parties(running) or loaded.run.id != running.run.id:
        raise ConfigError(
            "the consortium file has other parties or another run ID than this node; restore it"
        )
    certificates = {party.name: party.certificates for party, _ in loaded.iterate_parties()}

    def update_party(party: _Party) -> _Party:
        return msgspec.structs.replace(party, certificates=certificates[party.name])

    servers = update_party(running.orchestrator), update_party(running.helper)
    silos = tuple(update_party(silo) for silo in running.silos)
    return Consortium(*servers, silos, running.run, running.single_host)


def refresh_certificates(options: NodeOptions) -> NodeOptions:
    """Return `options` with the certificates on disk, or unchanged if those are not usable."""
    with contextlib.suppress(*_RELOAD_ERRORS):
        if options.consortium_path is not None:
            return _load_certificates(options, _read_consortium(options.consortium_path))[0]
    return options


@contextlib.contextmanager
def watch_certificates(
    options: NodeOptions, endpoint: Endpoint, on_reload: Callable[[str | None], None]
) -> Iterator[None]:
    """Keep `endpoint` current. `on_reload` gets None after a change, or a new problem's text.

    A daemon thread reads the files, so a blocked disk cannot stall the event loop.
    """
    loop, is_stopped = asyncio.get_running_loop(), threading.Event()

    def call_in_loop(function: Callable[..., None], argument: object) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            loop.call_soon_threadsafe(lambda: None if is_stopped.is_set() else function(argument))

    def poll_files(path: Path) -> None:
        current, loaded_versions, last_problem = options, None, None
        addresses = _list_addresses(options.consortium)
        while not is_stopped.wait(POLL_INTERVAL_SECONDS):
            try:
                if (versions := _read_file_versions(options, path)) == loaded_versions:
                    continue
                consortium = _read_consortium(path)
                loaded, certificates = _load_certificates(current, consortium)
            except _RELOAD_ERRORS as error:
                cause = str(error) or "out of memory"
                problem = f"this node keeps its certificates and addresses: {cause}"
                if problem != last_problem:
                    call_in_loop(on_reload, last_problem := problem)
                continue
            previous = current.consortium, current.identity, addresses
            # Another worker count takes a restart, and its addresses are the new processes'.
            if len(consortium.helper.workers) == len(options.consortium.helper.workers):
                addresses = _list_addresses(consortium)
                call_in_loop(endpoint.router.update_addresses, consortium)
            call_in_loop(endpoint.replace_certificates, certificates)
            if (loaded.consortium, loaded.identity, addresses) != previous:
                call_in_loop(on_reload, None)
            current, loaded_versions, last_problem = loaded, versions, None
            del consortium, previous  # Each can hold a copy of 1,000 certificates.

    if options.consortium_path is not None:
        threading.Thread(target=poll_files, args=[options.consortium_path], daemon=True).start()
    try:
        yield
    finally:
        is_stopped.set()


def _read_consortium(path: Path) -> Consortium:
    if not path.is_file():  # A second read of a pipe would block.
        raise ConfigError(f"{path} is not a regular file; store the consortium file in one")
    return load_consortium(path)


def _load_certificates(
    options: NodeOptions, loaded: Consortium
) -> tuple[NodeOptions, PinnedCertificates]:
    consortium = merge_certificates(options.consortium, loaded)
    if consortium == options.consortium:
        consortium = options.consortium  # Keeps one copy of 1,000 certificates in memory.
    identity = reload_credentials(options.identity)
    certificates = PinnedCertificates(identity, consortium)
    return dataclasses.replace(options, consortium=consortium, identity=identity), certificates


def _read_file_versions(options: NodeOptions, consortium_path: Path) -> set[tuple[int, int, int]]:
    paths = consortium_path, *options.identity.directory.glob("key-*.pem")
    return {(status.st_ino, status.st_size, status.st_ctime_ns) for status in map(Path.stat, paths)}


def _list_addresses(consortium: Consortium) -> list[object]:
    return [(item.get_process_addresses(), item.public_address) for item in consortium.servers]


def _list_parties(consortium: Consortium) -> list[tuple[str, Role]]:
    return [(party.name, role) for party, role in consortium.iterate_parties()]
