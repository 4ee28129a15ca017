"""An event loop with a simulated clock, for tests of a single component."""

import asyncio


class SimulatedLoop(asyncio.BaseEventLoop):
    """Advances its clock instead of sleeping."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector = self

    def time(self):
        return self._now

    def select(self, timeout):
        assert timeout is not None, "every task waits and no timer is set"
        self._now += timeout

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass
