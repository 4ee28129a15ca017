"""Each feature of the job file gives the reference's digest and metrics on a real cluster."""

import json
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from duotrain import api
from duotrain.commit.history import read_history
from duotrain.errors import ConfigError, DuotrainError, RangeError
from duotrain.model_file import read_model
from support.cluster_harness import create_table, create_workspace, write_job, write_silos
from support.fault_injection.runner import create_run, start_run

pytestmark = pytest.mark.cluster

ROW_COUNTS = (400, 150, 49, 1)
RELU = {"type": "relu"}
ONE_HOT = {"channel": {"values": ["pos", "web"]}, "merchant": {"buckets": 8}}
EMBEDDED = {
    "channel": {"values": ["pos", "web"], "embedding_dim": 2},
    "merchant": {"buckets": 64, "embedding_dim": 4},
}


def create_linear(out_features, bias=True):
    return {"type": "linear", "out_features": out_features, "bias": bias}


def create_feature_table(row_count, seed=0):
    """Return SMALL_JOB's columns with nulls, and labels for 3 classes and for a regression."""
    table, generator = create_table(row_count, seed), np.random.default_rng(seed)
    columns = {name: table[name].to_numpy() for name in table.column_names}
    columns["segment"] = np.digitize(columns["f1"], [-0.5, 0.8])
    columns["target"] = 2 * columns["f0"] - columns["f2"]
    for name in ("f2", "amount", "merchant", "channel"):
        columns[name] = pa.array(columns[name], mask=generator.random(row_count) < 0.1)
    return pa.table(columns)


def create_feature_workspace(directory, job):
    return create_workspace(directory, ROW_COUNTS, job, create_feature_table(sum(ROW_COUNTS)))


JOBS = {
    "embeddings_adam_cosine_dropout_layer_norm": {
        "data": {"categorical": EMBEDDED, "validation_fraction": 0.2},
        "model": {
            "silo": [create_linear(8), {"type": "layer_norm"}, RELU, {"type": "dropout", "p": 0.3}],
            "loss": {"type": "bce", "pos_weight": 50},
        },
        "training": {
            "optimizer": {"type": "adam", "lr": 0.01, "weight_decay": 0.01},
            "schedule": {"type": "cosine", "warmup_steps": 3, "end_factor": 0.1},
        },
    },
    "one_hot_adamw_clipping_focal": {
        "data": {"categorical": ONE_HOT},
        "model": {"loss": {"type": "focal"}},
        "training": {"optimizer": {"type": "adamw", "lr": 0.01}, "max_grad_norm": 0.02},
    },
    "nesterov_weight_decay_linear_schedule_clipping_cross_entropy": {
        "data": {"label": "segment", "validation_fraction": 0.2},
        "model": {
            "server": [create_linear(5), RELU, create_linear(3)],
            "loss": {"type": "cross_entropy", "weight": [1, 2, 30]},
        },
        "training": {
            "optimizer": {
                "type": "sgd",
                "lr": 0.05,
                "momentum": 0.8,
                "nesterov": True,
                "weight_decay": 0.01,
            },
            "schedule": {"type": "linear", "warmup_steps": 2},
            "max_grad_norm": 1.0,
        },
    },
    "no_silo_layers_mse_plain_sgd": {
        "data": {"label": "target", "categorical": ONE_HOT, "validation_fraction": 0.2},
        "model": {"silo": [], "loss": {"type": "mse"}},
        "training": {"optimizer": {"type": "sgd", "lr": 0.02}},
    },
    "no_silo_layers_adam_clipping": {
        "model": {"silo": [], "server": [RELU, create_linear(1)]},
        "training": {"optimizer": {"type": "adam", "lr": 0.01}, "max_grad_norm": 0.1},
    },
    "bins_without_silo_layers": {
        "data": {"bins": 5, "categorical": ONE_HOT, "validation_fraction": 0.2},
        "model": {"silo": []},
    },
    "bins_gelu_residual": {
        "data": {"bins": 5, "validation_fraction": 0.2},
        "model": {
            "silo": [
                create_linear(8),
                {"type": "residual", "layers": [{"type": "gelu"}, create_linear(8)]},
            ]
        },
    },
    **{
        f"row_weights_{name}": {
            "data": {"label": label, "weight": "segment", "validation_fraction": 0.2},
            "model": model,
        }
        for name, label, model in (
            ("with_silo_layers", "is_fraud", {}),
            ("bce_on_shares", "is_fraud", {"silo": [], "loss": {"type": "bce", "pos_weight": 3.3}}),
            ("mse_on_shares", "target", {"silo": [], "loss": {"type": "mse"}}),
        )
    },
    "no_server_layers_clipping": {
        "data": {"categorical": EMBEDDED, "validation_fraction": 0.2},
        "model": {"silo": [create_linear(6), RELU, create_linear(1)], "server": []},
        "training": {"optimizer": {"type": "adamw", "lr": 0.01}, "max_grad_norm": 0.1},
    },
    "server_begins_and_ends_with_relu_without_bias": {
        "data": {"label": "target", "validation_fraction": 0.2},
        "model": {
            "silo": [create_linear(8, bias=False)],
            "server": [RELU, create_linear(4, bias=False), create_linear(1, bias=False), RELU],
            "loss": {"type": "mse"},
        },
        "training": {"optimizer": {"type": "sgd", "lr": 0.01, "momentum": 0.5}},
    },
    "server_has_only_relu": {
        "data": {"label": "target", "validation_fraction": 0.2},
        "model": {"silo": [create_linear(1)], "server": [RELU], "loss": {"type": "mse"}},
    },
    "plaintext_adam_clipping": {
        "mode": "plaintext",
        "data": {"categorical": EMBEDDED, "validation_fraction": 0.2},
        "training": {"optimizer": {"type": "adam", "lr": 0.01}, "max_grad_norm": 0.1},
    },
    **{
        f"{mode}_adam_headroom{'_clipping' * bool(clipping)}": {
            "mode": mode,
            "data": {"categorical": EMBEDDED, "validation_fraction": 0.2},
            "model": {"loss": {"type": "bce", "pos_weight": 1000}},
            "training": {"optimizer": {"type": "adam", "lr": 0.01}} | clipping,
        }
        for mode in ("secure", "plaintext")
        for clipping in ({}, {"max_grad_norm": 1.0})
    },
    "no_silo_layers_adam_headroom": {
        "data": {"validation_fraction": 0.2},
        "model": {
            "silo": [],
            "server": [create_linear(8), RELU, create_linear(4), RELU, create_linear(1)],
            "loss": {"type": "bce", "pos_weight": 1000},
        },
        "training": {"optimizer": {"type": "adam", "lr": 0.01}},
    },
    "batch_of_one_row_without_standardization": {
        "data": {"standardize": False},
        "training": {"batch_size": 1, "optimizer": {"type": "sgd", "lr": 0.01}},
    },
}


@pytest.mark.parametrize("name", JOBS)
def test_feature_matches_the_reference_across_restarts(tmp_path, name):
    """Midway, both servers restart and a silo rebuilds its state from a checkpoint."""
    training = {"checkpoint_interval": 4, **JOBS[name].get("training", {})}
    job = {"validation": {"interval": 5}, **JOBS[name], "training": training}
    with start_run(create_feature_workspace(tmp_path, job), worker_count=2) as run:
        run.advance_to(10)
        with run.take_offline("orchestrator", "helper", "bank-000"):
            shutil.rmtree(run.get_state_directory("bank-000"))
        result = run.finish_and_verify()
    assert ("validation" in result) == ("validation_fraction" in job.get("data", {}))
    assert result["model_digest"] != run.workspace.compute_reference_digest(steps=0)


def test_torch_module_matches_the_reference_bit_for_bit(tmp_path):
    pytest.importorskip("torch")
    layer = {"type": "torch", "factory": "support.torch_modules:ResidualBlock", "out_features": 8}
    job = {"model": {"silo": [layer, RELU]}, "training": {"steps": 8}}
    workspace = create_workspace(tmp_path, (300, 60), job)
    with start_run(workspace) as run:
        run.finish()
    assert run.find_violations() == []
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "reference")
    tensors = read_model(run.get_state_directory("bank-000") / "model.safetensors").tensors
    for name, expected in read_model(tmp_path / "reference" / "model.safetensors").tensors.items():
        np.testing.assert_array_equal(tensors[name], expected)


def test_silo_with_other_code_behind_a_torch_factory_is_refused(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    layer = {
        "type": "torch",
        "factory": "support.torch_modules:create_from_environment",
        "out_features": 8,
    }
    job = {"model": {"silo": [layer, RELU]}, "training": {"steps": 8}}
    monkeypatch.setenv("TEST_ACTIVATION", "GELU")
    with start_run(create_workspace(tmp_path, (300, 60), job)) as run:
        run.advance_to(3)
        with monkeypatch.context() as patch:
            patch.setenv("TEST_ACTIVATION", "Tanh")
            copy_name = run.start_copy("bank-001")
            for name in (copy_name, "orchestrator", "helper"):
                run.wait_for_refusal(name, "torch factories compute different values")
        run.finish_and_verify()


def test_validation_files_add_to_the_held_out_rows(tmp_path):
    job = {"data": {"validation_fraction": 0.1}, "validation": {"interval": 8}}
    workspace = create_feature_workspace(tmp_path / "files", job)
    write_silos(workspace.data_directory / "validation", create_feature_table(901, 1), (900, 1))
    result = workspace.run_cluster()
    assert workspace.run_reference().items() <= result.items()

    without_files = create_feature_workspace(tmp_path / "fraction", job).run_reference()
    assert result["model_digest"] == without_files["model_digest"]
    assert result["validation"]["row_count"] == without_files["validation"]["row_count"] + 901
    lines = (workspace.run_directory / "bank-001" / "validation.jsonl").read_text().splitlines()
    assert [json.loads(line)["step"] for line in lines] == [8, 16, 20]


EARLY_STOPPING_JOB = {
    "data": {"validation_fraction": 0.3},
    "training": {"steps": 100, "checkpoint_interval": 6, "export_interval": 50},
    # No validation improves on the first by min_delta, so the fourth ends the run.
    "validation": {"interval": 4, "early_stopping": {"patience": 3, "min_delta": 10}},
}


@pytest.mark.parametrize("kill_point", [None, "after store record validation"])
def test_early_stopping_survives_restarts_with_empty_silo_disks(tmp_path, kill_point):
    with start_run(create_feature_workspace(tmp_path, EARLY_STOPPING_JOB)) as run:
        run.advance_to(13)
        with run.take_offline(*run.nodes):
            for name in run.silo_names:
                shutil.rmtree(run.get_state_directory(name))
        if kill_point:
            run.control.add_kill("orchestrator", kill_point)
        assert run.finish_and_verify()["steps"] == 16
    # A stopped run stays stopped.
    assert run.workspace.run_reference().items() <= run.workspace.run_cluster().items()
    assert len(run.workspace.read_log()) == 16


def test_warm_start_needs_no_file_on_the_servers(tmp_path):
    first = create_feature_workspace(tmp_path / "first", {"data": {"categorical": EMBEDDED}})
    api.train_reference(first.job_path, first.data_directory, tmp_path / "model")
    job = {"data": {"categorical": EMBEDDED}}
    model_path = tmp_path / "model" / "model.safetensors"
    workspace = create_workspace(
        tmp_path / "second",
        (200, 100),
        job | {"model": {"warm_start": str(model_path)}},
        create_feature_table(300, seed=1),
    )
    write_job(tmp_path / "servers.toml", job | {"model": {"warm_start": "absent.safetensors"}})
    with create_run(workspace) as run:
        for node in run.nodes.values():
            if node.role != "silo":
                node.flags["job"] = tmp_path / "servers.toml"
        run.start_nodes(*run.nodes)
        run.finish_and_verify()
    initial_tensors = read_model(model_path).tensors
    api.train_reference(workspace.job_path, workspace.data_directory, tmp_path / "zero", steps=0)
    for name, tensor in read_model(tmp_path / "zero" / "model.safetensors").tensors.items():
        np.testing.assert_allclose(tensor, initial_tensors[name], atol=1e-9)


def test_silos_with_different_warm_start_files_commit_no_step(tmp_path):
    source = create_workspace(tmp_path / "source")
    for steps in (1, 2):
        api.train_reference(
            source.job_path, source.data_directory, tmp_path / str(steps), steps=steps
        )
    paths = [str(tmp_path / steps / "model.safetensors") for steps in "12"]
    workspace = create_workspace(tmp_path, (100, 100), {"model": {"warm_start": paths[0]}})
    write_job(tmp_path / "other.toml", {"model": {"warm_start": paths[1]}})
    with create_run(workspace) as run:
        run.nodes["bank-001"].flags["job"] = tmp_path / "other.toml"
        run.control.set_step_limit(None)
        run.start_nodes(*run.nodes)
        assert "the warm-start file of bank-001 differs" in run.wait_for_failure("bank-001")
        assert not run.read_chain().entries
        run.nodes["bank-001"].flags["job"] = workspace.job_path
        run.start_nodes("bank-001")
        run.finish_and_verify()


@pytest.mark.parametrize("plaintext_name", ["orchestrator", "helper/worker-0", "bank-001"])
def test_plaintext_mode_is_refused_unless_every_job_file_has_it(tmp_path, plaintext_name):
    workspace = create_workspace(tmp_path, (100, 50))
    write_job(tmp_path / "plaintext.toml", {"mode": "plaintext"})
    with create_run(workspace) as run:
        run.nodes[plaintext_name].flags["job"] = tmp_path / "plaintext.toml"
        run.nodes["bank-001"].flags["allow-plaintext"] = True
        run.control.set_step_limit(None)
        run.start_nodes(*run.nodes)
        run.wait_for_refusal(plaintext_name, "the job hashes differ")
        with run.take_offline(plaintext_name):
            assert not run.control.find_events(event="store")
            run.nodes[plaintext_name].flags["job"] = workspace.job_path
        run.finish_and_verify()


def test_resuming_with_steps_gives_the_digest_of_each_stop_step(tmp_path):
    job = {
        "data": {"validation_fraction": 0.2},
        "training": {"checkpoint_interval": 7, "schedule": {"type": "cosine"}},
    }
    workspace = create_workspace(tmp_path, (200, 40), job)
    for stop_step, worker_count in [(0, 1), (7, 2), (7, 1), (None, 1)]:
        result = workspace.run_cluster(stop_step=stop_step, worker_count=worker_count)
        assert workspace.run_reference(stop_step).items() <= result.items()
    with pytest.raises(ConfigError, match="already committed step 20"):
        workspace.run_cluster(stop_step=10)


def test_export_interval_releases_the_model_only_at_its_multiples(tmp_path):
    workspace = create_workspace(tmp_path, (200, 40), {"training": {"export_interval": 8}})
    with start_run(workspace) as run:
        run.advance_to(10)
        result_path = Path(run.get_state_directory("bank-000"), "result.json")
        assert json.loads(result_path.read_bytes()) == workspace.run_reference(8)
        run.finish_and_verify()
    records = [entry.record for entry in read_history(run.get_state_directory("helper")).entries]
    assert [record.step for record in records if record.kind == "export"] == [8, 16, 20]


OVERFLOWING_JOBS = {
    "server": {
        "data": {"label": "target"},
        "model": {"silo": [], "server": [create_linear(1)], "loss": {"type": "mse"}},
        "training": {"optimizer": {"type": "sgd", "lr": 0.01}, "steps": 200},
        "precision": {"weight_limit": 1},
    },
    "silo": {
        "data": {"label": "target"},
        "model": {"silo": [create_linear(1)], "server": [], "loss": {"type": "mse"}},
        "training": {"optimizer": {"type": "sgd", "lr": 3}, "steps": 200},
    },
}


@pytest.mark.parametrize("part", OVERFLOWING_JOBS)
def test_overflow_refuses_the_step_names_the_layer_and_is_final(tmp_path, part):
    workspace = create_feature_workspace(tmp_path, OVERFLOWING_JOBS[part])
    with pytest.raises(RangeError):
        workspace.run_reference()
    logs = []
    for _ in range(2):
        with pytest.raises(DuotrainError, match=rf"{part}(\.|\[)0"):
            workspace.run_cluster()
        logs += [workspace.read_log(name) for name in ("orchestrator", "helper")]
    hashes = [[step["record_hash"] for step in log] for log in logs]
    assert hashes == [hashes[0]] * 4
    # The cluster refused exactly the step that the reference refuses.
    workspace.run_reference(len(logs[0]))
    with pytest.raises(RangeError):
        workspace.run_reference(len(logs[0]) + 1)
    assert not (workspace.run_directory / "model.safetensors").exists()
