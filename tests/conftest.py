"""Settings shared by all tests."""

import os
from itertools import chain, repeat

from hypothesis import HealthCheck, settings

# The tests' nodes must not use the proxy of the machine that runs them.
for variable_name in ("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"):
    os.environ.pop(variable_name, None)

# Deadlines and the too_slow check measure wall time, which a loaded machine makes arbitrary.
settings.register_profile(
    "quick",
    max_examples=30,
    derandomize=True,
    deadline=None,
    suppress_health_check=[HealthCheck.too_slow],
)
settings.register_profile(
    "thorough", settings.get_profile("quick"), max_examples=1000, derandomize=False
)
settings.load_profile(os.environ.get("HYPOTHESIS_PROFILE", "quick"))


def pytest_collection_modifyitems(items):
    """Start each test with its own timeout first in one worker's share, so that it ends in time."""
    long_items = [item for item in items if item.get_closest_marker("timeout")]
    items[:] = [item for item in items if not item.get_closest_marker("timeout")]
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    total_count = len(items) + len(long_items)
    # `--dist worksteal` divides the list into consecutive shares, in this way.
    start_indexes = [0]
    for remaining_count in range(worker_count, 1, -1):
        share_size = (total_count - start_indexes[-1]) // remaining_count
        start_indexes.append(start_indexes[-1] + share_size)
    for index, item in zip(chain(start_indexes, repeat(total_count)), long_items, strict=False):
        items.insert(index, item)
