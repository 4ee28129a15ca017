"""The settings that every node takes from its command line."""

import math
from dataclasses import dataclass, replace
from pathlib import Path

from duotrain.config.consortium import Address, Consortium
from duotrain.config.job import Job
from duotrain.config.run_rules import RunRules
from duotrain.net.endpoint import Endpoint
from duotrain.net.identities.identity import Identity
from duotrain.training.model import SplitModel
from duotrain.training.placement.topology import has_many_silos, prefers_large_parts

CACHE_DIRECTORY_NAME = "cache"
"""The subdirectory of a silo's state directory that holds its scanned and prepared rows."""

DEFAULT_LINGER_SECONDS = 10.0
DEFAULT_REJOIN_TIMEOUT_SECONDS = 60.0
DEFAULT_ABSENCE_TIMEOUT_SECONDS = 10.0


@dataclass(frozen=True)
class NodeOptions:
    """Settings of one coordinator, worker or silo process."""

    job: Job
    consortium: Consortium
    identity: Identity
    state_directory: Path
    bind: Address | None = None
    """The address to listen on. None means the address in the consortium file."""
    stop_step: int | None = None
    """The step after which the orchestrator releases the model, or at which the helper approves
    that. None means the job's last step."""
    metrics_address: Address | None = None
    """The address of the metrics and health endpoint. None disables the endpoint."""
    linger_seconds: float = DEFAULT_LINGER_SECONDS
    """How long a node that knows that its run has ended waits for other nodes without progress."""
    endpoint_type: type[Endpoint] = Endpoint
    """The node's only access to the network. The simulation substitutes it."""
    rejoin_timeout_seconds: float = DEFAULT_REJOIN_TIMEOUT_SECONDS
    """How long a coordinator waits after the end for a node that is known not to have finished."""
    absence_timeout_seconds: float = DEFAULT_ABSENCE_TIMEOUT_SECONDS
    """How long an orchestrator that starts at its stop_step waits for a further silo."""
    allows_gradient_sharing: bool = False
    """Whether this silo accepts that other banks receive gradients or intermediate models."""
    allows_intermediate_validation: bool = False
    """Whether this silo accepts metrics before the end of a private job."""
    max_upload_mbit: float = math.inf
    """The most Mbit/s of bulk data that all processes of this silo send together."""
    consortium_path: Path | None = None
    replica_index: int = 0
    """Which of its server's coordinators this is."""

    def replace_setup_version(self, setup_version: int) -> "NodeOptions":
        """For a server's nodes, which read neither cells nor the warm-start file."""
        return replace(self, job=self.job.replace_rules(RunRules(setup_version)))

    def create_model(self) -> SplitModel:
        return SplitModel(
            self.job,
            len(self.consortium.helper.workers),
            has_large_parts=prefers_large_parts(self.consortium),
            has_many_silos=has_many_silos(self.consortium),
        )
