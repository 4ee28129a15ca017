"""Exit statuses, which tell a supervisor whether restarting a node can help."""

EXIT_INTERNAL_ERROR = 1
"""An unexpected exception. A restart may succeed."""

EXIT_FINAL_FAILURE = 2
"""A DuotrainError or a usage error. A restart would fail in the same way."""

ERROR_PREFIX = "error: "
"""The start of the last line that a failed command writes to standard error."""
