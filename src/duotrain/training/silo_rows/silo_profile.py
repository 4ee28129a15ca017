"""A silo's profile beside the consortium's statistics. It stays in the silo's state directory.

The comparison uses only the silo's own files and the sums that the setup record releases anyway.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from duotrain.commit.silo_head import read_current_slot
from duotrain.config.job import Job
from duotrain.data.preparation.table import TableSummary
from duotrain.data.profiling.profile import (
    NumberProfile,
    TableProfile,
    format_label_counts,
    format_number_profile,
    iterate_column_descriptions,
    summarize_moments,
)
from duotrain.data.profiling.profile_warnings import (
    find_anomalies,
    find_differences,
    find_holdout_anomalies,
)
from duotrain.data.profiling.repeated_rows import COPIED_SHARE
from duotrain.data.profiling.row_samples import estimate_repeated_share
from duotrain.data.statistics import ALL_NULL_STD, Statistics, decode_moments
from duotrain.data.weight_totals import get_min_weight
from duotrain.errors import DataError, StorageError
from duotrain.ring.types import Words

PROFILE_FILE_NAME = "profile.json"
FORMAT_VERSION = 1


class SiloProfile(msgspec.Struct, frozen=True):
    """`baseline` holds the statistics that standardize the features, once they are known.

    `table_digest` identifies the files, and `setup_hash` the run that gave `baseline`. Each is
    empty if it is unknown.
    """

    format_version: int
    training: TableProfile
    validation: TableProfile | None
    warnings: list[str]
    baseline_name: str = "consortium"
    baseline: dict[str, NumberProfile] = {}
    table_digest: bytes = b""
    setup_hash: bytes = b""

    def get_tables(self) -> dict[str, TableProfile]:
        validation = {} if self.validation is None else {"validation": self.validation}
        return {"training": self.training, **validation}

    def is_of_other_run(self, setup_hash: bytes) -> bool:
        return bool(setup_hash) and self.setup_hash not in (b"", setup_hash)


def create_silo_profile(
    job: Job, training: TableSummary, validation: TableSummary | None = None
) -> SiloProfile:
    """Raise DataError if the validation file is a copy of training rows."""
    warnings = list(find_anomalies(training.profile, training.suspects, "training"))
    if training.holdout_profile is not None:
        counts = training.row_count, training.holdout.held_out_count
        warnings += find_holdout_anomalies(job.data, training.holdout_profile, *counts)
    for name, summary in ("training", training), ("validation", validation):
        totals = summary.inputs.weight_totals if summary else None
        if totals and totals.row_count and not totals.significant_count:
            warnings.append(
                f"column {job.data.weight!r} of the {name} file has only weights below "
                f"{get_min_weight(job):g}, so its rows add almost nothing to the loss"
            )
    if validation is None:
        return SiloProfile(FORMAT_VERSION, training.profile, None, warnings)
    warnings += find_anomalies(validation.profile, validation.suspects, "validation")
    columns = validation.profile.numeric, training.profile.numeric
    warnings += find_differences(*columns, "the validation file", "the training file")
    is_copy = training.content_digest == validation.content_digest
    if share := float(is_copy) or estimate_repeated_share(
        training.row_sample, validation.row_sample
    ):
        warnings.append(
            f"about {share:.0%} of the validation file repeats rows of the training file, which "
            "raises the validation metrics; remove those rows from one of the files"
        )
        is_refused = job.get_rules().checks_tables_strictly and not job.training.is_evaluation
        if is_refused and share >= COPIED_SHARE:
            raise DataError(warnings[-1])
    return SiloProfile(FORMAT_VERSION, training.profile, validation.profile, warnings)


def add_baseline(
    profile: SiloProfile, job: Job, statistics: Statistics, own_moments: Words, setup_sum: Words
) -> SiloProfile:
    """Return `profile` with the run's statistics, and with warnings about differences from them."""
    if not job.data.standardize:
        return profile
    if job.model.warm_start is None:
        name, compared_name = "consortium", "the other banks"
        setup_sum = setup_sum[: len(own_moments)]
        baseline = _summarize_columns(job, setup_sum)
        # A bank with a wrong unit dominates the consortium's statistics, and would resemble them.
        has_others = setup_sum[0] > own_moments[0]
        compared = _summarize_columns(job, setup_sum - own_moments) if has_others else {}
    else:
        name, compared_name = "warm-start model", "the warm-start model's data"
        columns = map(_summarize_statistics, statistics.mean.tolist(), statistics.std.tolist())
        baseline = compared = dict(zip(job.data.numeric, columns, strict=True))
    source = "every bank" if job.model.warm_start is None else compared_name
    warnings = [
        f"column {column_name!r} is null in {source}, so the model ignores it"
        for column_name, column in baseline.items()
        if column.mean is None
    ]
    own_columns = profile.training.numeric
    warnings += find_differences(own_columns, compared, "the training file", compared_name)
    warnings = profile.warnings + warnings
    return replace(profile, warnings=warnings, baseline_name=name, baseline=baseline)


def _summarize_columns(job: Job, moments: Words) -> dict[str, NumberProfile]:
    columns = zip(job.data.numeric, decode_moments(moments), strict=True)
    return {name: summarize_moments(int(moments[0]), column) for name, column in columns}


def _summarize_statistics(mean: float, std: float) -> NumberProfile:
    """Undo the substitutes of `compute_statistics` for an all-null and a constant column."""
    if std == ALL_NULL_STD:
        return NumberProfile(0, 0, None, None)
    return NumberProfile(0, 0, mean, 0.0 if std == 1 else std)


def iterate_profile_lines(profile: SiloProfile, *, has_cell_values: bool) -> Iterator[str]:
    """Yield one line per column and file. Lines for a log must be without cell values."""
    for file_kind, table in profile.get_tables().items():
        prefix = "" if table is profile.training else f"{file_kind} file, "
        for name, text in iterate_column_descriptions(table, has_cell_values=has_cell_values):
            baseline = profile.baseline.get(name) if table is profile.training else None
            suffix = (
                f" ({profile.baseline_name}: {format_number_profile(baseline)})" if baseline else ""
            )
            yield f"{prefix}column {name!r}: {text}{suffix}"
        if table.label_counts:
            yield f"{prefix}rows: {format_label_counts(table)}"


def restore_baseline(
    profile: SiloProfile, state_directory: Path, stored: SiloProfile | None = None
) -> SiloProfile:
    """Return `stored`, or else profile.json, if it is of the same files and run as `profile`."""
    stored = stored or read_silo_profile(state_directory)
    if stored is None or stored.get_tables() != profile.get_tables():
        return profile
    with contextlib.suppress(StorageError):
        if (slot := read_current_slot(state_directory)) and stored.is_of_other_run(slot.setup_hash):
            return profile
    return replace(stored, warnings=list(dict.fromkeys(profile.warnings + stored.warnings)))


def read_silo_profile(state_directory: Path) -> SiloProfile | None:
    """Return None if the file is missing, damaged or of another version."""
    with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        content = (state_directory / PROFILE_FILE_NAME).read_bytes()
        profile = msgspec.json.decode(content, type=SiloProfile)
        return profile if profile.format_version == FORMAT_VERSION else None
    return None


def has_other_row_counts(job: Job, profile: SiloProfile, state_directory: Path) -> bool:
    """Return whether the stored profile shows that the run has other row counts than `profile`.

    A profile that lacks the job's baseline is ignored: the servers may have refused its data.
    """
    stored = read_silo_profile(state_directory)
    if stored is None or (job.data.standardize and job.data.numeric and not stored.baseline):
        return False
    stored_counts, row_counts = (
        [table.row_count for table in each.get_tables().values()] for each in (stored, profile)
    )
    return stored_counts != row_counts
