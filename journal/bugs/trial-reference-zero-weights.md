# `reference` wrote zero server weights for a trial job

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** The model scored every row 0.5, beside the trained model's metrics.

**Cause.** The central run executed the servers' export program, which gives zeros for a trial.

**Fix.** `reference` drops the key, because its caller holds every row. `predict`, both exports and a new warm start refuse such a file of 0.3.0.
The export to safetensors and the warm start still took its zeros until [a later check](../models-elsewhere.md). A run that has begun from one still resumes.

**Cost.** None.

**Test.** `test_reference_trains_the_model_of_a_trial_job`, `test_zero_server_weights_of_a_trial_job_are_refused`.
