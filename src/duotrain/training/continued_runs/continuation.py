"""The training state in a continuation file, and the rules for a job that continues from it."""

from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from duotrain.commit.record import SERVER_NAMES
from duotrain.config.job import Job, SgdSpec
from duotrain.errors import ConfigError
from duotrain.model_file import (
    CONTINUATION_FILE_NAME,
    Model,
    TrainingState,
    read_model,
    read_training_state,
)
from duotrain.mpc.plain import PlainEngine, run_immediately
from duotrain.net.identities.identity import has_identity, load_identity
from duotrain.nn.added_categories import list_source_indexes
from duotrain.nn.optimizers.rescaling import list_slot_terms
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT, StateScales
from duotrain.ring.lazy_words import LazyWords
from duotrain.ring.prg import Seed
from duotrain.ring.types import Floats, Words
from duotrain.training.continued_runs.sealed_state import (
    NO_SEAL,
    Seal,
    StateOrigin,
    compress_indexes,
)
from duotrain.training.continued_runs.warm_start import rename_tensors
from duotrain.training.model import SplitModel

IDENTITIES_DIRECTORY_NAME = "identities"
ADJUSTABLE_OPTIMIZER_KEYS = frozenset({"lr", "weight_decay", "eps", "nesterov"})
"""The optimizer's keys on which neither the meaning nor the bounds of its state depend."""


class _Header(msgspec.Struct):
    """The vectors "silo" and "server" have one row per slot. The silo's omits the weights."""

    scales: StateScales
    seal: Seal


class Continuation(NamedTuple):
    """A file's state in this job's layouts. `origin` describes the server rule's slots."""

    silo_slots: Floats
    server_state: Words
    origin: StateOrigin
    digest: str
    refusal: str | None
    """Why no run may start from this state. One that has begun still resumes."""


def create_seal(
    model: SplitModel,
    attempt_id: bytes,
    seed_hashes: Sequence[bytes],
    silo_names: Iterable[str],
    seed_fingerprints: Sequence[bytes] = (),
) -> Seal:
    """A job that trains silo weights needs no names: every bank has allowed gradient sharing."""
    names = () if model.trains_silo_weights else (*silo_names,)
    return Seal(attempt_id, tuple(seed_hashes), names, tuple(seed_fingerprints))


def decode_seal(state: TrainingState) -> Seal:
    return msgspec.convert(state.header, _Header).seal


def encode_training_state(
    model: SplitModel, silo_state: Floats, exported: Words | LazyWords, seal: Seal
) -> TrainingState:
    has_slots = len(exported) > WEIGHT_ROW_COUNT * model.server.layout.size
    header = _Header(model.server.optimizer.scales, seal if has_slots else NO_SEAL)
    vectors = {"silo": silo_state[1:].reshape(-1).view(np.int64), "server": exported}
    return TrainingState(msgspec.to_builtins(header), vectors)


def read_continuation(model: SplitModel, earlier: Model, server_weights: Floats) -> Continuation:
    """Raise ConfigError unless the job can continue from its file, whose model is `earlier`."""
    job, optimizer = model.job, model.server.optimizer
    header, state = _read_state(job, earlier)
    scales, shift, refusal = optimizer.scales, None, None
    if server_weights.size and optimizer.slot_count > WEIGHT_ROW_COUNT:
        shift = scales.get_shift_from(header.scales)
        if cause := optimizer.find_rescaling_refusal(earlier.job, header.scales):
            remedy = "keep the earlier job's [precision], loss, max_grad_norm and optimizer keys"
            is_wide = scales.is_wide or header.scales.is_wide
            if shift and shift < 0 and job.training.max_grad_norm is None and not is_wide:
                # Without clipping, the unit is proportional to gradient_scale.
                remedy = f"set precision.gradient_scale = {job.get_gradient_scale() << -shift}"
            raise _create_refusal(cause, remedy)
        if bit_count := optimizer.count_missing_bits(earlier.job, header.scales):
            cause = "the optimizer state may hold larger gradients than this job's gradient scale"
            scale = job.get_gradient_scale() << bit_count
            remedy = f"set precision.gradient_scale = {scale}, or keep the earlier job's loss"
            refusal = str(_create_refusal(f"{cause} allows", remedy))
    tensors = rename_tensors(job, earlier)
    silo_indexes, server_indexes = (
        list_source_indexes(earlier.job, job, tensors, part.layout)
        for part in (model.silo, model.server)
    )
    silo_slots = _take_columns(
        state.vectors["silo"][:],
        model.silo_optimizer.slot_count - 1,
        silo_indexes[: model.trained_silo_size],
    ).view(np.float64)
    changes_format = shift is not None and scales.is_wide != header.scales.is_wide
    server_state = _combine_rows(
        state.vectors["server"][:], optimizer.slot_count, changes_format, server_indexes
    )
    if (scales.weight_bits, scales.residual_bits) != (
        header.scales.weight_bits,
        header.scales.residual_bits,
    ):
        # Otherwise the stored words stay, because they have more bits than a float64.
        server_state[:WEIGHT_ROW_COUNT] = optimizer.create_state(server_weights)[:WEIGHT_ROW_COUNT]
    origin = StateOrigin(header.seal, compress_indexes(server_indexes), shift, changes_format)
    return Continuation(silo_slots, server_state, origin, state.compute_digest(), refusal)


def find_roster_refusal(job: Job, seal: Seal, silo_names: Collection[str]) -> str | None:
    """Without its state, only SGD makes valid updates at a later step of the schedule."""
    missing_names = seal.list_missing_names(silo_names)
    if not missing_names or isinstance(job.training.optimizer, SgdSpec):
        return None
    cause = f"the optimizer state sums gradients of {', '.join(missing_names[:5])}, which has left"
    return str(_create_refusal(cause, "keep every bank of the earlier private run"))


def list_roster_warnings(
    job: Job, origin: StateOrigin | None, silo_names: Collection[str]
) -> list[str]:
    """Return what a continued run that `find_roster_refusal` accepts has lost."""
    missing_names = origin.seal.list_missing_names(silo_names) if origin else []
    optimizer = job.training.optimizer
    if not (missing_names and isinstance(optimizer, SgdSpec) and optimizer.momentum):
        return []
    names = ", ".join(missing_names[:5])
    return [f"the momentum starts at 0, because it sums gradients of {names}, which has left"]


def read_storage_keys(job: Job) -> dict[str, bytes]:
    """Return the keys of the servers that sealed the job's state, by server name.

    Only the operator of a local run has them, in the run directory that holds the file.
    """
    if not job.training.is_continuation or job.model.warm_start is None:
        return {}
    path = Path(job.model.warm_start)
    names = SERVER_NAMES[: len(_read_state(job, read_model(path))[0].seal.seed_hashes)]
    for parent in path.resolve().parents[:2]:
        directories = {name: parent / IDENTITIES_DIRECTORY_NAME / name for name in names}
        if all(map(has_identity, directories.values())):
            return {name: load_identity(item).storage_key for name, item in directories.items()}
    raise _create_refusal(
        f"only the servers of its run can unseal the optimizer state in {path}",
        f"set model.warm_start to the {CONTINUATION_FILE_NAME} in the run directory of "
        "`duotrain local`, or to one from `duotrain reference`",
    )


def open_state(
    model: SplitModel,
    state: Words,
    origin: StateOrigin,
    silo_names: Collection[str],
    seeds: Sequence[Seed] | None,
) -> None:
    """Unseal and rescale an initial state for central training in place, as the servers do.

    Without the servers' seeds, derive them from `read_storage_keys`.
    """
    if seeds is None:
        keys = enumerate(read_storage_keys(model.job).values())
        found = (origin.seal.find_unsealing_seed(key, index, silo_names) for index, key in keys)
        seeds = [seed for seed in found if seed is not None]
    optimizer = model.server.optimizer
    rows = state[: optimizer.slot_count]
    origin.unseal_slots(rows[WEIGHT_ROW_COUNT:], seeds, silo_names)
    rows[:] = run_immediately(optimizer.rescale_state(PlainEngine(), rows, origin.slot_conversion))


def _take_columns(words: Words, row_count: int, indexes: Words) -> Words:
    if not (row_count and indexes.size):
        return np.empty((row_count, indexes.size), np.int64)
    return words.reshape(row_count, -1).take(indexes, axis=1)


def _combine_rows(words: Words, row_count: int, changes_format: bool, indexes: Words) -> Words:
    """Return the server state's columns at indexes, with the slots of `list_slot_terms`."""
    if not changes_format:
        return _take_columns(words, row_count, indexes)
    slot_terms = list_slot_terms(row_count - WEIGHT_ROW_COUNT, changes_format)
    earlier_slot_count = 1 + max(index for terms in slot_terms for index in terms)
    earlier = _take_columns(words, WEIGHT_ROW_COUNT + earlier_slot_count, indexes)
    rows = np.zeros((row_count, indexes.size), np.int64)
    rows[:WEIGHT_ROW_COUNT] = earlier[:WEIGHT_ROW_COUNT]
    for row, terms in zip(rows[WEIGHT_ROW_COUNT:], slot_terms, strict=True):
        for index, multiplier in terms.items():
            row += earlier[WEIGHT_ROW_COUNT + index] * multiplier
    return rows


def _read_state(job: Job, earlier: Model) -> tuple[_Header, TrainingState]:
    path = Path(job.model.warm_start or "")
    if (state := read_training_state(path)) is None:
        raise _create_refusal(
            f"{path} has no optimizer state",
            f"set model.warm_start to the run's {CONTINUATION_FILE_NAME} (there is none if the "
            "run began before release 0.3.0, or validation.release_best chose an earlier step)",
        )
    header = msgspec.convert(state.header, _Header)
    _check_job(job, earlier, header.seal)
    return header, state


def _check_job(job: Job, earlier: Model, seal: Seal) -> None:
    if (step := earlier.job.training.get_total_step(earlier.step)) != job.training.step_offset:
        raise _create_refusal(
            f"{job.model.warm_start} has been trained for {step} steps in all",
            f"set training.step_offset = {step}",
        )
    if job.mode == "plaintext" and len(seal.seed_hashes) > 1:
        raise _create_refusal(
            "the orchestrator would read a secure run's state", 'set mode = "secure"'
        )
    if earlier.job.model.freeze_silo and not job.model.freeze_silo:
        raise _create_refusal(
            "frozen silo weights have no optimizer state", "keep model.freeze_silo"
        )
    settings = _get_fixed_settings(job)
    for key, value in _get_fixed_settings(earlier.job).items():
        if settings.get(key) != value:
            raise _create_refusal(
                f"the optimizer state in {job.model.warm_start} depends on training.{key}",
                f"set it to {msgspec.json.encode(value).decode()} as before",
            )


def _get_fixed_settings(job: Job) -> dict[str, object]:
    return {"batch_size": job.training.batch_size} | {
        f"optimizer.{key}": value
        for key, value in msgspec.to_builtins(job.training.optimizer).items()
        if key not in ADJUSTABLE_OPTIMIZER_KEYS
    }


def _create_refusal(cause: str, remedy: str) -> ConfigError:
    return ConfigError(
        f"cannot continue training, because {cause}; {remedy}, or remove training.step_offset to "
        "keep only the weights"
    )
