# 22 fraud rows passed for 100,000 rows

**Status.** Fixed.

**Found by.** The independent `secrecy` test of 0c1e8b0.

**Symptom.** With focal `alpha = 1`, the first layer's change spanned exactly the 22 fraud rows, and the job needed no consent. With any class weight, 18 fraud rows had given a membership AUC of 0.99.

**Cause.** No rule read the class weights or the class counts.

**Fix.** A class of weight 0 needs consent. The setup [compares each class's count](../release-bound.md) on shares.

**Cost.** Jobs with few fraud rows need consent. The banks learn the count within about a factor of 2.

**Test.** `tests/unit/training/test_release_bound.py::test_class_weight_0_needs_consent_also_in_a_stored_run` and
`tests/cluster/releases/test_class_minimums.py::test_too_few_rows_of_a_class_need_every_consent`
