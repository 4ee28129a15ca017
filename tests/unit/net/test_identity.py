import hashlib
import subprocess
import sys
from datetime import UTC, datetime

import pytest

from duotrain.config.consortium import decode_certificate
from duotrain.errors import ConfigError
from duotrain.net.identities.certificates import inspect_certificate
from duotrain.net.identities.identity import generate_identity, load_identity, rotate_certificate


def test_identity_round_trips_and_hides_its_keys(tmp_path):
    name = "Crédit <b>& Söhne " + "x" * 100
    identity = generate_identity(name, tmp_path / "keys")
    assert load_identity(tmp_path / "keys") == identity
    assert len(identity.storage_key) == 32
    assert identity.storage_key != generate_identity(name, tmp_path / "other").storage_key
    assert "storage_key" not in repr(identity)
    assert (identity.directory / "certificate.pem").read_text() == identity.certificate
    assert "PRIVATE" not in identity.certificate
    info = inspect_certificate(identity.certificate)
    assert info.name == name
    assert info.not_before < datetime.now(UTC) < info.not_after
    assert info.fingerprint == hashlib.sha256(decode_certificate(identity.certificate)).hexdigest()


def test_existing_identity_is_never_overwritten(tmp_path):
    identity = generate_identity("bank", tmp_path)
    with pytest.raises(ConfigError, match="already holds an identity"):
        generate_identity("bank", tmp_path)
    assert load_identity(tmp_path) == identity


@pytest.mark.parametrize("file_name", ["identity.json", "key-1.pem"])
def test_key_files_must_be_private_and_intact(tmp_path, file_name):
    generate_identity("bank", tmp_path)
    path = tmp_path / file_name
    assert path.stat().st_mode & 0o777 == 0o600
    path.chmod(0o640)
    with pytest.raises(ConfigError, match="chmod 600"):
        load_identity(tmp_path)
    path.chmod(0o600)
    path.write_bytes(path.read_bytes()[:60])
    with pytest.raises(ConfigError, match="restore it from a backup"):
        load_identity(tmp_path)
    path.unlink()
    with pytest.raises(ConfigError):
        load_identity(tmp_path)


def test_temporary_file_of_an_interrupted_call_does_not_expose_a_key(tmp_path):
    temporary_path = tmp_path / ".key-1.pem.tmp"
    temporary_path.write_text("partial")
    temporary_path.chmod(0o644)
    generate_identity("bank", tmp_path)
    assert (tmp_path / "key-1.pem").stat().st_mode & 0o777 == 0o600
    assert not temporary_path.exists()


def test_rotation_keeps_the_storage_key_and_older_certificates(tmp_path):
    identities = [generate_identity("bank", tmp_path)]
    identities += [rotate_certificate(tmp_path) for _ in range(10)]
    assert len({identity.storage_key for identity in identities}) == 1
    certificates = [credential.certificate for credential in identities[-1].credentials]
    assert certificates == [identity.certificate for identity in reversed(identities)]
    assert (tmp_path / "certificate.pem").read_text() == certificates[0]


def test_other_text_is_not_a_certificate():
    with pytest.raises(ConfigError, match="not a duotrain certificate"):
        inspect_certificate("text")


def test_endpoint_does_not_import_x509():
    code = "import sys, duotrain.net.endpoint; sys.exit('cryptography.x509' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
