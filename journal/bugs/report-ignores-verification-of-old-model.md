# `report` showed a verified model of release 0.1.0 as unconfirmed

**Found by.** A known issue of release 0.3.0.

**Symptom.** `audit --model` accepted the model after a verification run, and `report` did not.

**Cause.** That release stored no export record's hash, and only the audit used the verification instead.

**Fix.** `report` accepts a `passed` of the bank's head and the model's digest.

**Cost.** None.

**Test.** `test_verification_run_confirms_a_model_without_a_release_file`.
