"""The bound on a private job's model, and the comparison of the class counts on shares."""

import msgspec
import numpy as np
import pytest

from duotrain.config.job import Job
from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.config.run_table import RunTable
from duotrain.data.input_summary import InputSummary
from duotrain.data.synthetic.generator import divide_rows
from duotrain.data.synthetic.profiles import PROFILES, format_job
from duotrain.data.weight_totals import WeightTotals
from duotrain.errors import ConfigError
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.nn.float_model import FloatModel
from duotrain.nn.optimizers.silo import SiloOptimizer
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.release_policy import (
    RunTerms,
    check_gradient_sharing,
    check_setup_minimums,
    check_training_minimums,
)
from duotrain.training.class_minimums import (
    ClassComparison,
    compare_class_counts,
    count_comparison_words,
    create_comparison_term,
    decode_comparison,
)
from duotrain.training.model import SplitModel
from duotrain.training.release_bound import (
    count_effective_steps,
    count_job_minimum,
    count_release_minimum,
    describe_shortfall,
)

ROW_COUNT = 100_000


def create_job(width=4, hidden_widths=(), data=None, loss=None, validation=None, **training):
    server = []
    for hidden_width in hidden_widths:
        server += [{"type": "linear", "out_features": hidden_width}, {"type": "relu"}]
    table = {
        "data": {"label": "y", "numeric": [f"f{index}" for index in range(width)]} | (data or {}),
        "model": {
            "server": [*server, {"type": "linear", "out_features": 1}],
            "loss": loss or {"type": "bce"},
        },
        "training": {"steps": 1000, "batch_size": 100} | training,
        "validation": validation or {},
    }
    return parse_job(msgspec.toml.encode(table).decode())


def summarize_rows(job, labels, weights=None, is_held_out=None, distinct_count=2**32):
    values = np.zeros((len(job.data.column_names), len(labels)))
    values[0] = np.arange(len(labels)) % distinct_count
    values[-1] = labels
    if weights is not None:
        values[-2] = weights
    return InputSummary().add_values(job, values, is_held_out)


def summarize_counts(job, positive_count, negative_count=30_000):
    return summarize_rows(job, np.repeat([1, 0], [positive_count, negative_count]))


def compare_summaries(job, summaries, row_count=ROW_COUNT):
    terms = [create_comparison_term(job, item, len(summaries), row_count) for item in summaries]
    words = run_immediately(compare_class_counts(PlainEngine(), np.sum(terms, axis=0)))
    assert len(words) == count_comparison_words(job)
    assert set(words[:7]) <= {0, 1}
    assert not words[7:].any()
    return decode_comparison(words)


def compare_counts(job, positive_counts, row_count=ROW_COUNT):
    summaries = [summarize_counts(job, count) for count in positive_counts]
    return compare_summaries(job, summaries, row_count)


@pytest.mark.parametrize(
    "optimizer",
    [
        {"type": "sgd", "lr": 1.0, "weight_decay": 1.0},
        {"type": "sgd", "lr": 0.1, "weight_decay": 1.0},
        {"type": "sgd", "lr": 0.05, "weight_decay": 0.05, "momentum": 0.9},
        {"type": "adamw", "lr": 0.05, "weight_decay": 1.0},
        {"type": "adopt", "lr": 0.05, "weight_decay": 0.1},
        {"type": "adam", "lr": 0.001, "weight_decay": 0.001},
    ],
)
@pytest.mark.parametrize("steps", [1003, 10**8])
def test_weight_decay_that_erases_most_steps_needs_consent(optimizer, steps):
    model = SplitModel(create_job(optimizer=optimizer, steps=steps, max_grad_norm=1.0))
    with pytest.raises(ConfigError, match=r"effective step.*--allow-gradient-sharing"):
        check_gradient_sharing(model, False)
    check_gradient_sharing(model, True)


@pytest.mark.parametrize("schedule", ["constant", "linear", "cosine"])
@pytest.mark.parametrize("weight_decay", [0.0, 0.003, 0.03])
@pytest.mark.parametrize("momentum", [0.0, 0.9])
def test_effective_steps_match_the_optimizers_response(schedule, weight_decay, momentum):
    """Weight i gets a gradient only in step i."""
    optimizer = {"type": "sgd", "lr": 0.02, "momentum": momentum, "weight_decay": weight_decay}
    job = create_job(optimizer=optimizer, schedule={"type": schedule, "warmup_steps": 100})
    silo_optimizer = SiloOptimizer(job, gradient_fraction_bits=0)
    state = silo_optimizer.create_state(np.zeros(1000))
    for step, gradient in enumerate(np.eye(1000), 1):
        silo_optimizer.update(state, gradient, step)
    expected = state[0].sum() / state[0].min()
    assert count_effective_steps(job.training, 1000) == pytest.approx(expected, rel=0.08)


@pytest.mark.parametrize("hidden_widths", [(), (8,)])
def test_units_that_may_start_inactive_need_consent(hidden_widths):
    job = create_job(hidden_widths=hidden_widths)
    assert describe_shortfall(job, 1000, ROW_COUNT) is None
    model = msgspec.structs.replace(job.model, warm_start="model.safetensors")
    jobs = {
        "model.warm_start": msgspec.structs.replace(job, model=model),
        "data.standardize": create_job(hidden_widths=hidden_widths, data={"standardize": False}),
    }
    for setting, job in jobs.items():
        assert (setting in (describe_shortfall(job, 1000, ROW_COUNT) or "")) == bool(hidden_widths)
        assert describe_shortfall(job, 0, ROW_COUNT) is None


LINEAR, RELU = {"type": "linear", "out_features": 16}, {"type": "relu"}


@pytest.mark.parametrize(
    ("silo", "server", "is_refused"),
    [
        ([], [LINEAR] * 3, False),
        ([], [LINEAR, RELU, LINEAR], False),
        ([], [LINEAR, RELU] * 2 + [LINEAR], True),
        ([LINEAR, RELU], [LINEAR, RELU], True),
        ([LINEAR, RELU] * 3, [], False),
        ([], [LINEAR, RELU] * 3, True),
        ([], [LINEAR] * 3 + [RELU], True),
        ([LINEAR, RELU] * 2, [LINEAR, RELU], True),
    ],
)
def test_relu_after_two_layers_needs_consent_with_sgd(silo, server, is_refused):
    for optimizer in "sgd", "adamw":
        table = msgspec.to_builtins(create_job(optimizer={"type": optimizer}))
        server_layers = [*server, LINEAR | {"out_features": 1}]
        table["model"] = {"silo": silo, "server": server_layers, "freeze_silo": bool(silo)}
        model = SplitModel(msgspec.convert(table, Job))
        if is_refused and optimizer == "sgd":
            with pytest.raises(ConfigError, match=r"sgd instead of adamw.*gradient-sharing"):
                check_gradient_sharing(model, False)
        else:
            check_gradient_sharing(model, False)


@pytest.mark.parametrize(
    "settings",
    [
        {"optimizer": {"type": "adamw", "eps": 1e-3}},
        {"optimizer": {"type": "adamw", "lr": 1e-5}},
        {"optimizer": {"type": "adamw", "lr": 1e-5, "eps": 1e-6}, "max_grad_norm": 1e-3},
        {"max_grad_norm": 1e-3},
        {"loss": {"type": "bce", "pos_weight": 1e-3}},
        {"loss": {"type": "focal", "alpha": 0.1, "gamma": 8}},
        {"loss": {"type": "mse", "target_std": 1e-3}, "max_grad_norm": 1.0},
        {"schedule": {"type": "constant", "warmup_steps": 10**6}, "steps": 10**6},
    ],
)
def test_adaptive_optimizer_at_a_low_normalized_rate_counts_as_sgd(settings):
    settings = {"optimizer": {"type": "adopt"}} | settings
    assert "normalized rate" in describe_shortfall(create_job(4, [64] * 3, **settings), 1000, None)
    assert describe_shortfall(create_job(4, [64], **settings), 1000, None) is None


@pytest.mark.parametrize("optimizer", ["adam", "adamw", "adopt"])
@pytest.mark.parametrize("hidden_widths", [(64, 64, 32), (128, 64, 16), (256, 128, 64), (16, 8)])
@pytest.mark.parametrize("clipping", [{}, {"max_grad_norm": 1.0}])
def test_default_adaptive_optimizer_needs_no_consent(optimizer, hidden_widths, clipping):
    job = create_job(64, hidden_widths, optimizer={"type": optimizer}, batch_size=4096, **clipping)
    check_gradient_sharing(SplitModel(job), False)


@pytest.mark.parametrize(
    ("hidden_widths", "optimizer", "min_width"),
    [
        ((64, 1), "adopt", 8),
        ((64, 7), "adamw", 8),
        ((3, 64), "adamw", 4),
        ((64, 64, 32, 1), "adamw", 16),
    ],
)
def test_narrow_hidden_layer_needs_consent(hidden_widths, optimizer, min_width):
    job = create_job(64, hidden_widths, optimizer={"type": optimizer})
    with pytest.raises(ConfigError, match=rf"instead of {min_width} in linear layer.*sharing"):
        check_gradient_sharing(SplitModel(job), False)
    widths = [max(width, min_width) for width in hidden_widths]
    job = create_job(64, widths, optimizer={"type": optimizer})
    check_gradient_sharing(SplitModel(job), False)


def check_inactive_unit_needs_consent(hidden_widths, optimizer, seed):
    job = create_job(16, hidden_widths, optimizer={"type": optimizer})
    job = msgspec.structs.replace(job, seed=seed)
    layout = FloatModel(job).layout
    tensors = layout.to_tensors(layout.create_initial_weights(job.seed))
    active_counts = np.zeros(hidden_widths[-1], int)
    for values in np.random.default_rng(0).normal(size=(10, ROW_COUNT // 10, 16)):
        for name in (f"server.{2 * index}" for index in range(len(hidden_widths))):
            values = np.maximum(values @ tensors[f"{name}.weight"].T + tensors[f"{name}.bias"], 0)
        active_counts += (values > 0).sum(axis=0)
    assert 1 not in active_counts or describe_shortfall(job, 1000, ROW_COUNT)


def test_second_layers_unit_that_one_row_activates_needs_consent_with_sgd():
    check_inactive_unit_needs_consent((128, 128), "sgd", 1043)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rule counts a unit's active rows")
def test_later_unit_that_one_row_activates_needs_consent():
    check_inactive_unit_needs_consent((64, 64, 64, 256), "adamw", 0)


def create_warmup_job(weight_decay, warmup_steps, **validation):
    return create_job(
        data={"validation_fraction": 0.1},
        validation=validation,
        steps=6000,
        optimizer={"type": "adamw", "lr": 0.01, "weight_decay": weight_decay},
        schedule={"type": "cosine", "warmup_steps": warmup_steps},
    )


@pytest.mark.parametrize(
    ("warmup_steps", "validation"),
    [
        (1500, {"interval": 500, "early_stopping": {"patience": 1}}),
        (1500, {"interval": 10, "early_stopping": {"patience": 99}}),
        (3000, {"interval": 1000, "release_best": "loss"}),
    ],
)
def test_validation_at_the_end_of_the_warmup_needs_the_effective_steps(warmup_steps, validation):
    job = create_warmup_job(0.5, warmup_steps, **validation)
    with pytest.raises(ConfigError, match="effective step"):
        check_gradient_sharing(SplitModel(job), False, True)
    job = create_warmup_job(0.3, warmup_steps, **validation)
    check_gradient_sharing(SplitModel(job), False, True)


def test_accepted_job_can_release_every_early_stop():
    job = create_warmup_job(0.3, 1500, interval=50, early_stopping={"patience": 19})
    terms, steps = RunTerms(job, RunTable(), 400_000), range(1000, 6001, 50)
    check_training_minimums(terms, None, ClassComparison(1, True), "bank")
    assert not any(describe_shortfall(job, step, 400_000) for step in steps)
    minimums = [count_release_minimum(job, step, 400_000) for step in steps]
    assert count_job_minimum(job, 400_000) == max(minimums) > max(minimums[0], minimums[-1])


def test_large_update_by_one_row_needs_consent():
    def check_job(optimizer, **training):
        job = create_job(loss={"type": "bce", "pos_weight": 100}, optimizer=optimizer, **training)
        check_gradient_sharing(SplitModel(job), False)

    sgd = {"type": "sgd", "lr": 0.05, "momentum": 0.9}
    check_job(sgd, batch_size=256)
    check_job(sgd, max_grad_norm=0.4)
    check_job({"type": "adam", "lr": 0.05})
    for optimizer in sgd, {"type": "adam", "lr": 0.5}:
        with pytest.raises(ConfigError, match=r"one row can change a model.* by 0\.5 times"):
            check_job(optimizer)


@pytest.mark.parametrize("alpha", [0.0, 1.0])
def test_class_weight_0_needs_consent_also_in_a_stored_run(alpha):
    job = create_job(loss={"type": "focal", "alpha": alpha})
    with pytest.raises(ConfigError, match="no row of one class"):
        check_gradient_sharing(SplitModel(job.replace_rules(RunRules.from_setup_version(6))), False)


@pytest.mark.parametrize(
    ("positive_counts", "expected_factor"),
    [
        ([11, 11], 0),
        ([20_000, 249], 0),
        ([20_000, 250], 1),
        ([20_000, 125, 125], 1),
        ([249, 249], 0),
        ([25] * 10, 0),
        ([25] * 13, 1),
        ([1000, 1000], 4),
        ([20_000, 20_000], 32),
        ([249], 0),
        ([250], 1),
    ],
)
def test_every_bank_needs_the_minimum_among_the_others(positive_counts, expected_factor):
    assert compare_counts(create_job(), positive_counts).factor == expected_factor


def test_no_passing_split_leaves_a_bank_fewer_rows_than_the_minimum():
    job, generator = create_job(), np.random.default_rng(0)
    splits = [generator.geometric(0.01, generator.integers(2, 8)) for _ in range(200)]
    ratios = np.array([(counts.sum() - counts.max()) / 250 for counts in splits])
    factors = np.array([compare_counts(job, counts).factor for counts in splits])
    assert (factors <= ratios).all()
    assert factors[ratios >= 1.25].all()


def test_negative_class_and_each_side_of_a_target_mean_count_too():
    job = create_job()
    assert not compare_summaries(job, [summarize_counts(job, 30_000, 249)] * 2).factor
    labels = np.repeat([7.0, 5.0], 300)
    for target_mean, expected_factor in (6.0, 1), (0.0, 0):
        job = create_job(loss={"type": "mse", "target_mean": target_mean})
        assert compare_summaries(job, [summarize_rows(job, labels)] * 2).factor == expected_factor


@pytest.mark.parametrize(
    ("weights", "other_weights", "expected_factor"),
    [
        ([1.0], [1.0], 2),
        ([1.0, 0.0], [1.0, 0.0], 1),
        ([1.0], [0.5], 1),
        ([1.0] * 499 + [16.0], [1.0], 0),
        ([1.0], [1e-9], 0),
    ],
)
def test_row_counts_by_its_weight_relative_to_the_largest(weights, other_weights, expected_factor):
    job, labels = create_job(data={"weight": "w"}), np.repeat([1, 0], [500, 30_000])
    summaries = [
        summarize_rows(job, labels, np.resize(item, len(labels)))
        for item in (weights, other_weights)
    ]
    assert compare_summaries(job, summaries).factor == expected_factor


@pytest.mark.parametrize(("weight", "expected_factor"), [(4.0, 8), (16.0, 0)])
def test_much_lighter_rows_count_by_the_square_of_their_ratio(weight, expected_factor):
    job, labels = create_job(data={"weight": "w"}), np.repeat([1, 0], [10_000, 30_000])
    summary = summarize_rows(job, labels, np.append(weight, np.ones(len(labels) - 1)))
    assert compare_summaries(job, [summary] * 2).factor == expected_factor


def test_early_release_needs_the_rows_in_its_own_steps():
    job = create_job(steps=8000)
    terms = RunTerms(job, RunTable(), 800_000)
    comparison = compare_counts(job, [550, 550], 800_000)
    for step in 0, 4000, 8000:
        check_setup_minimums(terms, step, None, comparison)
    with pytest.raises(RunHalted, match=r"3,000 step.*about 667 training rows of each class"):
        check_setup_minimums(terms, 3000, None, comparison)


def test_continued_run_counts_its_significant_rows_once():
    job = create_job(data={"weight": "w"}, batch_size=128)
    training = msgspec.structs.replace(job.training, step_offset=1500)
    model = msgspec.structs.replace(job.model, warm_start="continuation.safetensors")
    job = msgspec.structs.replace(job, training=training, model=model)
    terms = RunTerms(job, RunTable(), 400_000)
    check_setup_minimums(terms, 1000, WeightTotals(400_000, 400_000), None)
    with pytest.raises(RunHalted, match="at most 96,000 distinct rows"):
        check_setup_minimums(terms, 1000, WeightTotals(400_000, 300_000), None)


def test_bank_of_a_begun_run_can_connect_for_its_model_but_not_train():
    job = create_job(optimizer={"type": "adam", "lr": 0.001, "weight_decay": 1e-5})
    check_gradient_sharing(SplitModel(job), False, has_begun=True)
    with pytest.raises(RunHalted, match="effective step"):
        check_training_minimums(RunTerms(job, RunTable(), ROW_COUNT), None, None, "bank")
    with pytest.raises(ConfigError, match="999 step"):
        check_gradient_sharing(SplitModel(create_job(steps=999)), False, has_begun=True)


def test_held_out_rows_count_only_for_the_histogram():
    job, labels = create_job(), np.repeat([1, 0], [250, 30_000])
    summary = summarize_rows(job, labels, is_held_out=labels > 0)
    assert compare_summaries(job, [summary] * 2) == (0, True)
    summary = summarize_rows(job, labels)
    assert compare_summaries(job, [summary] * 2) == (1, False)
    assert compare_summaries(job, [summary.add_validation_file(summary)] * 2) == (1, True)


def test_wider_inputs_and_further_passes_raise_the_minimum():
    assert count_job_minimum(create_job(), ROW_COUNT) == 250
    assert count_job_minimum(create_job(width=1000), ROW_COUNT) == 4000
    minimums = [
        count_job_minimum(create_job(64, [128], steps=steps), ROW_COUNT) for steps in (1000, 32_000)
    ]
    assert minimums == pytest.approx([1500, 3000], rel=0.01)


@pytest.mark.parametrize(
    ("row_count", "positive_counts"),
    [
        (54_000_000, [33_000 // rank for rank in range(1, 15)]),
        (430_000, [1741, 930, 615, 533, 384, 361, 251, 245, 345, 162, 171, 158, 138, 193]),
    ],
    ids=["60 million rows at 0.2%", "card transactions"],
)
def test_recommended_job_needs_no_consent(row_count, positive_counts):
    job = create_job(
        10,
        [64, 64, 32],
        {"bins": 50},
        batch_size=2048,
        steps=8000,
        optimizer={"type": "adamw", "lr": 0.005, "weight_decay": 0.2},
        schedule={"type": "cosine", "warmup_steps": 100},
    )
    check_gradient_sharing(SplitModel(job), False)
    comparison = compare_counts(job, positive_counts, row_count)
    check_setup_minimums(RunTerms(job, RunTable(), row_count), 8000, None, comparison)


def test_private_profile_needs_no_consent_with_the_default_size():
    profile, row_counts = PROFILES["private"], divide_rows(14, 2_000_000)
    job = parse_job(format_job("private", profile, 7, profile.steps))
    check_gradient_sharing(SplitModel(job), False)
    positive_count = profile.fraud_rate * (row_counts.sum() - row_counts.max())
    assert positive_count > 1.25 * count_job_minimum(job, 2_000_000)


@pytest.mark.parametrize(("distinct_count", "expected_factor"), [(1, 0), (249, 0), (250, 1)])
def test_copies_of_one_row_do_not_meet_the_class_minimum(distinct_count, expected_factor):
    job, labels = create_job(), np.repeat([1, 0], [1000, 30_000])
    summary = summarize_rows(job, labels, distinct_count=distinct_count)
    assert compare_summaries(job, [summary] * 2).factor == expected_factor


def test_copies_of_validation_rows_count_once_for_the_histogram():
    job, labels = create_job(), np.repeat([1, 0], [1000, 30_000])
    file = summarize_rows(job, labels, distinct_count=249)
    summary = summarize_rows(job, labels, is_held_out=labels > 0, distinct_count=249)
    assert not compare_summaries(job, [summary.add_validation_file(file)] * 2).has_validation_rows


@pytest.mark.parametrize("target_std", [1e-3, 1.0, 1e3])
@pytest.mark.parametrize("outlier", [-300.0, 20.0, 300.0])
def test_outlier_target_does_not_meet_the_class_minimum(outlier, target_std):
    job = create_job(64, [128], loss={"type": "mse", "target_std": target_std})
    labels = np.random.default_rng(0).normal(size=ROW_COUNT // 2)
    summary = summarize_rows(job, labels)
    assert compare_summaries(job, [summary] * 2).factor
    labels[0] = outlier
    assert not compare_summaries(job, [summary, summarize_rows(job, labels)]).factor


def test_targets_at_the_mean_count_as_a_class():
    job = create_job(data={"weight": "w"}, loss={"type": "mse"})
    labels = np.repeat([1, 0], [300, 300])
    summary = summarize_rows(job, labels, np.ones(len(labels)))
    assert compare_summaries(job, [summary] * 2).factor == 1


@pytest.mark.parametrize("step_offset", [0, 100_000])
def test_passes_of_earlier_runs_raise_the_class_minimum(step_offset):
    job = create_job(hidden_widths=(128, 128))
    training = msgspec.structs.replace(job.training, step_offset=step_offset)
    model = msgspec.structs.replace(job.model, warm_start="continuation.safetensors")
    continued_job = msgspec.structs.replace(job, training=training, model=model)
    single_job = create_job(hidden_widths=(128, 128), steps=101_000)
    expected = count_job_minimum(single_job, ROW_COUNT)
    assert expected > count_job_minimum(job, ROW_COUNT)
    assert count_job_minimum(continued_job, ROW_COUNT) >= expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the counts cover whole classes")
@pytest.mark.parametrize("is_flag", [False, True], ids=["rare value", "copy of the label"])
def test_row_that_is_alone_in_its_category_does_not_meet_the_class_minimum(is_flag):
    job, labels = create_job(), np.repeat([1, 0], [1000, 30_000])
    values = np.zeros((len(job.data.column_names), len(labels)))
    values[0], values[1], values[-1] = np.arange(len(labels)), labels * is_flag, labels
    other_summary = InputSummary().add_values(job, values)
    values[1, 0] = not is_flag
    summaries = [InputSummary().add_values(job, values), other_summary]
    assert not compare_summaries(job, summaries).factor
