"""A party's identity directory: its name, its storage key and its TLS keys.

identity.json    the format version, the name and the storage key (mode 0600)
key-N.pem        the TLS private key and certificate of rotation N (mode 0600)
certificate.pem  the newest certificate, which the other parties pin
request.csr      a signing request for the party's CA, after `keygen --csr`
"""

import os
import re
import secrets
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from duotrain.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory, open_replacement
from duotrain.config.consortium import check_party_name
from duotrain.errors import ConfigError
from duotrain.net.key_permissions import is_exposed

STORAGE_KEY_BYTES = 32
DEFAULT_VALIDITY = timedelta(days=730)
CERTIFICATE_FILE_NAME = "certificate.pem"
_METADATA_FILE_NAME = "identity.json"
_CERTIFICATE_PATTERN = re.compile(r"-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----")


class _Metadata(msgspec.Struct, forbid_unknown_fields=True):
    version: Literal[1]
    name: str
    storage_key: Annotated[
        bytes, msgspec.Meta(min_length=STORAGE_KEY_BYTES, max_length=STORAGE_KEY_BYTES)
    ]


@dataclass(frozen=True)
class Credential:
    """A PEM certificate and the path of the file that holds it with its private key."""

    certificate: str
    key_path: Path


@dataclass(frozen=True)
class Identity:
    """A loaded identity directory. `credentials` has the newest first."""

    name: str
    directory: Path
    storage_key: bytes = field(repr=False)
    credentials: tuple[Credential, ...] = field(repr=False)

    @property
    def certificate(self) -> str:
        """The newest certificate, in PEM format."""
        return self.credentials[0].certificate


def generate_identity(
    name: str, directory: Path, validity: timedelta = DEFAULT_VALIDITY
) -> Identity:
    """Create an identity in `directory`. An existing identity is never overwritten."""
    check_party_name(name)
    if has_identity(directory):
        raise ConfigError(
            f"{directory} already holds an identity, whose storage key cannot be replaced; "
            "use another directory, or rotate its certificate"
        )
    _add_credential(name, directory, validity)
    # The metadata is written last, so an interrupted call leaves no identity and can be repeated.
    metadata = _Metadata(1, name, secrets.token_bytes(STORAGE_KEY_BYTES))
    _write_file(directory / _METADATA_FILE_NAME, msgspec.json.encode(metadata) + b"\n", 0o600)
    return load_identity(directory)


def has_identity(directory: Path) -> bool:
    """Return whether `generate_identity` has completed in `directory`."""
    return os.access(directory / _METADATA_FILE_NAME, os.F_OK)


def load_identity(directory: Path) -> Identity:
    """Read an identity. Refuse key files that other users can access."""
    metadata_path = directory / _METADATA_FILE_NAME
    try:
        metadata = msgspec.json.decode(_read_private_file(metadata_path), type=_Metadata)
    except (msgspec.MsgspecError, UnicodeError):
        raise ConfigError(
            f"{metadata_path} is corrupt or has another format version; restore it from a backup"
        ) from None
    key_paths = _find_key_paths(directory)
    if not key_paths:
        raise ConfigError(f"{directory} has no key-N.pem file; restore it from a backup")
    credentials = tuple(_read_credential(key_paths[index]) for index in sorted(key_paths)[::-1])
    return Identity(metadata.name, directory, metadata.storage_key, credentials)


def rotate_certificate(directory: Path, validity: timedelta = DEFAULT_VALIDITY) -> Identity:
    """Add a new TLS key and certificate. The storage key and the older TLS keys are kept.

    A node uses its newest certificate that its consortium file lists, so it can still restart
    while the new certificate is being distributed.
    """
    _add_credential(load_identity(directory).name, directory, validity)
    return load_identity(directory)


def write_signing_request(identity: Identity) -> Path:
    """Write a request that a CA certify the newest key, and return its path."""
    from duotrain.net.certificates import create_signing_request, read_private_key

    credential, path = identity.credentials[0], identity.directory / "request.csr"
    key = read_private_key(credential.key_path)
    _write_file(path, create_signing_request(identity.name, key), 0o644)
    return path


def install_certificate(
    identity: Identity, certificate_path: Path, key_path: Path | None = None
) -> Identity:
    """Add a CA's certificate for the key in `key_path`, or else for a key of `identity`."""
    from duotrain.net import certificates

    certificate = certificates.parse_leaf_certificate(
        certificate_path.read_bytes(), certificate_path
    )
    paths = [key_path] if key_path else [item.key_path for item in identity.credentials]
    for path in paths:
        key = certificates.read_private_key(path)
        if certificates.matches_private_key(certificate, key):
            _write_credential(identity.directory, certificates.encode_private_key(key), certificate)
            return load_identity(identity.directory)
    raise ConfigError(
        f"{certificate_path} matches no private key in {key_path or identity.directory}; "
        "have the CA sign the request from `keygen --csr`, or pass the certificate's key as --key"
    )


def _add_credential(name: str, directory: Path, validity: timedelta) -> None:
    # Running nodes never create certificates, so they do not load cryptography.x509.
    from duotrain.net.certificates import create_key_and_certificate, encode_private_key

    key, certificate = create_key_and_certificate(name, validity)
    _write_credential(directory, encode_private_key(key), certificate)


def _write_credential(directory: Path, key: bytes, certificate: str) -> None:
    index = max(_find_key_paths(directory), default=0) + 1
    _write_file(directory / f"key-{index}.pem", key + certificate.encode(), 0o600)
    _write_file(directory / CERTIFICATE_FILE_NAME, certificate.encode(), 0o644)


def _find_key_paths(directory: Path) -> dict[int, Path]:
    paths = {path.stem.removeprefix("key-"): path for path in directory.glob("key-*.pem")}
    return {int(index): path for index, path in paths.items() if index.isdecimal()}


def _read_credential(key_path: Path) -> Credential:
    """Any certificates after the first are its issuers', which no peer needs."""
    match = _CERTIFICATE_PATTERN.search(_read_private_file(key_path).decode("latin-1"))
    if match is None:
        raise ConfigError(f"{key_path} holds no certificate; restore it from a backup")
    return Credential(match[0] + "\n", key_path)


def _read_private_file(path: Path) -> bytes:
    try:
        if is_exposed(path):
            raise ConfigError(
                f"{path} is accessible to other users; run `chmod 600` on it, "
                "or give its volume the mode 0440 and this process's group"
            )
        return path.read_bytes()
    except OSError as error:
        raise ConfigError(
            f"cannot read {path}: {error.strerror}; give the directory that `duotrain keygen` made"
        ) from error


def _write_file(path: Path, content: bytes, mode: int) -> None:
    """Replace `path` atomically and durably. The file has `mode` from its creation."""
    try:
        create_directory(path.parent, PRIVATE_DIRECTORY_MODE)
        with open_replacement(path, mode=mode) as file:
            file.write(content)
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error.strerror}") from error
