"""The record format and the rules of the chain."""

from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from duotrain.commit.chain import check_links, create_entry, find_retained_digests
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.record import (
    EMPTY_CHAIN_HASH,
    Record,
    RosterEntry,
    check_mask_seeds,
    compute_payload_digest,
    compute_position_tag,
    compute_record_hash,
    compute_seed_hash,
    decode_record,
    derive_mask_seed,
    derive_release_seed,
    encode_record,
    find_release_seed,
)
from duotrain.errors import HaltError

KEYS = (b"o" * 32, b"h" * 32)
SETUP = Record(
    job_hash=b"j" * 32,
    index=0,
    kind="setup",
    step=0,
    attempt=b"a" * 16,
    parent_hash=EMPTY_CHAIN_HASH,
    payload_digests={"state": b"s" * 32, "released": b"r" * 32},
    seed_hashes=(b"0" * 16, b"1" * 16),
    row_counts=(70000, 1),
    roster=(RosterEntry("a", b"t" * 32), RosterEntry("b", b"u" * 32)),
)
STEP = replace(
    SETUP, index=1, kind="step", step=1, parent_hash=compute_record_hash(SETUP), roster=()
)


def convert_to_entry(record):
    return create_entry(encode_record(record), 0.0)


def test_the_hash_of_format_version_1_is_fixed():
    assert (
        compute_record_hash(SETUP).hex()
        == "f6be3e92d63066d6738a1816747ffb1b74c4f4cb55bad1dc3fc7e3a1f3a1e451"
    )


def test_encoding_round_trips_and_ignores_the_order_of_digests():
    reordered = replace(SETUP, payload_digests=dict(reversed(SETUP.payload_digests.items())))
    assert encode_record(reordered) == encode_record(SETUP)
    assert decode_record(encode_record(SETUP)) == SETUP


def test_a_step_with_1000_silos_is_small():
    assert len(encode_record(replace(STEP, row_counts=(4,) * 1000))) < 1300


def test_payload_digest_depends_only_on_the_words_in_row_major_order():
    matrix = np.arange(6).reshape(2, 3)
    assert compute_payload_digest(matrix.T) == compute_payload_digest(np.array([0, 3, 1, 4, 2, 5]))
    assert compute_payload_digest(matrix) != compute_payload_digest(matrix[:0])


def test_a_wrong_mask_seed_names_its_server():
    record = replace(SETUP, seed_hashes=tuple(compute_seed_hash(key, b"x") for key in KEYS))
    seeds = [derive_release_seed(key, b"x") for key in KEYS]
    check_mask_seeds(record, seeds)
    with pytest.raises(HaltError, match="helper"):
        check_mask_seeds(record, [seeds[0], derive_release_seed(KEYS[1], b"y")])


@pytest.mark.parametrize(
    "change",
    [
        {"index": 2},
        {"step": 0},
        {"step": 2},
        {"parent_hash": EMPTY_CHAIN_HASH},
        {"job_hash": b"k" * 32},
        {"kind": "setup", "step": 0},
        {"payload_digests": {"released": b"r" * 32}},
    ],
)
def test_an_invalid_successor_is_refused(change):
    check_links(convert_to_entry(SETUP), [convert_to_entry(STEP)])
    with pytest.raises(InvalidChainError):
        check_links(convert_to_entry(SETUP), [convert_to_entry(replace(STEP, **change))])


@given(st.lists(st.sampled_from(["step", "validation", "checkpoint", "export"])), st.data())
def test_a_payload_that_is_not_retained_never_becomes_retained(kinds, data):
    entries, prune_index, retained = [], 0, set()
    for index, kind in enumerate(["setup", *kinds]):
        names = ["released", "state"] if kind in ("setup", "step") else ["released"]
        digests = {name: f"{name}{index}".encode() for name in names}
        entries.append(
            convert_to_entry(replace(STEP, index=index, kind=kind, payload_digests=digests))
        )
        if kind == "checkpoint" and data.draw(st.booleans()):
            prune_index = index
        allowed = retained | set(digests.values())
        retained = set(find_retained_digests(entries, prune_index))
        assert set(digests.values()) <= retained <= allowed


def test_only_a_version_1_record_releases_the_seed_of_the_server_state():
    current_seed, old_seed = derive_release_seed(KEYS[0], b"x"), derive_mask_seed(KEYS[0], b"x")
    assert current_seed != old_seed
    for seed in current_seed, old_seed:
        record = replace(SETUP, attempt=b"x", seed_hashes=(seed.get_fingerprint(), b""))
        assert find_release_seed(KEYS[0], record, 0) == seed
        assert find_release_seed(KEYS[1], record, 0) is None


@pytest.mark.parametrize("position", [(2, "step", 1), (1, "export", 1), (1, "step", 2)])
def test_a_record_cannot_use_the_attempt_of_another_position(position):
    def check_tag(tag):
        step = replace(STEP, attempt=b"a" * 32 + tag)
        check_links(convert_to_entry(SETUP), [convert_to_entry(step)])

    check_tag(compute_position_tag(1, "step", 1))
    with pytest.raises(InvalidChainError, match="attempt ID of another record"):
        check_tag(compute_position_tag(*position))


def test_a_decode_error_of_the_oldest_msgspec_is_an_invalid_chain(monkeypatch):
    error_type = type("DecodeError", (Exception,), {})  # Before 0.21, it is no ValueError.
    monkeypatch.setattr("msgspec.DecodeError", error_type)
    decoder = mock.Mock(**{"decode.side_effect": error_type})
    monkeypatch.setattr("duotrain.commit.record._header_decoder", decoder)
    with pytest.raises(InvalidChainError):
        create_entry(b"", 0.0)
