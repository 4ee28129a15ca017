"""The part of the confirmed chain that a server keeps in memory."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from duotrain.commit.chain import Entry, find_retained_digests, find_retained_payloads

_BATCH_ENTRY_COUNT = 1024
_MAX_RECENT_ENTRY_COUNT = 64


@dataclass(frozen=True)
class RetainedEntries:
    """An immutable snapshot of the entries that have a retained payload, by ascending index.

    A commit examines only `others`. Validations are retained forever, and `superseded` has older
    steps and exports, of which only "released" is retained, until `prune_index` passes them.
    `stable_digests` has the digests of both, and stays the same object while neither changes.
    """

    head: Entry | None = None
    prune_index: int = 0
    validations: dict[int, Entry] = field(default_factory=dict)
    superseded: dict[int, Entry] = field(default_factory=dict)
    stable_digests: frozenset[bytes] = frozenset()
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
        recent = _select_retained(others, prune_index)
        added_superseded = _pop_superseded(recent) if len(recent) > _MAX_RECENT_ENTRY_COUNT else {}
        validations, superseded, digests = self.validations, self.superseded, self.stable_digests
        if prune_index > self.prune_index and superseded:
            superseded = {i: entry for i, entry in superseded.items() if i >= prune_index}
            digests = frozenset(_list_released_digests(validations | superseded))
        validations = validations | added_validations if added_validations else validations
        superseded = superseded | added_superseded if added_superseded else superseded
        if added_entries := added_validations | added_superseded:
            digests = digests.union(_list_released_digests(added_entries))
        return RetainedEntries(head, prune_index, validations, superseded, digests, recent)

    def find_entry(self, index: int) -> Entry | None:
        return self.others.get(index) or self.superseded.get(index) or self.validations.get(index)

    def list_entries(self) -> list[Entry]:
        entries = self.others | self.superseded | self.validations
        return [entry for _, entry in sorted(entries.items())]

    def get_validation_digests(self, stop_index: int) -> set[bytes]:
        """Return the payload digests of the validations before `stop_index`."""
        return {
            entry.header.payload_digests["released"]
            for index, entry in self.validations.items()
            if index < stop_index
        }

    def get_recent_digests(self) -> frozenset[bytes]:
        return frozenset(find_retained_digests(list(self.others.values()), self.prune_index))

    def get_digests(self) -> frozenset[bytes]:
        return self.stable_digests | self.get_recent_digests()


def _list_released_digests(entries: dict[int, Entry]) -> list[bytes]:
    return [entry.header.payload_digests["released"] for entry in entries.values()]


def _pop_superseded(entries: dict[int, Entry]) -> dict[int, Entry]:
    """Remove and return the steps and exports that are not the newest of their kind."""
    newest_indexes = {entry.header.kind: index for index, entry in entries.items()}
    return {
        index: entries.pop(index)
        for index, entry in list(entries.items())
        if entry.header.kind in ("step", "export") and index != newest_indexes[entry.header.kind]
    }


def _select_retained(entries: list[Entry], prune_index: int) -> dict[int, Entry]:
    retained = list(find_retained_payloads(entries, prune_index))
    return {entry.header.index: entry for entry, _ in reversed(retained)}
