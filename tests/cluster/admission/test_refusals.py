"""A running cluster refuses each misconfigured node and bad frame distinctly, and carries on."""

import asyncio
import datetime as dt
import shutil

import msgspec
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.config.consortium import Silo, write_consortium
from duotrain.config.job_file import get_job_hash
from duotrain.net import frames
from duotrain.net.endpoint import Endpoint
from duotrain.net.identities.identity import generate_identity, load_identity, rotate_certificate
from duotrain.protocol import data_messages, messages
from duotrain.ring.prg import Seed
from duotrain.training.model import SplitModel
from duotrain.training.silo_rows.silo_data import SiloData
from duotrain.training.silo_state import SiloState
from support.cluster_harness import create_table, create_workspace, write_job
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster


@pytest.fixture
def workspace(tmp_path):
    return create_workspace(tmp_path, (300, 100))


def write_changed_consortium(run, file_name, **changes):
    path = run.control.directory / file_name
    write_consortium(path, msgspec.structs.replace(run.consortium, **changes))
    return path


def replace_first_silo(run, file_name, *certificates):
    silos = Silo("bank-000", certificates), *run.consortium.silos[1:]
    return write_changed_consortium(run, file_name, silos=silos)


def test_unknown_expired_and_wrong_role_certificates_are_refused(workspace, tmp_path):
    with create_run(workspace) as run:
        expired_directory = tmp_path / "expired"
        shutil.copytree(run.get_identity_directory("bank-000"), expired_directory)
        expired = rotate_certificate(expired_directory, -dt.timedelta(hours=1)).certificate
        path = replace_first_silo(run, "both.toml", *run.consortium.silos[0].certificates, expired)
        for node in run.nodes.values():
            node.flags["consortium"] = path
        run.start_nodes(*run.nodes)
        run.advance_to(3)

        unknown = generate_identity("bank-000", tmp_path / "unknown")
        unknown_path = replace_first_silo(run, "unknown.toml", unknown.certificate)
        # In this file, the orchestrator and bank-001 have each other's role.
        orchestrator, silo = run.consortium.orchestrator, run.consortium.silos[1]
        swapped_path = write_changed_consortium(
            run,
            "swapped.toml",
            orchestrator=msgspec.structs.replace(
                orchestrator, name=silo.name, certificates=silo.certificates
            ),
            silos=(run.consortium.silos[0], Silo(orchestrator.name, orchestrator.certificates)),
        )
        copies = {
            "unknown": run.start_copy(
                "bank-000", identity=unknown.directory, consortium=unknown_path
            ),
            "expired": run.start_copy("bank-000", identity=expired_directory),
            "wrong role": run.start_copy(
                "bank-001",
                identity=run.get_identity_directory("orchestrator"),
                consortium=swapped_path,
            ),
        }
        for text, copy_name in copies.items():
            reasons = [run.wait_for_refusal("helper", text), run.wait_for_output(copy_name, text)]
            assert [other for other in copies if any(other in line for line in reasons)] == [text]
        run.finish_and_verify()


def test_other_job_file_and_changed_data_are_refused(workspace, tmp_path):
    write_job(tmp_path / "other.toml", {"seed": 8})
    data_path = workspace.data_directory / "bank-000.parquet"
    with start_run(workspace) as run:
        run.advance_to(3)
        copy_name = run.start_copy("bank-001", job=tmp_path / "other.toml")
        for name in (copy_name, "orchestrator", "helper"):
            run.wait_for_refusal(name, "the job hashes differ")

        with run.take_offline("bank-000"):
            original = data_path.read_bytes()
            pyarrow.parquet.write_table(create_table(300, seed=1), data_path)
            run.start_nodes("bank-000")
            assert "the data of bank-000 differs" in run.wait_for_failure("bank-000")
            data_path.write_bytes(original)
        run.advance_to(6)

        for name in ("helper", "bank-000"):
            with run.take_offline(name):
                run.nodes[name].flags["job"] = tmp_path / "other.toml"
                run.start_nodes(name)
                assert "use the original job file" in run.wait_for_failure(name)
                run.nodes[name].flags["job"] = workspace.job_path
        run.finish_and_verify()


@pytest.fixture
def run_with_child(tmp_path):
    """A run that is held after step 3, in which bank-000 has one child process."""
    workspace = create_workspace(tmp_path, (3000, 100), {"training": {"batch_size": 1024}})
    with create_run(workspace) as run:
        run.nodes["bank-000"].flags["processes"] = 2
        run.start_nodes(*run.nodes)
        run.advance_to(3)
        yield run


def test_restarted_child_process_refuses_a_data_file_that_has_changed(run_with_child):
    run, data_path = run_with_child, run_with_child.nodes["bank-000"].flags["data"]
    original = data_path.read_bytes()
    pyarrow.parquet.write_table(create_table(3000, seed=1), data_path)
    assert run.kill_children("bank-000") == 1
    run.control.set_step_limit(None)
    assert "changed while this silo was running" in run.wait_for_failure("bank-000")
    data_path.write_bytes(original)
    run.start_nodes("bank-000")
    run.finish_and_verify()


def test_silo_stops_when_its_child_process_keeps_failing(run_with_child):
    run, key_path = run_with_child, run_with_child.get_identity_directory("bank-000") / "key-1.pem"
    key_path.chmod(0o644)
    assert run.kill_children("bank-000") == 1
    assert "a child process failed 5 times" in run.wait_for_failure("bank-000")
    assert "chmod 600" in run.read_output("bank-000")
    assert "Traceback" not in run.read_output("bank-000")
    key_path.chmod(0o600)
    run.start_nodes("bank-000")
    run.finish_and_verify()


def test_warm_start_file_that_changes_for_every_silo_is_refused(tmp_path):
    """The silos would agree with each other, so only the chain can show the change."""
    source, model_path = create_workspace(tmp_path / "source"), tmp_path / "model.safetensors"
    api.train_reference(source.job_path, source.data_directory, tmp_path, steps=1)
    workspace = create_workspace(tmp_path, (100, 100), {"model": {"warm_start": str(model_path)}})
    with start_run(workspace) as run:
        run.advance_to(3)
        with run.take_offline(*run.silo_names):
            original = model_path.read_bytes()
            api.train_reference(source.job_path, source.data_directory, tmp_path, steps=2)
            run.control.set_step_limit(None)
            run.start_nodes(*run.silo_names)
            for line in run.expect_failures(*run.silo_names):
                assert "warm-start file" in line
            model_path.write_bytes(original)
        run.finish_and_verify()


def test_silo_with_an_outdated_worker_list_is_told_so(workspace):
    with create_run(workspace, worker_count=2) as run:
        servers = {
            server.name: msgspec.structs.replace(server, workers=server.workers[:1])
            for server in run.consortium.servers
        }
        flags = run.nodes["bank-001"].flags
        current_path = flags["consortium"]
        flags["consortium"] = write_changed_consortium(run, "outdated.toml", **servers)
        run.start_nodes(*run.nodes)
        run.wait_for_refusal("bank-001", "the consortium files differ in the worker count")
        with run.take_offline("bank-001"):
            flags["consortium"] = current_path
        run.finish_and_verify()


def test_silo_continues_with_a_table_that_was_replaced_before_the_first_commit(workspace):
    """Nothing pins the tables yet, but bank-001 has already derived its row indexes from them."""
    with create_run(workspace) as run:
        run.start_nodes("orchestrator", "helper", *run.silo_names)
        run.wait_until(
            lambda: run.control.find_events(node="bank-001", type="Subscribe"), "SessionConfig"
        )
        with run.take_offline("orchestrator", "helper", "bank-000"):
            data_path = workspace.data_directory / "bank-000.parquet"
            pyarrow.parquet.write_table(create_table(301, seed=1), data_path)
        run.start_nodes("orchestrator/worker-0", "helper/worker-0")
        run.finish_and_verify()


def create_frame(header=b"", version=frames.PROTOCOL_VERSION, kind=1, payload_bytes=0):
    return frames.PREFIX.pack(version, kind, len(header), payload_bytes) + header


BAD_FRAMES = {
    "oversized frame": create_frame(payload_bytes=2**32 - 8),
    "unknown frame kind": create_frame(kind=200),
    "invalid payload length": create_frame(payload_bytes=3),
    "the header is not a valid message": create_frame(b"\xc1\xc1"),
    "the protocol versions differ": create_frame(version=200),
}


async def send_frame(run, server, address, hello, frame):
    """Connect as bank-001, and return the reason for which the server closes the connection."""
    identity = load_identity(run.get_identity_directory("bank-001"))
    endpoint = Endpoint(
        identity, run.consortium, get_job_hash(run.job), data_messages.Message, print
    )
    try:
        connection = await endpoint.connect(address, server.name, hello)
        connection.stream.write([frame])
        await asyncio.wait_for(connection.wait_closed(), 120)
        return str(connection.close_error)
    finally:
        await endpoint.close()


def compute_table_digest(run, name):
    cache_directory = run.control.directory / "cache"
    summary = SiloData(run.job, run.nodes[name].flags["data"], None, cache_directory).scan_files()
    digests = summary.content_digest, SiloState(SplitModel(run.job)).warm_start_digest
    storage_key = load_identity(run.get_identity_directory(name)).storage_key
    return Seed(storage_key).derive("table", *digests).get_fingerprint()


def test_malformed_oversized_and_misplaced_frames_are_refused(workspace):
    with start_run(workspace) as run:
        run.advance_to(3)
        run.control.set_step_limit(10)
        table_digest = compute_table_digest(run, "bank-001")
        silo_hello = messages.SiloHello(1, 100, 0, table_digest, None)
        misplaced = create_frame(msgspec.msgpack.encode(messages.Finish("bad frame")))
        for server in run.consortium.servers:
            targets = (server.address, silo_hello), (server.workers[0], messages.RouteHello())
            for address, hello in targets:
                for text, frame in (BAD_FRAMES | {"is not valid on this": misplaced}).items():
                    assert text in asyncio.run(send_frame(run, server, address, hello, frame))
            for name in (server.name, f"{server.name}/worker-0"):
                for text in BAD_FRAMES:
                    run.wait_for_refusal(name, text)
        run.finish_and_verify()
