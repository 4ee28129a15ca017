"""What an emptied server receives in place of the records before the checkpoint.

An excerpt has the setup, the validations and the newest export that precede its anchor, and then
the anchor: a step from which the chain is consecutive. The head's hash authenticates the anchor.
Until the backfill links the other records to it, only the receiver's own tags authenticate them.
"""

from collections.abc import Sequence
from itertools import pairwise

from duotrain.commit.chain import Entry, check_links
from duotrain.commit.errors import InvalidChainError
from duotrain.commit.persistence.store import Store
from duotrain.errors import HaltError

STEP_COUNT_BEFORE_CHECKPOINT = 2
"""A coordinator reads the newest step, and compares its debts with those of the step before."""
MIN_RECORD_COUNT = 64
"""Even a short chain gets an excerpt this long, because each validation takes two fsyncs."""


def select_excerpt(store: Store, checkpoint_index: int, min_omitted_bytes: int) -> list[Entry]:
    """Return the excerpt before `checkpoint_index`, or [] if the peer must copy every record."""
    if store.damage is not None or store.uncopied_indexes:
        return []
    index, step_count = checkpoint_index, 0
    while step_count < STEP_COUNT_BEFORE_CHECKPOINT:
        index -= 1
        if not (entries := store.read_entries(index, 1)):
            return []
        anchor = entries[0]
        step_count += anchor.header.kind == "step"
    excerpt = [*(e for e in store.retained.list_entries() if e.header.index < index), anchor]
    omitted_bytes = (index - 1) * len(anchor.encoded)
    is_long_copy = omitted_bytes >= min_omitted_bytes or len(excerpt) >= MIN_RECORD_COUNT
    return excerpt if is_long_copy and all(map(store.has_own_tag, excerpt)) else []


def check_excerpt(store: Store, excerpt: Sequence[Entry], checkpoint_index: int) -> None:
    """Raise InvalidChainError unless this server built these records, and they form an excerpt."""
    for entry in excerpt:
        if not store.has_own_tag(entry):
            store.check_ownership(entry)
            raise InvalidChainError(f"record {entry.header.index} lacks this server's tag")
    kinds = [entry.header.kind for entry in excerpt]
    indexes = [*(entry.header.index for entry in excerpt), checkpoint_index]
    if (
        (kinds[0], kinds[-1]) != ("setup", "step")
        or not {"validation", "export"}.issuperset(kinds[1:-1])
        or any(index >= next_index for index, next_index in pairwise(indexes))
    ):
        raise InvalidChainError(f"the records before checkpoint {checkpoint_index} are no excerpt")


def check_backfill(store: Store, entries: Sequence[Entry]) -> None:
    """Raise InvalidChainError unless `entries` are the last uncopied records of the chain.

    Raise HaltError if they are, and show that the excerpt had another record or omitted one.
    """
    first, retained = entries[0], store.retained
    check_links(first, [*entries[1:], store.get_entry(store.uncopied_indexes.stop)])
    if first.header.index == 1 and first.header.parent_hash != store.get_entry(0).record_hash:
        raise _create_mismatch_error(0)
    export_indexes = (i for i, entry in retained.others.items() if entry.header.kind == "export")
    export_index = max(export_indexes, default=0)
    for entry in entries:
        index, kind = entry.header.index, entry.header.kind
        if stored := retained.find_entry(index):
            if stored.record_hash != entry.record_hash:
                raise _create_mismatch_error(index)
        elif kind == "validation" or (kind == "export" and index > export_index):
            raise _create_mismatch_error(index)


def _create_mismatch_error(index: int) -> HaltError:
    return HaltError(
        f"The other server omitted or replaced record {index} when this one began to copy the "
        "chain; check its state directory with `duotrain audit`, and then empty this server's."
    )
