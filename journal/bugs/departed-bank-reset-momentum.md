# A continued run reset the momentum without telling the banks

**Status.** Fixed.

**Found by.** The independent `suspects` test of 0c1e8b0.

**Symptom.** Without one bank of the earlier private run, the first update had the norm 0.0045 instead of 0.038. Only the coordinators logged it.

**Cause.** The warning was part of the servers' unsealing.

**Fix.** Each bank derives it from the seal's names, logs it, and stores it in `profile.json` for the report.

**Cost.** None. The reset itself protects the departed bank's gradients.

**Test.** `tests/cluster/continued_runs/test_continued_runs.py::test_run_without_a_bank_of_a_private_run_does_not_show_its_gradients`
