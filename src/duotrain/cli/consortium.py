"""The commands that set up a consortium: `keygen`, `consortium`, `proxy-config` and `hash`."""

import contextlib
from datetime import timedelta
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, Option

from duotrain.agent.policy import Policy
from duotrain.agent.slots import get_slot_server
from duotrain.agent.statements import MAX_SLOT_COUNT
from duotrain.cli.display import create_console, create_table
from duotrain.cli.ownership import preserve_ownership
from duotrain.cli.parameters import DEFAULT_CONSORTIUM, JobArgument
from duotrain.config.consortium import (
    Consortium,
    Server,
    Silo,
    check_party_name,
    load_consortium,
    parse_address,
    parse_optional_address,
    write_consortium,
)
from duotrain.config.job_file import get_job_hash, load_job
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError
from duotrain.net.identities.certificates import (
    MAX_CHAIN_BYTES,
    inspect_certificate,
    parse_leaf_certificate,
)
from duotrain.net.identities.identity import (
    CERTIFICATE_FILE_NAME,
    DEFAULT_VALIDITY,
    encrypt_identity,
    generate_identity,
    has_identity,
    install_certificate,
    load_identity,
    rotate_certificate,
    write_signing_request,
)
from duotrain.net.identities.passphrase import read_passphrase
from duotrain.net.proxies.haproxy import generate_haproxy_config
from duotrain.training.model import SplitModel


def generate_keys(
    name: Annotated[str, Argument(help="The party's name in the consortium.")],
    identity: Annotated[
        Path | None, Option("--identity", help="The directory to create. Default: ./NAME.")
    ] = None,
    rotate: Annotated[
        bool, Option("--rotate", help="Add a new certificate and keep the storage key.")
    ] = False,
    days: Annotated[
        int, Option("--days", min=1, max=36500, help="The certificate's validity period.")
    ] = DEFAULT_VALIDITY.days,
    writes_request: Annotated[
        bool, Option("--csr", help="Write a signing request for the party's own CA.")
    ] = False,
    certificate_path: Annotated[
        Path | None, Option("--certificate", help="Install the certificate that a CA has issued.")
    ] = None,
    key_path: Annotated[
        Path | None, Option("--key", help="The key of --certificate, if keygen did not create it.")
    ] = None,
    passphrase_path: Annotated[
        Path | None, Option("--encrypt-with", help="A file with a new passphrase for all keys.")
    ] = None,
) -> None:
    """Create a party's identity. Only its certificate leaves the machine."""
    check_party_name(name)
    directory = identity or Path(name)
    if key_path and not certificate_path:
        raise ConfigError("--key needs its certificate; pass --certificate too")
    if certificate_path and (rotate or writes_request):
        raise ConfigError("--certificate adds an issued certificate; omit --rotate and --csr")
    passphrase = read_passphrase(passphrase_path) if passphrase_path else None
    needs_identity = rotate or (certificate_path and not key_path)
    accepts_identity = writes_request or certificate_path or passphrase
    if needs_identity or (accepts_identity and has_identity(directory)):
        current = load_identity(directory, is_administrator=True)
    else:
        current = generate_identity(name, directory, timedelta(days=days), passphrase)
    if current.name != name:
        raise ConfigError(f"{directory} is the identity of {current.name!r}; pass that name")
    is_root_file = not (directory / "identity.json").stat().st_uid  # New files get its owner.
    with contextlib.nullcontext() if is_root_file else preserve_ownership(directory):
        if rotate:
            current = rotate_certificate(directory, timedelta(days=days))
        if passphrase:
            current = encrypt_identity(current, passphrase)
        if certificate_path:
            current = install_certificate(current, certificate_path, key_path)
        request_path = write_signing_request(current) if writes_request else None
    print(f"Identity:    {directory} (private; back it up)")
    if request_path:
        print(f"Request:     {request_path} (send it to your CA, then run `keygen --certificate`)")
        return
    certificate = inspect_certificate(current.certificate)
    print(f"Certificate: {directory / CERTIFICATE_FILE_NAME} (send it to the consortium)")
    if certificate.name != name:
        print(f"Subject:     {certificate.name!r} (pass {name}=FILE to `duotrain consortium`)")
    print(f"Fingerprint: {certificate.fingerprint}")
    print(f"Expires:     {certificate.not_after:%Y-%m-%d}")


def assemble_consortium(
    certificates: Annotated[
        list[Path] | None,
        Argument(metavar="CERTIFICATE...", help="Every party's certificate: FILE or NAME=FILE."),
    ] = None,
    orchestrator: Annotated[
        str | None,
        Option(
            metavar="NAME=ADDRESS,ADDRESS...",
            help="The party that is the orchestrator, and the HOST:PORT of its coordinator "
            "followed by that of each worker.",
        ),
    ] = None,
    helper: Annotated[
        str | None, Option(metavar="NAME=ADDRESS,ADDRESS...", help="The same for the helper.")
    ] = None,
    orchestrator_standby: Annotated[
        str | None,
        Option(metavar="HOST:PORT", help="The address of the orchestrator's standby coordinator."),
    ] = None,
    helper_standby: Annotated[
        str | None, Option(metavar="HOST:PORT", help="The same for the helper.")
    ] = None,
    orchestrator_public: Annotated[
        str | None,
        Option(
            metavar="HOST:PORT",
            help="The one address at which banks reach all of the orchestrator's processes. "
            "See `duotrain proxy-config`.",
        ),
    ] = None,
    helper_public: Annotated[
        str | None, Option(metavar="HOST:PORT", help="The same for the helper.")
    ] = None,
    orchestrator_agent: Annotated[
        str | None, Option(metavar="HOST:PORT", help="The address of the orchestrator's agent.")
    ] = None,
    helper_agent: Annotated[
        str | None, Option(metavar="HOST:PORT", help="The same for the helper.")
    ] = None,
    output: Annotated[Path, Option(help="The consortium file.")] = DEFAULT_CONSORTIUM,
    show: Annotated[bool, Option("--show", help="List the existing file's parties.")] = False,
    run_id: Annotated[
        str | None,
        Option("--run-id", help="A name that no earlier run had. It resets the run table."),
    ] = None,
    release_step: Annotated[
        int | None,
        Option("--release-step", min=0, help="Release the model of this step, and end the run."),
    ] = None,
) -> None:
    """Write the consortium file from certificates and server addresses.

    Every party that is not a server becomes a silo. A party may have several certificates.
    An existing file keeps its run table. Without certificates, only that table changes.
    """
    changes_table = run_id is not None or release_step is not None
    if (orchestrator_public or helper_public) and (show or not certificates):
        raise ConfigError("a public address needs every certificate, --orchestrator and --helper")
    if (orchestrator_standby or helper_standby) and (show or not certificates):
        raise ConfigError("a standby needs every certificate, --orchestrator and --helper")
    if (orchestrator_agent or helper_agent) and (show or not certificates):
        raise ConfigError("an agent's address needs every certificate, --orchestrator and --helper")
    if show and changes_table:
        raise ConfigError("--show changes nothing; omit it, or --run-id and --release-step")
    if show:
        consortium = load_consortium(output)
    elif changes_table and not (certificates or orchestrator or helper):
        consortium = load_consortium(output)
        table = _amend_table(consortium.run, run_id, release_step)
        write_consortium(output, consortium := msgspec.structs.replace(consortium, run=table))
        print(f"Wrote {output}. Every party must install this run table.")
    elif certificates and orchestrator and helper:
        certificates_by_name = _read_certificates(certificates)
        table, single_host = _read_existing_settings(output, set(certificates_by_name))
        consortium = Consortium(
            _pop_server(
                "--orchestrator",
                orchestrator,
                orchestrator_standby,
                orchestrator_public,
                certificates_by_name,
            ),
            _pop_server("--helper", helper, helper_standby, helper_public, certificates_by_name),
            tuple(Silo(name, pems) for name, pems in certificates_by_name.items()),
            _amend_table(table, run_id, release_step),
            single_host,
        )
        consortium = _set_agent_addresses(consortium, orchestrator_agent, helper_agent)
        write_consortium(output, consortium)
        print(f"Wrote {output}. Each party should confirm its fingerprint:")
    else:
        raise ConfigError("pass every party's certificate, --orchestrator and --helper; or --show")
    rows = [
        (party.name, role, f"{certificate.not_after:%Y-%m-%d}", certificate.fingerprint)
        for party, role in consortium.iterate_parties()
        for certificate in map(inspect_certificate, party.certificates)
    ]
    create_console().print(create_table(("Party", "Role", "Expires", "Fingerprint"), rows))
    for key, value in msgspec.to_builtins(consortium.run).items():
        print(f"run.{key}: {value}")
    if consortium.run.id is None and not show:
        print("The file has no run.id. Before a new run starts, name it with --run-id.")


def print_proxy_config(
    name: Annotated[str, Argument(help="The server's name in the consortium.")],
    consortium_paths: Annotated[
        list[Path] | None,
        Option(
            "--consortium",
            help="The consortium file. Repeat it for concurrent runs. Default: consortium.toml.",
        ),
    ] = None,
    bind: Annotated[
        list[str] | None,
        Option(
            metavar="HOST:PORT",
            help="An address to listen on. Repeatable. Default: the public port, on any interface.",
        ),
    ] = None,
    user: Annotated[
        str, Option(help="The account that HAProxy changes to. Pass '' unless root starts it.")
    ] = "haproxy",
    concurrent_runs: Annotated[
        int, Option(min=1, max=MAX_SLOT_COUNT, help="With an agent, its max_concurrent_runs.")
    ] = Policy().max_concurrent_runs,
) -> None:
    """Print the HAProxy configuration that puts a server's processes behind its public address."""
    servers = []
    for path in consortium_paths or [DEFAULT_CONSORTIUM]:
        party, _ = load_consortium(path).get_party(name)
        if not isinstance(party, Server):
            raise ConfigError(f"{name!r} is a silo in {path}; pass the name of a server")
        servers.append(party)
        servers += (get_slot_server(party, slot) for slot in range(concurrent_runs) if party.agent)
    bind_addresses = [parse_address(text) for text in bind or ()]
    print(generate_haproxy_config(servers, bind_addresses, user), end="")


def print_job_hash(job: JobArgument) -> None:
    """Validate a job file and print the hash that every party must share."""
    content = load_job(job)
    SplitModel(content)  # Refuses a job that does not fit the 64-bit budget.
    print(get_job_hash(content).hex())


def _set_agent_addresses(consortium: Consortium, *addresses: str | None) -> Consortium:
    orchestrator, helper = (
        msgspec.structs.replace(server, agent=parse_optional_address(address))
        for server, address in zip(consortium.servers, addresses, strict=True)
    )
    return Consortium(
        orchestrator, helper, consortium.silos, consortium.run, consortium.single_host
    )


def _read_existing_settings(path: Path, party_names: set[str]) -> tuple[RunTable, bool]:
    """Return the file's [run] table and `single_host`, unless it has other parties.

    A run's parties are fixed, so such a file is another run's.
    Raise ConfigError for an invalid file, whose table may hold the run's approvals.
    """
    if not path.is_file() or not path.stat().st_size:
        return RunTable(), False
    try:
        existing = load_consortium(path)
    except ConfigError as error:
        raise ConfigError(
            f"{error}. Replacing it would lose its [run] table, so correct it or move it away first"
        ) from error
    is_same_run = {party.name for party, _ in existing.iterate_parties()} == party_names
    return (existing.run, existing.single_host) if is_same_run else (RunTable(), False)


def _amend_table(table: RunTable, run_id: str | None, release_step: int | None) -> RunTable:
    """Another run inherits no approval."""
    if run_id not in (None, table.id):
        table = RunTable(run_id)
    if release_step is not None:
        table = msgspec.structs.replace(table, release_step=release_step)
    return table


def _read_certificates(paths: list[Path]) -> dict[str, tuple[str, ...]]:
    certificates_by_name: dict[str, tuple[str, ...]] = {}
    for argument in paths:
        name, separator, file_name = str(argument).partition("=")
        name, path = (
            (name, Path(file_name)) if separator and not argument.exists() else ("", argument)
        )
        with path.open("rb") as file:
            content = file.read(MAX_CHAIN_BYTES)
        if b"PRIVATE KEY" in content:
            raise ConfigError(
                f"{path} holds a private key, which must not be shared; "
                f"pass the party's {CERTIFICATE_FILE_NAME}"
            )
        pem = parse_leaf_certificate(content, path)
        if not (name := name or inspect_certificate(pem).name):
            raise ConfigError(f"the subject of {path} names no party; pass NAME={path}")
        if pem not in certificates_by_name.setdefault(name, ()):
            certificates_by_name[name] += (pem,)
    return certificates_by_name


def _pop_server(
    option_name: str,
    value: str,
    standby: str | None,
    public_address: str | None,
    certificates_by_name: dict[str, tuple[str, ...]],
) -> Server:
    """Parse a server option, and remove that party from `certificates_by_name`."""
    name, _, address_list = value.rpartition("=")
    if not name or "," not in address_list:
        raise ConfigError(
            f"{option_name} is {value!r}; write NAME=HOST:PORT,HOST:PORT with the coordinator's "
            "address first and at least one worker's after it"
        )
    if name not in certificates_by_name:
        raise ConfigError(
            f"{option_name} names {name!r}, which has no certificate among the arguments or is "
            "already a server; use the name that this server gave to `duotrain keygen`"
        )
    coordinator, *workers = (parse_address(text.strip()) for text in address_list.split(","))
    return Server(
        name,
        coordinator,
        tuple(workers),
        certificates_by_name.pop(name),
        public_address=parse_optional_address(public_address),
        standby=parse_optional_address(standby),
    )
