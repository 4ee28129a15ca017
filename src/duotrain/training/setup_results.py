"""The setup sum: moments, column flags, cell forms, weight totals, class counts and fingerprints.

The servers reduce it on shares. Apart from the comparisons of spellings and class counts and the
hash of the key's date formats, the silos receive only values that do not depend on how the table
is cut.
Runs of setup versions 1 and 2 have only the moments.
"""

import hashlib
from collections.abc import Mapping
from dataclasses import replace
from itertools import compress

import numpy as np

from duotrain.compatibility.row_fingerprints import (
    DISCARDED_BITS,
    FINGERPRINT_BITS,
    count_fingerprints,
    decode_fingerprint,
    list_fingerprint_terms,
    list_unordered_fingerprints,
)
from duotrain.config.job import DropoutSpec, GeluSpec, Job, ReluSpec
from duotrain.data.cell_forms import (
    CELL_FORMS,
    ColumnForm,
    check_column_forms,
    list_compared_columns,
)
from duotrain.data.input_summary import get_null_values, list_fingerprint_columns
from duotrain.data.statistics import (
    Statistics,
    compute_statistics,
    get_released_moment_count,
    mark_untrained_columns,
)
from duotrain.data.weight_totals import FRACTION_BITS, WeightTotals
from duotrain.errors import ConfigError
from duotrain.mpc.engine import Engine, T
from duotrain.nn.pytorch.inspection import describe_module, list_module_sources
from duotrain.ring.types import Words
from duotrain.training.class_minimums import (
    ClassComparison,
    compare_class_counts,
    count_comparison_words,
    create_comparison_term,
    decode_comparison,
)
from duotrain.training.collision_comparison import (
    check_bucket_collisions,
    compare_buckets,
    count_collision_words,
    create_collision_term,
)
from duotrain.training.setup_sums import normalize_moments
from duotrain.training.silo_rows.silo_data import DataSummary
from duotrain.training.spelling_conflicts import (
    check_spellings,
    compare_spellings,
    count_spelling_words,
    create_spelling_term,
)

# A sum of flags is below 2 to this power.
_FLAG_SUM_BITS = 28
_KEY_FORMAT_HASH_BYTES = 4


def count_setup_words(job: Job) -> int:
    return _get_class_span(job).stop + count_fingerprints(job)


def create_setup_term(
    job: Job,
    silo_name: str,
    summary: DataSummary,
    row_counts: Mapping[str, int],
    training_row_count: int,
) -> Words:
    flags = [name in summary.inputs.populated_columns for name in _list_flagged_columns(job)]
    flags += [item in summary.inputs.column_forms for item in _list_column_forms(job)]
    hashes = list_fingerprint_terms(
        job, silo_name, summary.inputs.row_hash, row_counts, summary.inputs.unordered_hash
    )
    totals = summary.inputs.weight_totals if job.data.weight else ()
    classes = create_comparison_term(job, summary.inputs, len(row_counts), training_row_count)
    spellings = create_spelling_term(job, summary.spelling_flags)
    buckets = create_collision_term(job, summary.bucket_entries)
    formats = [_hash_key_formats(silo_name, summary.key_formats)] * len(_get_key_format_span(job))
    words = np.array([*flags, *spellings, *buckets, *formats, *totals, *classes, *hashes], np.int64)
    return np.concatenate([summary.moments[: get_released_moment_count(job)], words])


def _hash_key_formats(silo_name: str, key_formats: bytes) -> int:
    """A silo without a format adds 0, so it can join or leave without changing the sum."""
    digest = hashlib.sha256(silo_name.encode() + key_formats).digest()
    return int.from_bytes(digest[:_KEY_FORMAT_HASH_BYTES], "little") if key_formats else 0


async def reduce_setup_sum(engine: Engine[T], job: Job, summed_terms: T) -> T:
    """Return what the silos receive. A flag becomes 1 if any silo has set it."""
    span = _get_flag_span(job)
    parts = [await normalize_moments(engine, summed_terms[: span.start])]
    if span:
        parts.append(await _reduce_flags(engine, summed_terms[span.start : span.stop]))
    if span := _get_form_span(job):
        flags = await _reduce_flags(engine, summed_terms[span.start : span.stop])
        start = len(span) - len(list_compared_columns(job))
        has_other = engine.concatenate([flags[start:]] * (len(CELL_FORMS) - 1))
        # A column with other cells discloses no further form: only the sum 2 rounds to 1.
        sums = engine.add_constant(flags[:start] - has_other, 1)
        parts += [await engine.truncate(sums, 2), flags[start:]]
    if span := _get_spelling_span(job):
        parts.append(await compare_spellings(engine, summed_terms[span.start : span.stop]))
    if span := _get_collision_span(job):
        parts.append(await compare_buckets(engine, summed_terms[span.start : span.stop]))
    if span := _get_key_format_span(job):
        parts.append(summed_terms[span.start : span.stop])
    if span := _get_weight_span(job):
        parts += await _cap_weight_sum(engine, summed_terms[span.start : span.stop])
    if span := _get_class_span(job):
        parts.append(await compare_class_counts(engine, summed_terms[span.start : span.stop]))
    if count_fingerprints(job):
        quotients = await engine.truncate(summed_terms[span.stop :], DISCARDED_BITS)
        parts.append(quotients * 2 ** (64 - FINGERPRINT_BITS))  # The carries overflow.
    return engine.concatenate(parts)


async def _reduce_flags(engine: Engine[T], counts: T) -> T:
    # `truncate` rounds to nearest, and this makes it round up.
    raised_counts = engine.add_constant(counts, 2 ** (_FLAG_SUM_BITS - 1) - 1)
    return await engine.truncate(raised_counts, _FLAG_SUM_BITS)


async def _cap_weight_sum(engine: Engine[T], totals: T) -> list[T]:
    """Where a row's weight follows from its label, the exact sum would count the fraud rows."""
    row_count, weight_sum = totals[:1], totals[2:]
    excess = await engine.mask(weight_sum - row_count * 2**FRACTION_BITS)
    is_sufficient = await engine.is_positive(excess, 63)
    return [totals[:2], weight_sum - await engine.select(is_sufficient, excess)]


def _decode_column_forms(
    job: Job, released: Words, earlier: Statistics | None
) -> tuple[ColumnForm, ...]:
    forms = set(compress(_list_column_forms(job), released[_get_form_span(job).start :]))
    forms.update(earlier.column_forms if earlier else ())
    compared_names = list_compared_columns(job)
    return tuple(sorted(item for item in forms if item[0] in compared_names))


def decode_statistics(job: Job, released: Words, earlier: Statistics | None) -> Statistics:
    """`earlier` is from the warm-start file. A column is untrained if no run had values of it.

    Raise ConfigError if a column has conflicting forms, or an evaluation has the trained rows.
    """
    span, column_forms = _get_flag_span(job), _decode_column_forms(job, released, earlier)
    if len(released) == count_setup_words(job):
        check_column_forms(column_forms, job.get_rules().reads_cells_strictly)
    if earlier is not None and job.training.is_evaluation:
        _check_new_rows(job, released, earlier)
        return earlier
    statistics = earlier or compute_statistics(job, released[: span.start])
    # A silo loads its snapshot before it knows the run's version, so the size may differ.
    if not job.get_rules().flags_untrained_columns or len(released) != count_setup_words(job):
        return Statistics(statistics.mean, statistics.std)
    flags = zip(_list_flagged_columns(job), released[span.start : span.stop], strict=True)
    if earlier is None:
        untrained_columns = tuple(name for name, is_populated in flags if not is_populated)
    else:
        untrained_columns = tuple(
            name
            for name, is_populated in flags
            if name in (earlier.untrained_columns or ())
            and not (is_populated and _trains_column(job, name))
        )
    activated_columns: tuple[str, ...] = ()
    if earlier is not None and job.get_rules().keeps_frozen_columns_untrained:
        earlier_names = earlier.untrained_columns or ()
        activated_columns = tuple(name for name in earlier_names if name not in untrained_columns)
    fingerprints = earlier.list_fingerprints() if earlier else ()
    statistics = mark_untrained_columns(job, statistics, untrained_columns)
    return replace(
        statistics,
        row_fingerprint=decode_fingerprint(job, released),
        earlier_fingerprints=fingerprints + list_unordered_fingerprints(job, released),
        column_forms=column_forms,
        key_format_hash=int(released[_get_key_format_span(job)].sum()),
        activated_columns=activated_columns,
    )


def _trains_column(job: Job, name: str) -> bool:
    """Return whether the first weights that read the column train, so that they can learn it."""
    if not job.get_rules().keeps_frozen_columns_untrained:
        return True
    layer_names = [
        layer_name
        for layer_name, spec, _ in job.iterate_silo_layers()
        if not isinstance(spec, DropoutSpec | GeluSpec | ReluSpec)
    ]
    if job.model.freeze_silo:
        return not layer_names
    has_embedding = name in job.data.categorical and job.data.categorical[name].embedding_dim
    for source in list_module_sources(job):
        description = describe_module(source)
        if has_embedding or source.layer_name != layer_names[0]:
            is_frozen = not description.has_input_gradient
        else:  # The module's own weights read the column. They have an axis of the input width.
            shapes = description.parameter_shapes
            names = {key for key, shape in shapes.items() if source.in_features in shape}
            is_frozen = bool(names) and names.issubset(description.unused_names)
        if is_frozen:
            return False
    return True


def check_unchanged_keys(job: Job, released: Words, earlier: Statistics) -> None:
    """Raise ConfigError if a warm start may hold out a trained row whose inputs have changed.

    Without a split key, such a row looks like a new one.
    """
    spec = job.data
    if spec.split_key or spec.stable_inputs or spec.validation_fraction in (0, 1):
        return
    if len(released) != count_setup_words(job):  # The run has another setup version.
        return
    is_unchanged = decode_fingerprint(job, released) == earlier.row_fingerprint
    is_unchanged &= len(list_fingerprint_columns(job)) == len(spec.input_names)
    if job.get_rules().hashes_holdout and not is_unchanged:
        raise ConfigError(
            "model.warm_start: validation could use rows of training, as the silos' rows may "
            "differ from those of the file's run, and without data.split_key a row with a rounded "
            "or recomputed input can change sides; set data.stable_inputs = true if every earlier "
            "row is absent or has the same inputs, or set data.validation_fraction = 0 and give "
            "the silos validation files of new rows, then start a new run with empty state "
            "directories"
        )


def check_notations(job: Job, released: Words, earlier: Statistics | None) -> None:
    """Raise ConfigError if the silos' spellings conflict, or their key formats are not `earlier`'s.

    A run pins neither, so a converted file with the same values can change both.
    """
    if len(released) != count_setup_words(job):  # See `decode_statistics`.
        return
    if earlier is not None and not job.data.stable_inputs:
        _check_key_formats(job, released, earlier)
    if job.get_rules().reads_cells_strictly and not job.training.is_evaluation:
        check_spellings(job, released[_get_spelling_span(job)])
        check_bucket_collisions(job, released[_get_collision_span(job)])


def _check_key_formats(job: Job, released: Words, earlier: Statistics) -> None:
    if (span := _get_key_format_span(job)) and released[span.start] != earlier.key_format_hash:
        raise ConfigError(
            "model.warm_start: validation could use rows of training, as the silos' date_formats "
            f"or min_years for data.split_key {job.data.split_key!r} may differ from those of the "
            "file's run, and a key that is read as another date can change sides; restore them, "
            "set data.stable_inputs = true if every earlier row is absent or its key is read as "
            "the same date, or set data.validation_fraction = 0 and give the silos validation "
            "files of new rows, then start a new run with empty state directories"
        )


def _check_new_rows(job: Job, released: Words, earlier: Statistics) -> None:
    fingerprints = {decode_fingerprint(job, released), *list_unordered_fingerprints(job, released)}
    is_trained = not fingerprints.isdisjoint(earlier.list_fingerprints())
    if is_trained and job.data.validation_fraction == 1:
        raise ConfigError(
            "data.validation_fraction = 1 evaluates every row, but model.warm_start was trained "
            "on these data files; start a new run with files of new rows, or with the "
            "data.validation_fraction of training"
        )


def decode_weight_totals(job: Job, released: Words) -> WeightTotals | None:
    span = _get_weight_span(job)
    if not span or len(released) != count_setup_words(job):  # See `decode_statistics`.
        return None
    return WeightTotals(*released[span.start : span.stop].tolist())


def decode_class_comparison(job: Job, released: Words) -> ClassComparison | None:
    span = _get_class_span(job)
    if not span or len(released) != count_setup_words(job):  # See `decode_statistics`.
        return None
    return decode_comparison(released[span.start : span.stop])


def _list_flagged_columns(job: Job) -> list[str]:
    return list(get_null_values(job)) if job.get_rules().flags_untrained_columns else []


def _get_flag_span(job: Job) -> range:
    start = get_released_moment_count(job)
    return range(start, start + len(_list_flagged_columns(job)))


def _list_column_forms(job: Job) -> list[ColumnForm]:
    """The form "other" is last."""
    names = list_compared_columns(job)
    return [(name, form) for form in CELL_FORMS for name in names]


def _get_form_span(job: Job) -> range:
    start = _get_flag_span(job).stop
    return range(start, start + len(_list_column_forms(job)))


def _get_spelling_span(job: Job) -> range:
    start = _get_form_span(job).stop
    return range(start, start + count_spelling_words(job))


def _get_collision_span(job: Job) -> range:
    start = _get_spelling_span(job).stop
    return range(start, start + count_collision_words(job))


def _get_key_format_span(job: Job) -> range:
    start, spec = _get_collision_span(job).stop, job.data
    has_key = bool(spec.split_key) and 0 < spec.validation_fraction < 1
    return range(start, start + (has_key and job.get_rules().hashes_key_formats))


def _get_weight_span(job: Job) -> range:
    start = _get_key_format_span(job).stop
    return range(start, start + len(WeightTotals._fields) * bool(job.data.weight))


def _get_class_span(job: Job) -> range:
    start = _get_weight_span(job).stop
    return range(start, start + count_comparison_words(job))
