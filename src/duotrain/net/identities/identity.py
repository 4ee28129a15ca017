"""A party's identity directory: its name, its storage key and its TLS keys.

identity.json    the format version, the name and the storage key (mode 0600)
key-N.pem        the TLS private key and certificate of rotation N (mode 0600)
certificate.pem  the newest certificate, which the other parties pin
request.csr      a signing request for the party's CA, after `keygen --csr`

In an encrypted identity, the passphrase encrypts the storage key, and that encrypts the TLS keys.
"""

import contextlib
import hmac
import os
import re
import secrets
import stat
import tempfile
from dataclasses import dataclass, field, replace
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec

from duotrain.config.consortium import check_party_name
from duotrain.errors import ConfigError
from duotrain.net.identities.key_permissions import is_exposed
from duotrain.net.identities.passphrase import (
    create_passphrase_error,
    decrypt_secret,
    encrypt_secret,
    find_passphrase_file,
    read_passphrase,
)
from duotrain.net.tls import TlsContext, can_decrypt_key
from duotrain.storage.atomic_file import PRIVATE_DIRECTORY_MODE, create_directory, open_replacement

if TYPE_CHECKING:
    from duotrain.net.identities.certificates import PrivateKey

STORAGE_KEY_BYTES = 32
DEFAULT_VALIDITY = timedelta(days=730)
CERTIFICATE_FILE_NAME = "certificate.pem"
_METADATA_FILE_NAME = "identity.json"
_CERTIFICATE_PATTERN = re.compile(r"-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----")
_ENCRYPTED_KEY_PATTERN = re.compile(rb"BEGIN ENCRYPTED PRIVATE KEY|Proc-Type: 4,ENCRYPTED")
_DERIVED_PASSWORD_HEADER = b"The password of this key derives from identity.json.\n"


class _EncryptedMetadata(msgspec.Struct, forbid_unknown_fields=True, tag_field="version", tag=2):
    name: str
    encrypted_storage_key: bytes


class _Metadata(msgspec.Struct, forbid_unknown_fields=True, tag_field="version", tag=1):
    name: str
    storage_key: Annotated[
        bytes, msgspec.Meta(min_length=STORAGE_KEY_BYTES, max_length=STORAGE_KEY_BYTES)
    ]


@dataclass(frozen=True)
class Credential:
    """A PEM certificate and the path of the file that holds it with its private key."""

    certificate: str
    key_path: Path
    password: bytes | None = field(default=None, repr=False)


@dataclass(frozen=True)
class Identity:
    """A loaded identity directory. `credentials` has the newest first."""

    name: str
    directory: Path
    storage_key: bytes = field(repr=False)
    credentials: tuple[Credential, ...] = field(repr=False)
    is_encrypted: bool = False
    is_administrator: bool = False
    """Whether `keygen` loaded it, and no node; see `is_exposed`."""

    @property
    def certificate(self) -> str:
        """The newest certificate, in PEM format."""
        return self.credentials[0].certificate


def generate_identity(
    name: str,
    directory: Path,
    validity: timedelta = DEFAULT_VALIDITY,
    passphrase: bytes | None = None,
    storage_key: bytes | None = None,
) -> Identity:
    """Create an identity in `directory`. An existing identity is never overwritten."""
    check_party_name(name)
    if has_identity(directory):
        raise ConfigError(
            f"{directory} already holds an identity, whose storage key cannot be replaced; "
            "use another directory, or rotate its certificate"
        )
    storage_key = storage_key or secrets.token_bytes(STORAGE_KEY_BYTES)
    identity = Identity(name, directory, storage_key, (), passphrase is not None)
    _add_credential(identity, validity)
    # The metadata is written last, so an interrupted call leaves no identity and can be repeated.
    _write_metadata(identity, passphrase)
    return reload_credentials(identity)


def has_identity(directory: Path) -> bool:
    """Return whether `generate_identity` has completed in `directory`."""
    return os.access(directory / _METADATA_FILE_NAME, os.F_OK)


def load_identity(directory: Path, *, is_administrator: bool = False) -> Identity:
    """Read an identity. Refuse key files that other users can access."""
    metadata_path = directory / _METADATA_FILE_NAME
    try:
        content = _read_private_file(metadata_path, is_administrator)
        metadata = msgspec.json.decode(content, type=_Metadata | _EncryptedMetadata)
    except (msgspec.MsgspecError, UnicodeError):
        raise ConfigError(
            f"{metadata_path} is corrupt or has another format version; restore it from a backup"
        ) from None
    if isinstance(metadata, _Metadata):
        storage_key, is_encrypted = metadata.storage_key, False
    else:
        storage_key = decrypt_secret(metadata.encrypted_storage_key, metadata_path)
        is_encrypted = True
    identity = Identity(metadata.name, directory, storage_key, (), is_encrypted, is_administrator)
    return reload_credentials(identity)


def reload_credentials(identity: Identity) -> Identity:
    """Return `identity` with the TLS keys that its directory holds now."""
    paths = _find_key_paths(identity.directory)
    if not paths:
        raise ConfigError(f"{identity.directory} has no key-N.pem file; restore it from a backup")
    credentials = tuple(_read_credential(identity, paths[index]) for index in sorted(paths)[::-1])
    return replace(identity, credentials=credentials)


def encrypt_identity(identity: Identity, passphrase: bytes) -> Identity:
    """Set or change the passphrase. An interruption leaves the previous one, or none, valid."""
    from duotrain.net.identities.certificates import read_private_key

    identity = replace(identity, is_encrypted=True)
    for credential in identity.credentials:
        if credential.password != _derive_password(identity):
            key = read_private_key(credential.key_path, credential.password)
            _write_key_file(identity, credential.key_path, key, credential.certificate)
    _write_metadata(identity, passphrase)
    return reload_credentials(identity)


def rotate_certificate(directory: Path, validity: timedelta = DEFAULT_VALIDITY) -> Identity:
    """Add a new TLS key and certificate. The storage key and the older TLS keys are kept.

    A node uses its newest certificate that its consortium file lists, so it can still restart
    while the new certificate is being distributed.
    """
    _add_credential(identity := load_identity(directory, is_administrator=True), validity)
    return reload_credentials(identity)


def write_signing_request(identity: Identity) -> Path:
    """Write a request that a CA certify the newest key, and return its path."""
    from duotrain.net.identities.certificates import create_signing_request, read_private_key

    credential, path = identity.credentials[0], identity.directory / "request.csr"
    key = read_private_key(credential.key_path, credential.password)
    _write_file(path, create_signing_request(identity.name, key), 0o644)
    return path


def install_certificate(
    identity: Identity, certificate_path: Path, key_path: Path | None = None
) -> Identity:
    """Add a CA's certificate for the key in `key_path`, or else for a key of `identity`."""
    from duotrain.net.identities import certificates

    certificate = certificates.parse_leaf_certificate(
        certificate_path.read_bytes(), certificate_path
    )
    certificates.check_validity_period(certificate, certificate_path)
    passwords = {item.key_path: item.password for item in identity.credentials}
    if key_path:
        content = certificates.convert_utf16(key_path.read_bytes())
        passwords = {key_path: _find_password(identity, key_path, content)}
    for path, password in passwords.items():
        key = certificates.read_private_key(path, password)
        if certificates.matches_private_key(certificate, key):
            if password and not identity.is_encrypted:
                raise ConfigError(
                    f"{path} is encrypted, but {identity.directory} is not; add --encrypt-with FILE"
                )
            _check_tls_support(identity, key, certificate, certificate_path)
            _write_credential(identity, key, certificate)
            return reload_credentials(identity)
    raise ConfigError(
        f"{certificate_path} matches no private key in {key_path or identity.directory}; "
        "have the CA sign the request from `keygen --csr`, or pass the certificate's key as --key"
    )


def _check_tls_support(identity: Identity, key: "PrivateKey", certificate: str, path: Path) -> None:
    with tempfile.TemporaryDirectory(dir=identity.directory) as directory_name:
        _write_key_file(identity, key_path := Path(directory_name, "key.pem"), key, certificate)
        try:
            TlsContext(key_path, _derive_password(identity), is_server=False)
        except ConfigError:
            raise ConfigError(
                f"TLS cannot use {path}; have the CA issue a certificate for an RSA (not RSA-PSS) "
                "or EC key, with a SHA-256 or stronger signature"
            ) from None


def _add_credential(identity: Identity, validity: timedelta) -> None:
    # Running nodes never create certificates, so they do not load cryptography.x509.
    from duotrain.net.identities.certificates import create_key_and_certificate

    _write_credential(identity, *create_key_and_certificate(identity.name, validity))


def _write_credential(identity: Identity, key: "PrivateKey", certificate: str) -> None:
    index = max(_find_key_paths(identity.directory), default=0) + 1
    _write_key_file(identity, identity.directory / f"key-{index}.pem", key, certificate)
    _write_file(identity.directory / CERTIFICATE_FILE_NAME, certificate.encode(), 0o644)


def _write_key_file(identity: Identity, path: Path, key: "PrivateKey", certificate: str) -> None:
    from duotrain.net.identities.certificates import encode_private_key

    if identity.is_encrypted:
        pem = _DERIVED_PASSWORD_HEADER + encode_private_key(key, _derive_password(identity))
    else:
        pem = encode_private_key(key, None)
    _write_file(path, pem + certificate.encode(), 0o600)


def _write_metadata(identity: Identity, passphrase: bytes | None) -> None:
    metadata: msgspec.Struct = _Metadata(identity.name, identity.storage_key)
    if passphrase is not None:
        metadata = _EncryptedMetadata(
            identity.name, encrypt_secret(identity.storage_key, passphrase)
        )
    content = msgspec.json.encode(metadata) + b"\n"
    _write_file(identity.directory / _METADATA_FILE_NAME, content, 0o600)


def _derive_password(identity: Identity) -> bytes:
    return hmac.digest(identity.storage_key, b"TLS key password", "sha256").hex().encode()


def _find_password(identity: Identity, key_path: Path, content: bytes) -> bytes | None:
    """A key that another tool has encrypted has the passphrase itself as its password."""
    if content.startswith(_DERIVED_PASSWORD_HEADER.rstrip()):
        return _derive_password(identity)
    if not _ENCRYPTED_KEY_PATTERN.search(content):
        return None
    passphrase = read_passphrase(find_passphrase_file(key_path))
    if not can_decrypt_key(content, passphrase):
        raise create_passphrase_error(key_path)
    return passphrase


def _find_key_paths(directory: Path) -> dict[int, Path]:
    paths = {path.stem.removeprefix("key-"): path for path in directory.glob("key-*.pem")}
    return {int(index): path for index, path in paths.items() if index.isdecimal()}


def _read_credential(identity: Identity, key_path: Path) -> Credential:
    """Any certificates after the first are its issuers', which no peer needs."""
    content = _read_private_file(key_path, identity.is_administrator)
    match = _CERTIFICATE_PATTERN.search(content.decode("latin-1"))
    if match is None:
        raise ConfigError(f"{key_path} holds no certificate; restore it from a backup")
    return Credential(match[0] + "\n", key_path, _find_password(identity, key_path, content))


def _read_private_file(path: Path, is_administrator: bool) -> bytes:
    try:
        if is_exposed(path, is_administrator):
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
    """Replace `path` atomically and durably. The file has `mode` from its creation.

    If the node reads the identity through its group, the file gets the access of identity.json.
    """
    try:
        create_directory(path.parent, PRIVATE_DIRECTORY_MODE)
        with open_replacement(path, mode=mode) as file:
            with contextlib.suppress(FileNotFoundError):
                _copy_group_access((path.parent / _METADATA_FILE_NAME).stat(), file.fileno(), mode)
            file.write(content)
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error.strerror}") from error


def _copy_group_access(metadata_status: os.stat_result, descriptor: int, mode: int) -> None:
    if not metadata_status.st_mode & stat.S_IRGRP:
        return
    owner_id = os.geteuid() or metadata_status.st_uid  # Only root can set another owner.
    os.fchown(descriptor, owner_id, metadata_status.st_gid)
    # `is_exposed` refuses a group-readable file that the process can write.
    if owner_id != metadata_status.st_uid or not metadata_status.st_mode & stat.S_IWUSR:
        mode &= ~stat.S_IWUSR
    os.fchmod(descriptor, mode | stat.S_IRGRP)
