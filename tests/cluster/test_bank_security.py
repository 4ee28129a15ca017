"""Real nodes with certificates from two CAs and encrypted keys."""

import resource
import shutil

import msgspec
import pytest

from certificate_authority import CertificateAuthority, create_key, run_keygen
from cluster_harness import create_workspace
from duotrain.config.consortium import Silo, write_consortium
from duotrain.net.identity import load_identity
from duotrain.net.passphrase import PASSPHRASE_VARIABLE
from fault_injection import runner

pytestmark = pytest.mark.cluster


@pytest.fixture
def run(tmp_path, monkeypatch):
    """A run that is held after step 3, in which bank-000 has one child process."""
    (passphrase_path := tmp_path / "passphrase").touch(0o600)
    passphrase_path.write_text("secret\n")
    monkeypatch.setenv(PASSPHRASE_VARIABLE, str(passphrase_path))
    ec_authority, rsa_authority = CertificateAuthority("a"), CertificateAuthority("b", "rsa")

    def create_identity(name, directory):
        assert run_keygen(directory, "--encrypt-with", passphrase_path) == 0
        if name in ("orchestrator", "bank-000"):
            ec_authority.certify_request(directory)
        else:
            rsa_authority.certify_key(directory, create_key("rsa"), b"secret")
        return load_identity(directory)

    monkeypatch.setattr(runner, "generate_identity", create_identity)
    workspace = create_workspace(tmp_path, (3000, 100), {"training": {"batch_size": 1024}})
    with runner.create_run(workspace) as run:
        run.nodes["bank-000"].flags["processes"] = 2
        run.start_nodes(*run.nodes)
        run.advance_to(3)
        yield run


def test_training_with_two_authorities_and_encrypted_keys(run, tmp_path):
    for node in run.nodes.values():
        assert resource.prlimit(node.process.pid, resource.RLIMIT_CORE) == (0, 0)
    with run.take_offline("bank-001"):
        (tmp_path / "passphrase").write_text("other\n")
        run.start_nodes("bank-001")
        assert "wrong passphrase" in run.wait_for_failure("bank-001")
        (tmp_path / "passphrase").write_text("secret\n")
    assert run.kill_children("bank-000") == 1
    run.finish_and_verify()


def install_certificates(run, *certificates):
    """Give bank-000 these certificates in every file, and wait for each node's reload."""
    counts = {name: len(run.read_events(name, "certificate_reload")) for name in run.nodes}
    silos = Silo("bank-000", certificates), run.consortium.silos[1]
    for path in {node.flags["consortium"] for node in run.nodes.values()}:
        write_consortium(path, msgspec.structs.replace(run.consortium, silos=silos))
    run.wait_until(
        lambda: all(
            len(run.read_events(name, "certificate_reload")) > counts[name] for name in counts
        ),
        "reload",
    )


def test_bank_rotates_its_certificate_without_any_restart(run):
    processes = [node.process for node in run.nodes.values()]
    path = run.get_consortium_path("helper")
    path.write_bytes(path.read_bytes()[:-200])
    run.wait_for_output("helper", "keeps its certificates")
    run.advance_to(5)
    directory = run.get_identity_directory("bank-000")
    old = load_identity(directory)
    CertificateAuthority("c").certify_request(directory, "--rotate")
    new = load_identity(directory)
    install_certificates(run, old.certificate, new.certificate)
    run.advance_to(7)
    install_certificates(run, new.certificate)
    # After the first coordinator's refusal, the bank itself closes its connection to the other.
    events = run.read_events("orchestrator", "refusal") + run.read_events("helper", "refusal")
    assert any("the certificate was removed" in event["reason"] for event in events)
    run.advance_to(9)
    for credential in old.credentials:
        credential.key_path.unlink()
    run.get_consortium_path("bank-000").write_text("version = 1\n")
    assert run.kill_children("bank-000") == 1
    run.advance_to(12)
    shutil.copy(path, run.get_consortium_path("bank-000"))
    assert all(process.poll() is None for process in processes)
    run.finish_and_verify()
