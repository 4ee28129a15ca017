# Earlier evidence hid a rollback from `audit`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Two servers that were restored to step 10 passed beside their evidence file of step 50.

**Cause.** The [first fix for repeated evidence](report-own-evidence.md) took a directory's shorter evidence for the
older one, and dropped it.

**Fix.** Evidence has a collection time. Later evidence is never dropped, and earlier evidence keeps whatever the later
one has lost.

**Cost.** One more field in evidence version 2.

**Test.** `tests/unit/cli/test_evidence.py::test_earlier_evidence_does_not_hide_a_rollback`
