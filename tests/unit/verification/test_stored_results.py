"""Only a verdict replaces a verdict, and every verdict is kept."""

import json

import msgspec
import pytest

from duotrain.net.identities.identity import generate_identity
from duotrain.verification.result import (
    VerificationResult,
    is_repetition_requested,
    read_result,
    request_repetition,
    write_result,
)

RESULT = VerificationResult("passed", "", "bank", ("bank",), "00", None, 3, "aa", 2, "bb", "cc")


@pytest.fixture
def store_result(tmp_path):
    credential = generate_identity("bank", tmp_path / "identity").credentials[0]

    def store_result(state, head_hash="aa"):
        """Return the state that stands."""
        result = msgspec.structs.replace(RESULT, state=state, head_hash=head_hash)
        write_result(tmp_path, result, credential)
        return read_result(tmp_path).state

    return store_result


def list_verdicts(directory):
    paths = sorted(directory.glob("verification/verdicts/*.json"))
    return [json.loads(path.read_text())["result"]["state"] for path in paths]


def test_failure_stands_until_a_replay_passes(store_result, tmp_path):
    store_result("failed")
    assert store_result("incomplete") == store_result("incomplete", "later") == "failed"
    assert store_result("passed", "later") == "passed"
    assert list_verdicts(tmp_path) == ["failed", "passed"]


def test_pass_stands_during_a_repetition_but_not_for_another_head(store_result, tmp_path):
    store_result("passed")
    request_repetition(tmp_path)
    assert (store_result("incomplete"), is_repetition_requested(tmp_path)) == ("passed", True)
    assert (store_result("failed"), is_repetition_requested(tmp_path)) == ("failed", False)
    store_result("passed")
    assert store_result("incomplete", "later") == "incomplete"
    assert list_verdicts(tmp_path) == ["passed", "failed", "passed"]


def test_damaged_file_does_not_hide_a_failure(store_result, tmp_path):
    store_result("failed")
    path = tmp_path / "verification" / "verification.json"
    path.write_text(path.read_text().replace("failed", "passed"))
    assert store_result("incomplete") == "failed"


def test_verdict_of_an_earlier_release_is_kept(store_result, tmp_path):
    store_result("passed")
    (tmp_path / "verification" / "verdicts" / "000001.json").unlink()
    assert store_result("incomplete", "later") == "incomplete"
    assert list_verdicts(tmp_path) == ["passed"]
