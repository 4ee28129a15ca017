"""The [run] table, and the commands that write it."""

import asyncio
from pathlib import Path

import msgspec
import pytest

from duotrain.commit.standby_marker import set_standby_marker
from duotrain.config.consortium import load_consortium
from duotrain.config.run_table import RunTable
from duotrain.net.control import CONTROL_DECODER
from support.ledger_pair import LedgerPair

PATH = Path("consortium.toml")
FIRST_HASH, SECOND_HASH = "ab" * 32, "cd" * 32


@pytest.fixture
def amend_table(invoke, create_consortium):
    create_consortium()

    def run_command(*arguments):
        assert invoke(*arguments).exit_status == 0
        return load_consortium(PATH).run

    return run_command


async def commit_setup(directory):
    await (pair := LedgerPair(directory)).restart()
    await pair.commit_kinds("setup")
    pair.close()


def test_rewind_counts_each_approval_once(amend_table, invoke):
    for arguments, expected in [
        ((FIRST_HASH,), (1, FIRST_HASH)),
        ((FIRST_HASH.upper(),), (1, FIRST_HASH)),
        ((FIRST_HASH, "--count", 2), (2, FIRST_HASH)),
        ((SECOND_HASH, "--count", 2), (2, SECOND_HASH)),
        ((FIRST_HASH,), (3, FIRST_HASH)),
    ]:
        assert amend_table("rewind", "--to", *arguments) == RunTable(None, *expected)
    outcome = invoke("rewind", "--to", FIRST_HASH, "--count", 2)
    assert "already approves rewind 3" in outcome.get_error()


def test_rewind_keeps_the_parties_the_permissions_and_a_symbolic_link(amend_table):
    amend_table("consortium", "--run-id", "june", "--release-step", 7)
    expected = msgspec.structs.replace(
        load_consortium(PATH), run=RunTable("june", 1, FIRST_HASH, 7)
    )
    PATH.symlink_to(target := PATH.rename("installed.toml"))
    target.chmod(0o640)
    amend_table("rewind", "--to", FIRST_HASH)
    assert load_consortium(target) == expected
    assert (PATH.is_symlink(), target.stat().st_mode & 0o777) == (True, 0o640)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("--to", "abc"), "not a record hash"),
        (("--to", FIRST_HASH, "--count", 2**16), "use 0 to 65535"),
        (("helper", "--to", FIRST_HASH), "has no record"),
        (("helper", "--to", "00" * 32), "has no record"),
        (("north", "--to", FIRST_HASH), "not a node's state directory"),
        (("--consortium", "missing.toml", "--to", FIRST_HASH), "pass the --consortium"),
    ],
)
def test_invalid_approval_changes_nothing(amend_table, invoke, tmp_path, arguments, expected_text):
    asyncio.run(commit_setup(tmp_path))
    assert expected_text in invoke("rewind", *arguments).get_error()
    assert load_consortium(PATH).run == RunTable()


def test_standby_whose_chain_lags_accepts_the_record(amend_table, tmp_path):
    asyncio.run(commit_setup(tmp_path))
    set_standby_marker(tmp_path / "helper", True)
    assert amend_table("rewind", "helper", "--to", FIRST_HASH).rewind_hash == FIRST_HASH


def test_table_survives_new_addresses_and_not_a_new_id_or_other_parties(amend_table, invoke):
    amend_table("consortium", "--run-id", "may", "--release-step", 7)
    table = amend_table("rewind", "--to", FIRST_HASH)
    servers = "--orchestrator=north=a:1,a:2", "--helper=south=b:1,b:2"
    assert amend_table("consortium", *Path().glob("*/certificate.pem"), *servers) == table
    assert amend_table("consortium", "--run-id", "may") == table
    assert "run.rewind_count: 1" in invoke("consortium", "--show").stdout
    assert amend_table("consortium", "--run-id", "june") == RunTable("june")
    paths = (f"{name}/certificate.pem" for name in ("north", "south", "alpha"))
    assert amend_table("consortium", *paths, *servers) == RunTable()


@pytest.mark.parametrize(
    ("key", "value", "expected_text"),
    [
        ("id", "", "run.id"),
        ("id", "a\nb", "run.id"),
        ("id", "a" * 65, "run.id"),
        ("rewind_count", 1, "need each other"),
        ("rewind_hash", FIRST_HASH, "need each other"),
        ("rewind_hash", "ab", "not a record hash"),
        ("release_step", -1, "run.release_step is -1"),
        ("steps", 1, "unknown field"),
    ],
)
def test_invalid_table_is_refused(amend_table, invoke, key, value, expected_text):
    PATH.write_text(f"{PATH.read_text()}\n[run]\n{key} = {msgspec.json.encode(value).decode()}\n")
    assert expected_text in invoke("consortium", "--show").get_error()
    greeting = {"type": "_greeting", "job_hash": b"", "consortium": {"run": {key: value}}}
    with pytest.raises(msgspec.ValidationError, match=expected_text):
        CONTROL_DECODER.decode(msgspec.msgpack.encode(greeting))


@pytest.mark.parametrize(
    ("name", "value"),
    [("id", None), ("rewind_count", 2), ("rewind_hash", SECOND_HASH), ("release_step", 0)],
)
def test_difference_names_the_field_equally_on_both_sides(name, value):
    table = RunTable("june", 1, FIRST_HASH)
    other = msgspec.structs.replace(table, **{name: value})
    assert table.describe_difference(table) is None
    assert table.describe_difference(other) == other.describe_difference(table)
    assert table.describe_difference(other).startswith(f"run.{name} (")


@pytest.mark.parametrize(
    ("old_table", "new_table", "is_other_run"),
    [
        (RunTable(), RunTable(), True),
        (RunTable(), RunTable("june"), True),
        (RunTable("may"), RunTable("june"), True),
        (RunTable("may"), RunTable("may", 1, "00" * 32), False),
        (RunTable(), RunTable(None, 1, "00" * 32), False),
    ],
)
def test_run_id_outlives_the_replacement_of_its_setup(old_table, new_table, is_other_run):
    old_id, new_id = old_table.get_run_id(b"job", b"old"), new_table.get_run_id(b"job", b"new")
    assert old_id.differs_from(new_id) == is_other_run
