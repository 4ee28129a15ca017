"""Refuses a limit on open files under which a server would wait forever for some silos."""

import resource

from duotrain.config.consortium import Consortium
from duotrain.errors import ConfigError

BASE_FILE_COUNT = 48
"""For the event loop, the logs, the database, payload files and the links between the servers."""


def count_silo_connections(consortium: Consortium, silo_node_count: int) -> int:
    """If either server has a standby, each silo node can also have a role connection."""
    return silo_node_count * (1 + any(server.standby for server in consortium.servers))


def check_file_limit(silo_connection_count: int, worker_count: int) -> str:
    """Describe the limit of a server's process, which raises its own soft limit to the hard one."""
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    needed_count = BASE_FILE_COUNT + silo_connection_count + 3 * worker_count
    if limit == resource.RLIM_INFINITY:
        return "no limit on open files"
    text = f"the limit on open files is {limit:,}, and a server's process needs {needed_count:,}"
    if limit < needed_count:
        raise ConfigError(
            f"{text}; raise the hard limit (ulimit -Hn, or LimitNOFILE in systemd) to "
            f"{2 * needed_count:,} or more"
        ).mark_transient()
    return text
