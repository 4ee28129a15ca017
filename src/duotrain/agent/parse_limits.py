"""Bounds the parsing of a submitted job. `tomllib` is quadratic in the parts of a dotted key."""

import contextlib
import resource
import signal
import tomllib
from typing import NoReturn

import psutil

MAX_PARSE_CPU_SECONDS = 3.0
MAX_PARSE_BYTES = 2**28


def exceeds_parse_limits(job_text: str) -> bool:
    """Call only in the main thread of a child process, because the limits are process-wide."""

    def raise_timeout(*_: object) -> NoReturn:
        raise TimeoutError

    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_AS)
    limit = psutil.Process().memory_info().vms + MAX_PARSE_BYTES
    if soft_limit == resource.RLIM_INFINITY or limit < soft_limit:
        resource.setrlimit(resource.RLIMIT_AS, (limit, hard_limit))
    signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, MAX_PARSE_CPU_SECONDS)
    try:
        with contextlib.suppress(ValueError, RecursionError):  # `parse_job` explains these.
            tomllib.loads(job_text)
    except (MemoryError, TimeoutError):
        return True
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        resource.setrlimit(resource.RLIMIT_AS, (soft_limit, hard_limit))
    return False
