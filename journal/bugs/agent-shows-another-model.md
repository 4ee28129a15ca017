# `runs` showed an intermediate or unverified model

**Status.** Fixed.

**Found by.** The independent `agents` test.

**Symptom.** A restored bank showed the export of step 50 as the model of a run of 600 steps. A verification of step 10 showed the digest of
step 20 after an amendment.

**Cause.** `runs` accepted whichever `result.json` the silo's directory had.

**Fix.** A result counts only at the signed outcomes' step, and if this machine's nodes last ran under the current run table. A verification
keeps the result that it verified.

**Cost.** A verification that 0.3.0 finished shows no digest, because none was stored.

**Test.** `test_earlier_export_is_not_shown_as_the_model`, `test_model_from_before_a_rewind_is_not_shown`,
`test_verification_shows_the_model_that_it_verified`.
