"""Synthetic banks: uneven sizes, shifted features, heavy tails and rare fraud.

Each row has standard normal latent values, moved and scaled per bank. Fraud follows one of three
patterns in them, the same in every bank. The columns show the latent values in different units,
every fourth one through a heavy-tailed function. Those functions come from `exact_math`, because
NumPy selects its own by instruction set.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from duotrain.config.arguments import convert_to_integer
from duotrain.config.job_file import parse_job
from duotrain.data.synthetic.profiles import CHANNELS, PROFILES, Profile, format_job
from duotrain.errors import ConfigError, StorageError
from duotrain.ring import exact_math
from duotrain.ring.keyed import derive_key
from duotrain.ring.types import Floats, Words
from duotrain.storage.atomic_file import PUBLIC_MODE, create_directory, open_replacement
from duotrain.system.resources import get_core_count

MAX_SILO_COUNT = 10_000
MAX_ROW_COUNT = 10**10

# It is in the job's text, so that a run's data is never replaced by another version's rows.
_DATA_VERSION = 2
_CHUNK_ROW_COUNT = 2**16
_MAX_THREAD_COUNT = 8
_CAUSE_COUNT = 11
_CALIBRATION_ROW_COUNT = 2**19
_MERCHANT_COUNT = 50_000
_COUNTRY_COUNT = 200
_NULL_RATE = 0.05
# Keeps the standardized value of a heavy-tailed column below 200.
_LATENT_LIMIT = 5.5

_Singles = NDArray[np.float32]


def write_synthetic(
    directory: Path,
    silo_count: int,
    row_count: int,
    *,
    profile: str = "benchmark",
    seed: int = 7,
    fraud_rate: float | None = None,
    steps: int | None = None,
) -> None:
    """Write `directory/job.toml` and `directory/data/bank-NN.parquet`, largest bank first.

    The directory may hold an earlier job or data only if the same arguments wrote them.
    """
    if profile not in PROFILES:
        raise ConfigError(f"profile {profile!r} is unknown; use one of {', '.join(PROFILES)}")
    settings = PROFILES[profile]
    fraud_rate = settings.fraud_rate if fraud_rate is None else fraud_rate
    if not 1e-5 <= fraud_rate <= 0.5:
        raise ConfigError(f"the fraud rate is {fraud_rate}; use a value from 0.00001 to 0.5")
    silo_count = convert_to_integer("silo_count", silo_count)
    row_count = convert_to_integer("row_count", row_count)
    row_counts = divide_rows(silo_count, row_count)
    job_text = (
        f"# Synthetic data, version {_DATA_VERSION}: {silo_count} silos, {row_count} rows, "
        f"fraud rate {fraud_rate}.\n"
        + format_job(profile, settings, seed, settings.steps if steps is None else steps)
    )
    parse_job(job_text, "synthetic job")
    population = _Population(settings, seed, row_counts, fraud_rate)
    digit_count = max(2, len(str(silo_count - 1)))
    paths = [directory / "data" / f"bank-{i:0{digit_count}}.parquet" for i in range(silo_count)]
    try:
        _write_job(directory, job_text)
        with ThreadPoolExecutor(min(_MAX_THREAD_COUNT, get_core_count())) as pool:
            list(pool.map(population.write_bank, range(silo_count), paths))
    except OSError as error:
        raise StorageError(
            f"{directory}: cannot write the synthetic data ({error.strerror or error}); "
            "free disk space or choose a writable directory"
        ) from error


def divide_rows(silo_count: int, row_count: int) -> Words:
    """Return sizes that sum to `row_count`: one row each, and the rest in proportion to 1/rank."""
    if not 1 <= silo_count <= MAX_SILO_COUNT:
        raise ConfigError(f"the silo count is {silo_count}; use 1 to {MAX_SILO_COUNT}")
    if not silo_count <= row_count <= MAX_ROW_COUNT:
        raise ConfigError(
            f"the row count is {row_count}; use {silo_count} (one per silo) to {MAX_ROW_COUNT}"
        )
    shares = 1 / np.arange(1, silo_count + 1)
    sizes: Words = 1 + (shares / shares.sum() * (row_count - silo_count)).astype(np.int64)
    sizes[: row_count - sizes.sum()] += 1
    return sizes


def _write_job(directory: Path, job_text: str) -> None:
    job_path, data_directory = directory / "job.toml", directory / "data"
    if job_path.exists():
        is_occupied = job_path.read_bytes() != job_text.encode()
    else:
        is_occupied = data_directory.exists() and any(data_directory.iterdir())
    if is_occupied:
        raise ConfigError(
            f"{directory} already holds another job.toml or other data; "
            "choose a new directory or remove them"
        )
    create_directory(data_directory)
    with open_replacement(job_path, mode=PUBLIC_MODE) as file:
        file.write(job_text.encode())


class _Population:
    """The distribution of every bank. Arrays are [column, row]."""

    def __init__(self, profile: Profile, seed: int, row_counts: Words, fraud_rate: float) -> None:
        self._profile = profile
        self._seed = seed
        self._row_counts = row_counts
        generator = self._create_generator("population")
        shape = (profile.numeric_count, len(row_counts))
        self._shifts = generator.normal(0, 0.35, shape).astype(np.float32)
        self._scales = generator.uniform(0.85, 1.15, shape).astype(np.float32)
        self._units = _compute_power(10, generator.uniform(-1, 3, (shape[0], 1))).astype(np.float32)
        self._merchant_risks = generator.normal(0, 0.4, _MERCHANT_COUNT).astype(np.float32)
        bank_indexes = generator.choice(
            len(row_counts), _CALIBRATION_ROW_COUNT, p=row_counts / row_counts.sum()
        )
        latent = self._draw_latent(generator, _CAUSE_COUNT, bank_indexes, len(bank_indexes))
        risks, _ = self._draw_risks(generator, latent)
        self._risk_threshold = np.quantile(risks, 1 - fraud_rate)

    def write_bank(self, bank_index: int, path: Path) -> None:
        """Write under a hidden name first, so that an interruption leaves no partial silo."""
        generator = self._create_generator("bank", bank_index)
        row_count = int(self._row_counts[bank_index])
        first_table = self._draw_table(generator, bank_index, min(row_count, _CHUNK_ROW_COUNT))
        with (
            open_replacement(path, mode=PUBLIC_MODE) as file,
            pq.ParquetWriter(
                file,
                first_table.schema,
                compression="none",
                use_dictionary=["is_fraud", "country", "channel"],
                write_statistics=False,
            ) as writer,
        ):
            writer.write_table(first_table)
            for start in range(_CHUNK_ROW_COUNT, row_count, _CHUNK_ROW_COUNT):
                chunk_size = min(row_count - start, _CHUNK_ROW_COUNT)
                writer.write_table(self._draw_table(generator, bank_index, chunk_size))

    def _create_generator(self, *labels: str | int) -> np.random.Generator:
        return np.random.default_rng(derive_key(self._seed, "synthetic", *labels))

    def _draw_latent(
        self, generator: np.random.Generator, width: int, bank_indexes: Words, row_count: int
    ) -> _Singles:
        latent = generator.standard_normal((width, row_count), dtype=np.float32)
        latent *= self._scales[:width, bank_indexes]
        latent += self._shifts[:width, bank_indexes]
        return np.clip(latent, -_LATENT_LIMIT, _LATENT_LIMIT, out=latent)

    def _draw_risks(self, generator: np.random.Generator, z: _Singles) -> tuple[_Singles, Words]:
        """Return each row's risk and merchant. The risk is a linear trend plus a pattern."""
        patterns = (
            np.abs(z[0] + z[1]) * 0.65,
            np.minimum(z[2], -z[4]) + 0.4 * z[3] + 0.8,
            np.minimum(-z[2], z[5]) + 0.4 * z[7] + 0.8,
        )
        trend = 0.35 * (z[6] - z[8] + z[9] - z[10])
        risks = trend + np.maximum.reduce(patterns) + generator.logistic(0, 0.1, z.shape[1])
        merchants = _draw_skewed(generator, _MERCHANT_COUNT, z.shape[1])
        if self._profile.has_raw_columns:
            risks += self._merchant_risks[merchants]
        return risks, merchants

    def _draw_table(self, generator: np.random.Generator, bank_index: int, size: int) -> pa.Table:
        profile = self._profile
        values = self._draw_latent(generator, profile.numeric_count, np.array([bank_index]), size)
        risks, merchants = self._draw_risks(generator, values)
        for column in values[3::8]:
            column[:] = exact_math.exp(column * 0.9)
        for column in values[7::8]:
            powers = exact_math.exp(column)
            column[:] = (powers - 1 / powers) / 2  # The hyperbolic sine.
        values *= self._units
        columns = dict(zip(profile.numeric_names, values, strict=True))
        if profile.has_raw_columns:
            for name in profile.numeric_names[1::4]:
                columns[name] = pa.array(columns[name], mask=generator.random(size) < _NULL_RATE)
            countries = (
                _draw_skewed(generator, _COUNTRY_COUNT, size) + bank_index
            ) % _COUNTRY_COUNT
            columns |= {
                "amount": generator.lognormal(3.5, 2.0, size).round(2).astype(np.float32),
                "merchant": merchants,
                "country": pa.array(f"C{code:03}" for code in range(_COUNTRY_COUNT)).take(
                    countries
                ),
                "channel": pa.array(CHANNELS).take(_draw_skewed(generator, len(CHANNELS), size)),
            }
        return pa.table({**columns, "is_fraud": (risks > self._risk_threshold).astype(np.int8)})


def _compute_power(base: int, exponents: Floats) -> Floats:
    return exact_math.exp(exact_math.log(base) * exponents)


def _draw_skewed(generator: np.random.Generator, value_count: int, size: int) -> Words:
    """Return values in range(value_count) whose frequency is close to 1/rank."""
    ranks: Words = _compute_power(value_count + 1, generator.random(size)).astype(np.int64)
    return np.minimum(ranks, value_count) - 1
