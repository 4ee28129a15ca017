"""The parties that the orchestrator lacks, and its waits for silos outside an attempt."""

import functools
from collections.abc import Callable

from duotrain.coordinator.attempt import ServerContext
from duotrain.protocol import messages

SUBSCRIPTION_GRACE_SECONDS = 1.2
REPORT_GRACE_SECONDS = 1.0


class PartyWaits:
    def __init__(self, context: ServerContext) -> None:
        self.absent_names: list[str] = []
        """The silos without which the model is released."""
        self.missing_at_helper: list[str] = []
        self.helper_cause: messages.WaitCause = ""
        self.get_overdue_names: Callable[[], list[str]] | None = None
        self._context = context

    def handle_helper_report(self, report: messages.Waiting, stop_step: int) -> None:
        names, self.helper_cause = report.names, report.cause
        if self._context.peer.peer_name in set(names) - set(self.missing_at_helper):
            reason = f"this early end needs the helper's --steps {stop_step}"
            self._context.monitor.record_event("refusal", reason=reason)
        self.missing_at_helper = names
        self._context.changes.notify()

    def get_names_behind(self, index: int) -> list[str]:
        silos = self._context.silos
        return [
            name
            for name, links in zip(silos.names, silos.links, strict=True)
            if all(link.applied.index < index for link in links) and name not in self.absent_names
        ]

    async def wait_for_subscriptions(self, is_at_stop_step: bool) -> None:
        """A plan treats a silo as late until it subscribes, a round trip after its SessionConfig.

        A silo also needs the helper to answer, so the first subscription starts the timeout. The
        helper accepts no step before it has seen every silo, so an earlier deferral gains nothing.
        """
        silos, changes = self._context.silos, self._context.changes

        def list_unsubscribed_names() -> list[str]:
            return [
                silos.names[index]
                for index, links in enumerate(silos.links)
                if index not in silos.roster.optional_indexes
                and not any(link.is_subscribed for link in links)
            ]

        def may_start_timeout() -> bool:
            is_ending = bool(self.absent_names) or is_at_stop_step
            is_helper_ready = is_ending or set(self.missing_at_helper).isdisjoint(silos.names)
            return is_helper_ready and any(link.is_subscribed for link in silos.iterate_links())

        while True:  # The helper's report of a missing silo may follow the first subscription.
            await self.wait_for_reports(may_start_timeout, list_unsubscribed_names)
            await changes.wait_with_timeout(
                lambda: not (list_unsubscribed_names() and may_start_timeout()),
                SUBSCRIPTION_GRACE_SECONDS,
            )
            if may_start_timeout() or not list_unsubscribed_names():
                return

    async def wait_for_export(self, index: int) -> None:
        get_names = functools.partial(self.get_names_behind, index)
        await self.wait_for_reports(lambda: not get_names(), get_names)

    async def wait_for_reports(
        self, condition: Callable[[], object], get_names: Callable[[], list[str]]
    ) -> None:
        """Wait for silos outside an attempt. One that is merely applying a record is not named."""
        if not await self._context.changes.wait_with_timeout(condition, REPORT_GRACE_SECONDS):
            self.get_overdue_names = get_names
            await self._context.changes.wait_until(condition)
            self.get_overdue_names = None
