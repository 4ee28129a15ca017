# The API mishandled counts that are not of type int

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `generate_data(row_count=1e4)` and a float `worker_count` raised TypeError. `train_reference(steps=2.5)`
trained 3 steps.

**Cause.** Only the command line converted its options. The API checked the bounds, but not the type.

**Fix.** `convert_to_integer` converts each count and `steps`. It accepts an integral float, because `steps=2.0` worked
in 6bd944d, and refuses any other value with ConfigError.

**Cost.** None.

**Test.** `tests/cluster/local_runs/test_api.py::test_counts_that_are_not_integers_are_refused` and `test_integral_floats_equal_integers`
