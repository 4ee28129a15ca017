"""What a bank's own code reveals about values that a server has chosen, without a cluster."""

import contextlib
from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.config.job_file import load_job
from duotrain.data.rows import Rows
from duotrain.errors import HaltError, RangeError
from duotrain.protocol.data_messages import ReleaseSeed
from duotrain.protocol.failures import ProtocolViolation
from duotrain.protocol.messages import CheckShare, ChecksPassed, FailedCheck
from duotrain.silo.range_checks import SHARE_WINDOW_RECORD_COUNT, CheckOpener
from duotrain.silo.sums.released_sums import ReleasedSums
from duotrain.training.model import SplitModel, Sum
from duotrain.training.passes import ROW_KINDS, get_row_pass
from duotrain.training.programs import compute_silo_squares
from duotrain.training.silo_rows.silo_data import Chunk
from duotrain.training.silo_state import SiloState
from support.cluster_harness import write_job

ROW_COUNT = 5


def create_linear(width):
    return {"type": "linear", "out_features": width}


MODELS = {
    "fused": {},
    "focal": {"server": [create_linear(1)], "loss": {"type": "focal"}},
    "mse": {"loss": {"type": "mse"}},
    "cross-entropy": {"server": [create_linear(3)], "loss": {"type": "cross_entropy"}},
    "no-server-layers": {"silo": [create_linear(1)], "server": []},
    "normalized": {"silo": [create_linear(8), {"type": "layer_norm"}, {"type": "relu"}]},
}


@pytest.fixture(scope="module", params=MODELS)
def model(request, tmp_path_factory):
    path = tmp_path_factory.mktemp("job") / "job.toml"
    optimizer = {"type": "adam" if request.param == "focal" else "sgd", "lr": 0.01}
    training = {"max_grad_norm": 1.0, "optimizer": optimizer}
    write_job(path, {"model": MODELS[request.param], "training": training})
    return SplitModel(load_job(path))


@given(st.sampled_from(ROW_KINDS), st.integers(0, 2**32), st.integers(0, 63), st.integers(0, 63))
def test_false_words_raise_no_exception_but_a_range_error(model, kind, seed, sum_bits, reveal_bits):
    """Any other exception is retried, so a server could test for it again and again."""
    generator, state = np.random.default_rng(seed), SiloState(model)

    def draw_words(bit_count, shape):
        words = generator.integers(-(2**bit_count), 2**bit_count, shape)
        words.flat[0] = generator.choice([-(2**bit_count), 2**bit_count - 1])
        return words

    labels = generator.integers(0, 2, ROW_COUNT).astype(np.float64)
    rows = Rows(draw_words(18, (ROW_COUNT, 4)), np.zeros((ROW_COUNT, 0), np.int64), labels)
    weights, row_pass = state.encode_weights(), get_row_pass(model, kind)
    widths = [model.server.plan.output_width, model.server.input_width]
    if model.fused is not None and kind == "step":
        widths = [model.server.input_width + 1, 1]
    term = np.zeros(model.get_sum_sizes(kind)[Sum.SILO], np.int64)
    early_sum = draw_words(sum_bits, model.silo.layout.size + 1)
    assert compute_silo_squares(model, early_sum[:-1], 1).size == model.clipper.summary_size
    with contextlib.suppress(RangeError), pytest.raises(StopIteration):  # noqa: PT012
        state.prepare_step(early_sum, 1, weights)
        owner = row_pass.own_rows(model, weights, Chunk(rows, np.arange(ROW_COUNT)), 2, term)
        next(owner)
        for width in widths:
            owner.send(draw_words(reveal_bits, (ROW_COUNT, width)))


@given(st.integers(0, 2**32), st.integers(0, 63))
def test_false_sums_of_a_record_cause_no_internal_error(model, seed, bit_count):
    generator, state = np.random.default_rng(seed), SiloState(model)
    moments, summary = (
        generator.integers(-(2**bit_count), 2**bit_count, model.get_sum_sizes(kind)[Sum.SILO])
        for kind in ("setup", "validation")
    )
    with contextlib.suppress(HaltError):
        state.apply_setup(moments)
        assert (state.statistics.std > 0).all()
    state.apply_validation(summary, 1)
    assert "row_count" in state.metrics


def test_bank_without_weights_refuses_the_seed_of_a_sum(tmp_path):
    """It would otherwise derive the next step's weights from that sum."""
    write_job(tmp_path / "job.toml", {"model": {"silo": []}})
    sums = ReleasedSums(SplitModel(load_job(tmp_path / "job.toml")), mock.Mock(), [b"attempt"])
    with pytest.raises(ProtocolViolation, match="this job gives silos none"):
        sums.handle_message(0, ReleaseSeed(b"attempt", 1, bytes(32)), np.zeros(0, np.int64))
    assert sums.find_sum(b"attempt") is None


@pytest.mark.parametrize("honest_index", [0, 1])
@pytest.mark.parametrize("has_failed", [False, True])
@pytest.mark.parametrize(
    ("indexes", "result_count"),
    [([5] * 40, 1), (range(40), SHARE_WINDOW_RECORD_COUNT)],
    ids=["one-record", "many-records"],
)
def test_withheld_results_do_not_accumulate(
    tmp_path, indexes, result_count, has_failed, honest_index
):
    """One server sends its shares of 40 dropped attempts only afterwards, the newest first."""
    write_job(tmp_path / "job.toml")
    model, results = SplitModel(load_job(tmp_path / "job.toml")), []
    opener = CheckOpener(
        model, mock.Mock(state_directory=tmp_path, party_name="bank"), results.append
    )
    headers = [CheckShare(bytes([number]), index, "step") for number, index in enumerate(indexes)]
    share = np.zeros(len(model.get_range_checks("step")), np.int64)
    for header in headers:
        opener.add_share(honest_index, header, share + has_failed)
    for header in reversed(headers):
        opener.add_share(1 - honest_index, header, share)
    assert list(map(type, results)) == [FailedCheck if has_failed else ChecksPassed] * result_count
