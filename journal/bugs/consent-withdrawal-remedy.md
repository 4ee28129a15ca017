# After consent was withdrawn, neither advised command worked

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The halt advised `--steps` with the released step, which was below the committed one. With the
committed step, the run halted again.

**Cause.** The message assumed that no step follows a release, and the final validation needs rows.

**Fix.** The message names the committed step, and that release omits its validation, with a warning. Every
bank had consented to the steps before it.

**Cost.** None.

**Test.** `tests/cluster/releases/test_second_release.py::test_advised_steps_end_the_run_after_consent_is_withdrawn`

## Regression through the minimums and the run table

**Symptom.** The same independent script failed again. The halt advised `--steps 31`, and the run then refused that model as below the
[minimums](../release-minimums.md). With a `[run]` table, the advised `--steps` could be refused too.

**Cause.** Four halt messages each formatted their own `--steps` advice, and none applied the rules that came later. The tests of that
advice set the minimums to 0.

**Fix.** All four get it from `RunTerms`, which applies the minimums and the table. Below the minimums, the remedy is to keep the released model
or to consent. Where the table does not approve the step, it is `consortium --release-step`. What is released is unchanged.
The minimum of weighted rows is not applied to the advice, because the servers do not know the weights.

**Test.** `tests/cluster/releases/test_second_release.py::test_halt_advises_no_end_that_the_minimums_or_the_run_table_refuse`.
