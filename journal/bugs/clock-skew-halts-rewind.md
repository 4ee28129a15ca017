# Clock skew halts a rewind that every party has approved

**Status.** Open. It came with the fix in [stale-rewind-approval.md](stale-rewind-approval.md).

**Found by.** The independent `consents` test.

**Symptom.** With the helper's clock 10 minutes behind, a run's first rewind halted after every party had approved, and
again after they repeated that. With the helper's clock a day ahead at one rewind, a second rewind halted although all
clocks were then correct. The error says only to run `duotrain rewind`.

**Cause.** `excludes_head` compares a silo's `head_time` with each server's `approved_at`, even if no earlier loss exists.
`_select_newest` prefers a copy with a future time to the server's own new `rewind.v1`.

**Fix.** None attempted. An approval could also cover the heads that this server had refused before it, by their hashes.
The error could name the server and both times.

**Test.** `test_first_rewind_is_accepted_if_a_silos_clock_is_ahead` and `test_new_approval_replaces_a_copy_with_a_future_time`
in `tests/commit/test_rewind_approval.py` are expected to fail.
