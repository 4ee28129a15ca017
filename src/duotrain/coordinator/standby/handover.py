"""When a healthy active coordinator leaves the run to a standby that reaches more parties.

It then closes their link, asks for no votes, and loses a tie in their next link. The link or the
election is the usual one, so no limit here affects safety.
"""

import asyncio
from collections.abc import Set

from duotrain.coordinator.standby.takeover_timer import POLL_SECONDS

HANDOVER_POLL_COUNT = round(5.0 / POLL_SECONDS)
"""A party that starts or stops does so at both coordinators within this many polls."""
ABSTENTION_SECONDS = 3.0
"""If the two have not linked again by then, the active coordinator asks for votes."""


class Handover:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._abstention_end_time = 0.0
        self._poll_count = self._record_count = 0
        self._missing_names: Set[str] = frozenset()

    def record_poll(
        self, own_names: Set[str], standby_names: Set[str], record_count: int
    ) -> list[str]:
        """Return the parties that only the standby reaches, once they cause a handover.

        The standby must reach all of own_names too, so that it does not hand the run back.
        """
        missing_names = standby_names - own_names if own_names < standby_names else frozenset()
        self._missing_names = missing_names & self._missing_names
        if not self._missing_names or record_count != self._record_count:
            self._missing_names, self._poll_count = missing_names, 0
        self._record_count = record_count
        self._poll_count += 1
        if self._poll_count <= HANDOVER_POLL_COUNT:
            return []
        self._poll_count = 0
        self._abstention_end_time = self._get_time() + ABSTENTION_SECONDS
        return sorted(self._missing_names)

    def is_abstaining(self) -> bool:
        return self._get_time() < self._abstention_end_time
