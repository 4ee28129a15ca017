"""Equal rows get equal scores at every index of every chunk, so ranking metrics see their tie."""

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from duotrain.config.job_file import load_job
from duotrain.data.rows import Rows
from duotrain.nn.float_model import FloatModel
from support.cluster_harness import write_job
from support.scale_harness import list_layers


@pytest.mark.parametrize("width", [7, 128, 300])
def test_logits_do_not_depend_on_the_index_or_the_row_count(tmp_path, width):
    write_job(
        tmp_path / "job.toml", {"model": {"silo": list_layers(width, width, 1), "server": []}}
    )
    model, generator = FloatModel(load_job(tmp_path / "job.toml")), np.random.default_rng(0)
    weights = generator.normal(size=model.layout.size)
    for features in generator.integers(-(2**17), 2**17, (5, 4)):
        logits = set()
        for count in 1, 2, 7, 191, 192, 193, 511, 512, 1000:
            rows = Rows(np.tile(features, (count, 1)), np.empty((count, 0), int), np.zeros(count))
            with threadpool_limits(1):  # As in every command.
                logits.update(model.compute_logits(weights, rows).ravel().tolist())
        assert len(logits) == 1


def test_logits_of_a_module_do_not_depend_on_the_index_or_the_row_count(tmp_path):
    module = {"type": "torch", "factory": "stored_modules:GatedLinear", "out_features": 67}
    layers = [{"type": "linear", "out_features": 300}, module, *list_layers(1)]
    write_job(tmp_path / "job.toml", {"model": {"silo": layers, "server": []}})
    model, generator = FloatModel(load_job(tmp_path / "job.toml")), np.random.default_rng(0)
    weights = generator.normal(scale=0.1, size=model.layout.size)
    for features in generator.integers(-(2**17), 2**17, (20, 4)):
        logits = set()
        for count in 1, 2, 7, 193:
            rows = Rows(np.tile(features, (count, 1)), np.empty((count, 0), int), np.zeros(count))
            logits.update(model.compute_logits(weights, rows).ravel().tolist())
        assert len(logits) == 1
