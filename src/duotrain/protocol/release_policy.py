"""Promise P6: what a bank must allow, and at which steps the model may be released."""

from collections.abc import Sequence
from typing import NamedTuple, NoReturn

from duotrain.config.job import CrossEntropySpec, Job
from duotrain.config.run_table import RunTable
from duotrain.data.weight_totals import WeightTotals, get_min_weight
from duotrain.errors import ConfigError
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.messages import ModelExport, SiloHello
from duotrain.training.model import SplitModel
from duotrain.training.schedule import ChainHead, Kind, get_next_kind

SHARING_OPTION = "--allow-gradient-sharing"
VALIDATION_OPTION = "--allow-intermediate-validation"
PLAINTEXT_OPTION = "--allow-plaintext"

MIN_PRIVATE_STEP_COUNT = 1_000
MIN_PRIVATE_ROW_COUNT = 100_000
"""With fewer steps or distinct training rows, a model minus its initial weights is close to one
gradient, so its release needs every bank's consent. See journal/release-minimums.md."""

FRACTION_DIGIT_COUNT = 3
"""Two fractions then differ by about 100 or more of MIN_PRIVATE_ROW_COUNT rows."""

_EVALUATION_DISCLOSURE = (
    "this run gives the banks exact metrics of a model that it has not trained, and the difference "
    "of two such runs shows the loss and the labels of the rows that only one of them has"
)


def is_validation_due(job: Job, step: int) -> bool:
    return job.validation.interval is not None and step % job.validation.interval == 0


def get_earliest_end_step(job: Job) -> int:
    """Return the first step at which the job itself may end, by early stopping or by its steps."""
    interval, stopping = job.validation.interval, job.validation.early_stopping
    if interval is None or stopping is None:
        return job.training.steps
    return min((stopping.patience + 1) * interval, job.training.steps)  # The first one improves.


def is_release(job: Job, kind: Kind, step: int) -> bool:
    """Return whether a record counts as a release of the model of step.

    A bank that chooses its validation rows can compute the weights from the metrics. Every bank
    has accepted that for the validations at validation.interval.
    """
    return kind == "export" or (kind == "validation" and not is_validation_due(job, step))


def check_plaintext(job: Job, is_allowed: bool) -> None:
    """Raise ConfigError if the job has mode = "plaintext" and this bank has not accepted that."""
    if job.mode == "plaintext" and not is_allowed:
        raise ConfigError(
            'this job has mode = "plaintext", in which the orchestrator reads this bank\'s '
            'activations and labels; set mode = "secure" in every party\'s job file, or pass '
            f"{PLAINTEXT_OPTION} to accept this"
        )


def requires_consent(model: SplitModel) -> bool:
    """Return whether the job discloses values during training. Otherwise it is private."""
    return not model.is_private


def _list_disclosures(model: SplitModel) -> list[str]:
    if model.job.training.is_evaluation:
        return [] if model.hides_logits else ["a histogram with nearly every rare row's logit"]
    disclosures = []
    if model.trains_silo_weights:
        disclosures.append("the summed gradient of the silo layers in every step")
    elif isinstance(model.job.model.loss, CrossEntropySpec):
        disclosures.append("their rows' logits in every step")
    if (interval := model.job.training.export_interval) is not None:
        disclosures.append(f"the model every {interval} step(s)")
    return disclosures


def check_gradient_sharing(
    model: SplitModel, is_allowed: bool, allows_intermediate_validation: bool = False
) -> None:
    """Raise ConfigError if the job needs a consent that this bank has not given."""
    if is_allowed:
        return
    if disclosures := _list_disclosures(model):
        raise ConfigError(
            f"this job gives the other banks {' and '.join(disclosures)}, from which they can "
            "recover this bank's rare rows, such as its fraud rows; use a job with model.silo = [] "
            "or model.freeze_silo = true and without export_interval or cross_entropy, or pass "
            f"{SHARING_OPTION} if this bank accepts it"
        )
    if model.job.training.is_evaluation:
        if not allows_intermediate_validation:
            raise ConfigError(
                f"{_EVALUATION_DISCLOSURE}; pass {VALIDATION_OPTION} if this bank accepts it"
            )
    elif model.job.validation.interval:
        _check_intermediate_validation(model.job, allows_intermediate_validation)
    elif not allows_intermediate_validation:
        _check_fraction_resolution(model.job.data.validation_fraction)
    check_job_size(model.job, model.job.training.steps)


def _check_fraction_resolution(fraction: float) -> None:
    """The split hashes are public, so two close fractions can enclose one chosen row or key."""
    if fraction != round(fraction, FRACTION_DIGIT_COUNT):
        raise ConfigError(
            f"data.validation_fraction is {fraction}, and a second run with a nearly equal "
            "fraction would show the bank, label and loss of single rows; use at most "
            f"{FRACTION_DIGIT_COUNT} decimal places, or pass {VALIDATION_OPTION} if this bank "
            "accepts it"
        )


def check_untrained_validation(job: Job, kind: Kind, step: int, is_allowed: bool) -> None:
    """Raise RunHalted if a release at step 0 would evaluate a warm start without consent."""
    if (kind, step) == ("validation", 0) and job.model.warm_start and not is_allowed:
        raise RunHalted(
            f"{_EVALUATION_DISCLOSURE}; train before the release, or have every bank pass "
            f"{VALIDATION_OPTION}"
        )


def _check_intermediate_validation(job: Job, is_allowed: bool) -> None:
    if not is_allowed:
        raise ConfigError(
            f"this job gives the banks metrics every {job.validation.interval} step(s), from which "
            "a bank that chooses its validation rows can compute the intermediate weights; remove "
            f"validation.interval, or pass {VALIDATION_OPTION} if this bank accepts it"
        )
    step = get_earliest_end_step(job)
    if step < job.training.steps and (shortfall := describe_shortfall(job, step, None)):
        raise ConfigError(
            f"early stopping could release the model of step {step}, but {shortfall}; raise "
            "validation.interval or validation.early_stopping.patience, or pass "
            f"{SHARING_OPTION} if this bank accepts it"
        )


def describe_shortfall(job: Job, step: int, training_row_count: int | None) -> str | None:
    """Return why the model of step is below the minimums, or None. That of step 0 is public.

    training_row_count is the total of all banks, or None if it is unknown.
    """
    subject, best_step = "a model", _get_earliest_model_step(job, step)
    if best_step < step:
        subject, step = "with validation.release_best, the first validation's model", best_step
    row_count = _count_distinct_rows(job, step, training_row_count)
    if not step or (step >= MIN_PRIVATE_STEP_COUNT and row_count >= MIN_PRIVATE_ROW_COUNT):
        return None
    return (
        f"{subject} of {step:,} step(s) and at most {row_count:,} distinct rows is below the "
        f"minimum of {MIN_PRIVATE_STEP_COUNT:,} steps and {MIN_PRIVATE_ROW_COUNT:,} rows"
    )


def _get_earliest_model_step(job: Job, step: int) -> int:
    """Return the first step whose weights a release at step can have."""
    return min(step, job.validation.interval or step) if job.validation.release_best else step


def _count_distinct_rows(job: Job, step: int, training_row_count: int | None) -> int:
    """A continued run starts within an epoch, so the next one repeats an expected share of rows."""
    drawn_count = step * job.training.batch_size
    if training_row_count is None:
        return drawn_count
    if not training_row_count:
        return 0
    position = job.training.get_total_step(0) * job.training.batch_size % training_row_count
    first_count = min(drawn_count, training_row_count - position)
    second_count = min(drawn_count - first_count, training_row_count)
    return first_count + second_count * (training_row_count - first_count) // training_row_count


def check_job_size(job: Job, step: int, training_row_count: int | None = None) -> None:
    """Raise ConfigError if a bank without SHARING_OPTION refuses the model of step."""
    if shortfall := describe_shortfall(job, step, training_row_count):
        raise ConfigError(
            f"{shortfall}, so the other banks could recover this bank's rare rows from it; train "
            f"with more steps or rows, or pass {SHARING_OPTION} if this bank accepts it"
        )


def check_minimums(
    job: Job, step: int, training_row_count: int, refusing_names: Sequence[str]
) -> None:
    """Raise RunHalted if the model of step is below the minimums, and some banks do not consent."""
    if refusing_names and (shortfall := describe_shortfall(job, step, training_row_count)):
        raise RunHalted(
            f"{shortfall}, so it would expose rows of {', '.join(refusing_names[:5])} to the other "
            f"banks; use more steps or rows, or have every bank connect with {SHARING_OPTION}"
        )


def check_weighted_minimum(
    job: Job, step: int, totals: WeightTotals, refusing_names: Sequence[str]
) -> None:
    """Like `check_minimums`, without the rows whose weight is too small to hide other rows."""
    row_count = totals.count_significant_rows(
        _count_distinct_rows(job, _get_earliest_model_step(job, step), totals.row_count)
    )
    try:
        check_minimums(job, step, row_count, refusing_names)
    except RunHalted as error:
        raise RunHalted(
            f"without the rows whose data.weight is below {get_min_weight(job):g}, {error}"
        ) from None


def check_steps_option(job: Job, run: RunTable, stop_step: int | None) -> None:
    """Raise ConfigError if run.release_step contradicts the job or a server's --steps."""
    if run.release_step is None:
        return
    if run.release_step > job.training.steps:
        raise ConfigError(
            f"run.release_step is {run.release_step}, but the job has {job.training.steps} steps; "
            "lower or remove it in every party's consortium file"
        )
    if stop_step not in (None, run.release_step):
        raise ConfigError(
            f"--steps is {stop_step}, but run.release_step is {run.release_step}; omit --steps, or "
            f"have every party run `duotrain consortium --release-step {stop_step}`"
        )


def is_release_step(job: Job, run: RunTable, step: int) -> bool:
    """Return whether the job or the table approves the model of step.

    In a new run the servers' --steps does not, because only state directories would remember it.
    """
    if run.release_step is not None:
        return step == run.release_step
    if step >= get_earliest_end_step(job) and is_validation_due(job, step):
        return True  # Early stopping may end the run here.
    allows_any_step = run == RunTable() and not job.get_rules().requires_release_step
    return allows_any_step or step in (0, job.training.steps)


def check_release_step(job: Job, run: RunTable, step: int, refusing_names: Sequence[str]) -> None:
    """Raise RunHalted if a private job must not release the model of step.

    Every bank's consent overrides the default of run.release_step, but not an explicit value.
    """
    if not is_release_step(job, run, step) and (refusing_names or run.release_step is not None):
        raise RunHalted(
            f"the [run] table does not approve a release at step {step}; omit --steps, "
            f"or have every party run `duotrain consortium --release-step {step}`"
        )


def allows_release(model: SplitModel, step: int, approved_step: int | None) -> bool:
    """Return whether the job or the helper's --steps, approved_step, allows a release at step.

    Early stopping also allows one. Banks that accept each step's silo gradient leave the choice
    to the orchestrator, unless the job restricts it with export_interval.
    """
    training = model.job.training
    if step in (training.steps, approved_step):
        return True
    if training.export_interval is not None:
        return step % training.export_interval == 0
    return model.trains_silo_weights


def list_next_kinds(
    job: Job, parent: ChainHead, has_validation_rows: bool, may_release: bool
) -> set[Kind | None]:
    """Return the kinds of record that may follow parent.

    A release may omit its checkpoint and validation, which can fail or need an absent bank.
    """
    kinds = {get_next_kind(job, parent, job.training.steps, has_validation_rows)}
    if may_release and parent.kind is not None:
        kinds.add(get_next_kind(job, parent, parent.step, has_validation_rows))
        if parent.kind != "export":
            kinds.add("export")
    return kinds


class RunTerms(NamedTuple):
    """The job, table and row count, from which a halt derives a remedy that is not refused."""

    job: Job
    run: RunTable
    training_row_count: int

    def describe_end(self, step: int, is_remembered: bool) -> str | None:
        """Like `format_end_command`, but return None if a new model of step needs consent."""
        if describe_shortfall(self.job, step, self.training_row_count):
            return None
        return self.format_end_command(step, is_remembered)

    def format_end_command(self, step: int, is_remembered: bool) -> str:
        """Return the command that ends the run at step under its [run] table.

        is_remembered means that the banks remember a release at step, which then needs no approval.
        """
        if is_release_step(self.job, self.run, step) or (
            is_remembered and self.run.release_step is None
        ):
            return f"end the run with --steps {step}"
        return f"have every party run `duotrain consortium --release-step {step}`"


def check_rows_after_release(
    terms: RunTerms, released_step: int, committed_step: int, refusing_names: Sequence[str]
) -> None:
    """Raise RunHalted if a model is released and some banks do not allow gradient sharing.

    With that model, a bank computes the next updates from its own logits. The model of step 0
    is known from the job, so released_step 0 means no release.
    """
    if released_step and refusing_names:
        if committed_step == released_step:
            remedy = terms.format_end_command(released_step, is_remembered=True)
        else:
            remedy = terms.describe_end(committed_step, is_remembered=False) or "keep that model"
        raise RunHalted(
            f"the model of step {released_step} has been released, so further rows of "
            f"{', '.join(refusing_names[:5])} would be exposed to the other banks; "
            f"{remedy}, or have every bank pass {SHARING_OPTION}"
        )


def sends_logits(model: SplitModel, kind: Kind) -> bool:
    is_hidden = model.shared_loss is not None if kind == "step" else model.hides_logits
    return kind in ("step", "validation") and not is_hidden


def check_logits(
    terms: RunTerms,
    model: SplitModel,
    kind: Kind,
    committed_step: int,
    refusing_names: Sequence[str],
) -> None:
    """Raise RunHalted if a private job sends logits, and some banks do not allow gradient sharing.

    Only a stored run does so. From its rows' logits, a bank can compute the updates.
    """
    if sends_logits(model, kind) and refusing_names:
        remedy = terms.describe_end(committed_step, is_remembered=False) or "start a new run"
        raise RunHalted(
            f"this run began before release 0.3.0, so its next {kind} gives each bank its rows' "
            f"logits, which would expose rows of {', '.join(refusing_names[:5])} to the other "
            f"banks; {remedy}, or have every bank pass {SHARING_OPTION}"
        )


def check_step_after_validation(terms: RunTerms, step: int, refusing_names: Sequence[str]) -> None:
    """Raise RunHalted if some banks do not allow gradient sharing, and step is not 0.

    No other model may follow the validation of a release, even if that release was interrupted.
    """
    if step and refusing_names and is_release(terms.job, "validation", step):
        remedy = terms.describe_end(step, is_remembered=True) or "start a new run"
        raise RunHalted(
            f"the validation for a release at step {step} has committed, so further rows of "
            f"{', '.join(refusing_names[:5])} would be exposed to the other banks; {remedy}, "
            f"or have every bank pass {SHARING_OPTION}"
        )


def format_rewind_options(job: Job, hello: SiloHello) -> str:
    """Return the options of `duotrain rewind` that copy the silo's release into the [run] table.

    The table outlives that silo's state, and binds the replicas that never saw the release.
    """
    release, head = hello.release, hello.head
    if not (release and release.step and head and head.step == release.step):
        return ""
    end_option = f" --release-step {release.step}" if release.step < job.training.steps else ""
    return f"{end_option} --lost-release {release.step}"


def may_have_lost_release(run: RunTable) -> bool:
    return bool(run.rewind_count if run.lost_release_step is None else run.lost_release_step)


def check_lost_release(
    job: Job, run: RunTable, kind: Kind, step: int, refusing_names: Sequence[str]
) -> None:
    """Raise RunHalted if the record can lead to another model than one that a rewind discarded.

    Retraining repeats the lost steps only if their plans are final, and the first record, which
    pins every bank's data, has survived. Other retraining needs run.lost_release_step = 0, because
    the replicas that are connected may never have seen the release.
    """
    lost_step = run.lost_release_step
    if not (refusing_names and may_have_lost_release(run)):
        return
    can_differ = kind == "setup" or (kind == "step" and job.training.straggler_policy != "wait")
    if lost_step is None:
        if can_differ:
            raise RunHalted(
                f"retraining after rewind {run.rewind_count} can give another model, and the [run] "
                "table does not state whether a release was lost; ask every bank, and repeat "
                "`duotrain rewind` with --lost-release N if one has the model of step N, or with "
                "--lost-release 0 if none has a model of this run"
            )
        return
    if kind in ("setup", "step"):
        is_repetition = not can_differ and step <= lost_step
    else:
        is_repetition = kind == "checkpoint" or step in (0, lost_step)
        is_repetition |= not is_release(job, kind, step) and step < lost_step
    if not is_repetition:
        raise RunHalted(
            f"run.lost_release_step is {lost_step}, and a second model would expose rows of "
            f"{', '.join(refusing_names[:5])} to the other banks; keep the released model, or "
            f"have every bank connect with {SHARING_OPTION}"
        )


class Ancestors(NamedTuple):
    """Identifies a new record's setup record, newest committed step record and parent."""

    setup_attempt: bytes
    committed_step: int
    step_hash: bytes
    parent_hash: bytes


def repeats_release(
    job: Job, release: ModelExport, kind: Kind, step: int, ancestors: Ancestors
) -> bool:
    """Return whether a record can lead to no other model than that of a rewound release.

    The same step record gives the same weights. Retraining repeats the steps only if their plans
    are final and the first record, which pins every bank's data, is the same.
    """
    setup_attempt, _, step_hash, parent_hash = ancestors
    if kind == "checkpoint" or (kind == "export" and parent_hash == release.parent_hash):
        return True
    if step_hash and (step, step_hash) == (release.step, release.step_hash):
        return kind in ("validation", "export")
    has_same_setup = bool(setup_attempt) and setup_attempt == release.setup_attempt
    if job.training.straggler_policy != "wait" or not has_same_setup or step > release.step:
        return False
    is_scheduled = kind == "validation" and is_validation_due(job, step)
    return kind == "step" or is_scheduled or step == release.step


def refuse_second_release(
    terms: RunTerms,
    release: ModelExport,
    ancestors: Ancestors | None,
    refusing_names: Sequence[str],
) -> NoReturn:
    """ancestors is None if the second release has already committed."""
    can_repeat = (
        ancestors
        and ancestors.committed_step <= release.step
        and repeats_release(terms.job, release, "validation", release.step, ancestors)
    )
    subject, remedy = "model", "keep that model"
    if release.is_validation:
        subject, remedy = "validation", "start a new run"
    if can_repeat:
        remedy = terms.describe_end(release.step, is_remembered=True) or remedy
    other_run_remedy = ""
    if ancestors and release.setup_attempt != ancestors.setup_attempt != b"":
        other_run_remedy = (
            "; if a silo's backup was restored over the files of another run, restore it into an "
            "empty state directory instead"
        )
    raise RunHalted(
        f"the {subject} of step {release.step} was released before the rewind, and a second model "
        f"would expose rows of {', '.join(refusing_names[:5])} to the other banks; {remedy}, or "
        f"have every bank connect with {SHARING_OPTION}{other_run_remedy}"
    )
