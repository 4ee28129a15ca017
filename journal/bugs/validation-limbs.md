# Validation sums reached the banks with separate carries

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The same sum 9.0 arrived once as 5 + 4.0 and once as 4 + 5.0, which gave the sum of the rows'
integer parts.

**Cause.** Each limb was summed by itself. Only the setup propagated carries on shares.

**Fix.** A parameter task does the same for a validation, before the first part of its sum is released. Stored
sums decode as before.

**Cost.** Six truncations in sequence at the end of each validation. Not measured.

**Test.** `tests/cluster/privacy/test_bank_view.py::test_validation_sums_have_no_separate_carries`
