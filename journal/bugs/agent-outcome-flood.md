# An agent signed failed outcomes without end

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** A finished bank that withdrew a consent signed 4.9 outcomes per second.

**Cause.** Only one of the two callers of `_publish_outcome` checked for an earlier outcome.

**Fix.** That function signs one outcome per revision.

**Cost.** None.

**Test.** `test_finished_bank_signs_no_further_outcome`.
