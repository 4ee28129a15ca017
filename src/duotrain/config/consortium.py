"""The consortium file: the parties, their roles, their pinned certificates and their addresses."""

import base64
import contextlib
import ipaddress
import json
import os
import re
import stat
import tomllib
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple, TypeAlias

import msgspec

from duotrain.config.job_parser import describe_syntax_remedy, parse_toml
from duotrain.config.run_table import DEFAULT_RUN_TABLE, RunTable
from duotrain.errors import ConfigError
from duotrain.storage.atomic_file import PUBLIC_MODE, open_replacement

FORMAT_VERSION = 1
MAX_NAME_BYTES = 200
MAX_REPLICA_COUNT = 8
MAX_PUBLIC_HOST_LENGTH = 200  # A TLS server name adds a label, within DNS's 253 characters.
RESERVED_NAMES = frozenset({".", "..", "identities"})

Role: TypeAlias = Literal["orchestrator", "helper", "silo"]

_ADDRESS_PATTERN = re.compile(r"(?:\[([0-9A-Za-z:.%]+)\]|([\w.-]+)):([0-9]{1,5})")
_REPLICA_NAME_PATTERN = re.compile(r"(.+)\.[0-9]+")
_CERTIFICATE_PATTERN = re.compile(
    r"\s*-----BEGIN CERTIFICATE-----([A-Za-z0-9+/=\s]+)-----END CERTIFICATE-----\s*"
)


class Address(NamedTuple):
    """A TCP address. `host` is a DNS name or an IP address without brackets."""

    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


def is_loopback_host(host: str) -> bool:
    """Return whether host is `localhost` or a loopback IP address. No name is resolved."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def encode_host(host: str) -> str:
    """Return `host` in ASCII, as DNS, HTTP and TLS need it."""
    try:
        return host.encode("idna").decode()
    except UnicodeError as error:
        raise ConfigError(f"invalid host name {host!r}; check its spelling") from error


class Server(msgspec.Struct, frozen=True):
    """A server: the advertised addresses of its coordinator and workers, and PEM certificates."""

    name: str
    address: Address
    workers: tuple[Address, ...]
    certificates: tuple[str, ...]
    agent: Address | None = None
    """The address of the server's agent, which no node uses."""
    public_address: Address | None = None
    """The routing proxy through which silos reach every process. Servers never use it."""
    standby: Address | None = None
    """The address of the coordinator with replica index 1."""

    @property
    def coordinators(self) -> tuple[Address, ...]:
        """The addresses of the one or two coordinators, in order of replica index."""
        return (self.address,) if self.standby is None else (self.address, self.standby)

    def get_process_addresses(self) -> dict[str, Address]:
        """Return the addresses of the nodes, and of the agent if there is one."""
        return self.get_node_addresses() | ({"agent": self.agent} if self.agent else {})

    def get_node_addresses(self) -> dict[str, Address]:
        """Return the address of every listening node, by a label such as "worker 0"."""
        addresses = dict(zip(("coordinator", "standby"), self.coordinators, strict=False))
        return addresses | {f"worker {index}": item for index, item in enumerate(self.workers)}


class Silo(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A data owner and its PEM certificates. It has no address, because it only connects out."""

    name: str
    certificates: tuple[str, ...]


class Consortium(msgspec.Struct, frozen=True):
    """All parties of a run. Construction validates them and sorts `silos` by name."""

    orchestrator: Server
    helper: Server
    silos: tuple[Silo, ...]
    run: RunTable = DEFAULT_RUN_TABLE
    single_host: bool = False
    """Whether all nodes share one machine. The addresses cannot show that, because of tunnels."""

    def __post_init__(self) -> None:
        sorted_silos = tuple(sorted(self.silos, key=lambda silo: silo.name))
        msgspec.structs.force_setattr(self, "silos", sorted_silos)
        if not self.silos:
            raise ConfigError("the consortium has no silo; add a [[silos]] table")
        _check_unique_names([party.name for party, _ in self.iterate_parties()])
        _check_certificates([party for party, _ in self.iterate_parties()])
        _check_addresses(self.orchestrator, self.helper)

    @property
    def servers(self) -> tuple[Server, Server]:
        """The orchestrator (server index 0) and the helper (server index 1)."""
        return self.orchestrator, self.helper

    def iterate_parties(self) -> Iterator[tuple[Server | Silo, Role]]:
        """Yield every party with its role, the servers first."""
        yield self.orchestrator, "orchestrator"
        yield self.helper, "helper"
        for silo in self.silos:
            yield silo, "silo"

    def get_party(self, name: str) -> tuple[Server | Silo, Role]:
        """Return the party called `name` and its role."""
        for party, role in self.iterate_parties():
            if party.name == name:
                return party, role
        raise ConfigError(f"the consortium file has no party named {name!r}; add its certificate")


class _ServerTable(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    address: str
    workers: tuple[str, ...]
    certificates: tuple[str, ...]
    agent: str | None = None
    public_address: str | None = None
    standby: str | None = None

    def parse_addresses(self) -> Server:
        workers = tuple(parse_address(worker) for worker in self.workers)
        return Server(
            self.name,
            parse_address(self.address),
            workers,
            self.certificates,
            agent=parse_optional_address(self.agent),
            public_address=parse_optional_address(self.public_address),
            standby=parse_optional_address(self.standby),
        )


class _Document(msgspec.Struct, forbid_unknown_fields=True):
    version: int
    orchestrator: _ServerTable
    helper: _ServerTable
    silos: tuple[Silo, ...] = ()
    run: RunTable = DEFAULT_RUN_TABLE
    single_host: bool = False


def parse_address(text: str) -> Address:
    """Parse "HOST:PORT" or "[IPV6]:PORT"."""
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None or not 1 <= int(match[3]) <= 65535:
        raise ConfigError(
            f"invalid address {text!r}; use HOST:PORT or [IPV6]:PORT with a port from 1 to 65535"
        )
    return Address(match[1] or match[2], int(match[3]))


def parse_optional_address(text: str | None) -> Address | None:
    """Like `parse_address`, but return None for None."""
    return None if text is None else parse_address(text)


def decode_certificate(pem: str) -> bytes:
    """Return the DER bytes of one PEM certificate. Raise ValueError for any other text."""
    match = _CERTIFICATE_PATTERN.fullmatch(pem)
    if match is None:
        raise ValueError("not exactly one PEM certificate")
    return base64.b64decode(match[1])


def check_party_name(name: str) -> None:
    """Refuse a name that is unsafe as a directory name or in a one-line message."""
    if not name.strip() or name.casefold() in RESERVED_NAMES:
        problem = "is empty or reserved"
    elif "/" in name or any(unicodedata.category(character) in ("Cc", "Cs") for character in name):
        problem = "contains '/', a control character or invalid UTF-8"
    elif len(name.encode()) > MAX_NAME_BYTES:
        problem = f"is longer than {MAX_NAME_BYTES} bytes"
    else:
        return
    raise ConfigError(f"party name {name!r} {problem}; choose another name")


def load_consortium(path: Path) -> Consortium:
    """Read and validate a consortium file. Certificates are not parsed until TLS needs them."""
    try:
        tables = parse_toml(text := path.read_text(encoding="utf-8-sig"))
        if isinstance(version := tables.get("version"), str):
            raise ConfigError(f"version is a string; write version = {FORMAT_VERSION}, unquoted")
        if version is None:
            raise ConfigError("the key version is missing; `duotrain consortium` writes the file")
        if version != FORMAT_VERSION:
            raise ConfigError(f"expected version = {FORMAT_VERSION}, found {version}")
        document = msgspec.convert(tables, _Document)
        servers = document.orchestrator.parse_addresses(), document.helper.parse_addresses()
        return Consortium(*servers, document.silos, document.run, document.single_host)
    except OSError as error:
        raise ConfigError(f"cannot read the consortium file {path}: {error.strerror}") from error
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        remedy = describe_syntax_remedy(text, str(error))
        raise ConfigError(f"invalid consortium file {path}: {error}; {remedy}") from error
    except (ValueError, msgspec.ValidationError, ConfigError) as error:
        raise ConfigError(f"invalid consortium file {path}: {error}") from error


def write_consortium(path: Path, consortium: Consortium) -> None:
    """Replace `path` atomically.

    Certificates are TOML literal strings, which tomllib parses without a loop over characters.
    """
    lines = [f"version = {FORMAT_VERSION}"]
    if consortium.single_host:
        lines.append("single_host = true")
    if run_fields := msgspec.to_builtins(consortium.run):
        lines += ["", "[run]"]
        lines += (f"{key} = {json.dumps(value)}" for key, value in run_fields.items())
    for party, role in consortium.iterate_parties():
        lines += ["", "[[silos]]" if role == "silo" else f"[{role}]"]
        lines.append(f"name = {json.dumps(party.name, ensure_ascii=False)}")
        if isinstance(party, Server):
            if party.public_address is not None:
                lines.append(f'public_address = "{party.public_address}"')
            lines.append(f'address = "{party.address}"')
            if party.standby is not None:
                lines.append(f'standby = "{party.standby}"')
            lines += [f'agent = "{party.agent}"'] if party.agent else []
            lines.append("workers = [" + ", ".join(f'"{worker}"' for worker in party.workers) + "]")
        literals = (f"'''\n{pem.strip()}\n'''" for pem in party.certificates)
        lines.append(f"certificates = [{', '.join(literals)}]")
    try:
        with open_replacement(Path(os.path.realpath(path)), mode=PUBLIC_MODE) as file:
            _copy_permissions(path, file.fileno())
            file.write(("\n".join(lines) + "\n").encode())
    except OSError as error:
        raise ConfigError(f"cannot write the consortium file {path}: {error.strerror}") from error


def _copy_permissions(path: Path, descriptor: int) -> None:
    """A node's user must still read an installed file that root has amended."""
    with contextlib.suppress(OSError):
        status = path.stat()
        os.fchmod(descriptor, stat.S_IMODE(status.st_mode))
        os.fchown(descriptor, status.st_uid, status.st_gid)


def _check_unique_names(names: list[str]) -> None:
    names_by_key: dict[str, str] = {}
    for name in names:
        check_party_name(name)
        key = unicodedata.normalize("NFC", name).casefold()
        if key in names_by_key:
            raise ConfigError(
                f"party names {names_by_key[key]!r} and {name!r} are equal ignoring case; "
                "rename one"
            )
        names_by_key[key] = name
    for key, name in names_by_key.items():
        match = _REPLICA_NAME_PATTERN.fullmatch(key)
        if match is not None and match[1] in names_by_key:
            raise ConfigError(
                f"party name {name!r} is reserved for a replica of {names_by_key[match[1]]!r}; "
                "rename one"
            )


def _check_certificates(parties: list[Server | Silo]) -> None:
    owners: dict[bytes, str] = {}
    for party in parties:
        if not party.certificates:
            raise ConfigError(f"party {party.name!r} has no certificate; add its certificate.pem")
        for pem in party.certificates:
            try:
                owner = owners.setdefault(decode_certificate(pem), party.name)
            except ValueError as error:
                raise ConfigError(
                    f"a certificate of {party.name!r} is not in PEM format; "
                    "use the content of its certificate.pem"
                ) from error
            if owner != party.name:
                raise ConfigError(
                    f"{owner!r} and {party.name!r} have the same certificate; "
                    "each party needs its own identity from `duotrain keygen`"
                )


def _check_addresses(orchestrator: Server, helper: Server) -> None:
    if not orchestrator.workers or len(orchestrator.workers) != len(helper.workers):
        raise ConfigError(
            f"the orchestrator has {len(orchestrator.workers)} workers and the helper has "
            f"{len(helper.workers)}; list the same number, at least 1, for both"
        )
    addresses: list[Address] = []
    for server in orchestrator, helper:
        addresses += server.get_process_addresses().values()
        if server.public_address is not None:
            addresses.append(server.public_address)
            if len(encode_host(server.public_address.host)) > MAX_PUBLIC_HOST_LENGTH:
                raise ConfigError(
                    f"the public_address of {server.name!r} has a host name of more than "
                    f"{MAX_PUBLIC_HOST_LENGTH} characters; use a shorter one"
                )
    for address in addresses:
        if addresses.count(address) > 1:
            raise ConfigError(f"address {address} is listed twice; give each process its own port")
