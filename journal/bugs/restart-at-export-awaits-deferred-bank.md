# A coordinator restart directly after an export waited for a deferred bank

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Under `defer`, training stopped until the absent bank returned.

**Cause.** No bank counted as deferred if an export followed the newest step.

**Fix.** An export of `export_interval` before the stop step is skipped in that search, if no bank can run the job
without consent. Otherwise the bank's hello is still needed, because it has the consent to further rows.

**Cost.** None.

**Test.** `tests/simulation/test_deferred_export.py::test_restart_directly_after_an_export_does_not_wait_for_a_deferred_bank`
