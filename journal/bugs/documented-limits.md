# Bugs that the manual of 0c1e8b0 stated as limits

**Status.** Open. Each now has a test that is expected to fail. No fix was attempted.

**Found by.** A reading of the journal and the manual of 0c1e8b0.

| Symptom | Cause, and what a fix needs | Test |
|---|---|---|
| An emptied bank with large sparse tables stops commits for 57 s | It replays a whole rotation of slices. The test counts the replayed steps | `test_emptied_bank_replays_at_most_two_intervals_before_the_next_commit` |

An export of large sparse tables also blocked a bank's event loop for 10 s. Since 72f16f45 a thread writes it, which
`test_export_does_not_block_the_event_loop_of_a_bank` shows on a small model. Commits still pause for an export.
