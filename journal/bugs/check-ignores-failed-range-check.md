# `check` passed although the node would not train

**Status.** Fixed.

**Found by.** An independent review.

**Symptom.** `check` passed on a state directory with a stored failed range check, which forbids every further step.

**Cause.** It did not read `failed-check.v1`.

**Fix.** `check` reads the file with the same function as the nodes, and fails with the reason and the remedy.

**Cost.** None.

**Test.** `tests/unit/cli/test_check.py::test_stored_failed_range_check_is_reported_until_it_is_cleared`.
