"""Promise P6: what a bank must allow, and at which steps the model may be released."""

import math
from collections.abc import Sequence
from typing import NamedTuple, NoReturn

import msgspec
from blake3 import blake3

from duotrain.commit.record import RosterEntry
from duotrain.config.job import CrossEntropySpec, Job, MseSpec
from duotrain.config.run_table import RunTable
from duotrain.data.weight_totals import WeightTotals, get_min_weight
from duotrain.errors import ConfigError
from duotrain.protocol.failures import RunHalted
from duotrain.protocol.messages import ModelExport, SiloHello
from duotrain.training.class_minimums import ClassComparison
from duotrain.training.model import SplitModel
from duotrain.training.release_bound import (
    count_job_minimum,
    count_release_minimum,
    describe_shortfall,
    get_earliest_end_step,
    list_early_stop_steps,
    list_model_bounds,
)
from duotrain.training.schedule import ChainHead, Kind, get_next_kind

SHARING_OPTION = "--allow-gradient-sharing"
VALIDATION_OPTION = "--allow-intermediate-validation"
PLAINTEXT_OPTION = "--allow-plaintext"

FRACTION_DIGIT_COUNT = 3
"""Two fractions then differ by about 100 or more of `release_bound.MIN_ROW_COUNT` rows."""

_MINIMUMS_REMEDY = f"use more steps or rows, or have every bank connect with {SHARING_OPTION}"
_EVALUATION_DISCLOSURE = (
    "this run gives the banks exact metrics of a model that it has not trained, and the difference "
    "of two such runs shows the loss and the labels of the rows that only one of them has"
)


class BelowMinimumsError(RunHalted):
    """The model of a release would be below the minimums, and some bank does not consent."""


def is_validation_due(job: Job, step: int) -> bool:
    return job.validation.interval is not None and step % job.validation.interval == 0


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
    model: SplitModel,
    is_allowed: bool,
    allows_intermediate_validation: bool = False,
    has_begun: bool = False,
) -> None:
    """Raise ConfigError if the job needs a consent that this bank has not given.

    With has_begun, only the attempts apply the minimums that 0.3.0 lacked, because that release
    may have exported the model without consent.
    """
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
    first_bounds = list_model_bounds(model.job, get_earliest_end_step(model.job), None)
    if has_begun and not any(bound.is_too_small() for bound in first_bounds):
        return
    _check_early_stops(model.job)
    check_job_size(model.job, model.job.training.steps)


def find_minimums_refusal(
    model: SplitModel, is_allowed: bool, allows_intermediate_validation: bool
) -> str | None:
    """Return why this bank would not train the job, if it can still fetch a model of 0.3.0.

    Raise ConfigError if that also needs a consent that this bank has not given.
    """
    check_gradient_sharing(model, is_allowed, allows_intermediate_validation, has_begun=True)
    try:
        check_gradient_sharing(model, is_allowed, allows_intermediate_validation)
    except ConfigError as error:
        return str(error)
    return None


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


def _check_early_stops(job: Job) -> None:
    for step in list_early_stop_steps(job, job.training.steps):
        if shortfall := describe_shortfall(job, step, None):
            raise ConfigError(
                f"early stopping could release the model of step {step}, but {shortfall}; raise "
                "validation.interval or validation.early_stopping.patience, or pass "
                f"{SHARING_OPTION} if this bank accepts it"
            )


def check_job_size(job: Job, step: int, training_row_count: int | None = None) -> None:
    """Raise ConfigError if a bank without SHARING_OPTION refuses the model of step."""
    if shortfall := describe_shortfall(job, step, training_row_count):
        raise ConfigError(
            f"{shortfall}, so the other banks could recover this bank's rare rows from it; change "
            f"the job, use more rows, or pass {SHARING_OPTION} if this bank accepts it"
        )


def check_minimums(
    job: Job, step: int, training_row_count: int, refusing_names: Sequence[str]
) -> None:
    """Raise RunHalted if the model of step is below the minimums, and some banks do not consent."""
    if refusing_names and (shortfall := describe_shortfall(job, step, training_row_count)):
        raise BelowMinimumsError(
            f"{shortfall}, so it would expose rows of {', '.join(refusing_names[:5])} to the other "
            f"banks; change the job, use more steps or rows, or have every bank connect with "
            f"{SHARING_OPTION}"
        )


def check_job_minimums(terms: "RunTerms", stop_step: int, refusing_names: Sequence[str]) -> None:
    """Apply `check_minimums` to the job's last step. The error names stop_step if it fails too."""
    job, _, row_count = terms
    if refusing_names and describe_shortfall(job, job.training.steps, row_count):
        for step in stop_step, job.training.steps:
            check_minimums(job, step, row_count, refusing_names)


def check_setup_minimums(
    terms: "RunTerms", step: int, totals: WeightTotals | None, comparison: ClassComparison | None
) -> None:
    """Raise RunHalted if the setup's results put a release at step below the minimums.

    Only the banks have these results. Each applies them unless every bank consents.
    """
    job, _, row_count = terms
    if not (bounds := list_model_bounds(job, step, row_count)):
        return
    significant_count = totals.count_significant_rows(bounds[0].row_count) if totals else None
    if significant_count is not None and (
        shortfall := describe_shortfall(job, step, row_count, significant_count)
    ):
        raise BelowMinimumsError(
            f"without the rows whose data.weight is below {get_min_weight(job):g}, {shortfall}, "
            f"so it would expose rows to the other banks; {_MINIMUMS_REMEDY}"
        )
    minimum = count_release_minimum(job, step, row_count)
    if comparison and minimum > comparison.factor * count_job_minimum(job, row_count):
        raise BelowMinimumsError(
            f"a model of {step:,} step(s) is below the minimum, so it would expose rare rows to "
            f"the other banks: it needs {_describe_class_minimum(job, minimum)}; {_MINIMUMS_REMEDY}"
        )


def _describe_class_minimum(job: Job, minimum: float) -> str:
    classes, factors = "of each class", ["data.weight"] * bool(job.data.weight)
    if isinstance(job.model.loss, MseSpec):
        classes = "on each side of loss.target_mean"
        factors.append("their distance from it")
    if factors:
        classes += f", counted by {' and '.join(factors)} relative to the largest"
    return (
        f"about {math.ceil(minimum):,} training rows {classes}, without duplicates and without "
        "those of any one bank"
    )


def describe_minimums_refusal(terms: "RunTerms", step: int, name: str) -> str:
    """Return a server's reason for the bank's BelowMinimumsError, from public values only."""
    job, _, row_count = terms
    minimum = max(count_job_minimum(job, row_count), count_release_minimum(job, step, row_count))
    return (
        f"{name} refuses a model below the minimums, which include "
        f"{_describe_class_minimum(job, minimum)}, and its own error names the one that is missed; "
        f"{_MINIMUMS_REMEDY}"
    )


def check_training_minimums(
    terms: "RunTerms", totals: WeightTotals | None, comparison: ClassComparison | None, name: str
) -> None:
    """Raise RunHalted if training could end at a step whose release the bank `name` refuses."""
    job, run, row_count = terms
    last_step = run.release_step or job.training.steps
    stop_steps = list_early_stop_steps(job, last_step)
    check_job_minimums(terms, last_step, [name])
    for step in stop_steps:
        check_minimums(job, step, row_count, [name])
    for step in *stop_steps, last_step:
        check_setup_minimums(terms, step, totals, comparison)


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


def is_release_step(job: Job, run: RunTable, step: int, has_stopped: bool = False) -> bool:
    """Return whether the job or the table approves the model of step.

    In a new run the servers' --steps does not, because only state directories would remember it.
    has_stopped means that early stopping has ended the run.
    """
    may_stop = step >= get_earliest_end_step(job) and is_validation_due(job, step)
    if run.release_step is not None:
        return step == run.release_step or (may_stop and has_stopped and step < run.release_step)
    if may_stop:
        return True
    allows_any_step = run == RunTable() and not job.get_rules().requires_release_step
    return allows_any_step or step in (0, job.training.steps)


def check_release_step(
    job: Job, run: RunTable, step: int, refusing_names: Sequence[str], has_stopped: bool
) -> None:
    """Raise RunHalted if a private job must not release the model of step.

    Every bank's consent overrides the default of run.release_step, but not an explicit value.
    """
    is_approved = is_release_step(job, run, step, has_stopped)
    if not is_approved and (refusing_names or run.release_step is not None):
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
    job: Job,
    run: RunTable,
    kind: Kind,
    step: int,
    refusing_names: Sequence[str],
    is_presented: bool = True,
) -> None:
    """Raise RunHalted if the record can lead to another model than one that a rewind discarded.

    Retraining repeats the lost steps only if their plans are final. Other retraining needs
    run.lost_release_step = 0, because the connected replicas may never have seen the release.

    The table has neither the banks' inputs nor the choice of `release_best`. is_presented means
    that `repeats_release` has compared them with a replica's release, which only a server can know.
    """
    lost_step = run.lost_release_step
    if not (refusing_names and may_have_lost_release(run)):
        return
    can_differ = kind in ("setup", "step") and job.training.straggler_policy != "wait"
    if lost_step is None:
        if can_differ or kind == "setup":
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
    is_selection = job.validation.release_best and step and is_release(job, kind, step)
    if not is_repetition or (not is_presented and (kind == "setup" or is_selection)):
        remedy = "connect a replica that has it" if is_repetition else "keep the released model"
        raise RunHalted(
            f"run.lost_release_step is {lost_step}, and a second model would expose rows of "
            f"{', '.join(refusing_names[:5])} to the other banks; {remedy}, or "
            f"have every bank connect with {SHARING_OPTION}"
        )


def compute_inputs_hash(job: Job, roster: Sequence[RosterEntry]) -> bytes:
    """Under `wait`, two chains of a job have the same steps if this hash is equal."""
    return blake3(msgspec.msgpack.encode((job.setup_version, roster))).digest()


class Ancestors(NamedTuple):
    """Identifies a new record's setup record, newest committed step record and parent.

    Attributes:
        is_validated: Whether the validation of the rewound release's step has committed.
        has_same_inputs: Whether a new setup record has the inputs of the rewound release.
    """

    setup_attempt: bytes
    committed_step: int
    step_hash: bytes
    parent_hash: bytes
    is_validated: bool
    has_same_inputs: bool = False


def repeats_release(
    job: Job, release: ModelExport, kind: Kind, step: int, ancestors: Ancestors
) -> bool:
    """Return whether a record can lead to no other model than that of a rewound release.

    The same step record gives the same weights. Retraining repeats the steps only if their plans
    are final and every bank's inputs are the same. With `release_best`, the weights also depend on
    whether the step's validation precedes its first export.
    """
    setup_attempt, _, step_hash, parent_hash, is_validated, has_same_inputs = ancestors
    if kind == "checkpoint" or (kind == "export" and parent_hash == release.parent_hash):
        return True
    is_selection = job.validation.release_best and kind in ("validation", "export")
    will_be_validated = is_validated or kind == "validation"
    if is_selection and step == release.step and release.is_validated != will_be_validated:
        return False
    if step_hash and (step, step_hash) == (release.step, release.step_hash):
        return kind in ("validation", "export")
    has_same_inputs |= bool(setup_attempt) and setup_attempt == release.setup_attempt
    if job.training.straggler_policy != "wait" or not has_same_inputs or step > release.step:
        return False
    is_scheduled = kind == "validation" and is_validation_due(job, step)
    return kind in ("setup", "step") or is_scheduled or step == release.step


def omits_validation(job: Job, release: ModelExport) -> bool:
    """Return whether a validation before the repeated export could select other weights."""
    return bool(job.validation.release_best) and release.is_validated is False


def refuse_second_release(
    terms: RunTerms,
    release: ModelExport,
    ancestors: Ancestors | None,
    refusing_names: Sequence[str],
) -> NoReturn:
    """ancestors is None if the second release has already committed."""
    first_kind: Kind = "export" if omits_validation(terms.job, release) else "validation"
    can_repeat = (
        ancestors
        and ancestors.committed_step <= release.step
        and repeats_release(terms.job, release, first_kind, release.step, ancestors)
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
