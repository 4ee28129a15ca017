# The checker refused the steps of release 0.3.0

**Status.** Fixed.

**Found by.** The independent test of deferred plans, with the scenario `upgrade-defer`.

**Symptom.** `plaintext` and `attempts` failed for a correct run that 0.3.0 had begun.

**Cause.** With the removal of narrow sums, the checker's record type allowed only a `sum_bit_count` of 0.

**Fix.** It allows the values of docs/storage.md again.

**Test.** `tests/cluster/faults/test_checker.py::test_formats_accept_a_narrow_step_of_release_0_3_0`
