"""The encrypted copies of the banks' own metrics at a coordinator."""

import asyncio

import pytest

from duotrain.coordinator.metrics_store import METRICS_DIRECTORY_NAME, MetricsStore
from duotrain.protocol.messages import ENCRYPTED_METRICS_BYTES, Attempt, OwnMetrics
from duotrain.silo.metrics_encryption import decrypt_metrics, encrypt_metrics

STORAGE_KEY = bytes(range(32))
LONGEST_METRICS = {"row_count": 2**31, "positive_count": 2**31} | dict.fromkeys(
    ["loss", "average_precision", "roc_auc", "recall", "accuracy"], -2.2250738585072014e-308
)


def create_attempt(attempt_id, index=5):
    return Attempt(attempt_id, "validation", index, 4, [], [0, 1], [], [], [])


def create_message(attempt_id, loss):
    return OwnMetrics(attempt_id, encrypt_metrics(STORAGE_KEY, attempt_id, {"loss": loss}))


def store_metrics(store, silo_index, message):
    async def call_store():
        store.store_metrics(silo_index, message)

    asyncio.run(call_store())


def read_metrics(store, attempt_id, silo_index, index=5):
    ciphertext = asyncio.run(store.read_metrics(index, silo_index))
    return decrypt_metrics(STORAGE_KEY, attempt_id, [ciphertext])


@pytest.mark.parametrize("metrics", [{"row_count": 0}, LONGEST_METRICS])
def test_ciphertext_has_a_constant_size_and_never_repeats(metrics):
    first, second = (encrypt_metrics(STORAGE_KEY, b"a", metrics) for _ in range(2))
    assert len(first) == ENCRYPTED_METRICS_BYTES
    assert first[-32:] != second[-32:]
    assert b"row_count" not in first
    assert decrypt_metrics(STORAGE_KEY, b"a", [first]) == metrics


def test_only_an_authentic_ciphertext_of_the_bank_and_attempt_is_used():
    authentic = create_message(b"a", 1.0).ciphertext
    invalid = [
        b"",
        authentic[:5],
        authentic[:-1] + bytes([authentic[-1] ^ 1]),
        create_message(b"b", 2.0).ciphertext,
        encrypt_metrics(bytes(32), b"a", {"loss": 3.0}),
    ]
    assert decrypt_metrics(STORAGE_KEY, b"a", invalid) == {}
    assert decrypt_metrics(STORAGE_KEY, b"a", [*invalid, authentic]) == {"loss": 1.0}


def test_late_or_repeated_message_does_not_replace_that_of_the_retry(tmp_path):
    store = MetricsStore(tmp_path)
    for attempt in create_attempt(b"aborted"), create_attempt(b"retry"), create_attempt(b"next", 7):
        store.expect_metrics(attempt)
    store_metrics(store, 1, create_message(b"retry", 1.0))
    for attempt_id in b"aborted", b"retry", b"unknown":
        store_metrics(store, 1, create_message(attempt_id, 2.0))
    assert [read_metrics(store, b"retry", index) for index in (0, 1)] == [{}, {"loss": 1.0}]
    assert [path.name for path in (tmp_path / METRICS_DIRECTORY_NAME).iterdir()] == ["5"]


def test_file_error_counts_as_a_missing_copy(tmp_path):
    (tmp_path / METRICS_DIRECTORY_NAME).touch()
    store = MetricsStore(tmp_path)
    store.expect_metrics(create_attempt(b"a"))
    store_metrics(store, 0, create_message(b"a", 1.0))
    assert read_metrics(store, b"a", 0) == {}
