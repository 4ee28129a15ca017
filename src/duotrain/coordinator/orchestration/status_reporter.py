"""Tells every party whom the orchestrator waits for, and why."""

import asyncio
from collections.abc import Callable

from duotrain.coordinator.attempt import ServerContext
from duotrain.coordinator.attempt_failures import AttemptFailures
from duotrain.coordinator.orchestration.pipeline import Pipeline, Planners
from duotrain.monitoring.wait_report import WaitFilter, WaitForwarder
from duotrain.protocol import messages
from duotrain.runtime.links import ExclusiveLink

STATUS_INTERVAL_SECONDS = 0.1
MAX_STATUS_MESSAGES_PER_SECOND = 2000


class StatusReporter:
    def __init__(
        self,
        context: ServerContext,
        planners: Planners,
        get_pipeline: Callable[[], Pipeline],
        peer_link: ExclusiveLink,
        failures: AttemptFailures,
    ) -> None:
        self.undeferrable_names: list[str] = []
        """The late silos of a plan that was just refused."""
        self._context = context
        self._waits = planners.schedule.waits
        self._membership = planners.membership
        self._stragglers = planners.stragglers
        self._get_pipeline = get_pipeline
        self._peer_link = peer_link
        self._failures = failures

    async def run(self) -> None:
        """Name who is awaited, in the status of both coordinators and of every silo."""
        context = self._context
        wait_filter, forwarder = WaitFilter(), WaitForwarder()
        while True:
            down_names = self._membership.get_down_names()
            down_names += [context.peer.peer_name] * self._peer_link.is_silent
            state, names = wait_filter.choose_names(down_names, self._get_awaited_names())
            cause = self._get_wait_cause(names)
            reason = self._failures.last_reason or "the helper reports restarts of the orchestrator"
            detail = f"attempts keep failing: {reason}" * (cause == "failures")
            context.report_state(state, names, self._stragglers.awaited_seconds, cause, detail)
            if names or cause or forwarder.sent_names:
                connections = [link.connection for link in context.silos.iterate_links()]
                forwarder.send_names(names, [context.peer, *connections], cause)
            rate_limit_seconds = len(forwarder.sent_names) / MAX_STATUS_MESSAGES_PER_SECOND
            await asyncio.sleep(max(STATUS_INTERVAL_SECONDS, rate_limit_seconds))

    def _get_awaited_names(self) -> list[str]:
        context, pipeline = self._context, self._get_pipeline()
        unseen_names = context.silos.get_unseen_names() + self._waits.missing_at_helper
        if names := self._membership.get_unlinked_names() + unseen_names:
            return names
        if self._waits.get_overdue_names is not None:
            return self._waits.get_overdue_names()
        if pipeline.attempts and (attempt := pipeline.attempts[0]).plan is None:
            return self._stragglers.get_absent_names(attempt.kind, attempt.position)
        if self._failures.has_recovered(pipeline.get_running_seconds()):
            return self._stragglers.get_late_names()
        return list(self._stragglers.awaited_seconds) or self.undeferrable_names

    def _get_wait_cause(self, names: list[str]) -> messages.WaitCause:
        if self._context.peer.peer_name in self._waits.missing_at_helper:
            return "approval"
        pipeline = self._get_pipeline()
        is_failing = self._failures.is_repeating(pipeline.get_running_seconds())
        if is_failing or self._waits.helper_cause == "failures":
            return "failures"
        is_validating = pipeline.attempts and pipeline.attempts[0].kind == "validation"
        return "validation" if is_validating and not names else ""
