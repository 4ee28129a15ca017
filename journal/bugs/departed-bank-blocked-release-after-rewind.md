# After any rewind, a departed bank blocked a private job's model

**Status.** Fixed.

**Found by.** The independent `suspects` test of 0c1e8b0.

**Symptom.** The release waited for ever for a bank that had left 900 steps after a rewind, although the table stated that no release was lost.

**Cause.** The gate required every absent bank after any rewind.

**Fix.** It does so only while the table does not state what was lost. The warning names that remedy.

**Cost.** None.

**Test.** `tests/cluster/releases/test_repeated_weights.py::test_stated_rewind_does_not_wait_for_a_departed_bank`
