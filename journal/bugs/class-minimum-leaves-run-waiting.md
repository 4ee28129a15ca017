# Below the class minimum, only the first banks reported the reason

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** One or two banks exited with status 2, and the others waited for them without a reason.

**Cause.** A bank compared the setup's results only in an attempt, and none followed the first exit.

**Fix.** A bank without consent also compares them when it applies the setup record of a run without steps.

**Cost.** Such a job can no longer end with `--steps 0`, only with `release_step = 0`. The servers do not have the results, so they still wait.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_every_bank_without_consent_reports_the_class_minimum`
