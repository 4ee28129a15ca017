"""What the servers and a bank receive in a validation of a job that hides its logits."""

import numpy as np
import pytest

from cluster.privacy.jobs import create_job_workspace
from cluster.privacy.test_one_time_pads import Experiment, OperandPort, create_row_run
from duotrain.config.job_file import load_job
from duotrain.data.rows import Rows
from duotrain.nn.metrics import reduced_summary
from duotrain.nn.metrics.summary import get_sums_size
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import get_row_pass
from duotrain.training.programs import TaskContext, finish_summary
from duotrain.training.silo_rows.silo_data import Chunk
from support import mpc_harness
from support.scale_harness import RecordingRowPort


def create_model(directory, loss_type):
    overrides = {"model": {"loss": {"type": loss_type}}}
    workspace = create_job_workspace(directory, "no_silo_layers_adam", **overrides)
    return SplitModel(load_job(workspace.job_path))


@pytest.mark.parametrize("primary_index", [0, 1])
@pytest.mark.parametrize("loss_type", ["bce", "focal", "mse"])
def test_bank_receives_one_empty_reply_per_chunk(tmp_path, loss_type, primary_index):
    """Without the reply, a bank would send all of its rows at once, and a worker queue them."""
    model, replies = create_model(tmp_path, loss_type), []
    row_pass = get_row_pass(model, "validation")
    rows = Rows(np.ones((5, 4), np.int64), np.zeros((5, 0), np.int64), np.arange(5) % 2.0)
    silo_sum = np.zeros(model.get_sum_sizes("validation")[Sum.SILO], np.int64)
    owner = row_pass.own_rows(model, np.empty(0, np.int64), Chunk(rows, np.arange(5)), 1, silo_sum)

    def record_replies():
        for inputs in owner:
            replies.append((yield inputs))

    async def run_program(engine, weights):
        await row_pass.run_rows(engine, model, RecordingRowPort(await engine.mask(weights)), 5)

    weights = np.ones(model.server.layout.size, np.int64)
    mpc_harness.run_on_shares(
        run_program, weights, owner=record_replies(), primary_index=primary_index
    )
    assert [reply.size for reply in replies] == [0] * row_pass.reveal_count == [0]


@pytest.mark.parametrize("receiver_index", [0, 1])
@pytest.mark.parametrize("loss_type", ["bce", "mse"])
def test_row_program_pads_every_word(tmp_path, loss_type, receiver_index):
    run = create_row_run(create_model(tmp_path, loss_type), "validation")
    assert Experiment(run, receiver_index, 0).count_unpadded_words() == 0


@pytest.mark.parametrize("receiver_index", [0, 1])
@pytest.mark.parametrize("curve_bit", [0, 1])
def test_summary_program_pads_every_word(tmp_path, curve_bit, receiver_index, monkeypatch):
    """The histogram has 32 bins, because `Experiment` cannot follow packed blocks of 512 words."""
    monkeypatch.setattr(reduced_summary, "COARSE_HISTOGRAM_SIZE", 4)
    model = create_model(tmp_path, "bce")
    summary = np.ones(get_sums_size(model.job) + 32, np.int64)

    async def run_program(engine, operands):
        context = TaskContext(model, "validation", 1, 0)
        await finish_summary(context, engine, OperandPort(engine, operands))

    def run(**options):
        owner = mpc_harness.yield_inputs(np.array([curve_bit], np.int64))
        mpc_harness.run_on_shares(run_program, summary, owner=owner, **options)

    assert Experiment(run, receiver_index, 0).count_unpadded_words() == 0
