"""Identities whose keys are encrypted under a passphrase."""

import base64

import pytest

from duotrain.errors import ConfigError
from duotrain.net.identities import identity as identity_module
from duotrain.net.identities.identity import (
    encrypt_identity,
    generate_identity,
    load_identity,
    rotate_certificate,
)
from duotrain.net.identities.passphrase import CREDENTIAL_NAME, PASSPHRASE_VARIABLE
from support.certificate_authority import (
    CertificateAuthority,
    create_key,
    encode_chain,
    encode_key,
    run_keygen,
)
from unit.net.harness import run_on_network


def write_secret(path, content):
    path.touch(0o600)
    path.write_bytes(content)
    return str(path)


@run_on_network
async def test_encryption_and_a_new_passphrase_keep_all_keys(network, monkeypatch):
    original = network.identities["bank"]
    for passphrase in ("first", "second"):
        path = write_secret(network.directory / passphrase, passphrase.encode())
        assert run_keygen(original.directory, "--encrypt-with", path) == 0
        with pytest.raises(ConfigError, match="passphrase"):
            load_identity(original.directory)
        monkeypatch.setenv(PASSPHRASE_VARIABLE, path)
    network.identities["bank"] = identity = load_identity(original.directory)
    assert identity.certificate == original.certificate
    await network.create_pair()
    assert rotate_certificate(original.directory).storage_key == original.storage_key
    content = b"".join(path.read_bytes() for path in original.directory.iterdir())
    assert content.count(b"ENCRYPTED PRIVATE KEY") == content.count(b"PRIVATE KEY") == 4
    assert base64.b64encode(original.storage_key) not in content


@run_on_network
async def test_interrupted_encryption_leaves_a_usable_identity(network, monkeypatch):
    monkeypatch.setattr(identity_module, "_write_metadata", lambda *_: None)
    encrypt_identity(network.identities["bank"], b"secret")
    network.identities["bank"] = load_identity(network.directory / "bank")
    assert (await network.create_pair())[1].peer_name == "bank"


@pytest.mark.parametrize("content", [b"secret", b"secret\n", b"\xef\xbb\xbfsecret\r\n"])
def test_passphrase_comes_from_a_systemd_credential(tmp_path, monkeypatch, content):
    expected = generate_identity("bank", tmp_path / "bank", passphrase=b"secret")
    write_secret(tmp_path / CREDENTIAL_NAME, content)
    monkeypatch.setenv("CREDENTIALS_DIRECTORY", str(tmp_path))
    assert load_identity(expected.directory) == expected


@pytest.mark.parametrize("is_external_key", [False, True])
@run_on_network
async def test_each_passphrase_problem_has_its_message(network, monkeypatch, is_external_key):
    directory, path = network.directory / "bank", network.directory / "passphrase"
    if is_external_key:
        key = create_key("rsa")
        chain = CertificateAuthority("bank").issue_chain(key.public_key(), "O=bank")
        write_secret(directory / "key-1.pem", encode_key(key, b"secret") + encode_chain(chain))
    else:
        encrypt_identity(network.identities["bank"], b"secret")
    with pytest.raises(ConfigError, match="no passphrase is given"):
        load_identity(directory)
    monkeypatch.setenv(PASSPHRASE_VARIABLE, str(path))
    with pytest.raises(ConfigError, match="cannot read the passphrase file"):
        load_identity(directory)
    for content, mode, expected in (
        (b"\n", 0o600, "is empty"),
        (b"other", 0o600, "wrong passphrase"),
        (b"secret", 0o644, "chmod 600"),
    ):
        write_secret(path, content)
        path.chmod(mode)
        with pytest.raises(ConfigError, match=expected):
            load_identity(directory)
    path.chmod(0o600)
    network.identities["bank"] = load_identity(directory)
    await network.create_pair()
