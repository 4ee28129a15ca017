"""A bank whose validation keys and scores exceed their buffers, so that they go to its disk."""

import json

import numpy as np
import pyarrow.parquet
import pytest

from duotrain import api
from duotrain.nn.metrics.exact_ranking import BUFFER_SCORE_COUNT
from duotrain.storage.word_spool import BLOCK_WORD_COUNT
from support.cluster_harness import create_table, create_workspace, write_silos
from support.ranking_oracle import check_ranking_tolerance, compute_ranking_metrics
from support.scale_harness import list_layers

pytestmark = pytest.mark.cluster


def test_validation_beyond_the_buffers_has_the_exact_metrics(tmp_path):
    job = {
        "model": {"silo": list_layers(1), "server": []},
        "training": {"steps": 3, "batch_size": 600},  # bank-000 has two routes.
        "validation": {"incumbent_score": "f0"},
    }
    workspace = create_workspace(tmp_path, (900, 100), job)
    table = create_table(max(BUFFER_SCORE_COUNT, BLOCK_WORD_COUNT) + 20_000, seed=1)
    write_silos(workspace.data_directory / "validation", table, [len(table)])
    result = workspace.run_cluster(silo_process_count=2)
    assert result["validation"] == workspace.run_reference()["validation"]

    input_path = workspace.data_directory / "validation" / "bank-000.parquet"
    api.predict_file(workspace.run_directory, input_path, tmp_path / "scores.parquet")
    scores = pyarrow.parquet.read_table(tmp_path / "scores.parquet")["score"].to_numpy()
    labels = table["is_fraud"].to_numpy()
    check_ranking_tolerance(result["validation"], scores[:, None], labels)
    metrics = json.loads((workspace.run_directory / "bank-metrics.json").read_text())
    columns = {"model": scores, "model_on_incumbent_rows": scores, "incumbent": table["f0"]}
    for key, column in columns.items():
        own = metrics["banks"]["bank-000"][key]
        expected = compute_ranking_metrics(np.array(column)[:, None], labels)
        assert {name: own[name] for name in expected} == pytest.approx(expected, rel=1e-9)
