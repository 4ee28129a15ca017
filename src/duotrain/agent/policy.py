"""The policy file: which runs a party accepts, and which of them its agent approves by itself."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from duotrain.agent.statements import DatasetName, SlotCount
from duotrain.config.job_parser import decode_job_text
from duotrain.errors import ConfigError

_Limit = Annotated[int, Meta(ge=1)]


class Dataset(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The values of a silo's --data and --validation, and the columns that a job may name."""

    data: str
    validation: str | None = None
    columns: tuple[str, ...] | None = None


class Policy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """docs/agents.md describes each key."""

    approval: Literal["manual", "automatic"] = "manual"
    submitters: tuple[str, ...] = ()
    allow_gradient_sharing: bool = False
    allow_plaintext: bool = False
    allow_intermediate_validation: bool = False
    modules: tuple[str, ...] = ()
    max_steps: _Limit | None = None
    max_batch_size: _Limit | None = None
    max_private_runs: Annotated[int, Meta(ge=0)] = 20
    max_concurrent_runs: SlotCount = 4
    max_memory_gb: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    max_upload_mbit: Annotated[int, Meta(ge=1, le=10**6)] | None = None
    models: tuple[str, ...] = ()
    datasets: dict[DatasetName, Dataset] = {}

    def __post_init__(self) -> None:
        if self.approval == "automatic" and not self.submitters:
            raise ValueError('approval is "automatic", but submitters is empty; list their names')

    def list_consents(self) -> tuple[str, ...]:
        """Return the options that this bank's silos get, such as --allow-plaintext."""
        names = (name for name in self.__struct_fields__ if name.startswith("allow_"))
        return tuple("--" + name.replace("_", "-") for name in names if getattr(self, name))


def load_policy(path: Path) -> Policy:
    """Read and validate a policy file. A relative path in it starts at the file's directory."""
    try:
        policy = decode_job_text(path.read_text(encoding="utf-8-sig"), Policy, str(path))
    except OSError as error:
        raise ConfigError(f"cannot read the policy file {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: the policy file is not UTF-8; save it as UTF-8") from error

    def resolve_location(location: str) -> str:
        return location if "://" in location else str(path.absolute().parent / location)

    datasets = {
        name: replace(
            dataset,
            data=resolve_location(dataset.data),
            validation=dataset.validation and resolve_location(dataset.validation),
        )
        for name, dataset in policy.datasets.items()
    }
    return replace(policy, datasets=datasets, models=tuple(map(resolve_location, policy.models)))
