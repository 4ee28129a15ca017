"""The columns and the job of each synthetic profile."""

import json
import textwrap
from dataclasses import dataclass, replace

# One epoch of 60 million rows at a batch size of 4,096.
_BENCHMARK_STEP_COUNT = 14649

CHANNELS = ("pos", "web", "atm", "app")


@dataclass(frozen=True, slots=True)
class Profile:
    """`has_raw_columns` adds an amount that needs log1p, nulls and categorical columns."""

    numeric_count: int
    silo_widths: tuple[int, ...]
    server_widths: tuple[int, ...]
    optimizer: str = '{ type = "sgd", lr = 0.05, momentum = 0.9 }'
    batch_size: int = 4096
    steps: int = _BENCHMARK_STEP_COUNT
    fraud_rate: float = 0.002
    pos_weight: float = 1.0
    validation_fraction: float = 0.0
    has_raw_columns: bool = False
    merchant_bucket_count: int = 12288
    has_sparse_merchants: bool = False
    max_grad_norm: float | None = None
    bin_count: int = 0

    @property
    def numeric_names(self) -> list[str]:
        names = [f"f{index:02}" for index in range(self.numeric_count)]
        return [*names[:-1], "amount"] if self.has_raw_columns else names


PROFILES = {
    "benchmark": Profile(64, (256, 512), (128,)),
    "many-silos": Profile(16, (32,), (16,)),
    "demo": Profile(
        16,
        (64, 32),
        (16,),
        optimizer='{ type = "sgd", lr = 0.1, momentum = 0.9 }',
        batch_size=1024,
        steps=300,
        fraud_rate=0.02,
        pos_weight=4.0,
        validation_fraction=0.2,
    ),
    "fraud-team": Profile(
        64, (256, 512), (128,), optimizer='{ type = "adam", lr = 0.001 }', has_raw_columns=True
    ),
    "private": Profile(
        64, (), (128,), optimizer='{ type = "adam", lr = 0.001 }', fraud_rate=0.003, bin_count=7
    ),
}
PROFILES["wide"] = replace(PROFILES["fraud-team"], merchant_bucket_count=125_000, max_grad_norm=1.0)
PROFILES["large-table"] = replace(
    PROFILES["fraud-team"], merchant_bucket_count=1_000_000, has_sparse_merchants=True
)


def _format_raw_columns(profile: Profile) -> str:
    sparse = ", sparse = true" if profile.has_sparse_merchants else ""
    return f"""\
log1p = ["amount"]

[data.categorical]
merchant = {{ buckets = {profile.merchant_bucket_count}, embedding_dim = 8{sparse} }}
country = {{ buckets = 512, embedding_dim = 4 }}
channel = {{ values = {json.dumps(CHANNELS)} }}
"""


def format_job(name: str, profile: Profile, seed: int, steps: int) -> str:
    """Return the text of the profile's job file."""
    numeric = textwrap.fill(
        ", ".join(map(json.dumps, profile.numeric_names)), 96, subsequent_indent="  "
    )
    clipping = "" if profile.max_grad_norm is None else f"max_grad_norm = {profile.max_grad_norm}\n"
    bins = f"bins = {profile.bin_count}\n" if profile.bin_count else ""
    return f"""\
name = "{name}"
seed = {seed}

[data]
label = "is_fraud"
numeric = [
  {numeric},
]
{bins}validation_fraction = {profile.validation_fraction}
{_format_raw_columns(profile) if profile.has_raw_columns else ""}
[model]
silo = [
{_format_hidden_layers(profile.silo_widths)}]
server = [
{_format_hidden_layers(profile.server_widths)}  {{ type = "linear", out_features = 1 }},
]
loss = {{ type = "bce", pos_weight = {profile.pos_weight} }}

[training]
batch_size = {profile.batch_size}
steps = {steps}
optimizer = {profile.optimizer}
{clipping}straggler_policy = "wait"
"""


def _format_hidden_layers(widths: tuple[int, ...]) -> str:
    return "".join(
        f'  {{ type = "linear", out_features = {width} }}, {{ type = "relu" }},\n'
        for width in widths
    )
