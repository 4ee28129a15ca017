"""`evidence` and `audit` on evidence files, with the state directories of a real run."""

import base64
import json
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cluster.compatibility.archives import extract_archive
from duotrain.audit.evidence import collect_evidence
from duotrain.audit.evidence_file import encode_evidence
from duotrain.audit.log_audit import audit_directories
from duotrain.audit.summary import describe_audit_evidence
from duotrain.commit.fingerprints import SeedFingerprintLog
from duotrain.commit.record import decode_record, derive_mask_seed
from duotrain.commit.silo_head import SiloHeadStore
from duotrain.errors import ConfigError
from duotrain.net.identities.identity import load_identity
from support.ledger_pair import JOB_HASH, execute_sql, run_with_pair

PARTIES = ("orchestrator", "helper", "bank-000", "bank-001", "bank-002", "bank-003")
OUTPUT_NAMES = ("model.safetensors", "result.json")


@pytest.fixture
def run_directory(tmp_path):
    extract_archive("2c5c32f/adam_deferred", tmp_path)
    return tmp_path / "run"


@pytest.fixture
def write_files(invoke, run_directory):
    """Write one evidence file per party, and return the file names."""

    def write_party_files():
        for name in PARTIES:
            directories = [run_directory / name, *(run_directory / name).glob("worker-*")]
            assert invoke("evidence", *directories, "-o", f"{name}.json").exit_status == 0
        return [f"{name}.json" for name in PARTIES]

    return write_party_files


def list_failed_checks(invoke, paths):
    outcome = invoke("audit", *paths, "--json")
    checks = {finding["check"] for finding in json.loads(outcome.stdout)["findings"]}
    assert outcome.exit_status == (2 if checks else 0)
    return checks


def read_passing_audit(invoke, *arguments):
    """Return the result, without whether each party's evidence was a file or a directory."""
    outcome = invoke("audit", *arguments, "--json")
    assert (outcome.exit_status, outcome.stderr) == (0, "")
    result = json.loads(outcome.stdout)
    assert all({*party.pop("sources")} <= {"signed", "directory"} for party in result["parties"])
    return result


def test_files_give_the_result_of_the_state_directories(invoke, run_directory, write_files):
    expected = read_passing_audit(invoke, "--run-dir", run_directory)
    assert expected["committed_step"] == 40
    paths = write_files()
    assert read_passing_audit(invoke, *paths[:-1], run_directory / PARTIES[-1]) == expected
    assert invoke("report", run_directory / "bank-000", "--with", paths[0]).exit_status == 0
    assert "Checked 1 server log(s)" in Path("report.html").read_text()
    options = "--consortium", shutil.copy(run_directory / "consortium.toml", ".")
    shutil.rmtree(run_directory)
    assert read_passing_audit(invoke, *paths, paths[0], *options) == expected


def test_files_contain_no_secret(run_directory, write_files):
    nodes = [node for path in write_files() for node in json.loads(Path(path).read_text())["nodes"]]
    expected_keys = {"name", "silo_head", "chain", "payload_count", "fingerprints", "findings"}
    expected_keys |= {"directory_id", "collected_at", "statement", "signatures"}
    assert all(node.keys() - {"head_time"} == expected_keys for node in nodes)
    chains = [node["chain"] for node in nodes if node["chain"]]
    records = [base64.b64decode(text) for chain in chains for text in chain["records"]]
    content = b"".join([*records, *(base64.b64decode(node["fingerprints"]) for node in nodes)])
    content += json.dumps([node["statement"] for node in nodes]).encode()
    assert b"PRIVATE KEY" not in content
    keys = [load_identity(run_directory / "identities" / name).storage_key for name in PARTIES]
    attempt_ids = [decode_record(record).attempt for record in records]
    seeds = [derive_mask_seed(key, attempt).key for key in keys[:2] for attempt in attempt_ids]
    payloads = [path.read_bytes() for path in run_directory.glob("*/payloads/*")]
    assert len(payloads) > 2
    assert not any(secret[:16] in content for secret in keys + seeds + payloads if secret)

    # A bank's file depends on nothing but its head, its fingerprint log and its outputs.
    def read_without_time():
        file = json.loads(Path("bank-000.json").read_text())
        return file | {
            "checksum": "",
            "nodes": [item | {"collected_at": 0, "signatures": []} for item in file["nodes"]],
        }

    expected = read_without_time()
    for path in (run_directory / "bank-000").rglob("*"):
        if path.is_file() and path.name not in ("head.v1", "fingerprints.v1.log", *OUTPUT_NAMES):
            path.unlink()
    write_files()
    assert read_without_time() == expected


def test_a_corrupt_payload_is_found(invoke, run_directory, write_files):
    for path in (run_directory / "helper" / "payloads").iterdir():
        path.write_bytes(bytes(8))
    assert list_failed_checks(invoke, write_files()) == {"payload"}


def test_a_seed_of_two_parties_is_found(invoke, run_directory, write_files):
    with (
        closing(SeedFingerprintLog(run_directory / "bank-000")) as first,
        closing(SeedFingerprintLog(run_directory / "helper")) as second,
    ):
        second.append_seed(first.generate_seed())
    assert list_failed_checks(invoke, write_files()) == {"randomness"}


def test_a_server_that_lacks_records_is_found(invoke, run_directory, write_files, tmp_path):
    shutil.rmtree(run_directory / "orchestrator")
    shutil.copytree(tmp_path / "finished-orchestrator", run_directory / "orchestrator")
    assert list_failed_checks(invoke, write_files()) == {"agreement"}


@pytest.mark.parametrize(
    ("change", "expected_checks"),
    [
        ("remove_middle_record", {"chain"}),
        ("raise_confirmed_count", {"chain"}),
        ("remove_last_record", {"silo_head"}),
    ],
)
def test_the_auditor_verifies_the_chain_itself(invoke, run_directory, change, expected_checks):
    (node,) = collect_evidence([run_directory / "helper"])
    entries, count = node.chain.entries, node.chain.confirmed_count
    entries, count = {
        "remove_middle_record": (entries[:5] + entries[6:], count - 1),
        "raise_confirmed_count": (entries, count + 1),
        "remove_last_record": (entries[:-1], count - 1),
    }[change]
    node.chain = node.chain._replace(entries=entries, confirmed_count=count)
    Path("helper.json").write_bytes(encode_evidence([node]))
    paths = ["helper.json", run_directory / "bank-000"]
    assert list_failed_checks(invoke, paths) == expected_checks


def test_invalid_arguments_are_refused(invoke, run_directory, write_files):
    path = Path(write_files()[0])
    path.write_text(json.dumps(json.loads(path.read_text()) | {"version": 5, "nodes": None}))
    assert "format version 5" in invoke("audit", path).get_error()
    head_path = run_directory / "bank-000" / "head.v1"
    assert "not an intact evidence file" in invoke("audit", head_path).get_error()
    assert "has no chain" in invoke("evidence", "data", "-o", "data.json").get_error()
    assert "would replace" in invoke("evidence", head_path.parent, "-o", head_path).get_error()


def test_a_damaged_file_is_refused_or_gives_the_same_result(run_directory, tmp_path):
    path = tmp_path / "evidence.json"
    content = encode_evidence(collect_evidence([run_directory / "bank-003"]))
    path.write_bytes(content)
    expected = audit_directories([path])

    @given(st.integers(0, len(content) - 1), st.binary(max_size=2), st.booleans())
    def check_damage(offset, replacement, is_truncated):
        suffix = b"" if is_truncated else content[offset + 1 :]
        path.write_bytes(content[:offset] + replacement + suffix)
        try:
            result = audit_directories([path])
        except ConfigError:
            return
        assert result == expected

    check_damage()


@pytest.mark.parametrize(
    "pattern", ["helper/chain.sqlite*", "*/chain.sqlite*", "bank-001/head.v1", "*/*.v1.log"]
)
def test_a_missing_chain_or_head_fails_the_audit(invoke, run_directory, write_files, pattern):
    for path in run_directory.glob(pattern):
        path.unlink()
    assert list_failed_checks(invoke, ["--run-dir", run_directory]) == {"directory"}
    assert list_failed_checks(invoke, write_files()) == {"directory"}


@pytest.mark.parametrize("party", ["helper", "bank-002"])
def test_a_missing_directory_of_a_local_run_fails_the_audit(invoke, run_directory, party):
    shutil.rmtree(run_directory / party)
    assert list_failed_checks(invoke, ["--run-dir", run_directory]) == {"directory"}
    assert invoke("evidence", "--run-dir", run_directory, "-o", "all.json").exit_status == 0
    assert list_failed_checks(invoke, ["all.json"]) == {"directory"}


def test_empty_chains_and_heads_fail_the_audit(invoke, run_directory):
    for path in [*run_directory.glob("*/chain.sqlite*"), *run_directory.glob("*/head.v1")]:
        path.write_bytes(b"")
    assert list_failed_checks(invoke, ["--run-dir", run_directory]) == {"directory"}


def test_a_node_that_is_given_twice_counts_once(invoke, run_directory, write_files):
    expected = read_passing_audit(invoke, "--run-dir", run_directory)
    invoke("evidence", "--run-dir", run_directory, "-o", "all.json")
    paths = ["all.json", *write_files(), "--run-dir", run_directory]
    assert read_passing_audit(invoke, *paths) == expected
    with closing(SeedFingerprintLog(run_directory / "bank-000")) as log:
        seed = log.generate_seed()
        invoke("report", run_directory / "bank-000", "--with", "all.json")
        assert "The audit passed" in Path("report.html").read_text()
        log.append_seed(seed)
    assert list_failed_checks(invoke, paths) == {"randomness"}


def test_equal_fingerprint_logs_of_two_nodes_fail_the_audit(invoke, run_directory, write_files):
    shutil.copy(run_directory / "bank-000/fingerprints.v1.log", run_directory / "bank-001")
    assert list_failed_checks(invoke, write_files()) == {"randomness"}


@run_with_pair
async def test_earlier_evidence_does_not_hide_a_rollback(pair):
    await pair.commit_kinds("export")
    pair.close()
    path = pair.directories[0].with_name("all.json")
    path.write_bytes(encode_evidence(collect_evidence(pair.directories)))
    for directory in pair.directories:
        execute_sql(directory, "DELETE FROM records WHERE record_index = 1")
    findings = audit_directories([path, *pair.directories]).findings
    assert {finding.check for finding in findings} == {"agreement"}


@run_with_pair
async def test_evidence_from_different_steps_of_a_healthy_run_passes(pair):
    paths = [directory.with_suffix(".json") for directory in pair.directories]
    for directory, path in zip(pair.directories, paths, strict=True):
        await pair.commit_kinds("step")
        path.write_bytes(encode_evidence(collect_evidence([directory])))
    assert audit_directories(paths).is_passing


def write_file(directory):
    path = directory.with_suffix(".json")
    path.write_bytes(encode_evidence(collect_evidence([directory])))
    return path


def store_head(directory, *records):
    with (
        closing(SiloHeadStore(directory, JOB_HASH)) as heads,
        closing(SeedFingerprintLog(directory)),
    ):
        for record in records:
            heads.accept_record(record)


@run_with_pair
async def test_a_silo_may_have_seen_records_since_the_servers_wrote_their_evidence(pair):
    paths, directory = (
        list(map(write_file, pair.directories)),
        pair.directories[0].with_name("bank"),
    )
    store_head(directory, pair.ledgers[0].head, *await pair.commit_kinds("export"))
    result = audit_directories([*paths, write_file(directory)])
    assert (result.findings, result.silo_head_count) == ([], 0)
    assert "1 newer silo head(s)" in describe_audit_evidence(result)


@pytest.mark.parametrize(("lost_count", "expected"), [(1, "agreement"), (2, "silo_head")])
@run_with_pair
async def test_restored_servers_fail_the_audit_while_they_run(pair, lost_count, expected):
    """The others write their evidence later, and the silo's directory is copied later still."""
    directory = pair.directories[0].with_name("bank")
    store_head(directory, pair.ledgers[0].head, *await pair.commit_kinds("export"))
    pair.close()
    for server_directory in pair.directories[:lost_count]:
        execute_sql(server_directory, "DELETE FROM records WHERE record_index = 1")
    pair.open()
    paths = list(map(write_file, pair.directories))
    (directory / "head.v1").touch()
    findings = audit_directories([*paths, write_file(directory)]).findings
    assert [finding.check for finding in findings] == [expected]


@run_with_pair
async def test_evidence_of_the_running_servers_of_an_earlier_run_fails_the_audit(pair):
    paths, directory = (
        list(map(write_file, pair.directories)),
        pair.directories[0].with_name("bank"),
    )
    pair.close()
    for server_directory in pair.directories:
        shutil.rmtree(server_directory)
    await pair.restart()
    store_head(directory, *await pair.commit_kinds("setup", "export"))
    findings = audit_directories([*paths, write_file(directory)]).findings
    assert [finding.check for finding in findings] == ["silo_head"]


@run_with_pair
async def test_earlier_evidence_of_a_stopped_server_fails_the_audit(pair):
    pair.close()
    path = write_file(pair.directories[0])
    await pair.restart()
    await pair.commit_kinds("step")
    findings = audit_directories([path, write_file(pair.directories[1])]).findings
    assert [finding.check for finding in findings] == ["agreement"]
