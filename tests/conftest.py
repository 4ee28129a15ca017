"""Settings shared by all tests."""

import os

from hypothesis import HealthCheck, settings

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
