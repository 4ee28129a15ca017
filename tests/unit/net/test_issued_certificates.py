"""Certificates that a party's own CA has issued."""

import base64
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding, pkcs7

from duotrain.cli.main import run_command
from duotrain.config.consortium import Silo, load_consortium, write_consortium
from duotrain.net import tls
from duotrain.net.errors import NetworkError
from duotrain.net.identities import certificates
from duotrain.net.identities.certificates import parse_leaf_certificate
from duotrain.net.identities.identity import load_identity
from support.certificate_authority import (
    CertificateAuthority,
    create_key,
    encode_chain,
    encode_key,
    run_keygen,
)
from unit.net.harness import create_consortium, run_on_network, wait_until


@pytest.mark.parametrize("key_type", ["rsa", "ec"])
@run_on_network
async def test_only_pinned_and_valid_certificates_of_a_ca_connect(network, key_type, monkeypatch):
    monkeypatch.setattr(certificates, "check_validity_period", lambda *_: None)
    CertificateAuthority("north", key_type).certify_request(network.directory / "orchestrator")
    network.identities["orchestrator"] = load_identity(network.directory / "orchestrator")
    authority, directory, identities = CertificateAuthority("bank"), network.directory / "bank", []
    for day_count in (-1, 90, 90, 90):  # All four certificates have the same subject.
        authority.certify_key(directory, create_key(key_type), day_count=day_count)
        identities.append(load_identity(directory))
    expired, first, renewed, unpinned = identities
    silo = Silo("bank", (expired.certificate, first.certificate, renewed.certificate))
    consortium = msgspec.structs.replace(create_consortium(network.identities), silos=(silo,))
    address = await network.listen(consortium=consortium)
    for identity in (first, renewed):
        network.identities["bank"] = identity
        assert (await network.connect(address))[1].peer_name == "bank"
    for identity, problem in ((expired, "has expired"), (unpinned, "is unknown")):
        network.identities["bank"] = identity
        with pytest.raises(NetworkError):
            await network.create_endpoint("bank").probe(address, "orchestrator")
        await wait_until(lambda: network.refusals["orchestrator"])
        assert problem in network.refusals["orchestrator"].pop()


@run_on_network
async def test_key_file_may_be_assembled_by_hand_with_its_chain(network):
    key, directory = create_key("rsa"), network.directory / "bank"
    chain = CertificateAuthority("bank").issue_chain(key.public_key(), "CN=node.example")
    (directory / "key-1.pem").write_bytes(encode_chain(chain) + encode_key(key))
    network.identities["bank"] = load_identity(directory)
    assert (await network.create_pair())[1].peer_name == "bank"


def test_leaf_is_found_in_every_encoding_and_order(tmp_path):
    chain = CertificateAuthority("bank").issue_chain(create_key("ec").public_key(), "O=bank")
    for content in (
        b"Bag Attributes\r\n" + encode_chain(chain[::-1]).replace(b"\n", b"\r\n"),
        chain[0].public_bytes(Encoding.DER),
        pkcs7.serialize_certificates(chain, Encoding.DER),
        pem := pkcs7.serialize_certificates(chain, Encoding.PEM),
        pem.replace(b" PKCS7-", b" CERTIFICATE-").replace(b"\n", b"\r\n"),
        pem.replace(b" PKCS7-", b" CMS-"),
        base64.encodebytes(pkcs7.serialize_certificates(chain, Encoding.DER)),
    ):
        assert parse_leaf_certificate(content, tmp_path).encode() == encode_chain(chain[:1])


def test_certificate_of_another_key_is_refused(tmp_path, capsys):
    assert run_keygen(tmp_path / "alpha") == run_keygen(tmp_path / "beta") == 0
    assert run_keygen(tmp_path / "alpha", "--certificate", tmp_path / "beta/certificate.pem") != 0
    assert "matches no private key" in capsys.readouterr().err
    assert len(load_identity(tmp_path / "alpha").credentials) == 1


def test_consortium_takes_a_name_for_a_replaced_subject(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    for name in "abc":
        CertificateAuthority(name).certify_key(tmp_path / name, create_key("ec"))
    assert "pass c=FILE" in capsys.readouterr().out
    command = "consortium a=a.crt b=b.crt c=c.crt --orchestrator a=a:1,a:2 --helper b=b:1,b:2"
    assert run_command(command.split()) == 0
    expected = Silo("c", (load_identity(tmp_path / "c").certificate,))
    assert load_consortium(tmp_path / "consortium.toml").silos == (expected,)


def test_unusable_certificate_is_not_installed(tmp_path, capsys):
    directory, path, key_path = tmp_path / "bank", tmp_path / "issued", tmp_path / "key"
    assert run_keygen(directory) == 0
    authority, key = CertificateAuthority("bank"), create_key("rsa")
    original = load_identity(directory)
    key_path.write_bytes(encode_key(key))

    def issue_certificate(**validity):
        return authority.issue_chain(key.public_key(), "O=bank", **validity)[0]

    # A pin needs no valid signature. The key's algorithm changes from rsaEncryption to RSASSA-PSS.
    algorithms = (bytes.fromhex(f"2a864886f70d0101{end}") for end in ("010500", "0a3000"))
    pss_certificate = issue_certificate().public_bytes(Encoding.DER).replace(*algorithms)
    for content, expected in (
        (encode_chain([issue_certificate(day_count=-1)]), "expired on"),
        (encode_chain([issue_certificate(age_days=-1)]), "is valid only from"),
        (pss_certificate, "TLS cannot use"),
    ):
        path.write_bytes(content)
        assert run_keygen(directory, "--certificate", path, "--key", key_path) == 2
        assert expected in capsys.readouterr().err
        assert load_identity(directory) == original
    pem = encode_chain([issue_certificate()]).decode()
    path.write_text(pem, encoding="utf-16", newline="\r\n")
    key_path.write_text(encode_key(key).decode(), encoding="utf-16", newline="\r\n")
    assert run_keygen(directory, "--certificate", path, "--key", key_path) == 0
    assert load_identity(directory).certificate == pem


def install_certificate(network, name, subject, extensions=(), replacement=(b"", b"")):
    """Install a certificate of the CA `O=Credit Exemple`, with `replacement` made in its DER."""
    key, now, directory = create_key("ec"), datetime.now(UTC), network.directory / name
    names = map(x509.Name.from_rfc4514_string, ("O=Credit Exemple", subject))
    validity = now - timedelta(days=1), now + timedelta(days=90)
    builder = x509.CertificateBuilder(*names, key.public_key(), 1, *validity)
    for extension in extensions:
        builder = builder.add_extension(extension, critical=True)
    der = builder.sign(create_key("ec"), hashes.SHA256()).public_bytes(Encoding.DER)
    (path := directory.with_suffix(".crt")).write_bytes(der.replace(*replacement))
    (key_path := directory.with_suffix(".key")).write_bytes(encode_key(key))
    assert run_keygen(directory, "--certificate", path, "--key", key_path) == 0
    network.identities[name] = load_identity(directory)


@run_on_network
async def test_certificate_with_the_subject_of_its_ca_affects_no_other_party(network):
    install_certificate(network, "helper", "O=Credit Exemple")
    install_certificate(network, "bank", "O=bank")
    address = await network.listen()
    for name in "helper", "bank":
        await network.create_endpoint(name)._open_connection(address, "orchestrator", True)


@run_on_network
async def test_certificate_with_an_unknown_critical_extension_connects(network):
    oid = x509.ObjectIdentifier("1.3.6.1.4.1.311.21.10")
    for name in "orchestrator", "bank":
        install_certificate(network, name, f"O={name}", [x509.UnrecognizedExtension(oid, b"0\0")])
    address = await network.listen()
    await network.create_endpoint("bank")._open_connection(address, "orchestrator", True)


@pytest.mark.parametrize("subject", ["O=bank", "CN=bank,O=Credit Exemple"])
@run_on_network
async def test_certificate_with_a_latin_1_name_connects(network, subject):
    replacement = b"\x0c\x0eCredit", b"\x14\x0eCr\xe9dit"  # From UTF8String to TeletexString.
    install_certificate(network, "bank", subject, replacement=replacement)
    assert (await network.create_pair())[1].peer_name == "bank"


def test_consortium_keeps_single_host(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert [run_keygen(tmp_path / name) for name in "abc"] == [0] * 3
    paths = [f"{name}/certificate.pem" for name in "abc"]
    command = ["consortium", *paths, "--orchestrator", "a=a:1,a:2", "--helper", "b=b:1,b:2"]
    assert run_command(command) == 0
    path = tmp_path / "consortium.toml"
    write_consortium(path, msgspec.structs.replace(load_consortium(path), single_host=True))
    assert run_command(command) == 0
    assert load_consortium(path).single_host


@run_on_network
async def test_error_during_verification_refuses_the_peer(network, monkeypatch):
    address = await network.listen()
    monkeypatch.setattr(tls, "_convert_time", lambda _: 1 / 0)
    with pytest.raises(NetworkError):
        await network.create_endpoint("bank")._open_connection(address, "orchestrator", True)


def test_verification_needs_no_writable_and_executable_memory(tmp_path):
    """Option 65 is PR_SET_MDWE, which a kernel before 6.3 ignores with an error."""
    assert run_keygen(tmp_path / "bank") == 0
    source = (
        "import ctypes, pathlib, sys; from duotrain.net.tls import TlsContext; "
        "ctypes.CDLL(None).prctl(65, *map(ctypes.c_ulong, (1, 0, 0, 0))); "
        "TlsContext(pathlib.Path(sys.argv[1]), None, False)"
    )
    subprocess.run([sys.executable, "-c", source, tmp_path / "bank/key-1.pem"], check=True)
