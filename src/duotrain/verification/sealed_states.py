"""Authenticates the sealed optimizer states that a run starts from and ends with.

Each server commits to its seed at the export, so a continuation file has only one opening. A run's
verification compares that opening with the replay's state, and the next run's starts from it.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from duotrain.errors import HaltError
from duotrain.model_file import CONTINUATION_FILE_NAME, read_model, read_training_state
from duotrain.nn.optimizers.server import WEIGHT_ROW_COUNT
from duotrain.protocol.export_seal import create_export_seal
from duotrain.ring.prg import Seed
from duotrain.training.continued_runs.continuation import decode_seal
from duotrain.training.continued_runs.sealed_state import NO_SEAL, Seal, StateOrigin, seal_slots
from duotrain.training.model import SplitModel
from duotrain.verification.chain import Chain
from duotrain.verification.messages import Seals


class WrongSeedError(HaltError):
    """A server's seed is missing, or is not the one that it committed to."""


class SealedStates:
    """`seals` is the same at every bank, even at one that lacks the run's continuation file."""

    def __init__(
        self, model: SplitModel, origin: StateOrigin | None, chain: Chain, training_directory: Path
    ) -> None:
        self._silo_names = [entry.name for entry in chain.setup.roster]
        self._row_size = model.server.layout.size
        self.seals = Seals(
            origin.seal if origin else NO_SEAL,
            create_export_seal(model, chain.export, self._silo_names) if chain.export else NO_SEAL,
        )
        path = training_directory / CONTINUATION_FILE_NAME
        self.final_model = read_model(path) if path.exists() else None
        """The model in the run's continuation file."""
        self._final_state = read_training_state(path) if self.final_model else None
        self._final_seal = decode_seal(self._final_state) if self._final_state else NO_SEAL

    def check_seeds(self, initial_seeds: Sequence[Seed], final_seeds: Sequence[Seed]) -> None:
        """Raise WrongSeedError. Call this before any use of the servers' seeds."""
        if not self._matches_seal(initial_seeds, self.seals.initial):
            raise WrongSeedError(
                "a server's seed does not match the seal of model.warm_start; tell both operators, "
                "and verify again"
            )
        if self._final_seal != NO_SEAL and not self._matches_seal(final_seeds, self._final_seal):
            raise WrongSeedError(
                f"a server's seed does not match the seal of {CONTINUATION_FILE_NAME}; give both "
                "servers the run's identities, or move that file away to verify only the model"
            )

    def has_replayed_state(self, replay_directory: Path, final_seeds: Sequence[Seed]) -> bool:
        """Return whether the continuation file opens to the state that the replay has written."""
        path, actual = replay_directory / CONTINUATION_FILE_NAME, self._final_state
        expected = read_training_state(path) if path.exists() else None
        if actual is None or expected is None:
            return False
        vectors = {name: np.array(words[:]) for name, words in expected.vectors.items()}
        if self._final_seal != NO_SEAL:
            for seed in final_seeds:
                seal_slots(vectors["server"].reshape(-1, self._row_size)[WEIGHT_ROW_COUNT:], seed)
        header = expected.header | {"seal": actual.header["seal"]}
        return expected._replace(header=header, vectors=vectors).compute_digest() == (
            actual.compute_digest()
        )

    def _matches_seal(self, seeds: Sequence[Seed], seal: Seal) -> bool:
        expected = () if seal.list_missing_names(self._silo_names) else seal.seed_fingerprints
        return tuple(seed.get_fingerprint() for seed in seeds) == expected
