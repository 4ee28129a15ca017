# `verify` advised an option that it lacks

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With a log that was older than the model, `verify` said to pass `--steps`.

**Cause.** It shared that message with `reference --replay`.

**Fix.** It names both steps, and says to run `local` again or restore a newer backup.

**Cost.** None.

**Test.** `tests/unit/cli/test_stored_state.py::test_verify_gives_a_remedy_for_a_log_that_is_older_than_the_model`
