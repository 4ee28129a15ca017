# The warm start that a range error advised failed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With the advised lower `lr`, the new run was refused, or ended with a range error in its first step.

**Cause.** A step checks the weights that the previous step stored, so the last completed model can be past the limit. A
warm start compared single weights with the limit, and not their norms.

**Fix.** A new run's warm start is compared by its norms, and the refusal names a limit that holds it. Range errors say
that the warm start may need that limit, and advise none after training has diverged.

**Cost.** None. A warm start can still fail a check that depends on the rows.

**Test.**
`tests/unit/reference/test_weight_limit_advice.py::test_warm_start_from_the_last_completed_step_names_the_limit_before_training`.
