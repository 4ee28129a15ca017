# The class minimum ignored the passes of earlier runs

**Status.** Fixed.

**Found by.** A reading of the [release bound](../release-bound.md).

**Symptom.** A run that continued 100 passes needed as few rows as a new run of one pass.

**Cause.** The bound took the passes from the run's own steps.

**Fix.** After any warm start, it asks for one row per server parameter, which is its limit for any number of passes. Adding `step_offset` to the steps was rejected:
a warm start without it, or a chain of runs on a smaller table, has the same passes and no public count of them.

**Cost.** Only a warm start with several linear server layers and no ReLU needs more rows. With a ReLU it already needed consent, and one layer has fewer parameters than the 4 rows per input.

**Test.** `tests/unit/training/test_release_bound.py::test_passes_of_earlier_runs_raise_the_class_minimum`
