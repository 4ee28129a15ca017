"""The division of the parameters and of the sums covers each word once, and changes no result."""

from collections import Counter
from unittest import mock

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.metrics.summary import get_reduced_size
from duotrain.protocol.data_messages import TaskId
from duotrain.training import model as model_module
from duotrain.training.model import SplitModel, Sum
from duotrain.training.placement.shards import count_parts, join_shards
from duotrain.training.programs import list_parameter_tasks, run_shard
from support.scale_harness import SGD, create_job, list_layers

KINDS = ("setup", "step", "validation", "checkpoint", "export")


@st.composite
def draw_models(draw):
    """Small limits on the sizes divide a small model as the real limits divide a large one."""
    widths = draw(st.lists(st.integers(1, 24), max_size=2))
    layers = list_layers(*widths, draw(st.sampled_from([1, 1, 3])))
    if draw(st.integers(0, 3)) == 0:
        layers[0] = layers[0] | {"bias": False}
    job = create_job(
        draw(st.integers(1, 24)),
        layers,
        has_silo_layers=draw(st.sampled_from([True, True, False])),
        optimizer=draw(st.sampled_from([SGD, {"type": "adam"}])),
        max_grad_norm=draw(st.sampled_from([None, 1.0])),
        straggler_policy=draw(st.sampled_from(["wait", "defer"])),
    )
    min_size = draw(st.integers(1, 40))
    max_size = min_size * draw(st.integers(1, 8))
    names = "SHARD", "ADAM_SHARD", "SILO_PART", "LARGE_SHARD", "LARGE_PART"
    limits = {f"MIN_{name}_SIZE": min_size for name in names}
    limits |= {f"MAX_{name}_SIZE": max_size for name in ("SHARD", "SILO_PART")}
    with mock.patch.multiple(model_module, **limits):
        model = SplitModel(job, draw(st.integers(1, 9)), has_large_parts=draw(st.booleans()))
        for kind in KINDS:
            model.list_parts(kind, Sum.SILO)  # The model keeps these parts.
    return model


@given(draw_models())
def test_shards_hold_each_parameter_once(model):
    indexes = np.arange(model.server.layout.size)
    values = [shard.take(indexes) for shard in model.shards]
    assert all(
        0 < len(part) == shard.size for part, shard in zip(values, model.shards, strict=True)
    )
    offsets = np.cumsum([0, *map(len, values)])[:-1].tolist()
    assert [shard.offset for shard in model.shards] == offsets
    np.testing.assert_array_equal(np.sort(np.concatenate(values)), indexes)
    np.testing.assert_array_equal(join_shards(model.shards, np.concatenate(values)), indexes)


@given(draw_models())
def test_put_reverses_take_and_changes_nothing_else(model):
    state = 1 + np.arange(3 * model.server.layout.size).reshape(3, -1)
    for shard in model.shards:
        values, copy = shard.take(state), np.zeros_like(state)
        assert not np.shares_memory(values, state)
        shard.put(copy, values)
        assert np.count_nonzero(copy) == values.size
        np.testing.assert_array_equal(copy[copy != 0], state[copy != 0])


@given(draw_models(), st.sampled_from(KINDS))
def test_parts_hold_each_word_of_each_sum_once(model, kind):
    sizes = model.get_sum_sizes(kind)
    for name in Sum:
        term, parts = np.arange(sizes.get(name, 0)), model.list_parts(kind, name)
        values = [model.take_part(part, term) for part in parts]
        assert [part.part_index for part in parts] == list(range(len(parts)))
        assert [part.size for part in parts] == list(map(len, values))
        assert all(0 <= part.owner_index < model.owner_count for part in parts)
        assert sorted(index for part in values for index in part) == term.tolist()
    assert model.owner_count <= model.worker_count


@given(draw_models(), st.sampled_from(KINDS))
def test_released_parts_use_disjoint_words_of_the_mask(model, kind):
    parts = model.list_released_parts(kind)
    size = model.get_sum_sizes(kind).get(Sum.SILO, 0)
    size += kind == "step" and model.clipper is not None and model.silo.layout.size > 0
    size += 3 * model.refined_class_count * (kind == "validation")
    if kind == "validation" and model.hides_logits:
        size = get_reduced_size(model.job)
    indexes = [index for part in parts for index in range(part.span.start, part.span.stop)]
    assert indexes == list(range(size))


@given(draw_models())
def test_each_task_runs_on_the_owner_of_its_inputs(model):
    tasks = list_parameter_tasks(model, "step")
    owners = [task.owner_index for task in tasks if task.program is run_shard]
    assert owners == [part.owner_index for part in model.list_parts("step", Sum.SERVER)]
    counts = Counter(owners).values()
    assert max(counts) - min(counts) <= 1


@given(draw_models(), st.integers(0, 2**32), st.integers(0, 24))
def test_weight_squares_by_block_add_up_to_those_of_the_whole(model, seed, bit_count):
    size = model.server.layout.size
    weights = np.random.default_rng(seed).integers(-(2**bit_count), 2**bit_count, size)

    def sum_squares(model):
        checks = model.server.weight_checks
        total = np.zeros(checks.size, np.int64)
        for shard in model.shards:
            program = checks.sum_squares(PlainEngine(), shard.blocks, shard.take(weights))
            terms, indexes = run_immediately(program)
            np.add.at(total, indexes, terms)
        return total

    whole = SplitModel(model.job, worker_count=0, prefers_fusing=False)
    np.testing.assert_array_equal(sum_squares(model), sum_squares(whole))


@given(st.integers(0, 10**7), st.integers(1, 64), st.integers(1, 10**4), st.integers(1, 64))
def test_parts_are_bounded_and_load_their_workers_equally(size, worker_count, min_size, factor):
    count = count_parts(size, worker_count, min_size, min_size * factor)
    assert size <= count * min_size * factor
    assert count % worker_count == 0 or (count < worker_count and (count - 1) * min_size < size + 1)


def test_each_server_gets_half_of_the_update_material():
    for task_count in (2, 4, 6, 8):
        primary_indexes = [TaskId(0, None, index).primary_index for index in range(task_count)]
        assert 2 * sum(primary_indexes) == task_count
