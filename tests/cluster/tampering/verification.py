"""The verification run of a cluster that has trained."""

import contextlib
from collections.abc import Iterator, Mapping

from cluster.tampering.node import Interceptor
from cluster.tampering.runner import Cluster
from duotrain.commit.record import SERVER_NAMES
from duotrain.verification.result import VERIFY_OPTION, read_result
from support.evidence_harness import audit_through_files


class VerificationCluster(Cluster):
    def start_parties(self, interceptors: Mapping[str, Interceptor] | None = None) -> None:
        self.start_nodes([*SERVER_NAMES, *self.runner.silo_names], interceptors)

    def wait_for_states(self) -> list[str | None]:
        """Return each bank's result, once all have exited or one has refused to take part."""
        names = self.runner.silo_names

        def has_ended() -> bool:
            exited = [name for name in names if self.processes[name].exitcode is not None]
            return exited == names or any(not read_result(self.directory / n) for n in exited)

        self.wait_until(has_ended, "end of the verification")
        return [result and result.state for result in self.list_results()]

    def list_results(self) -> list:
        return [read_result(self.directory / name) for name in self.runner.silo_names]

    def _list_arguments(self, name: str, steps: int | None) -> list[str]:
        return [*super()._list_arguments(name, steps), VERIFY_OPTION]


@contextlib.contextmanager
def open_verification(cluster: Cluster) -> Iterator[VerificationCluster]:
    """`cluster` must be closed. No node runs yet."""
    with contextlib.closing(VerificationCluster(cluster.runner, cluster.directory)) as verification:
        yield verification


def verify_cluster(cluster: Cluster, interceptors=None) -> list[str | None]:
    with open_verification(cluster) as verification:
        verification.start_parties(interceptors)
        return verification.wait_for_states()


def audit_cluster(cluster: Cluster) -> tuple[set[str], bool]:
    """Return the failed checks of all parties' signed evidence, and whether it is verified."""
    names = *SERVER_NAMES, *cluster.runner.silo_names
    arguments = {
        x: [cluster.directory / x, "--identity", cluster.runner.directory / x] for x in names
    }
    result = audit_through_files(arguments, cluster.directory / "consortium.toml")
    return {finding["check"] for finding in result["findings"]}, result["is_verified"]
