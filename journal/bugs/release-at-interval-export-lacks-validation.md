# `--steps N` at an interval export released no validation

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** If the chain ended with the `export_interval` export of step N, `--steps N` exited with 0, and
`result.json` had no `validation`. There was no warning, and `reference --steps N` had the metrics.

**Cause.** At the last step, any export counted as the end of the run.

**Fix.** An export without a validation before it is the end only if the validation is omitted again, with its warning.
Otherwise the validation and a second export of the same model follow. A run that has ended without a bank stays ended.

**Cost.** One more validation and export in that case. `tests/unit/training/test_schedule.py` had asserted the old order.

**Test.** `tests/cluster/releases/test_release.py::test_release_at_an_interval_export_has_the_validation`
