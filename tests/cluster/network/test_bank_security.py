"""Real nodes with certificates from two CAs, encrypted keys, data in S3 and changing addresses."""

import resource
import shutil

import msgspec
import pytest

from duotrain.config.consortium import Silo, write_consortium
from duotrain.launcher.ports import reserve_addresses
from duotrain.net.identities.identity import load_identity
from duotrain.net.identities.passphrase import PASSPHRASE_VARIABLE
from duotrain.system.exit_status import EXIT_TRANSIENT_FAILURE
from support.certificate_authority import CertificateAuthority, create_key, run_keygen
from support.cluster_harness import create_workspace, run_cli
from support.evidence_harness import audit_through_files
from support.fault_injection import runner
from support.s3_server import put_object, run_s3_server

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


def test_silo_resumes_with_its_data_in_s3(run, monkeypatch):
    flags = run.nodes["bank-001"].flags
    with run_s3_server() as client, reserve_addresses(1) as (closed_address,):
        client.create_bucket(Bucket="bank")
        put_object(client, "bank/rows/part-0.parquet", flags["data"].read_bytes())
        flags["data"] = "s3://bank/rows/"
        with run.take_offline("bank-001"), monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", f"http://{closed_address}")
            run.start_nodes("bank-001")
            error = run.wait_for_failure("bank-001", EXIT_TRANSIENT_FAILURE)
            assert error.startswith("error: s3://bank/rows: the bucket is unreachable")
        run.advance_to(5)
        content = run.nodes["bank-000"].flags["data"].read_bytes()
        put_object(client, "bank/rows/part-0.parquet", content)
        names = "job", "consortium", "identity", "state-dir", "data"
        options = [f"--{name}={flags[name]}" for name in names]
        check = run_cli("check", *options, "--offline", "--allow-gradient-sharing")
        assert check.returncode == 0, check.stdout
        assert "has changed, but the run keeps the rows" in check.stderr
        with monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", f"http://{closed_address}")
            with run.take_offline("bank-001"):
                pass
            run.finish_and_verify()


def test_helper_moves_while_the_other_nodes_keep_running(run):
    moved_names = "helper", "helper/worker-0"
    processes = [node.process for name, node in run.nodes.items() if name not in moved_names]
    with reserve_addresses(2) as (address, worker_address):
        with run.take_offline(*moved_names):
            helper = msgspec.structs.replace(
                run.consortium.helper, address=address, workers=(worker_address,)
            )
            for path in {node.flags["consortium"] for node in run.nodes.values()}:
                write_consortium(path, msgspec.structs.replace(run.consortium, helper=helper))
            for name, bind_address in zip(moved_names, (address, worker_address), strict=True):
                run.nodes[name].flags["bind"] = bind_address
        run.advance_to(5)
        assert run.kill_children("bank-000") == 1
        run.advance_to(7)
        assert all(process.poll() is None for process in processes)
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
    # After the first refusal, the bank itself may close its connections to the other nodes.
    events = [event for name in run.nodes for event in run.read_events(name, "refusal")]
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
    directories = {name: [run.get_state_directory(name)] for name in run.nodes if "/" not in name}
    options = "--model", run.get_state_directory("bank-000") / "model.safetensors"
    assert audit_through_files(directories, path, *options)["findings"] == []
