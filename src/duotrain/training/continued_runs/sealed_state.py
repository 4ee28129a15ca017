"""The server optimizer's state on its way from one run to the next (journal/continued-runs.md).

An export gives the silos the state's rows after the weights, *sealed*: each server adds a mask
that it derives from its storage key and the export's attempt ID. In the next run's setup, a silo
shares the sealed words and each server subtracts its mask from its share. So the servers store
nothing between the runs, and only both of them together can read the state.

The banks of a run can compute its initial state from its first steps, if all of them consent. So
after a private job the masks also derive from the banks' names, and a run without one of those
banks gets zeros.
"""

from collections.abc import Collection, Iterable
from typing import Annotated

import msgspec
import numpy as np

from duotrain.commit.record import SERVER_NAMES, compute_seed_hash, derive_mask_seed
from duotrain.config.job import MAX_PARAMETER_COUNT
from duotrain.errors import HaltError
from duotrain.nn.optimizers.rescaling import SlotConversion, list_slot_terms
from duotrain.ring.prg import Seed, Stream
from duotrain.ring.types import Words

_Index = Annotated[int, msgspec.Meta(ge=0, le=MAX_PARAMETER_COUNT)]


class Seal(msgspec.Struct, frozen=True):
    """An export's attempt ID, and the `Record.seed_hashes` of the servers that added a mask.

    silo_names are the silos without which no run may use the state. seed_fingerprints are those
    servers' commitments to `derive_seed`, so the state has only one opening.
    """

    attempt_id: bytes = b""
    seed_hashes: tuple[bytes, ...] = ()
    silo_names: tuple[str, ...] = ()
    seed_fingerprints: tuple[bytes, ...] = ()

    def list_missing_names(self, silo_names: Collection[str]) -> list[str]:
        return [name for name in self.silo_names if name not in silo_names]

    def derive_seed(self, storage_key: bytes) -> Seed:
        seed = derive_mask_seed(storage_key, self.attempt_id)
        return seed.derive("sealed state", *self.silo_names)

    def find_unsealing_seed(
        self, storage_key: bytes, server_index: int, silo_names: Collection[str]
    ) -> Seed | None:
        """Return the server's seed for a run of silo_names, or None if it removes no mask."""
        if server_index >= len(self.seed_hashes) or self.list_missing_names(silo_names):
            return None
        if compute_seed_hash(storage_key, self.attempt_id) != self.seed_hashes[server_index]:
            name = SERVER_NAMES[server_index]
            raise HaltError(
                f"the optimizer state in model.warm_start was sealed with another storage key than "
                f"the {name}'s; give the {name} its identity of the earlier run, or remove "
                "training.step_offset to keep only the weights"
            )
        return self.derive_seed(storage_key)


NO_SEAL = Seal()
"""Central training has no servers, so it stores the state itself."""


class StateOrigin(msgspec.Struct, frozen=True):
    """What the servers need to know about the state that a run continues from. None is secret.

    spans has the start and the count of the earlier parameters that this run's come from, in order.
    shift and changes_format are those of `SlotConversion`.
    """

    seal: Seal
    spans: tuple[tuple[_Index, _Index], ...]
    shift: Annotated[int, msgspec.Meta(ge=-62, le=62)] | None
    changes_format: bool = False

    @property
    def slot_conversion(self) -> SlotConversion | None:
        """The argument of `ServerOptimizer.rescale_state`."""
        return None if self.shift is None else SlotConversion(self.shift, self.changes_format)

    def unseal_slots(
        self, slots: Words, seeds: Iterable[Seed], silo_names: Collection[str]
    ) -> None:
        """Remove the masks of seeds from the initial slots, or from a share of them, in place."""
        if sum(count for _, count in self.spans) != slots.shape[1]:
            raise HaltError(f"the spans of state_origin do not have {slots.shape[1]} parameters")
        slot_terms = list_slot_terms(len(slots), self.changes_format)
        for seed in seeds:
            for row, terms in zip(slots, slot_terms, strict=True):
                for row_index, multiplier in terms.items():
                    row_seed, offset = seed.derive(f"row {row_index}"), 0
                    for start, count in self.spans:
                        mask = Stream(row_seed, start).draw_words(count)
                        row[offset : offset + count] -= mask * multiplier
                        offset += count
        if self.seal.list_missing_names(silo_names):
            slots[:] = 0


def seal_slots(slots: Words, seed: Seed) -> None:
    """Add one server's mask to its share of the exported slots, in place."""
    for row_index, row in enumerate(slots):
        row += Stream(seed.derive(f"row {row_index}")).draw_words(len(row))


def get_attempt_origin(origin: StateOrigin | None, step: int) -> StateOrigin | None:
    """Only the attempts up to step 1 store or read the setup record's state."""
    return origin if step <= 1 else None


def compress_indexes(indexes: Words) -> tuple[tuple[int, int], ...]:
    """Return the start and the count of each run of consecutive indexes."""
    runs = np.split(indexes, np.flatnonzero(np.diff(indexes) != 1) + 1)
    return tuple((int(run[0]), len(run)) for run in runs if len(run))
