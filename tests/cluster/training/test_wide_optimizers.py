"""Jobs whose update needs several words per value train on a cluster."""

import pytest

from duotrain.config.job_file import load_job
from duotrain.nn.optimizers.sgd import WideSgd
from duotrain.nn.optimizers.wide_adam import WideAdam
from duotrain.training.model import SplitModel
from support.cluster_harness import create_workspace

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(
    ("optimizer", "rule_type"),
    [({"type": "sgd", "lr": 0.05, "momentum": 0.9}, WideSgd), ({"type": "adamw"}, WideAdam)],
)
def test_cluster_equals_the_reference(tmp_path, optimizer, rule_type):
    """This gradient_scale also makes the silos dither their rows' gradients."""
    job = {"training": {"optimizer": optimizer}, "precision": {"gradient_scale": 64}}
    workspace = create_workspace(tmp_path, (200, 40), job)
    model = SplitModel(load_job(workspace.job_path))
    assert isinstance(model.server.optimizer.fixed_rule, rule_type)
    result = workspace.run_cluster()
    assert result["model_digest"] == workspace.run_reference()["model_digest"]
