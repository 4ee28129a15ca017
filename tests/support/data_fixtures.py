"""Small jobs and tables for the tests of the job file and of data loading."""

from pathlib import Path
from typing import Any

import numpy as np
import tomli_w

from duotrain.config.job import Job
from duotrain.config.job_file import parse_job
from duotrain.data.preparation.table import open_table, scan_table
from duotrain.data.rows import Rows
from duotrain.data.statistics import compute_statistics


def create_job(**tables: Any) -> Job:
    """Return a minimal job. Each argument updates the table, or sets the key, of its name."""
    document: dict[str, Any] = {
        "data": {"label": "y", "numeric": ["x"]},
        "model": {"silo": [{"type": "linear", "out_features": 1}]},
        "training": {"batch_size": 8, "steps": 100},
    }
    for name, value in tables.items():
        document[name] = {**document.get(name, {}), **value} if isinstance(value, dict) else value
    return parse_job(tomli_w.dumps(document))


def load_rows(job: Job, path: Path, isolate: bool = False) -> tuple[bytes, Rows]:
    """Return the content digest and all rows of a consortium with this one file."""
    cache_directory = path.parent / "cache"
    summary = scan_table(job, path, cache_directory, isolate=isolate)
    statistics = compute_statistics(job, summary.moments)
    table = open_table(job, path, statistics, cache_directory, isolate=isolate)
    return summary.content_digest, table.get_rows(np.arange(table.row_count))


def assert_rows_equal(actual: Rows, expected: Rows) -> None:
    np.testing.assert_array_equal(actual.numeric, expected.numeric)
    np.testing.assert_array_equal(actual.categories, expected.categories)
    np.testing.assert_array_equal(actual.labels, expected.labels)
