"""A silo's data files after their scan, and the digest that binds them to the run."""

from duotrain.compatibility.positional_split import list_holdout_warnings
from duotrain.runtime.options import NodeOptions
from duotrain.silo.executor.group import ExecutorGroup
from duotrain.silo.executor.messages import (
    OpenTables,
)
from duotrain.silo.follower import SiloFollower
from duotrain.silo.state_files.profile_log import ProfileLog
from duotrain.silo.state_files.table_digest import TableDigestFile, compute_table_digest
from duotrain.system.concurrency import (
    run_in_daemon_thread,
)
from duotrain.training.continued_runs.continuation import list_roster_warnings
from duotrain.training.silo_rows.silo_data import DataSummary, SiloData


class SiloInputs:
    def __init__(
        self,
        options: NodeOptions,
        data: SiloData,
        summary: DataSummary,
        table_digest: bytes,
        profile_log: ProfileLog,
    ) -> None:
        self.data = data
        self.summary = summary
        self.table_digest = table_digest
        self.digest_file = TableDigestFile(options.state_directory, table_digest)
        self.has_open_tables = False
        self._options = options
        self._profile_log = profile_log

    async def open_tables(self, follower: SiloFollower, executors: ExecutorGroup) -> None:
        """Prepare the features from the statistics of the setup, which follower has applied."""
        statistics = follower.state.statistics
        warnings = list_holdout_warnings(follower.state.split, self._options.identity.name)
        names = [silo.name for silo in self._options.consortium.silos]
        warnings += list_roster_warnings(self._options.job, follower.state.origin, names)
        await self._profile_log.publish_comparison(
            statistics, follower.setup_sum, follower.heads.setup_hash, warnings
        )
        await run_in_daemon_thread(lambda: self.data.open_tables(statistics))
        mean, std = statistics.mean.tolist(), statistics.std.tolist()
        columns = statistics.untrained_columns, statistics.activated_columns
        executors.broadcast(OpenTables(mean, std, self.data.file_digests, *columns))
        self.has_open_tables = True


async def scan_inputs(options: NodeOptions, data: SiloData, warm_start_digest: bytes) -> SiloInputs:
    """Scan the data files, read any incumbent scores from them, and publish their profile."""
    summary = await run_in_daemon_thread(data.scan_files)
    if options.job.validation.incumbent_score:
        await run_in_daemon_thread(lambda: data.read_incumbent_scores(options.identity.name))
    storage_key = options.identity.storage_key
    table_digest = compute_table_digest(storage_key, summary.content_digest, warm_start_digest)
    profile_log = ProfileLog(options.job, options.state_directory, summary, table_digest)
    await profile_log.publish_profile()
    return SiloInputs(options, data, summary, table_digest, profile_log)
