"""Signatures, `audit --model` and the rules for "verified", on the stored runs of d26514a.

tests/cluster/tampering/test_verification.py audits the results of real verification runs.
"""

import dataclasses
import hashlib
import json
import os
import re
import shutil
from contextlib import closing
from pathlib import Path

import blake3
import msgspec
import onnx
import pytest

from cluster.compatibility.archives import FIXTURE_DIRECTORY, RUNS, extract_archive
from duotrain.audit.evidence_file import compute_node_hash, encode_evidence, read_evidence_file
from duotrain.audit.signing import SIGNATURE_PURPOSE
from duotrain.commit.chain import create_entry
from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.record import decode_record, encode_record
from duotrain.commit.silo_head import SiloHead, read_current_slot
from duotrain.config.consortium import Silo, load_consortium, write_consortium
from duotrain.config.run_table import RunTable
from duotrain.errors import ConfigError
from duotrain.model_file import MODEL_FILE_NAME, read_model, save_model
from duotrain.monitoring.status_files import read_node_status
from duotrain.net.identities.identity import (
    encrypt_identity,
    generate_identity,
    load_identity,
    rotate_certificate,
)
from duotrain.net.identities.passphrase import PASSPHRASE_VARIABLE
from duotrain.net.identities.signatures import sign_message
from duotrain.nn.pytorch.module_fingerprint import list_factories
from duotrain.runtime.state_owner import (
    check_state_owner,
    store_state_owner,
    store_synchronized_rewind_count,
)
from duotrain.verification.result import (
    VerificationResult,
    read_repeated_result,
    request_repetition,
    write_result,
)
from support.cluster_harness import run_cli

RUN_NAME, OTHER_RUN_NAME = "d26514a/sgd", "d26514a/rewound"
DIGEST = RUNS[RUN_NAME]["stop_digest"]
RUN = Path("run")
BANK = "bank-000"
MODEL_PATH = RUN / BANK / MODEL_FILE_NAME
CONSORTIUM_PATH = RUN / "consortium.toml"
TRUST_OPTIONS = "--consortium", CONSORTIUM_PATH


class StoredRun:
    def __init__(self, invoke):
        self._invoke = invoke
        self.bank_names = tuple(silo.name for silo in load_consortium(CONSORTIUM_PATH).silos)

    def write_files(self):
        names = "orchestrator", "helper", *self.bank_names
        for name in names:
            outcome = self._invoke("evidence", RUN / name, "-o", f"{name}.json")
            assert (outcome.stderr, outcome.stdout.endswith(f"signed by {name}\n")) == ("", True)
        return [f"{name}.json" for name in names]

    def read_audit(self, *arguments):
        """Return the JSON result, with the failed checks under "checks". Parties may be missing."""
        outcome = self._invoke("audit", *arguments, "--allow-partial", "--json")
        result = json.loads(outcome.stdout)
        assert outcome.exit_status == (2 if result["findings"] else 0)
        return result | {"checks": {finding["check"] for finding in result["findings"]}}

    def store_results(self, *bank_names, identity=None, **fields):
        """Store what these banks, or all, sign at the end of a verification run."""
        for name in bank_names or self.bank_names:
            slot = read_current_slot(RUN / name)
            file_hash = hashlib.sha256((RUN / name / MODEL_FILE_NAME).read_bytes()).hexdigest()
            result = VerificationResult(
                *("passed", "", name, self.bank_names, slot.job_hash.hex(), None, slot.head.index),
                *(slot.head.record_hash.hex(), slot.head.step, DIGEST, file_hash, DIGEST),
            )
            (RUN / name / "verification").mkdir(exist_ok=True)
            credential = (identity or load_identity(RUN / "identities" / name)).credentials[0]
            write_result(RUN / name, msgspec.structs.replace(result, **fields), credential)


@pytest.fixture
def run(invoke, tmp_path):
    extract_archive(RUN_NAME, tmp_path)
    return StoredRun(invoke)


def edit_node(path, edit):
    """Change the file's only node, and repair its checksum."""
    file = json.loads(Path(path).read_text())
    edit(file["nodes"][0])
    file["checksum"] = blake3.blake3(msgspec.json.encode(file["nodes"])).hexdigest()
    Path(path).write_text(json.dumps(file))


def change_mean(path, output_path):
    model = read_model(path)
    model.statistics.mean[0] += 1
    save_model(Path(output_path), model)


def replace_bank_certificate(certificate):
    consortium = load_consortium(CONSORTIUM_PATH)
    silos = Silo(BANK, (certificate,)), *consortium.silos[1:]
    write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, silos=silos))


def test_evidence_names_its_party_job_consortium_run_head_and_model(run, invoke):
    statements = [
        json.loads(Path(x).read_text())["nodes"][0]["statement"] for x in run.write_files()
    ]
    assert [item["party"] for item in statements] == ["orchestrator", "helper", *run.bank_names]
    slot = read_current_slot(RUN / BANK)
    file_hash = hashlib.sha256(CONSORTIUM_PATH.read_bytes()).hexdigest()
    for statement in statements:
        hashes = [bytes.fromhex(statement[f"{key}_hash"]) for key in ("job", "setup", "head")]
        assert hashes == [slot.job_hash, slot.setup_hash, slot.head.record_hash]
        assert statement["consortium"]["file_hash"] == file_hash
    assert {item["model"]["digest"] for item in statements[2:]} == {DIGEST}
    options = "--identity", RUN / "identities" / "helper", "-o", "other.json"
    assert "each party signs its own" in invoke("evidence", RUN / BANK, *options).get_error()


def test_every_field_of_a_node_is_signed(run):
    run.store_results()
    run.write_files()
    path = Path(f"{BANK}.json")
    content = path.read_text()
    edits = [
        lambda node: node.update(fingerprints=""),
        lambda node: node.update(collected_at=1.0),
        lambda node: node["silo_head"].update(step=1),
        lambda node: node["statement"].update(verification=None),
        lambda node: node["statement"].update(party="bank-001"),
        lambda node: node["statement"]["model"].update(onnx_hash="00"),
        lambda node: node.pop("signatures"),
    ]
    for edit in edits:
        path.write_text(content)
        edit_node(path, edit)
        assert (
            "signature"
            in run.read_audit(path)["checks"] & run.read_audit(path, *TRUST_OPTIONS)["checks"]
        )


def test_only_a_pinned_key_authenticates_evidence(run, invoke):
    generate_identity(BANK, Path("other"))
    run.store_results()
    paths = run.write_files()
    invoke("evidence", RUN / BANK, "--identity", "other", "-o", f"{BANK}.json")
    assert run.read_audit(*paths, *TRUST_OPTIONS)["checks"] == {"signature"}
    assert run.read_audit(*paths, RUN / "helper")["checks"] == {"signature"}
    result = run.read_audit(*paths)
    assert (result["checks"], result["is_verified"]) == (set(), False)
    assert "--consortium" in result["unverified_reason"]


def test_server_cannot_name_the_model(run, invoke):
    shutil.copytree(RUN / BANK, "copy", ignore=shutil.ignore_patterns("status.json"))
    invoke("evidence", "copy", "--identity", RUN / "identities" / "helper", "-o", "copy.json")
    result = run.read_audit("copy.json", *TRUST_OPTIONS, "--model", MODEL_PATH)
    assert result["checks"] == {"signature", "model"}


def test_partial_audit_accepts_unsigned_evidence_unless_a_consortium_is_given(run, invoke):
    assert json.loads(Path("evidence.json").read_text())["version"] == 3
    shutil.rmtree(RUN / "identities")
    outcome = invoke("evidence", RUN / BANK, "-o", "unsigned.json")
    assert (outcome.exit_status, "is unsigned" in outcome.stderr) == (0, True)
    for path in "evidence.json", "unsigned.json":
        assert "Unsigned evidence: " in invoke("audit", path).stdout
        assert run.read_audit(path)["checks"] == set()
        assert run.read_audit(path, *TRUST_OPTIONS)["checks"] == {"signature"}
    assert run.read_audit("evidence.json", "--model", MODEL_PATH)["checks"] == {"model"}


def test_evidence_after_a_rotation_is_valid_for_both_consortium_files(run, invoke, monkeypatch):
    run.store_results()
    identity = encrypt_identity_with_file(
        rotate_certificate(RUN / "identities" / BANK), monkeypatch
    )
    paths = run.write_files()
    assert run.read_audit(*paths, *TRUST_OPTIONS)["is_verified"]
    replace_bank_certificate(identity.certificate)
    assert run.read_audit(*paths, *TRUST_OPTIONS)["is_verified"]
    monkeypatch.delenv(PASSPHRASE_VARIABLE)
    outcome = invoke("evidence", RUN / BANK, "--identity", identity.directory, "-o", "locked.json")
    assert "no passphrase" in outcome.get_error()


def encrypt_identity_with_file(identity, monkeypatch):
    (path := Path("passphrase")).touch(0o600)
    path.write_text("secret")
    monkeypatch.setenv(PASSPHRASE_VARIABLE, str(path))
    return encrypt_identity(identity, b"secret")


def test_both_export_formats_match_and_no_changed_file_does(run, invoke, tmp_path):
    paths = run.write_files()
    extract_archive(OTHER_RUN_NAME, tmp_path / "other")
    change_mean(MODEL_PATH, "mean.safetensors")
    sources = {"own": MODEL_PATH, "mean": "mean.safetensors", "other": "other" / MODEL_PATH}
    for name, source in sources.items():
        for suffix in "safetensors", "onnx":
            assert invoke("export", source, "-o", f"{name}.{suffix}").exit_status == 0
    graph = onnx.load("own.onnx")
    weight = max(graph.graph.initializer, key=lambda item: len(item.raw_data))
    weight.raw_data = bytes([weight.raw_data[0] ^ 1]) + weight.raw_data[1:]
    onnx.save(graph, "edited.onnx")
    model = read_model(MODEL_PATH)
    data = msgspec.structs.replace(model.job.data, numeric=model.job.data.numeric[::-1])
    job = msgspec.structs.replace(model.job, data=data)
    save_model(Path("columns.safetensors"), dataclasses.replace(model, job=job))
    expected_messages = {
        "mean.safetensors": "another job, step or column statistics",
        "columns.safetensors": "another job, step or column statistics",
        "other.safetensors": f"the run released '{DIGEST[:16]}'",
        "mean.onnx": "is not their export",
        "edited.onnx": "is not their export",
        "other.onnx": f"the run released '{DIGEST[:16]}'",
    }
    for arguments in [*paths, *TRUST_OPTIONS], ["--run-dir", RUN]:
        for path in MODEL_PATH, "own.safetensors", "own.onnx":
            outcome = invoke("audit", *arguments, "--model", path)
            assert (outcome.exit_status, "is the released model" in outcome.stdout) == (0, True)
        for path, expected in expected_messages.items():
            (finding,) = run.read_audit(*arguments, "--model", path)["findings"]
            assert expected in finding["message"]
    Path("short.onnx").write_bytes(Path("own.onnx").read_bytes()[:100])
    assert "not an intact ONNX" in invoke("audit", *paths, "--model", "short.onnx").get_error()
    assert "cannot read the model" in invoke("audit", *paths, "--model", paths[0]).get_error()


@pytest.mark.parametrize("name", ["d26514a/categorical", "d26514a/module"])
def test_onnx_export_of_another_process_matches(invoke, tmp_path, monkeypatch, name):
    extract_archive(name, tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(FIXTURE_DIRECTORY.parents[1]))  # For stored_modules.py.
    options = [f"--factory={factory}" for factory in list_factories(read_model(MODEL_PATH).job)]
    run_cli("export", RUN / BANK, "-o", "model.onnx", *options, cwd=tmp_path).check_returncode()
    if options:
        assert "names no ONNX export" in invoke("evidence", RUN / BANK, "-o", "bank.json").stderr
        outcome = invoke("audit", "bank.json", "--model", "model.onnx")
        assert (outcome.exit_status, "cannot be checked" in outcome.stdout) == (2, True)
    invoke("evidence", RUN / BANK, "-o", "bank.json", *options)
    assert invoke("audit", "bank.json", "--model", "model.onnx", "--allow-partial").exit_status == 0


def test_files_of_another_run_are_not_the_released_model(run, tmp_path):
    extract_archive(OTHER_RUN_NAME, tmp_path / "other")
    assert run.read_audit(RUN / BANK, "other/run/bank-001")["checks"] == {"agreement", "model"}
    for name in MODEL_FILE_NAME, "result.json", "release.v1":
        shutil.copy("other" / RUN / BANK / name, RUN / BANK)
    for paths in [f"{BANK}.json"], run.write_files():
        assert run.read_audit(*paths, "--model", MODEL_PATH)["checks"] == {"model"}


def test_banks_with_different_models_fail_the_audit(run):
    change_mean(MODEL_PATH, MODEL_PATH)
    assert run.read_audit(*run.write_files())["checks"] == {"model"}


def test_model_is_verified_only_with_the_pass_of_every_bank(run):
    options = *TRUST_OPTIONS, "--require-verification"
    assert run.read_audit(*run.write_files(), *options)["checks"] == {"verification"}
    run.store_results()
    paths = run.write_files()
    for arguments in paths, paths[2:], ["--run-dir", RUN]:
        assert run.read_audit(*arguments, *options)["is_verified"]
    run.store_results(BANK, silo_names=(BANK,))
    paths = run.write_files()
    for arguments in paths[:-1], paths[2:3]:
        result = run.read_audit(*arguments, *TRUST_OPTIONS)
        assert (result["checks"], result["is_verified"]) == (set(), False)
        assert run.bank_names[-1] in result["unverified_reason"]
        assert run.read_audit(*arguments, *options)["checks"] == {"verification"}


@pytest.mark.parametrize(
    "fields",
    [
        {"state": "failed", "reason": "x\nAudit passed."},
        {"state": "incomplete"},
        {"silo_name": "bank-001"},
        {"head_hash": "00"},
        {"model_digest": "00"},
        {"model_file_hash": "00"},
    ],
    ids=str,
)
def test_one_bank_with_another_result_fails_the_audit(run, invoke, fields):
    run.store_results(*run.bank_names[1:])
    run.store_results(BANK, **fields)
    for arguments in run.write_files(), [*run.write_files(), *TRUST_OPTIONS], ["--run-dir", RUN]:
        result = run.read_audit(*arguments)
        assert (result["checks"], result["is_verified"]) == ({"verification"}, False)
    assert "Audit passed." not in invoke("audit", "--run-dir", RUN).stdout.splitlines()


def test_result_that_another_key_signed_verifies_nothing(run):
    run.store_results()
    run.store_results(BANK, identity=load_identity(RUN / "identities" / "helper"))
    for arguments in run.write_files(), ["--run-dir", RUN]:
        result = run.read_audit(*arguments, *TRUST_OPTIONS)
        assert (result["is_verified"], BANK in result["unverified_reason"]) == (False, True)


def test_later_steps_outdate_a_pass_but_not_a_failure(run, invoke):
    earlier_hash = json.loads(invoke("log", RUN / "helper", "--json").stdout.splitlines()[0])
    run.store_results(head_hash=earlier_hash["record_hash"])
    result = run.read_audit("--run-dir", RUN)
    assert (result["checks"], result["is_verified"]) == (set(), False)
    run.store_results(head_hash=earlier_hash["record_hash"], state="failed")
    assert run.read_audit("--run-dir", RUN)["checks"] == {"verification"}
    run.store_results(head_hash="a record that a rewind discarded", state="failed")
    assert run.read_audit("--run-dir", RUN)["checks"] == set()


def test_report_concludes_only_what_the_evidence_shows(run, invoke):
    def create_report(*options):
        assert invoke("report", RUN / BANK, *options).exit_status == 0
        page = Path("report.html").read_text()
        return page, [page.count(f">{answer}</span>") for answer in ("Yes", "No", "Not shown")]

    page, counts = create_report()
    assert ("the model is not verified" in page, counts) == (True, [2, 0, 2])
    run.store_results()
    options = [item for path in run.write_files() for item in ("--with", path)]
    page, counts = create_report(*options, "--model", MODEL_PATH)
    assert ("The model is verified" in page, counts) == (True, [4, 0, 0])
    assert create_report(*options[:2])[1] == [0, 0, 4]
    run.store_results("bank-001", state="failed", reason="<script>")
    change_mean(MODEL_PATH, "mean.safetensors")
    page, counts = create_report("--model", "mean.safetensors")
    assert ("Do not rely on this run" in page, "<script>" in page, counts) == (
        True,
        False,
        [2, 2, 0],
    )


def write_edited_evidence(name, output_path, edit):
    """Write what a party signs after it has changed its own evidence."""
    (node,) = read_evidence_file(Path(f"{name}.json"))
    edit(node)
    credential = load_identity(RUN / "identities" / name).credentials[0]
    node.signatures = [sign_message(credential, SIGNATURE_PURPOSE, compute_node_hash(node))]
    Path(output_path).write_bytes(encode_evidence([node]))
    return output_path


def read_answers(invoke, state_directory, paths, *options):
    arguments = [item for path in paths for item in ("--with", path)]
    assert invoke("report", state_directory, *arguments, *options).exit_status == 0
    return re.findall(r">(Yes|No|Not shown)</span>", Path("report.html").read_text())


@pytest.mark.parametrize("key", ["job_hash", "setup_hash", "run_id"])
def test_server_cannot_name_another_job_or_run(run, key):
    run.store_results()
    paths = run.write_files()
    write_edited_evidence("orchestrator", paths[0], lambda x: x.statement.update({key: "00"}))
    for arguments in paths, paths[:1]:
        result = run.read_audit(*arguments, *TRUST_OPTIONS)
        assert (result["checks"], result["is_verified"]) == ({"agreement"}, False)


def test_evidence_of_another_run_than_the_consortium_file_fails(run):
    run.store_results()
    paths, consortium = run.write_files(), load_consortium(CONSORTIUM_PATH)
    write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, run=RunTable("next")))
    for arguments in paths, paths[2:]:
        assert run.read_audit(*arguments, *TRUST_OPTIONS)["checks"] == {"agreement"}


def test_evidence_that_a_rewind_of_the_consortium_file_discarded_fails(run):
    run.store_results()
    paths, consortium = run.write_files(), load_consortium(CONSORTIUM_PATH)
    slot = read_current_slot(RUN / BANK)
    for record_hash, expected in (slot.setup_hash, {"agreement"}), (slot.head.record_hash, set()):
        table = consortium.run.add_rewind(1, record_hash.hex(), None)
        write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, run=table))
        for arguments in paths, paths[2:]:
            result = run.read_audit(*arguments, *TRUST_OPTIONS)
            assert (result["checks"], result["is_verified"]) == (expected, not expected)


def append_records(node, kinds=("step", "export"), **fields):
    entries = node.chain.entries
    for kind in kinds:
        template = next(x for x in reversed(entries) if x.header.kind == kind)
        record = msgspec.structs.replace(
            decode_record(template.encoded),
            index=len(entries),
            step=entries[-1].header.step + (kind == "step"),
            parent_hash=entries[-1].record_hash,
            attempt=os.urandom(16),
            seed_hashes=tuple(os.urandom(len(x)) for x in template.header.seed_hashes),
            **fields,
        )
        entries.append(create_entry(encode_record(record), 0.0))
    node.chain = node.chain._replace(confirmed_count=len(entries))


@pytest.mark.parametrize(("has_server", "rewind_count"), [(True, 0), (True, 1), (False, 1)])
def test_later_evidence_does_not_vouch_for_a_discarded_model(run, has_server, rewind_count):
    """The consortium file precedes the rewind. Release 0.3.0 wrote no count for a bank."""
    run.store_results()
    paths, heads = run.write_files()[2:], []

    def replace_last_records(node):
        del node.chain.entries[-2:]
        append_records(node, ["step"] * 5, rewind_count=rewind_count)
        heads.append(node.chain.entries[-1])
        node.statement["head_hash"] = heads[0].record_hash.hex()

    def advance_head(node):
        header, head_hash = heads[0].header, heads[0].record_hash
        node.silo_head = SiloHead(header.index, header.step, head_hash)
        node.statement |= {"head_hash": head_hash.hex(), "rewind_count": rewind_count}
        node.collected_at += 1

    paths += [write_edited_evidence("helper", "later.json", replace_last_records)] * has_server
    paths += [write_edited_evidence(x, f"{x}-later.json", advance_head) for x in run.bank_names]
    result = run.read_audit(*paths, *TRUST_OPTIONS, "--model", MODEL_PATH)
    assert result["checks"] == {"model", "silo_head" if has_server else "agreement"}
    assert (result["model"], result["is_verified"]) == (None, False)


def test_chain_that_a_bank_has_accepted_after_a_rewind_is_current(run):
    run.store_results()
    paths, consortium = run.write_files(), load_consortium(CONSORTIUM_PATH)
    table = consortium.run.add_rewind(1, read_current_slot(RUN / BANK).setup_hash.hex(), None)
    write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, run=table))
    write_edited_evidence(BANK, f"{BANK}.json", lambda x: x.statement.update(rewind_count=1))
    assert run.read_audit(*paths, *TRUST_OPTIONS)["is_verified"]


def test_chain_that_the_servers_have_synchronized_after_a_rewind_is_current(run):
    paths, consortium = run.write_files(), load_consortium(CONSORTIUM_PATH)
    table = consortium.run.add_rewind(1, read_current_slot(RUN / BANK).setup_hash.hex(), None)
    write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, run=table))
    directory = RUN / "helper"
    assert run.read_audit(directory)["checks"] == {"agreement"}
    store_synchronized_rewind_count(directory, 1)
    store_state_owner(directory, read_node_status(directory))  # The coordinator restarts.
    (directory / "status.json").write_bytes(b"")
    assert run.read_audit(directory)["checks"] == set()
    assert run.read_audit(directory, *paths, *TRUST_OPTIONS)["checks"] == set()


def test_evidence_without_a_party_counts_once_with_its_directory(run):
    run.write_files()
    for name, chain_count in (BANK, 0), ("helper", 1):
        (node,) = read_evidence_file(Path(f"{name}.json"))
        node.statement, node.signatures = {}, []
        Path("earlier.json").write_bytes(encode_evidence([node]))
        for later_path in RUN / name, f"{name}.json":
            result = run.read_audit("earlier.json", later_path)
            assert (result["checks"], result["chain_count"]) == (set(), chain_count)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_stopped_coordinator_does_not_hide_the_model_of_newer_heads(run, is_replaced):
    """Its evidence is a replaced coordinator's, or an earlier file of the running one."""
    paths = run.write_files()[2:]

    def truncate_chain(node, record_count, is_running):
        entries = node.chain.entries[:record_count]
        node.chain = node.chain._replace(entries=entries, confirmed_count=record_count)
        node.statement["head_hash"] = entries[-1].record_hash.hex()
        node.is_running, node.collected_at = is_running, float(record_count)

    def edit_stopped_node(node):
        truncate_chain(node, 2, False)
        if is_replaced:
            node.statement["replica_index"], node.directory_id = 1, "00"

    paths += [
        write_edited_evidence("helper", "stopped.json", edit_stopped_node),
        write_edited_evidence("helper", "running.json", lambda x: truncate_chain(x, 3, True)),
    ]
    for name in run.bank_names:
        write_edited_evidence(name, f"{name}.json", lambda x: vars(x).update(head_time=10.0))
    result = run.read_audit(*paths, *TRUST_OPTIONS, "--model", MODEL_PATH)
    assert (result["checks"], result["matches_model_file"]) == (set(), True)


def test_discarded_failure_does_not_hide_a_stalled_verification(run):
    run.store_results(head_hash="a record that a rewind discarded", state="failed")
    run.store_results(state="incomplete")
    for arguments in ("--run-dir", RUN), (*run.write_files(), *TRUST_OPTIONS):
        assert run.read_audit(*arguments)["checks"] == {"verification"}
    run.store_results()
    assert run.read_audit("--run-dir", RUN)["is_verified"]


def test_earlier_pass_is_not_the_result_of_an_unfinished_repetition(run):
    run.store_results(BANK)
    request_repetition(RUN / BANK)
    assert read_repeated_result(RUN / BANK).state == "incomplete"
    run.store_results(BANK)
    assert read_repeated_result(RUN / BANK).state == "passed"


@pytest.mark.parametrize(("name", "role"), [(BANK, "silo"), ("helper", "helper")])
def test_trained_directory_keeps_its_owner_without_a_status(run, name, role):
    store_state_owner(RUN / name, read_node_status(RUN / name))
    (RUN / name / "status.json").write_bytes(b"")
    check_state_owner(RUN / name, name, role)
    with pytest.raises(ConfigError, match=f"is the state directory of {name} "):
        check_state_owner(RUN / name, "other", role)


def test_parties_may_have_equal_hosts_and_paths(run):
    run.store_results()
    paths = run.write_files()
    expected = run.read_audit(*paths, *TRUST_OPTIONS)
    for path in paths:
        write_edited_evidence(Path(path).stem, path, lambda x: vars(x).update(directory_id="00"))
    assert run.read_audit(*paths, *TRUST_OPTIONS) == expected


def test_restored_directory_is_no_second_server_and_shares_only_the_start_of_its_seeds(run):
    directories = RUN / "helper", shutil.copytree(RUN / "helper", Path("copies", "helper"))
    with (
        closing(SeedFingerprintLog(directories[0])) as first,
        closing(SeedFingerprintLog(directories[1])) as second,
    ):
        first.generate_seed()
        second.generate_seed()
        result = run.read_audit(*directories)
        assert (result["checks"], result["chain_count"]) == (set(), 1)
        second.append_seed(first.generate_seed())
    assert run.read_audit(*directories)["checks"] == {"randomness"}


def test_consortium_file_of_the_next_run_is_not_the_default(run, invoke):
    run.write_files()
    consortium = load_consortium(CONSORTIUM_PATH)
    changes = {"run": RunTable("next"), "silos": consortium.silos[:-1]}
    write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, **changes))
    assert run.read_audit(RUN / BANK)["checks"] == set()
    outcome = invoke("report", RUN / BANK, "--with", f"{run.bank_names[-1]}.json")
    assert "pass that run's consortium file as --consortium" in outcome.get_error()
    for path in RUN / BANK, f"{BANK}.json":
        outcome = invoke("audit", RUN / "helper" / "worker-0", path, f"{run.bank_names[-1]}.json")
        assert "pass that run's consortium file as --consortium" in outcome.get_error()


def test_consortium_file_of_the_next_run_without_a_run_id_is_not_the_default(run, invoke):
    run.write_files()
    consortium = load_consortium(CONSORTIUM_PATH)
    consortium = msgspec.structs.replace(consortium, silos=consortium.silos[:-1])
    write_consortium(CONSORTIUM_PATH, consortium)
    outcome = invoke("audit", RUN / BANK, f"{run.bank_names[-1]}.json")
    assert "FAILED signature" not in outcome.stdout
    assert "pass that run's consortium file as --consortium" in outcome.get_error()
    paths = RUN / BANK, f"{run.bank_names[-1]}.json"
    assert run.read_audit(*paths, *TRUST_OPTIONS)["checks"] == {"signature"}


def test_rewind_of_the_next_run_without_a_run_id_is_no_finding(run, invoke):
    consortium = load_consortium(CONSORTIUM_PATH)
    table = consortium.run.add_rewind(1, "ab" * 32, None)
    write_consortium(CONSORTIUM_PATH, msgspec.structs.replace(consortium, run=table))
    for command in "audit", "report":
        assert "as --consortium" in invoke(command, RUN / BANK).get_error()
    assert run.read_audit(RUN / BANK, *TRUST_OPTIONS)["checks"] == {"agreement"}


def test_earlier_release_is_not_the_newest_model(run, invoke):
    run.store_results()
    paths = run.write_files()
    paths = [write_edited_evidence("helper", "later.json", append_records), *paths[2:]]
    result = run.read_audit(*paths, *TRUST_OPTIONS)
    assert (result["checks"], result["is_verified"]) == (set(), False)
    result = run.read_audit(*paths, *TRUST_OPTIONS, "--model", MODEL_PATH)
    assert (result["checks"], result["matches_model_file"]) == ({"model"}, False)


def test_verification_names_its_warm_start_and_verifies_no_evaluated_model(run, invoke):
    run.store_results(warm_start_file_hash="ab" * 32)
    assert "ab" * 32 in invoke("audit", "--run-dir", RUN, "--require-verification").stdout
    assert read_answers(invoke, RUN / BANK, [])[0] == "Yes"
    assert "ab" * 32 in Path("report.html").read_text()
    run.store_results(warm_start_file_hash="ab" * 32, step=0)
    result = run.read_audit("--run-dir", RUN)
    assert (result["checks"], result["is_verified"]) == (set(), False)


def test_report_needs_the_whole_log_of_each_server(run, invoke):
    def truncate_chain(node):
        node.chain = node.chain._replace(entries=node.chain.entries[:2], confirmed_count=2)
        node.is_running, node.collected_at = True, 1.0

    paths = run.write_files()
    assert read_answers(invoke, RUN / BANK, paths[:2])[2] == "Yes"
    stale_path = write_edited_evidence("helper", "stale.json", truncate_chain)
    assert read_answers(invoke, RUN / BANK, [paths[0], stale_path])[2] == "Not shown"
    other_path = write_edited_evidence("orchestrator", "other.json", truncate_chain)
    assert read_answers(invoke, RUN / BANK, [other_path, stale_path])[2] == "Not shown"

    def rename_directory(node):
        node.directory_id, node.fingerprints = "other", node.fingerprints[:0]

    second_path = write_edited_evidence("orchestrator", "second.json", rename_directory)
    worker_path = write_edited_evidence(
        "helper", "worker.json", lambda x: vars(x).update(chain=None)
    )
    assert read_answers(invoke, RUN / BANK, [paths[0], second_path, worker_path])[2] == "Not shown"


def test_report_confirms_nothing_from_unsigned_evidence(run, invoke):
    def remove_signatures(node):
        del node["signatures"], node["statement"]["certificates"]

    paths = run.write_files()[1:]
    for path in paths:
        edit_node(path, remove_signatures)
    answers = read_answers(invoke, RUN / "orchestrator", paths, "--model", MODEL_PATH)
    assert answers == ["Not shown"] * 4


def test_model_file_must_keep_the_fingerprint_of_its_modules(invoke, tmp_path):
    extract_archive("d26514a/module", tmp_path)
    model = read_model(MODEL_PATH)
    for fingerprint, expected_status in (model.module_fingerprint, 0), ("", 2):
        path = Path("copy.safetensors")
        save_model(path, dataclasses.replace(model, module_fingerprint=fingerprint))
        assert invoke("audit", RUN / BANK, "--model", path).exit_status == expected_status


@pytest.mark.parametrize("defect", ["missing_parties", "unsigned"])
def test_audit_fails_for_incomplete_or_unsigned_evidence(run, invoke, defect):
    if defect == "unsigned":
        shutil.rmtree(RUN / "identities")
    names = ("orchestrator", "helper", *run.bank_names) if defect == "unsigned" else (BANK,)
    for name in names:
        invoke("evidence", RUN / name, "-o", f"{name}.json")
    options = () if defect == "unsigned" else TRUST_OPTIONS
    assert invoke("audit", *(f"{name}.json" for name in names), *options).exit_status == 2


def test_audit_passes_only_with_authenticated_records_of_every_party(run, invoke):
    paths = run.write_files()
    assert invoke("audit", *paths, *TRUST_OPTIONS).stdout.endswith("Audit passed.\n")
    invoke("evidence", RUN / "helper" / "worker-0", "-o", "worker.json")
    cases = [
        *(
            ([*paths[:i], *paths[i + 1 :], *TRUST_OPTIONS], Path(x).stem)
            for i, x in enumerate(paths)
        ),
        ([paths[0], "worker.json", *paths[2:], *TRUST_OPTIONS], "record of helper"),
        ([RUN / BANK, *TRUST_OPTIONS], "orchestrator"),
        ([RUN / BANK, *paths[1:]], "record of orchestrator"),
        (paths, "not checked against a --consortium file"),
    ]
    for arguments, expected_text in cases:
        assert expected_text in invoke("audit", *arguments).get_error()
        outcome = invoke("audit", *arguments, "--allow-partial")
        assert (outcome.exit_status, "Audit passed" in outcome.stdout) == (0, False)


def test_audit_of_own_directories_says_that_it_is_partial(run, invoke):
    outcome = invoke("audit", RUN / BANK)
    assert outcome.exit_status == 0
    assert outcome.stdout.splitlines()[-1].startswith("No finding, but the audit is partial")


def test_evidence_and_rewind_find_the_files_of_a_directory_without_a_status(run, invoke):
    """A power loss can leave status.json empty. The copy has no local run around it."""
    directory = shutil.copytree(RUN / "helper", Path("copies", "helper"))
    paths = {"consortium_path": CONSORTIUM_PATH, "identity_path": RUN / "identities" / "helper"}
    texts = {key: os.path.relpath(path, directory) for key, path in paths.items()}
    store_state_owner(directory, msgspec.structs.replace(read_node_status(directory), **texts))
    (directory / "status.json").write_bytes(b"")
    assert invoke("evidence", directory, "-o", "helper.json").stdout.endswith("signed by helper\n")
    head_hash = read_current_slot(RUN / BANK).head.record_hash.hex()
    assert invoke("rewind", directory, "--to", head_hash).exit_status == 0
    assert load_consortium(CONSORTIUM_PATH).run.rewind_count == 1


def test_flipped_bit_in_the_party_of_a_status_does_not_refuse_its_owner(run):
    store_state_owner(RUN / BANK, read_node_status(RUN / BANK))
    path = RUN / BANK / "status.json"
    path.write_text(path.read_text().replace(f'"{BANK}"', '"cank-000"'))
    assert read_node_status(RUN / BANK).party == "cank-000"
    check_state_owner(RUN / BANK, BANK, "silo")


def test_replica_from_a_backup_shares_only_the_start_of_its_seeds(run):
    directories = RUN / BANK, shutil.copytree(RUN / BANK, RUN / f"{BANK}.1")
    with (
        closing(SeedFingerprintLog(directories[0])) as first,
        closing(SeedFingerprintLog(directories[1])) as second,
    ):
        assert run.read_audit(directories[1])["fingerprint_count"] > 0
        first.generate_seed()
        second.generate_seed()
        assert run.read_audit(*directories)["checks"] == set()
        second.append_seed(first.generate_seed())
    assert run.read_audit(*directories)["checks"] == {"randomness"}


@pytest.mark.parametrize("index_change", [-1, 0, 1])
@pytest.mark.parametrize("time_change", [-1, 1])
def test_head_of_a_replica_with_an_equal_host_and_path_is_checked(run, index_change, time_change):
    def fork_head(node):
        head = node.silo_head
        node.silo_head = SiloHead(head.index + index_change, head.step, bytes(range(32)))
        node.statement |= {"head_hash": node.silo_head.record_hash.hex(), "model": None}
        node.collected_at += time_change

    paths = [*run.write_files(), write_edited_evidence(BANK, "replica.json", fork_head)]
    assert "silo_head" in run.read_audit(*paths, *TRUST_OPTIONS)["checks"]


def test_key_that_only_the_next_runs_consortium_file_lists_authenticates_nothing(run, invoke):
    run.write_files()
    shutil.rmtree(RUN / "identities" / BANK)
    replace_bank_certificate(generate_identity(BANK, RUN / "identities" / BANK).certificate)
    consortium = msgspec.structs.replace(load_consortium(CONSORTIUM_PATH), run=RunTable("next"))
    write_consortium(CONSORTIUM_PATH, consortium)
    path = write_edited_evidence(BANK, "forged.json", lambda node: None)
    outcome = invoke("audit", RUN / "helper", path, "--allow-partial")
    assert "pass that run's consortium file as --consortium" in outcome.get_error()
