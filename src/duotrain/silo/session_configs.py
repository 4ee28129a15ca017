"""Compares the two servers' session configurations with each other and with a silo's inputs."""

from collections.abc import Sequence

from duotrain.errors import ConfigError
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import SessionConfig
from duotrain.silo.executor.messages import ExecutorSettings
from duotrain.training.placement.run_layout import RunLayout
from duotrain.training.silo_rows.silo_data import DataSummary


def get_table_counts(source: SessionConfig | RunLayout) -> tuple[list[int], list[int]]:
    """Return the counts per silo that determine the batches."""
    return source.table_sizes, source.held_out_counts


def check_session_configs(
    configs: Sequence[SessionConfig],
    settings: ExecutorSettings,
    summary: DataSummary,
    pinned_layout: RunLayout | None,
) -> None:
    """Routes and row indexes follow from these values, so all parties must agree on them.

    pinned_layout is the one with which this process has applied a record.
    """
    own_counts = len(settings.consortium.silos), len(settings.consortium.helper.workers)
    for config in configs:
        if own_counts != (len(config.table_sizes), config.worker_count):
            raise ConfigError(
                f"the consortium file lists {own_counts[0]} silos and {own_counts[1]} workers per "
                f"server, but a server's lists {len(config.table_sizes)} and "
                f"{config.worker_count}; restart this silo with the current file"
            )
        if pinned_layout and get_table_counts(pinned_layout) != get_table_counts(config):
            raise ConfigError(
                "another silo's row count has changed since this silo connected; restart this silo"
            )
    sizes, held_out_counts = counts = get_table_counts(configs[0])
    if (
        counts != get_table_counts(configs[1])
        or len(held_out_counts) != len(sizes)
        or sizes[settings.silo_index] != summary.row_count
        or held_out_counts[settings.silo_index] != summary.held_out_count
    ):
        raise ProtocolViolation(
            "the servers' held_out_counts or table_sizes differ from each other or this silo's"
        )
