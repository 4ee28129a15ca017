"""Compares the silos' warm-start files, which the job hash omits, by their keyed digests."""

from collections import Counter
from collections.abc import Sequence

from duotrain.coordinator.silos.record_stream import SiloLink
from duotrain.errors import HaltError


class WarmStartTags:
    """The tags of the subscribed replicas. A silo's replicas share a table digest, and so a tag."""

    def __init__(self, silo_names: Sequence[str]) -> None:
        self._silo_names = silo_names
        self._tags: dict[SiloLink, bytes] = {}
        self._committed_tag: tuple[str, bytes] | None = None

    def add_link(self, link: SiloLink, tag: bytes) -> None:
        self._tags[link] = tag

    def remove_link(self, link: SiloLink) -> None:
        self._tags.pop(link, None)

    def get_missing_names(self) -> list[str]:
        present_names = {link.name for link in self._tags}
        return [name for name in self._silo_names if name not in present_names]

    def remove_minority_links(self) -> list[tuple[SiloLink, str]]:
        """Remove the links without the most frequent tag, and return each with the reason.

        Call it when no silo is missing. Name order breaks a tie, so both servers decide alike.
        """
        tags_by_name = {link.name: tag for link, tag in self._tags.items()}
        tags = [tags_by_name[name] for name in self._silo_names]
        expected_tag, silo_count = Counter(tags).most_common(1)[0]
        detail = (
            f"differs from that of {self._silo_names[tags.index(expected_tag)]}, which "
            f"{silo_count} of {len(tags)} banks have; give every bank the same file, and restart "
            "this silo"
        )
        links = [link for link, tag in self._tags.items() if tag != expected_tag]
        for link in links:
            self.remove_link(link)
        return [(link, f"the warm-start file of {link.name} {detail}") for link in links]

    def check_committed_tag(self, link: SiloLink) -> None:
        """The setup record pins each silo's file, so no restart can resolve a difference."""
        self._committed_tag = self._committed_tag or (link.name, self._tags[link])
        other_name, expected_tag = self._committed_tag
        if self._tags[link] != expected_tag:
            raise HaltError(
                f"this run began with different warm-start files at {other_name} and {link.name}; "
                "give every bank the same file, and start a new run"
            )
