# `runs --wait` exited with 0 for a failed run

**Status.** Fixed.

**Found by.** The independent `leads` test.

**Symptom.** A script under `set -e` went on to `export`.

**Cause.** The command only printed the runs.

**Fix.** It exits with 2 unless each run that was named, or still open, has finished.

**Cost.** Scripts that expect 0 must change.

**Test.** `test_waiting_for_a_failed_run_is_an_error`.
