# A run kept a dropped certificate, or got another layout

**Status.** Fixed.

**Found by.** The independent `access` and `agents` tests.

**Symptom.** Once the consortium file omitted one of a run's banks, another bank's dropped key was still admitted. A new worker or standby
in the file stalled a run at its next crash.

**Cause.** The run's file was either not rewritten, or rewritten whole.

**Fix.** Within a revision, the run keeps its banks, workers and standbys, and always gets the current certificates. The agent logs that a
departed bank stays in the run until it is cancelled.

**Cost.** A new worker joins a run only through an amendment.

**Test.** `test_run_without_a_departed_bank_still_gets_new_certificates`, `test_run_keeps_its_layout_until_an_amendment`.
