"""Compares the two servers' session configurations with each other and with a silo's inputs."""

from collections.abc import Sequence

from duotrain.errors import ConfigError
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import SessionConfig
from duotrain.silo.executor.messages import ExecutorSettings


def check_session_configs(
    configs: Sequence[SessionConfig],
    settings: ExecutorSettings,
    row_count: int,
    pinned_sizes: Sequence[int] | None,
) -> None:
    """Routes and row indexes follow from these values, so all parties must agree on them.

    pinned_sizes has the table sizes with which this process has applied a record.
    """
    own_counts = len(settings.consortium.silos), len(settings.consortium.helper.workers)
    for config in configs:
        if own_counts != (len(config.table_sizes), config.worker_count):
            raise ConfigError(
                f"the consortium file lists {own_counts[0]} silos and {own_counts[1]} workers per "
                f"server, but a server's lists {len(config.table_sizes)} and "
                f"{config.worker_count}; restart this silo with the current file"
            )
        if pinned_sizes is not None and pinned_sizes != config.table_sizes:
            raise ConfigError(
                "another silo's row count has changed since this silo connected; restart this silo"
            )
    table_sizes = configs[0].table_sizes
    if table_sizes != configs[1].table_sizes or table_sizes[settings.silo_index] != row_count:
        raise ProtocolViolation("the servers' table_sizes differ from each other or this silo's")
