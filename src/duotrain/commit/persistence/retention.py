"""The part of the confirmed chain that a server keeps in memory."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from duotrain.commit.chain import Entry, find_retained_digests, find_retained_payloads

_BATCH_ENTRY_COUNT = 1024


@dataclass(frozen=True)
class RetainedEntries:
    """An immutable snapshot of the entries that have a retained payload, by ascending index.

    Validations are retained forever. They are kept apart, so that a commit does not examine them.
    """

    head: Entry | None = None
    prune_index: int = 0
    validations: dict[int, Entry] = field(default_factory=dict)
    validation_digests: frozenset[bytes] = frozenset()
    others: dict[int, Entry] = field(default_factory=dict)

    @property
    def record_count(self) -> int:
        return 0 if self.head is None else self.head.header.index + 1

    def add_entries(self, entries: Iterable[Entry], prune_index: int) -> "RetainedEntries":
        """Return the snapshot after `entries`, which may be far more than memory holds."""
        prune_index = max(prune_index, self.prune_index)
        head, others, added_validations = self.head, list(self.others.values()), {}
        for entry in entries:
            head = entry
            if entry.header.kind == "validation":
                added_validations[entry.header.index] = entry
            else:
                others.append(entry)
            if entry.header.index < prune_index and entry.header.index % _BATCH_ENTRY_COUNT == 0:
                others = list(_select_retained(others, prune_index).values())
        validations, digests = self.validations, self.validation_digests
        if added_validations:
            validations = validations | added_validations
            digests = digests.union(find_retained_digests([*added_validations.values()], 0))
        return RetainedEntries(
            head, prune_index, validations, digests, _select_retained(others, prune_index)
        )

    def find_entry(self, index: int) -> Entry | None:
        return self.others.get(index) or self.validations.get(index)

    def list_entries(self) -> list[Entry]:
        return [entry for _, entry in sorted((self.others | self.validations).items())]

    def get_validation_digests(self, stop_index: int) -> set[bytes]:
        """Return the payload digests of the validations before `stop_index`."""
        return {
            entry.header.payload_digests["released"]
            for index, entry in self.validations.items()
            if index < stop_index
        }

    def get_digests(self) -> frozenset[bytes]:
        others = list(self.others.values())
        return self.validation_digests.union(find_retained_digests(others, self.prune_index))


def _select_retained(entries: list[Entry], prune_index: int) -> dict[int, Entry]:
    retained = list(find_retained_payloads(entries, prune_index))
    return {entry.header.index: entry for entry, _ in reversed(retained)}
