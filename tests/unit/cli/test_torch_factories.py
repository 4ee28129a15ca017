"""Jobs and model files with a `torch` layer: whose code runs, and that it is the same code."""

import os
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch

from duotrain import api
from duotrain.config.job_file import parse_job
from duotrain.errors import ConfigError
from duotrain.nn.pytorch.inspection import expire_descriptions, list_module_sources
from duotrain.nn.pytorch.layer import load_graph
from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
from duotrain.nn.silo_model import create_silo_model

FACTORY = "bank_encoder:create_encoder"
SOURCE = """
from torch import nn

def create_encoder(in_features, out_features):
    return nn.Sequential(nn.Linear(in_features, 32), nn.{}(), nn.Linear(32, out_features))
"""
ZERO_OUTPUT_SOURCE = """
from torch import nn

def create_encoder(in_features, out_features):
    last = nn.Linear(32, out_features)
    nn.init.zeros_(last.weight)
    return nn.Sequential(nn.Linear(in_features, 32), nn.{}, last)
"""
JOB = f"""
data = {{ label = "y", numeric = ["a", "b"] }}
model.silo = [{{ type = "torch", factory = "{FACTORY}", out_features = 8 }}]
model.server = [{{ type = "linear", out_features = 1 }}]
training = {{ batch_size = 1000, steps = 8, optimizer = {{ type = "adam", lr = 0.01 }} }}
"""
RUN_ARGUMENTS = ("job.toml", "--data-dir=data", "--run-dir=run")


@pytest.fixture
def install_factory(tmp_path, monkeypatch):
    """Write the job and two silos' files, and return a function that replaces the factory."""
    (tmp_path / "job.toml").write_text(JOB)
    for name in ("data", "code"):
        (tmp_path / name).mkdir()
    for name, row_count in (("alpha", 1700), ("beta", 400)):
        features = np.random.default_rng(row_count).normal(size=(row_count, 2))
        rows = np.column_stack([features, features[:, 0] > 0])
        np.savetxt(tmp_path / f"data/{name}.csv", rows, delimiter=",", header="a,b,y", comments="")
    monkeypatch.syspath_prepend(tmp_path / "code")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "code"), prepend=os.pathsep)

    def write_factory(activation, source=SOURCE):
        marker = f"open({str(tmp_path / 'imported')!r}, 'w').close()\n"
        (tmp_path / "code/bank_encoder.py").write_text(source.format(activation) + marker)
        (tmp_path / "imported").unlink(missing_ok=True)
        # Python validates cached bytecode only by the source's size and whole-second timestamp.
        shutil.rmtree(tmp_path / "code/__pycache__", ignore_errors=True)
        expire_descriptions()

    write_factory("GELU")
    return write_factory


def test_model_file_runs_only_a_named_and_unchanged_factory(invoke, install_factory):
    api.train_reference("job.toml", "data", "out")
    install_factory("GELU")
    commands = [
        ("predict", "out", "data/beta.csv", "-o", "s.csv"),
        ("export", "out", "-o", "m.onnx"),
    ]
    for command in commands:
        assert f"pass --factory {FACTORY}" in invoke(*command).get_error()
        assert f"pass --factory {FACTORY}" in invoke(*command, "--factory=a:b").get_error()
    with pytest.raises(ConfigError, match="factories="):
        api.predict_file("out", "data/beta.csv", "s.csv")
    with pytest.raises(ConfigError, match="factories="):
        api.export_model("out", "m.onnx")
    assert invoke("export", "out", "-o", "copy.safetensors").exit_status == 0
    assert not Path("imported").exists()
    for command in commands:
        assert invoke(*command, "--factory", FACTORY).exit_status == 0
    assert Path("imported").exists()
    install_factory("Tanh")
    for command in [*commands, ("predict", "copy.safetensors", "data/beta.csv", "-o", "s.csv")]:
        assert "computes other values" in invoke(*command, "--factory", FACTORY).get_error()


def test_run_verifies_and_does_not_resume_with_other_code(invoke, install_factory):
    assert invoke("local", *RUN_ARGUMENTS, "--workers=1").exit_status == 0
    assert invoke("verify", *RUN_ARGUMENTS).exit_status == 0
    install_factory("Tanh")
    assert "computes other values" in invoke("verify", *RUN_ARGUMENTS).get_error()
    outcome = invoke("local", *RUN_ARGUMENTS, "--workers=1")
    assert outcome.exit_status == 2
    assert "computes other values" in outcome.stderr


def test_run_does_not_resume_with_a_hook_that_the_fingerprint_misses(invoke, install_factory):
    assert invoke("local", *RUN_ARGUMENTS, "--workers=1", "--steps=4").exit_status == 0
    hook = "nn.modules.module.register_module_full_backward_hook(lambda *_: None)\n"
    install_factory("GELU", SOURCE + hook)
    outcome = invoke("local", *RUN_ARGUMENTS, "--workers=1")
    assert outcome.exit_status != 0
    assert "or a backward hook" in outcome.stderr


def test_next_api_call_captures_an_edit_that_the_fingerprint_misses(invoke, install_factory):
    inputs, outputs = np.full((1, 2), 1000.0), []
    for limit in 200, 300:
        install_factory(f"Hardtanh(-200, {limit})", ZERO_OUTPUT_SOURCE)
        graph = load_graph(*list_module_sources(parse_job(JOB)))
        outputs.append(graph.forward(np.ones(360), inputs, is_training=False)[0][0, 0])
    assert outputs == [32 * 200 + 1, 32 * 300 + 1]


def test_fingerprint_tells_similar_modules_apart(install_factory):
    def compute_fingerprint(activation):
        install_factory(activation, ZERO_OUTPUT_SOURCE)
        return compute_module_fingerprint(parse_job(JOB))

    activations = ["GELU()", "GELU('tanh')", "Tanh()", "ReLU()", "ReLU6()", "LeakyReLU()"]
    assert len(set(map(compute_fingerprint, activations))) == len(activations)
    assert compute_fingerprint("Sequential(nn.ReLU())") == compute_fingerprint("ReLU()")


def test_modules_use_one_thread_and_the_api_restores_the_count(invoke, install_factory):
    torch.set_num_threads(3)
    counts = set()
    api.train_reference(
        "job.toml", "data", "out", on_step=lambda step: counts.add(torch.get_num_threads())
    )
    assert (counts, torch.get_num_threads()) == ({1}, 3)
    create_silo_model(parse_job(JOB))
    assert torch.get_num_threads() == 1


def test_model_with_a_scalar_parameter_predicts_exports_and_warm_starts(invoke, install_factory):
    factory, job_path = "support.torch_modules:ResidualBlock", Path("job.toml")
    job_path.write_text(job := JOB.replace(FACTORY, factory))
    digest = api.train_reference(job_path, "data", "out")["model_digest"]
    assert api.predict_file("out", "data/beta.csv", "s.csv", factories=[factory]) == 400
    api.export_model("out", "m.onnx", factories=[factory])
    job_path.write_text(f'model.warm_start = "out/model.safetensors"\n{job}')
    warm_result = api.train_reference(job_path, "data", "float", steps=0, arithmetic="float64")
    assert warm_result["model_digest"] == digest
    assert api.train_reference(job_path, "data", "fixed", steps=1)["steps"] == 1
