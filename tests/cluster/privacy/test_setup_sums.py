"""What the setup record releases to the silos."""

import numpy as np
import pyarrow as pa
import pytest

from duotrain import api
from duotrain.commit.history import read_history
from duotrain.commit.record import SERVER_NAMES, compute_payload_digest, derive_release_seed
from duotrain.compatibility.row_fingerprints import list_fingerprint_terms
from duotrain.data.preparation.table import scan_table
from duotrain.net.identities.identity import load_identity
from duotrain.protocol.sharing import draw_released_mask
from support.cluster_harness import create_table, create_workspace
from support.fault_injection.runner import start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (200, 100, 100)
JOB = {"training": {"steps": 2}}


def scan_whole_table(directory, job_fields, table):
    """Return the moments and the released fingerprint words of one silo with all rows."""
    central = create_workspace(directory / "central", (len(table),), job_fields, table)
    job, path = api.load_job(central.job_path), central.data_directory / "bank-000.parquet"
    scan = scan_table(job, path, directory / "cache", isolate=False)
    inputs, counts = scan.inputs, {"bank": len(table)}
    terms = list_fingerprint_terms(job, "bank", inputs.row_hash, counts, inputs.unordered_hash)
    # Only the upper 20 of the term's 48 bits are released.
    return scan.moments, np.array([(term + 2**27) >> 28 for term in terms]) << 44


def check_released_words(workspace, expected, fingerprint):
    expected = np.concatenate([expected, fingerprint])
    with start_run(workspace) as run:
        run.finish_and_verify()
    record = read_history(run.get_state_directory("helper")).entries[0].record
    keys = [load_identity(run.get_identity_directory(name)).storage_key for name in SERVER_NAMES]
    seeds = [derive_release_seed(key, record.attempt) for key in keys]
    payload = expected + draw_released_mask(run.job, seeds, len(expected))
    assert record.payload_digests["released"] == compute_payload_digest(payload)


@pytest.mark.parametrize("mode", ["secure", "plaintext"])
def test_released_sums_equal_those_of_one_table(tmp_path, mode):
    table = create_table(sum(ROW_COUNTS))
    offsets = np.repeat([9.0, -3.0, -3.0], ROW_COUNTS)  # Two silos have a negative total.
    table = table.set_column(1, "f0", pa.array(table["f0"].to_numpy() + offsets))
    workspace = create_workspace(tmp_path, ROW_COUNTS, JOB | {"mode": mode}, table)
    check_released_words(workspace, *scan_whole_table(tmp_path, JOB, table))


@pytest.mark.parametrize("mode", ["secure", "plaintext"])
def test_released_flags_do_not_depend_on_the_cut(tmp_path, mode):
    table = create_table(sum(ROW_COUNTS))
    table = table.set_column(1, "f0", pa.nulls(len(table), pa.float64()))
    job = JOB | {"mode": mode, "data": {"standardize": False, "validation_fraction": 0.1}}
    expected = np.array([len(table), 1, 0, 1, 1])
    _, fingerprint = scan_whole_table(tmp_path, job, table)
    check_released_words(create_workspace(tmp_path, ROW_COUNTS, job, table), expected, fingerprint)


def test_warm_start_releases_only_the_row_count_and_the_fingerprint(tmp_path):
    source = create_workspace(tmp_path / "source", ROW_COUNTS, JOB)
    api.train_reference(source.job_path, source.data_directory, tmp_path / "model")
    job = JOB | {"model": {"warm_start": str(tmp_path / "model" / "model.safetensors")}}
    table = create_table(sum(ROW_COUNTS))
    _, fingerprint = scan_whole_table(tmp_path, job, table)
    workspace = create_workspace(tmp_path, ROW_COUNTS, job, table)
    check_released_words(workspace, [len(table)], fingerprint)
