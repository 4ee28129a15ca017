# The status named a working bank for repeated crashes of the helper

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After 3 of 20 kills, the detail was `attempts keep failing: bank-01 is disconnected`, or named another
bank.

**Cause.** A silo that loses the helper closes both connections. If the orchestrator saw that first, this reason
outlived the session.

**Fix.** The end of a session always replaces the reason, even if no attempt is running.

**Cost.** If a bank does cause the failures, a lost session hides that reason until its next failure.

**Test.** `tests/simulation/test_retry_status.py::test_crashes_of_the_helper_are_not_attributed_to_a_bank`
