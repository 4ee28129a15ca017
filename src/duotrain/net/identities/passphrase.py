"""Finds an identity's passphrase, and encrypts the storage key under it.

The environment names the passphrase's file, so every command and child process finds it.
"""

import hashlib
import os
import secrets
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from duotrain.errors import ConfigError
from duotrain.net.identities.key_permissions import is_exposed

PASSPHRASE_VARIABLE = "DUOTRAIN_PASSPHRASE_FILE"
CREDENTIAL_NAME = "duotrain-passphrase"
_SALT_BYTES = 16
_NONCE = bytes(12)  # Each salt gives another key, which encrypts once.


def find_passphrase_file(encrypted_path: Path) -> Path:
    """Return the file that PASSPHRASE_VARIABLE names, or else the systemd credential."""
    if file_name := os.environ.get(PASSPHRASE_VARIABLE):
        if (path := Path(file_name)).is_file() and is_exposed(path):
            raise ConfigError(f"{path} is accessible to other users; run `chmod 600` on it")
        return path
    directory = os.environ.get("CREDENTIALS_DIRECTORY")
    if directory and (path := Path(directory, CREDENTIAL_NAME)).exists():
        return path
    raise ConfigError(
        f"{encrypted_path} is encrypted and no passphrase is given; set {PASSPHRASE_VARIABLE} to "
        f"its file, or load the systemd credential {CREDENTIAL_NAME}"
    )


def read_passphrase(path: Path) -> bytes:
    """Return the first line of `path`. A pipe is refused, because child processes read it again."""
    try:
        if path.exists() and not path.is_file():
            raise ConfigError(f"{path} is not a regular file; store the passphrase in one")
        lines = path.read_bytes().removeprefix(b"\xef\xbb\xbf").splitlines()
    except OSError as error:
        raise ConfigError(f"cannot read the passphrase file {path}: {error.strerror}") from error
    if not lines or not lines[0]:
        raise ConfigError(f"the first line of {path} is empty; write the passphrase there")
    return lines[0]


def create_passphrase_error(encrypted_path: Path) -> ConfigError:
    """Return the error for a failed decryption of `encrypted_path` with the passphrase."""
    return ConfigError(
        f"wrong passphrase: {find_passphrase_file(encrypted_path)} does not decrypt "
        f"{encrypted_path}; give the passphrase that it was encrypted with"
    )


def encrypt_secret(secret: bytes, passphrase: bytes) -> bytes:
    """Return a random salt, followed by the ciphertext and its tag."""
    salt = secrets.token_bytes(_SALT_BYTES)
    return salt + _derive_cipher(passphrase, salt).encrypt(_NONCE, secret, None)


def decrypt_secret(content: bytes, path: Path) -> bytes:
    """Invert `encrypt_secret` with this process's passphrase. `path` is the source of `content`."""
    cipher = _derive_cipher(read_passphrase(find_passphrase_file(path)), content[:_SALT_BYTES])
    try:
        return cipher.decrypt(_NONCE, content[_SALT_BYTES:], None)
    except InvalidTag:
        raise create_passphrase_error(path) from None


def _derive_cipher(passphrase: bytes, salt: bytes) -> AESGCM:
    """The parameters, which need 32 MiB, are part of version 2 of identity.json."""
    return AESGCM(hashlib.scrypt(passphrase, salt=salt, n=2**15, r=8, p=3, maxmem=2**26, dklen=32))
