# A warning reported a release that was then refused

**Status.** Fixed.

**Found by.** The independent `operator` test, before 0.4.0.

**Symptom.** A private run below the minimums had `release_step = 53` and an absent bank. The orchestrator logged
`the model of step 53 is released without beta`, and then every node halted without a model, as documented.

**Cause.** The warning precedes the consent check, which needs the row counts of a session that starts only after the absence timeout.

**Fix.** In a private job, the warning states the condition: `unless it needs every bank's consent`. It is not postponed until the
export's commit, because a crash between the two would lose it.

**Test.** `test_absent_bank_has_not_consented_to_a_model_below_the_minimums`.
