"""Which rows a run before setup version 6 holds out, given the runs of its warm-start chain.

A run without a warm start holds out the first entries of a keyed permutation of its global
indexes. Those indexes shift when a silo joins or leaves, so a model file records each silo's rows
by their indexes in the run that they first took part in. Nothing here depends on a row's content.
"""

from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate, product, starmap
from typing import NamedTuple

import msgspec
import numpy as np

from duotrain.config.job import Job
from duotrain.ring.keyed import derive_key, permute_indexes
from duotrain.ring.types import Words

_CHUNK_SIZE = 2**16


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive rows, from index `start` among origin_row_count rows that `seed` has split.

    With origin_row_count 0, any of the rows may have been trained on, so none is held out.
    """

    seed: int
    origin_row_count: int
    start: int
    row_count: int


class SplitHistory(msgspec.Struct, frozen=True):
    """The rows of the newest run's silos, and of those that left before it.

    Every run of the chain has held out at least validation_fraction of each origin.
    """

    validation_fraction: float
    silos: dict[str, list[Segment]]
    departed_silos: dict[str, list[Segment]]


class Split(NamedTuple):
    """A run's rows in global order, and what its model file records, or None if that is unknown."""

    segments: list[Segment]
    history: SplitHistory | None


def create_segments(job: Job, row_count: int) -> list[Segment]:
    """Return the rows of a run without a warm start."""
    return [Segment(job.seed, row_count, 0, row_count)]


def count_held_out_rows(row_count: int, fraction: float) -> int:
    return min(round(row_count * fraction), row_count - 1)


def resolve_split(job: Job, row_counts: Mapping[str, int], earlier: SplitHistory | None) -> Split:
    """row_counts is in order of silo name. earlier is the history in the warm-start file."""
    if job.get_rules().hashes_holdout:
        return Split([], None)
    fraction = job.data.validation_fraction
    new_segments = create_segments(job, sum(row_counts.values()))
    if job.model.warm_start is None:
        return Split(new_segments, SplitHistory(fraction, _cut_rows(new_segments, row_counts), {}))
    if earlier is None:
        return Split(new_segments, None)
    known = earlier.departed_silos | earlier.silos
    retained, changed_names = _match_silos(row_counts, earlier)
    new_counts = {name: count for name, count in row_counts.items() if name not in retained}
    departed = {name: segments for name, segments in known.items() if name not in row_counts}
    old_names = _match_renamed_silos(new_counts, departed)
    renamed = {name: departed[old_name] for name, old_name in old_names.items()}
    has_higher_fraction = (retained or renamed) and fraction > earlier.validation_fraction
    if fraction and (changed_names or has_higher_fraction):
        return Split(new_segments, None)
    joined = _cut_rows(create_segments(job, sum(new_counts.values())), new_counts)
    if (
        departed
        and new_counts.keys() - renamed.keys()
        and job.get_rules().has_reliable_split_history
    ):
        # A new name may have any row of a departed silo, and this run then trains on it.
        joined, departed = _remove_holdout(joined), _remove_holdout(departed)
        if len(renamed) < len(departed):  # In a merger or a split, counts can match by chance.
            renamed = {}
    if job.get_rules().inherits_from_warm_start:
        joined |= renamed
    silos = {name: retained.get(name) or joined[name] for name in row_counts}
    history = SplitHistory(min(fraction, earlier.validation_fraction), silos, departed)
    return Split(_join_rows(silos), history)


def remove_unreliable_holdouts(history: SplitHistory, has_fingerprint: bool) -> SplitHistory:
    """Correct the history of a run before setup version 5, in which every new name got a holdout.

    It has no order of runs, so a silo may share rows with a departed one of another origin.
    """
    departed_rows = _join_rows(history.departed_silos)
    # An equal total counted as the same table, which only a row fingerprint could confirm.
    has_unconfirmed_cut = not has_fingerprint and any(
        starmap(_has_overlap, product(_join_rows(history.silos), departed_rows))
    )
    unreliable_silos = {
        name: rows
        for name, rows in history.silos.items()
        if len({(each.seed, each.origin_row_count) for each in rows + departed_rows}) > 1
        or has_unconfirmed_cut
    }
    if not departed_rows or not unreliable_silos:
        return history
    silos = history.silos | _remove_holdout(unreliable_silos)
    return SplitHistory(history.validation_fraction, silos, _remove_holdout(history.departed_silos))


def list_holdout_warnings(split: Split, silo_name: str) -> list[str]:
    """Return a warning if data.validation_fraction does not apply to this silo."""
    history = split.history
    if history is None or not history.validation_fraction or _has_holdout(history.silos[silo_name]):
        return []
    warning = (
        "data.validation_fraction holds out no row of this silo, because model.warm_start may have "
        "been trained on its rows under another name; to validate, it needs a validation file"
    )
    return [warning]


def iterate_held_out_rows(segments: Sequence[Segment], fraction: float) -> Iterator[Words]:
    """Yield the distinct global indexes of the held-out rows, in unordered chunks."""
    spans_by_origin, offset = defaultdict(list), 0
    for segment in segments:
        span = segment.start, segment.start + segment.row_count, offset - segment.start
        spans_by_origin[segment.seed, segment.origin_row_count].append(span)
        offset += segment.row_count
    for (seed, row_count), spans in spans_by_origin.items():
        key, count = derive_key(seed, "validation"), count_held_out_rows(row_count, fraction)
        for first in range(0, count, _CHUNK_SIZE):
            ranks = np.arange(first, min(first + _CHUNK_SIZE, count))
            rows = permute_indexes(key, ranks, row_count)
            for start, stop, shift in spans:
                is_whole = stop - start == row_count
                yield (rows if is_whole else rows[(rows >= start) & (rows < stop)]) + shift


def _match_silos(
    row_counts: Mapping[str, int], earlier: SplitHistory
) -> tuple[dict[str, list[Segment]], list[str]]:
    """Return the rows of the silos that the history knows, and the names with another row count.

    An equal total is the same table cut differently, unless whole silos have changed their offset.
    """
    known = earlier.departed_silos | earlier.silos
    known_counts = {name: _count_rows(known[name]) for name in row_counts if name in known}
    changed_names = [name for name, count in known_counts.items() if count != row_counts[name]]
    earlier_counts = {name: _count_rows(rows) for name, rows in sorted(earlier.silos.items())}
    if sum(earlier_counts.values()) == sum(row_counts.values()):
        ends, earlier_ends = _find_ends(row_counts), _find_ends(earlier_counts)
        if changed_names or all(ends[name] == earlier_ends.get(name) for name in known_counts):
            return _cut_rows(_join_rows(earlier.silos), row_counts), []
    return {name: known[name] for name in known_counts if name not in changed_names}, changed_names


def _match_renamed_silos(
    new_counts: Mapping[str, int], departed: Mapping[str, list[Segment]]
) -> dict[str, str]:
    """Map a new name to a departed silo with its row count, whose split also suits new rows."""
    candidates: dict[int, deque[str]] = defaultdict(deque)
    for name in sorted(departed):
        candidates[_count_rows(departed[name])].append(name)
    return {name: candidates[n].popleft() for name, n in new_counts.items() if candidates[n]}


def _remove_holdout(silos: Mapping[str, list[Segment]]) -> dict[str, list[Segment]]:
    return {name: [Segment(0, 0, 0, _count_rows(rows))] for name, rows in silos.items()}


def _has_overlap(first: Segment, second: Segment) -> bool:
    has_same_origin = (first.seed, first.origin_row_count) == (second.seed, second.origin_row_count)
    return has_same_origin and -second.row_count < second.start - first.start < first.row_count


def _has_holdout(segments: Sequence[Segment]) -> bool:
    return any(segment.origin_row_count for segment in segments)


def _find_ends(row_counts: Mapping[str, int]) -> dict[str, int]:
    return dict(zip(row_counts, accumulate(row_counts.values()), strict=True))


def _count_rows(segments: Sequence[Segment]) -> int:
    return sum(segment.row_count for segment in segments)


def _cut_rows(
    segments: Sequence[Segment], row_counts: Mapping[str, int]
) -> dict[str, list[Segment]]:
    queue = deque(segments)
    silos: dict[str, list[Segment]] = {name: [] for name in row_counts}
    for name, row_count in row_counts.items():
        while missing_count := row_count - _count_rows(silos[name]):
            segment = queue.popleft()
            count = min(missing_count, segment.row_count)
            silos[name].append(msgspec.structs.replace(segment, row_count=count))
            if rest_count := segment.row_count - count:
                start = segment.start + count
                queue.appendleft(Segment(segment.seed, segment.origin_row_count, start, rest_count))
    return silos


def _join_rows(silos: Mapping[str, Sequence[Segment]]) -> list[Segment]:
    """Return the silos' rows in order of name, as the fewest segments."""
    joined: list[Segment] = []
    for segment in (segment for name in sorted(silos) for segment in silos[name]):
        last = joined[-1] if joined else None
        if last is not None and (last.seed, last.origin_row_count, last.start + last.row_count) == (
            segment.seed,
            segment.origin_row_count,
            segment.start,
        ):
            joined[-1] = msgspec.structs.replace(last, row_count=last.row_count + segment.row_count)
        else:
            joined.append(segment)
    return joined
