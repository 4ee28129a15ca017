"""The seal of an export's optimizer state, as a silo derives it from the record."""

from collections.abc import Iterable, Sequence

from duotrain.commit.record import Record
from duotrain.protocol.sharing import get_computing_servers
from duotrain.training.continued_runs.continuation import create_seal
from duotrain.training.continued_runs.sealed_state import Seal
from duotrain.training.model import SplitModel


def create_export_seal(
    model: SplitModel, export: Record, silo_names: Iterable[str], fingerprints: Sequence[bytes] = ()
) -> Seal:
    """fingerprints has each server's `RecordDelivery.seal_fingerprint`, or is empty."""
    indexes = get_computing_servers(model.job)
    seed_hashes = [export.seed_hashes[index] for index in indexes]
    return create_seal(model, export.attempt, seed_hashes, silo_names, fingerprints[: len(indexes)])
