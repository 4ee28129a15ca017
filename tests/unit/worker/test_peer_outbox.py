"""A worker's small task messages are joined, and every task's words arrive in order."""

import asyncio
from collections import defaultdict

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from duotrain.protocol.data_messages import TaskBatch, TaskId
from duotrain.worker.peer_outbox import MAX_BATCH_TASKS, MAX_BATCHED_WORDS, PeerOutbox, split_batch


def send_messages(iterations):
    """Send each list of (task index, word count) in one iteration of the event loop."""
    messages, expected = [], defaultdict(list)
    outbox = PeerOutbox(b"id", lambda message, words: messages.append((message, words.flatten())))
    generator = np.random.default_rng(0)

    async def run_tasks():
        for iteration in iterations:
            for index, word_count in iteration:
                words = generator.integers(2**63, size=(1, word_count))
                expected[index].append(words[0].tolist())
                outbox.send(TaskId(0, 0, index), words)
                words.fill(0)
            await asyncio.sleep(0)

    asyncio.run(run_tasks())
    return messages, expected


word_counts = st.sampled_from([0, 1, 7, MAX_BATCHED_WORDS, MAX_BATCHED_WORDS + 1])


@given(st.lists(st.lists(st.tuples(st.integers(0, 3), word_counts), max_size=8), max_size=4))
def test_each_task_receives_its_words_in_order(iterations):
    messages, expected = send_messages(iterations)
    actual = defaultdict(list)
    for message, payload in messages:
        is_batch = isinstance(message, TaskBatch)
        for task, words in split_batch(message, payload) if is_batch else [(message.task, payload)]:
            actual[task.index].append(words.tolist())
    assert actual == expected


def test_small_messages_of_one_iteration_share_bounded_batches():
    messages, _ = send_messages([[(index, 3) for index in range(MAX_BATCH_TASKS + 2)]])
    assert [len(message.tasks) for message, _ in messages] == [MAX_BATCH_TASKS, 2]
