"""A module is checked by its structure, and captured in a child process as a graph equal to it."""

import itertools
import os
import signal
import subprocess
import sys
import textwrap

import numpy as np
import psutil
import pytest
import torch
from torch import nn

from duotrain.config.job_file import parse_job
from duotrain.config.run_rules import RunRules
from duotrain.errors import ConfigError
from duotrain.nn.pytorch import child_process, inspection
from duotrain.nn.pytorch.layer import load_graph
from support.module_examples.constructs import (
    RARE_TERMS,
    BatchCondition,
    BranchInTryBlock,
    CenterDistances,
    ClampedView,
    ClassCounter,
    CustomBackward,
    CustomBackwardInInactiveBranch,
    DefaultDtypeOperators,
    FirstBatchMean,
    GlobalCounter,
    GradientModes,
    LargeBatchBranch,
    LoggedOutput,
    NodeHook,
    NumpyFunction,
    PerRowTerms,
    RareRandomEvent,
    RareRowCoupling,
    RareTerm,
    Recurrent,
    RunningMaximum,
    SingleRowClamp,
    SingleRowHook,
    WideConstraint,
    create_closure_counter,
    create_module_hook,
    create_parametrized_layer,
    exit_process,
    kill_process,
)
from support.module_examples.layers import RandomConstant, RowTransformer
from support.module_harness import JOB, create_module, get_factory_name
from unit.nn.test_torch_modules import predict_scores, train_model


def format_job(factory_name):
    layer = f'{{ type = "torch", factory = "{factory_name}", out_features = 2 }}'
    return JOB.replace("silo = []", f"silo = [{layer}]")


def run_script(directory, factory_name, source):
    (directory / "job.toml").write_text(format_job(factory_name))
    (directory / "script.py").write_text(textwrap.dedent(source))
    return subprocess.check_output([sys.executable, "script.py"], cwd=directory, text=True)


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (CustomBackward, "custom autograd.Function.*straight-through"),
        (CustomBackwardInInactiveBranch, "custom autograd.Function"),
        (create_module_hook, "or a backward hook"),
        (NodeHook, "has a gradient hook.*max_grad_norm"),
        (SingleRowHook, "has a gradient hook"),
        (WideConstraint, "changes a parameter in place.*constrained copy"),
        (LargeBatchBranch, "depends on the row count"),
        (NumpyFunction, r"fails in torch.export at constructs.py:\d+.*tensor operations"),
        (RareRandomEvent, "is random"),
        (RareRowCoupling, "couples the rows"),
        (BatchCondition, "couples the rows"),
        (FirstBatchMean, "keeps values of an earlier batch"),
        (RunningMaximum, "keeps values of an earlier batch"),
        (BranchInTryBlock, "other values than its graph"),
        (SingleRowClamp, "other values than its graph"),
        (GlobalCounter, "depends on its call count"),
        (ClassCounter, "depends on its call count"),
        (create_closure_counter, "depends on its call count"),
    ],
)
def test_construct_that_no_probe_activates_is_refused(factory, message):
    with pytest.raises(ConfigError, match=message) as refusal:
        create_module(factory)
    assert "\n" not in str(refusal.value)


@pytest.mark.parametrize("term_name", RARE_TERMS)
def test_row_coupling_that_only_rare_inputs_activate_is_refused(term_name, monkeypatch):
    monkeypatch.setenv("RARE_TERM_NAME", term_name)
    inspection.expire_descriptions()
    with pytest.raises(ConfigError, match="couples the rows"):
        create_module(RareTerm)


@pytest.mark.parametrize(
    "factory",
    [
        RowTransformer,
        Recurrent,
        PerRowTerms,
        LoggedOutput,
        GradientModes,
        create_parametrized_layer,
    ],
)
def test_graph_equals_the_module_bit_for_bit(factory):
    modules = create_module(factory), create_module(factory, setup_version=5)
    generator = np.random.default_rng(0)
    for row_count, is_training in itertools.product([1, 144], [True, False]):
        shapes = modules[0].indexes.stop, (row_count, 4), (row_count, 8)
        weights, inputs, gradient = (generator.normal(size=shape) for shape in shapes)
        passes = [module.forward(weights, inputs, is_training) for module in modules]
        modules[0].forward(-weights, -inputs, is_training)
        np.testing.assert_equal(*((outputs, *backward(gradient)) for outputs, backward in passes))


@pytest.mark.parametrize("row_count", [1, 144])
def test_distances_are_captured_for_any_row_count(row_count):
    inputs = np.random.default_rng(0).normal(size=(row_count, 4))
    outputs, _ = create_module(CenterDistances, 4, 1).forward(np.ones(5), inputs, True)
    np.testing.assert_allclose(outputs[:, 0], np.linalg.norm(inputs - 1, axis=1) + 1, rtol=1e-14)


def test_in_place_change_of_a_view_without_gradient_is_captured():
    module = create_module(ClampedView, 1, 2)
    outputs, backward = module.forward(np.full(4, 1e6), np.ones((1, 1)), True)
    assert outputs.tolist() == [[1e6, 2e6]]
    assert backward(np.ones((1, 2)))[1].tolist() == [1, 1, 1, 1]


def test_graph_computes_in_float64_only():
    inputs = np.random.default_rng(0).normal(size=(5, 4))
    outputs, _ = create_module(DefaultDtypeOperators, 4, 4).forward(np.zeros(20), inputs, False)
    expected = np.sin(inputs + np.where(inputs > 0, 0.4, 0.7) + 2 * np.arange(4) / 3)
    np.testing.assert_allclose(outputs, expected, rtol=0, atol=1e-14)


def test_factory_call_does_not_affect_a_thread_of_the_caller(tmp_path, monkeypatch):
    """The default dtype and generator belong to the process, so no thread may change them."""
    for owner, name in (torch, "set_default_dtype"), (torch, "set_rng_state"):
        monkeypatch.setattr(owner, name, lambda _, name=name: pytest.fail(f"{name} was called"))
    generator_state = torch.get_rng_state()
    train_model(tmp_path, RandomConstant)
    assert len(predict_scores(tmp_path, RandomConstant)) == 100
    assert torch.get_rng_state().equal(generator_state)


def test_only_a_new_run_is_refused_for_an_old_pytorch_version(monkeypatch):
    job = parse_job(format_job("torch.nn:Linear"))
    description = inspection.describe_module(*inspection.list_module_sources(job))
    old_description = description._replace(torch_version=(2, 5))
    monkeypatch.setattr(inspection, "describe_module", lambda _: old_description)
    assert "needs PyTorch 2.13 or newer, and 2.5 is installed" in inspection.find_module_refusal(
        job
    )
    assert inspection.find_module_refusal(job.replace_rules(RunRules(5))) is None


def test_executor_reuses_the_capture_of_its_silo(monkeypatch):
    job = parse_job(format_job("torch.nn:Linear"))
    content = inspection.serialize_cache(job)
    for name in "_descriptions", "_captures":
        monkeypatch.setattr(inspection, name, {})
    monkeypatch.setattr(inspection, "call_in_child", lambda *_, **__: pytest.fail("a child ran"))
    inspection.load_cache(content)
    graph = load_graph(*inspection.list_module_sources(job))
    assert graph.forward(np.ones(4), np.ones((1, 1)), True)[0].tolist() == [[2, 2]]


@pytest.mark.parametrize(("factory", "is_transient"), [(kill_process, True), (exit_process, False)])
def test_exit_of_the_child_process_is_reported(factory, is_transient):
    with pytest.raises(ConfigError, match="exited with status") as failure:
        create_module(factory)
    assert failure.value.is_transient == is_transient
    assert child_process.call_in_child("operator:add", 1, 2) == 3


def test_fork_server_is_restarted_after_a_kill_and_stopped_when_idle(monkeypatch):
    process_id = child_process.call_in_child("os:getppid")
    os.kill(process_id, signal.SIGKILL)
    os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
    monkeypatch.setattr(child_process, "IDLE_TIMEOUT_SECONDS", 0)
    new_process_id = child_process.call_in_child("os:getppid")
    assert new_process_id != process_id
    child_process._fork_server._idle_timer.join()
    assert not psutil.pid_exists(new_process_id)


def test_server_imports_neither_pytorch_nor_the_factory(tmp_path):
    source = """
        import sys
        from pathlib import Path
        from duotrain.config.job_file import load_job
        from duotrain.nn.pytorch.module_fingerprint import compute_module_fingerprint
        from duotrain.training.model import SplitModel

        job = load_job(Path("job.toml"))
        print(SplitModel(job, 1).silo.layout.size, len(compute_module_fingerprint(job)))
        print("torch" in sys.modules)
    """
    assert run_script(tmp_path, get_factory_name(nn.Linear), source) == "4 64\nFalse\n"


def test_factory_of_a_script_without_a_main_guard_trains(tmp_path):
    (tmp_path / "data").mkdir()
    rows = "".join(f"{index},{index % 2}\n" for index in range(100))
    (tmp_path / "data/bank.csv").write_text("x,y\n" + rows)
    source = """
        from torch import nn
        from duotrain import api

        class Encoder(nn.Linear):
            def forward(self, inputs):
                return SCALE * super().forward(inputs).view(len(inputs), -1)

        digests = set()
        for SCALE in 1, 2, 1:
            digests.add(api.train_reference("job.toml", "data", "output")["model_digest"])
        print(len(digests))
    """
    assert run_script(tmp_path, "__main__:Encoder", source) == "2\n"
