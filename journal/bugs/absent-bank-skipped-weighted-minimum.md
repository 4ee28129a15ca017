# A release without a bank ignored that bank's minimum

**Status.** Fixed.

**Found by.** The independent `secrecy` test of 0c1e8b0.

**Symptom.** The consenting banks got a model of 25,000 rows with a significant weight, while the only bank that did not consent was down.

**Cause.** Only a silo that took part and did not consent applied the minimums that follow from the setup. The servers do not have those values.

**Fix.** An attempt says whether every bank has consented, and the helper confirms that. Otherwise every participant applies those minimums.

**Cost.** One field in `Attempt`.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_consenting_bank_applies_the_minimums_for_an_absent_one`
