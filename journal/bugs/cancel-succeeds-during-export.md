# `cancel` succeeded while its bank's silo wrote the model

**Status.** Fixed.

**Found by.** [The further cases of the agents' finds](../agents-elsewhere.md), before 0.4.0.

**Symptom.** A `cancel` that began when `model.safetensors` appeared had status 0, although the bank had the model of the last step.

**Cause.** The bank's evidence of a release is `finished.v1`, which the silo wrote 9 ms later. The agent reports a model only after the silo's end, and `cancel` did not wait for that.

**Fix.** At a bank, `cancel` waits for its silo's end, and has status 2 if that left a model. A job with `export_interval` is exempt, because a model is expected there.
A model that only another bank has received still appears later, in `reason`.

**Cost.** `cancel` takes as long as the silo's stop, at most 15 s.

**Test.** `test_cancellation_reports_a_model_that_arrives_while_the_silo_stops`.
