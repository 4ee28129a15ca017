# A restarted coordinator awaited a deferred bank that had been ahead

**Status.** Fixed.

**Found by.** A review of the code, and an independent test.

**Symptom.** Under `defer`, a bank filled in for another and then went down. After a coordinator's restart, training
waited for it, although the last step had deferred it.

**Cause.** A bank counted as deferred only with a positive debt, and one that has filled in starts from a negative debt.

**Fix.** A bank without rows also counts if the step raised its debt.

**Cost.** A session's start reads up to four more records.

**Test.** `tests/simulation/test_silo_admission.py::test_reconnection_does_not_wait_for_a_deferred_bank_that_is_ahead`
