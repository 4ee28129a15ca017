# Two release rules missed the private runs of 0.2.0

**Status.** Fixed before its release.

**Found by.** Runs that 0.2.0 began and the new code resumed, and a review.

**Symptom.** With `validation.interval` and only `--allow-intermediate-validation`, the halt advised `--steps` with the committed step. That
halted with the same advice. Separately, a server's wrong share changed the second export of one step, so the banks could get two models.

**Cause.** The last validation of such a run gives the banks their logits, and the orchestrator did not omit it. Only runs with the integer loss
repeated their first export.

**Fix.** That release omits its validation, with a warning. `SplitModel.repeats_exports` depends only on the job, not on the run's version.

**Cost.** None.

**Test.** In `tests/simulation/test_streaming.py`: `test_stored_run_with_validations_at_the_banks_ends_without_consent` and
`test_second_export_of_a_step_has_the_same_model_despite_a_wrong_share[stored]`
