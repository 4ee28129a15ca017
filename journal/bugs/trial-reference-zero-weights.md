# `reference` wrote zero server weights for a trial job

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** The model scored every row 0.5, beside the trained model's metrics.

**Cause.** The central run executed the servers' export program, which gives zeros for a trial.

**Fix.** `reference` drops the key, because its caller holds every row.

**Cost.** None.

**Test.** `test_reference_trains_the_model_of_a_trial_job`.
