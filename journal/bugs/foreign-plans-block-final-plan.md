# Another run's deferred plans at one bank stopped a step for ever

**Found by.** The independent `suspects` test.

**Symptom.** A bank's `deferred-plans.v1` had two other plans for the open step and its debts. It refused the step's final plan, and the helper allowed no other: 126 aborts in 60 s.

**Cause.** The file's entries named no run.

**Fix.** Each entry has the hash of the run's setup record, at the banks and the servers, and another run's entries are ignored. An entry of 0c1e8b0 has no hash, and counts only
in a run that an earlier release began, because ignoring it would weaken that run's bounds. At first it counted in new runs too, and a [rerun of the find](../rerun-of-the-finds.md) still stopped for 123 aborts.
Letting the helper vouch for a final plan was rejected: a deviating helper could then switch the banks' check off.

**Second fix.** [A further case](../standby-elsewhere.md) showed the same stop with another run's `final-plan.v1` at either server: it insisted on that plan, and the banks had unmasked another.
The setup record's hash is now the key of that file's checksum. Appending the hash would have changed the documented layout. A coordinator that starts without its setup record
[reads the file after its synchronization](final-plan-ignored-with-damaged-chain.md).

**Cost.** 34 bytes per entry.

**Test.** `test_only_the_runs_own_deferred_plans_rule_out_another` and `test_deferred_plans_without_a_setup_hash_count_only_in_an_earlier_releases_run` in `tests/unit/coordinator/test_final_plan.py`,
and `tests/simulation/test_lost_plans.py::test_final_plan_of_another_run_does_not_block_the_open_step`.
