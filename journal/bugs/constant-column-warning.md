# A bank's constant column got no warning

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A column of zeros beside banks with mean 0 and deviation 100 was not named.

**Cause.** The exemption for rare flags covered every constant near the other side's mean.

**Fix.** The exemption also requires the other side's mean and deviation to be those of a flag with a step of 1. A small
bank without any value of a rare amount now gets the warning, as the documented rule says.

**Cost.** None.

**Test.** `tests/unit/cli/test_profile.py::test_constant_column_at_the_other_sides_mean_is_named`.
