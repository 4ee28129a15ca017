"""Pinned plans, on real state directories. `commit_kinds` commits steps with the plan (3, 1)."""

import shutil

import pytest

from duotrain.commit.errors import SessionError
from duotrain.commit.rewind import approve_rewind
from ledger_pair import run_with_pair


async def pin_on_both_servers(pair, step, row_counts):
    revision = pair.ledgers[0].create_pin_revision()
    for ledger in pair.ledgers:
        await ledger.pin_plan(step, row_counts, revision)


def get_plans(pair):
    """Return the pinned plans by step, which must be equal on both servers."""
    first, second = (
        {step: plan for step in range(8) if (plan := ledger.get_pinned_plan(step))}
        for ledger in pair.ledgers
    )
    assert first == second
    return first


async def create_backup(pair, server_index):
    pair.close()
    directory = pair.directories[server_index]
    backup = shutil.copytree(directory, directory.with_name(f"backup-{server_index}"))
    await pair.restart()
    return backup


@run_with_pair
async def test_pins_survive_a_restart_until_their_step_commits(pair):
    for step in 1, 2, 3:
        await pin_on_both_servers(pair, step, (3, 1))
    with pytest.raises(ValueError, match="only steps 1 to 3"):
        await pair.ledgers[0].pin_plan(4, (3, 1))
    await pair.commit_kinds("step", "checkpoint")
    await pin_on_both_servers(pair, 1, (0, 4))
    await pin_on_both_servers(pair, 4, (2, 2))
    await pair.restart()
    assert get_plans(pair) == {2: (3, 1), 3: (3, 1), 4: (2, 2)}


@pytest.mark.parametrize("server_index", [0, 1])
@run_with_pair
async def test_a_pin_on_one_server_becomes_durable_on_both(pair, server_index):
    await pair.ledgers[server_index].pin_plan(1, (4, 0))
    await pair.connect()
    pair.close()
    shutil.rmtree(pair.directories[server_index])
    await pair.restart()
    assert get_plans(pair) == {1: (4, 0)}


@run_with_pair
async def test_only_a_higher_revision_replaces_a_pin(pair):
    for step in 1, 2:
        await pin_on_both_servers(pair, step, (3, 1))
    with pytest.raises(SessionError, match="another plan"):
        await pair.ledgers[0].pin_plan(1, (4, 0))
    await pin_on_both_servers(pair, 1, (3, 1))
    assert get_plans(pair) == {1: (3, 1), 2: (3, 1)}
    await pin_on_both_servers(pair, 1, (4, 0))
    assert get_plans(pair) == {1: (4, 0)}


@pytest.mark.parametrize("server_index", [0, 1])
@pytest.mark.parametrize("has_committed", [False, True])
@run_with_pair
async def test_a_backup_does_not_restore_replaced_pins(pair, server_index, has_committed):
    for step in 1, 2:
        await pin_on_both_servers(pair, step, (2, 2))
    backup = await create_backup(pair, server_index)
    await pin_on_both_servers(pair, 1, (3, 1))
    if has_committed:
        await pair.commit_kinds("step")
    pair.directories[server_index] = backup
    await pair.restart()
    assert get_plans(pair) == ({} if has_committed else {1: (3, 1)})


@run_with_pair
async def test_a_rewind_drops_only_the_pins_before_it(pair):
    await pin_on_both_servers(pair, 1, (2, 2))
    for directory, expected_plans in zip(pair.directories, [{1: (2, 2)}, {}], strict=True):
        approve_rewind(directory, pair.ledgers[0].head_hash.hex())
        await pair.restart()
        assert get_plans(pair) == expected_plans
    await pin_on_both_servers(pair, 1, (4, 0))
    await pair.restart()
    assert get_plans(pair) == {1: (4, 0)}
