"""A range error names the cause, its remedy, and what the remedy means for the run."""

import pytest

from duotrain.errors import DuotrainError, RangeError
from support.cluster_harness import create_workspace
from support.scale_harness import list_layers


def create_diverging_workspace(directory, server_widths, learning_rate):
    job = {
        "model": {
            "silo": [*list_layers(32), {"type": "relu"}],
            "server": list_layers(*server_widths),
            "loss": {"type": "bce", "pos_weight": 1000.0},
        },
        "training": {"batch_size": 256, "optimizer": {"type": "sgd", "lr": learning_rate}},
    }
    return create_workspace(directory, (600, 400), job)


def test_range_error_says_that_its_remedy_needs_a_new_run(tmp_path):
    with pytest.raises(RangeError, match=r"a changed job needs a new run.* with --steps 1"):
        create_diverging_workspace(tmp_path, (16, 1), 2.0).run_reference()


@pytest.mark.cluster
@pytest.mark.parametrize(("server_widths", "learning_rate"), [((16, 1), 3.0), ((4, 4, 1), 4.3)])
def test_cluster_names_the_server_weights_as_the_reference_does(
    tmp_path, server_widths, learning_rate
):
    workspace = create_diverging_workspace(tmp_path, server_widths, learning_rate)
    for train in workspace.run_reference, workspace.run_cluster:
        with pytest.raises(DuotrainError, match=r"weights of server\.0 .* precision\.weight_limit"):
            train()


@pytest.mark.cluster
@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="a bank sees two fused layers as one"
)
def test_cluster_names_only_the_fused_layer_that_exceeds_its_limit(tmp_path):
    """Not strict, because the servers' check names one layer if it finishes first."""
    with pytest.raises(DuotrainError) as failure:
        create_diverging_workspace(tmp_path, (16, 1), 3.0).run_cluster()
    assert "the weights of server.0 exceed" in str(failure.value)
