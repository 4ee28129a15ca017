"""The servers stay while a bank scores its validation rows, because `local` ends with them."""

import asyncio

from duotrain.model_file import read_model
from duotrain.runtime.options import DEFAULT_REJOIN_TIMEOUT_SECONDS
from duotrain.silo import final_metrics
from duotrain.training.silo_rows import silo_data
from simulation.scripted import start_run

CHUNK_COUNT = 2 * int(DEFAULT_REJOIN_TIMEOUT_SECONDS)


class SlowAsyncio:
    """Makes each chunk take one simulated second."""

    @staticmethod
    async def sleep(_):
        await asyncio.sleep(1)


def test_orchestrator_awaits_a_bank_that_scores_beyond_the_linger_time(monkeypatch):
    monkeypatch.setattr(final_metrics, "asyncio", SlowAsyncio)
    monkeypatch.setattr(silo_data, "split_chunks", lambda *_: [slice(0, 1)] * CHUNK_COUNT)
    with start_run(step_count=2, validation_interval=2) as run:
        run.wait_until(lambda: run.nodes["orchestrator"].has_finished, 2 * CHUNK_COUNT)
        banks = [node for name, node in run.nodes.items() if name.startswith("bank-")]
        assert [bank.has_acknowledged_end for bank in banks] == [True] * 3


def test_bank_whose_model_file_was_moved_away_acknowledges_the_end(monkeypatch, tmp_path, caplog):
    monkeypatch.setattr(final_metrics, "read_model", lambda path: read_model(tmp_path / path.name))
    with start_run(step_count=2, validation_interval=2) as run:
        run.wait_until(lambda: run.nodes["orchestrator"].has_finished)
        banks = [node for name, node in run.nodes.items() if name.startswith("bank-")]
        assert [bank.has_acknowledged_end for bank in banks] == [True] * 3
    assert "no bank metrics until this silo runs again" in caplog.text
